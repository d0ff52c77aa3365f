package dev.lockstep.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.RowHint;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchKeyTest {
  private static final Table TABLE =
      new Table(
          1,
          new TableDefinition("t", "", Map.of(), "day", KeyType.DATE),
          1,
          new TableSchema(
              List.of(),
              List.of(
                  new TableSchema.Index("t_note", "CREATE INDEX t_note ON t USING btree (note)"),
                  new TableSchema.Index(
                      "t_pkey", "CREATE UNIQUE INDEX t_pkey ON t USING btree (day, id)"))),
          List.of(),
          List.of());
  private static final String UPDATE = "UPDATE t SET note = 'x' WHERE day = '2027-01-01' AND id = ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET note = 'y' WHERE (t.id = $1) AND day = current_date RETURNING 5",
        "DELETE FROM t WHERE day = current_date AND id = $2 AND note = 'z'",
        "INSERT INTO t (note, id, day) VALUES ('x', ('-7'::int8), current_date) ON CONFLICT DO"
            + " NOTHING"
      })
  void hashesEveryFormOfOneKeyEqually(String sql) {
    List<Parameter> parameters =
        List.of(Parameter.ofText("-7"), new Parameter(21, true, new byte[] {-1, -7}));

    assertThat(analyzeWrite(sql).computeHash(parameters))
        .isEqualTo(analyzeWrite(UPDATE + "-7").computeHash(List.of()))
        .isNotEqualTo(analyzeWrite(UPDATE + "8").computeHash(List.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPDATE + "1 OR id = 2",
        UPDATE + "ANY ($1)",
        UPDATE + "(SELECT max(id) FROM t)",
        "UPDATE t SET id = 1 WHERE day = '2027-01-01' AND note = 'x'",
        "DELETE FROM t",
        "DELETE FROM t USING u WHERE day = u.day AND id = u.id",
        "INSERT INTO t SELECT * FROM u ON CONFLICT DO NOTHING",
        "INSERT INTO t (id) VALUES (1), (2) ON CONFLICT DO NOTHING"
      })
  void excludesAWriteThatCanAddressSeveralRows(String sql) {
    assertThat(analyzeWrite(sql)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | now()               | INSERT INTO t (day) VALUES ($1), ($2) RETURNING at
          true  | now()               | INSERT INTO t (day, id) VALUES ($1, $2) ON CONFLICT DO NOTHING
          true  | nextval('s')        | INSERT INTO t (day) VALUES (current_date) ON CONFLICT DO NOTHING
          true  | 0                   | INSERT INTO t VALUES ($1, $2) ON CONFLICT (day, id) DO UPDATE SET at = excluded.at, n = t.n + 1
          true  | txid_current()      | UPDATE t SET at = now(), n = n + 1 WHERE day = $1 AND id = $2
          false | now()               | INSERT INTO t (day) VALUES ($1) ON CONFLICT DO NOTHING
          false | CURRENT_TIMESTAMP   | INSERT INTO t VALUES ($1, DEFAULT) ON CONFLICT DO NOTHING
          false | 0                   | INSERT INTO t VALUES ($1, now()) ON CONFLICT DO NOTHING
          false | 0                   | INSERT INTO t VALUES ($1, ' NOW') ON CONFLICT DO NOTHING
          false | 0                   | INSERT INTO t VALUES ($1, $2) ON CONFLICT (day, id) DO UPDATE SET n = 1 WHERE excluded.at > t.at
          false | 0                   | INSERT INTO t VALUES ($1, $2) ON CONFLICT (day, id) DO UPDATE SET n = 1 WHERE t <> excluded
          false | txid_current()      | INSERT INTO t (day) VALUES ($1)
          false | 0                   | UPDATE t SET n = 1 WHERE day = $1 AND id = $2 AND at < now()
          false | 0                   | UPDATE t SET n = extract(epoch FROM now() - at) WHERE day = $1 AND id = $2
          false | 0                   | UPDATE t SET n = 1 WHERE day = $1 AND id = $2 RETURNING xmin
          """)
  void batchesOnlyAWriteThatCannotObserveTheSharedTransaction(
      boolean expected, String idDefault, String sql) {
    List<TableSchema.Column> columns =
        List.of(
            new TableSchema.Column("day", "date", true, null, false),
            new TableSchema.Column("id", "text", true, idDefault, false),
            new TableSchema.Column("at", "timestamp", true, "timezone('utc'::text, now())", false),
            new TableSchema.Column("n", "integer", false, null, false));
    Table table =
        new Table(
            1,
            TABLE.definition(),
            1,
            new TableSchema(columns, TABLE.schema().indexes()),
            List.of(),
            List.of());
    Access access =
        sql.contains("UPDATE") || sql.contains("CONFLICT") ? Access.WRITE : Access.APPEND;

    assertThat(
            BatchKey.analyzeWrite(ParsedQuery.parseQuery(sql).tree(), access, List.of(table))
                != null)
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | bigint  | n = 1  | 1
          true  | bigint  | n = 1  | -1
          true  | bigint  | n = 1  | ('1'::int8)
          true  | bigint  | n = 1  | $1
          true  | text    | n = 1  | '1.0'
          false | bigint  | n = 1  | 1.0
          false | bigint  | n = 1  | $2
          false | bigint  | n = 1  | 3 - 2
          false | bigint  | id = 2 | 1
          false | numeric | n = 1  | 1
          false | text    | n = 1  | chr(49)
          """)
  void returnsAStoredTimeForAKnownRowOnlyIfItsKeyIsCanonical(
      boolean expected, String keyType, String assignment, String key) {
    var columns = List.of(new TableSchema.Column("id", keyType, true, null, false));
    Table table =
        new Table(
            1,
            TABLE.definition(),
            1,
            new TableSchema(columns, TABLE.schema().indexes()),
            List.of(),
            List.of());
    String sql =
        "UPDATE t SET at = now(), %s WHERE day = '2027-01-01' AND id = %s RETURNING at"
            .formatted(assignment, key);

    RowHint hint =
        BatchKey.analyzeWrite(ParsedQuery.parseQuery(sql).tree(), Access.WRITE, List.of(table))
            .describeRow(List.of(Parameter.ofText("1"), Parameter.ofText("0x1")));

    assertThat(hint.kind()).isEqualTo(RowHint.Kind.RETURNS_STORED_TIME);
    assertThat(hint.keyIndex() != RowHint.UNKNOWN_KEY_INDEX).isEqualTo(expected);
  }

  @Test
  void excludesAnExecutionThatComparesTheInputNow() {
    BatchKey key = analyzeWrite("UPDATE t SET note = $1 WHERE day = current_date AND id = $2");

    assertThat(key.acceptsParameters(List.of(Parameter.ofText("now"), Parameter.ofText("known"))))
        .isTrue();
    assertThat(key.acceptsParameters(List.of(Parameter.ofText("x"), Parameter.ofText("Now"))))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT * FROM t WHERE day = $1 AND id = $2
          true  | SELECT a.id + 1 FROM t a WHERE a.id = 7 AND a.day = current_date LIMIT 1
          false | SELECT * FROM t WHERE day = $1
          false | SELECT * FROM t WHERE day = $1 AND id = $2 OR id = 3
          false | SELECT * FROM t WHERE day = $1 AND code = $2
          false | SELECT current_setting($3) FROM t WHERE day = $1 AND id = $2
          false | SELECT t.row_function FROM t WHERE day = $1 AND id = $2
          false | SELECT (t).row_function FROM t WHERE day = $1 AND id = $2
          false | SELECT (SELECT 1 FROM u) FROM t WHERE day = $1 AND id = $2
          false | SELECT * FROM t, u WHERE day = $1 AND id = $2
          false | SELECT * FROM t JOIN t b USING (day) WHERE day = $1 AND t.id = $2
          false | EXPLAIN SELECT * FROM t WHERE day = $1 AND id = $2
          """)
  void batchesOnlyAReadOfOneRowWithoutCalls(boolean expected, String sql) {
    var schema =
        new TableSchema(
            List.of(
                new TableSchema.Column("day", "date", true, null, false),
                new TableSchema.Column("id", "integer", true, null, false)),
            List.of(
                TABLE.schema().indexes().getLast(),
                new TableSchema.Index(
                    "t_code",
                    "CREATE UNIQUE INDEX t_code ON t USING btree (day, code) WHERE (id > 0)")));
    Table table = new Table(1, TABLE.definition(), 1, schema, List.of(), List.of());

    assertThat(BatchKey.analyzeRead(ParsedQuery.parseQuery(sql).tree(), List.of(table)) != null)
        .isEqualTo(expected);
  }

  private static BatchKey analyzeWrite(String sql) {
    return BatchKey.analyzeWrite(ParsedQuery.parseQuery(sql).tree(), Access.WRITE, List.of(TABLE));
  }
}
