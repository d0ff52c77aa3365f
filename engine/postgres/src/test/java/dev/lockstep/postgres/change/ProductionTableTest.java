package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.external.SchemaDifference;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes an adopted table that already has views, triggers, foreign keys and publications. */
class ProductionTableTest {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES = new TemporaryPostgres(Map.of("wal_level", "logical"));

  private static final String DEPENDENT_OBJECTS =
      """
      CREATE TYPE state AS ENUM ('open', 'closed');
      CREATE DOMAIN weight AS int CHECK (VALUE > 0);
      CREATE TABLE codes (code int PRIMARY KEY);
      INSERT INTO codes SELECT generate_series(0, 9);
      ALTER TABLE t ADD state state DEFAULT 'open', ADD weight weight, ADD label varchar(5),
        ADD CONSTRAINT known_code FOREIGN KEY (n) REFERENCES codes ON DELETE CASCADE;
      CREATE TABLE audit (id int);
      CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT
        AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
      CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION write_audit();
      CREATE VIEW open_rows AS SELECT id, v FROM t WHERE state = 'open';
      ALTER TABLE t ENABLE ROW LEVEL SECURITY;
      CREATE POLICY light ON t USING (weight < 10);
      CREATE STATISTICS correlation ON id, v FROM t;
      CREATE INDEX local_index ON p1 (weight);
      """;

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createAdoptedTable(POSTGRES, 300);
    table.executeOnBoth(DEPENDENT_OBJECTS);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          IN_PLACE | ALTER TABLE t ADD x int DEFAULT 1, ALTER label TYPE text; CREATE INDEX ON t (v); ALTER TABLE t RENAME v TO w
          COPY     | ALTER TABLE t ADD x int DEFAULT 1, ALTER label TYPE char(9); CREATE INDEX ON t (x); ALTER TABLE t RENAME v TO w
          """)
  void dependentObjectsSurviveAnAbortAndACommit(Strategy strategy, String ddl) throws Exception {
    ChangeExecution aborted = table.beginChange(runPreflight(strategy, ddl));
    table.prepareChange(aborted);
    writeRows(1);
    table.abortAndCompare(aborted);

    ChangeExecution change = table.buildChange(ddl);
    writeRows(2);
    table.prepareChange(change);
    writeRows(3);
    table.retrySwapAndCompare(change);
    writeRows(4);

    table.assertEqualToControl();
    assertThat(table.queryNumber("SELECT count(*) FROM audit")).isEqualTo(4 * 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          materialized view | CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM t
          constraint link   | CREATE TABLE notes (day int, id int, CONSTRAINT link FOREIGN KEY (day, id) REFERENCES t)
          list_rows()       | CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'
          BYPASSRLS         | ALTER TABLE t FORCE ROW LEVEL SECURITY
          trigger audit     | ALTER TABLE p1 DISABLE TRIGGER audit
          """)
  void objectThatACopyWouldLoseAllowsOnlyAnInPlaceChange(String expectedText, String directDdl)
      throws Exception {
    table.executeOnBoth(directDdl);
    String ddl = "ALTER TABLE t ADD x int DEFAULT 1, DROP label";

    assertRefused(Strategy.COPY, ddl, expectedText);
    table.commitAndCompare(table.beginChange(runPreflight(Strategy.IN_PLACE, ddl)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          open_rows       | ALTER TABLE t DROP COLUMN IF EXISTS v CASCADE              | SELECT
          open_rows       | ALTER TABLE t RENAME v TO w; ALTER TABLE t ALTER w TYPE text | SELECT
          policy light    | ALTER TABLE t DROP weight                                  | SELECT
          known_code      | ALTER TABLE t ALTER n TYPE int                             | SELECT
          known_code      | ALTER TABLE t DROP CONSTRAINT IF EXISTS known_code         | SELECT
          known_code      | ALTER TABLE t RENAME CONSTRAINT t_pkey TO known_code       | SELECT
          column copies   | ALTER TABLE t ADD x int DEFAULT 1                          | CREATE TABLE archive (copies t[])
          constraint link | ALTER INDEX by_v RENAME TO old; DROP INDEX old             | CREATE UNIQUE INDEX by_v ON t (day, v); CREATE TABLE notes (day int, v text, CONSTRAINT link FOREIGN KEY (day, v) REFERENCES p1 (day, v))
          """)
  void statementThatConflictsWithADependentObjectIsRefused(
      String expectedText, String ddl, String directDdl) throws Exception {
    table.executeOnBoth(directDdl);
    assertRefused(Strategy.IN_PLACE, ddl, "the change conflicts with", expectedText);
    assertRefused(Strategy.COPY, ddl, "the change conflicts with", expectedText);
  }

  @ParameterizedTest
  @EnumSource(names = {"IN_PLACE", "COPY"})
  void droppedColumnTakesItsForeignKey(Strategy strategy) throws Exception {
    table.commitAndCompare(table.beginChange(runPreflight(strategy, "ALTER TABLE t DROP n")));
  }

  @Test
  void conflictingViewBeforeTheVoteAbortsAnInPlaceChange() throws Exception {
    ChangeExecution change =
        table.setStrategy(Strategy.IN_PLACE).buildChange("ALTER TABLE t DROP label");
    table.executeOnBoth("CREATE VIEW labels AS SELECT label FROM p2");

    assertThatThrownBy(() -> change.prepare(NO_HOOK)).isInstanceOf(SQLException.class);
    assertThat(TableFixture.waitForFailure(change).message()).contains("labels");
    table.abortAndCompare(change);
  }

  @Test
  void copyUnderAPublicationOfAllTablesIsRefused() throws Exception {
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(admin, "CREATE PUBLICATION everything FOR ALL TABLES");
    try {
      assertRefused(Strategy.COPY, "ALTER TABLE t ADD x int", "everything FOR ALL TABLES");
    } finally {
      Jdbc.execute(admin, "DROP PUBLICATION everything");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          by_table  | TABLE t (day, id, n) WHERE (id <> -1) | id <> -1
          by_schema | TABLES IN SCHEMA CURRENT_SCHEMA       | true
          """)
  void subscriberReceivesEachWriteOnceAndNoCopiedRow(String name, String target, String filter)
      throws Exception {
    String namespace = table.getLiveNamespace();
    PostgresLogin login = POSTGRES.getAdminLogin();
    Jdbc.execute(
        table.openSession(login),
        """
        SET search_path = %s; CREATE PUBLICATION %s FOR %s WITH (publish_via_partition_root);
        ALTER PUBLICATION %2$s OWNER TO lockstep_agent
        """
            .formatted(namespace, name, target));
    Connection subscriber =
        table.openSession(table.registerResource(new TemporaryPostgres().start()).getAdminLogin());
    Jdbc.execute(
        subscriber,
        """
        CREATE SCHEMA %s CREATE TABLE audit (id int) CREATE TABLE codes (code int PRIMARY KEY)
          CREATE TABLE t (day int, id int, v text, n int, state text, weight int, label text, PRIMARY KEY (day, id))
        """
            .formatted(namespace));
    Jdbc.execute(
        subscriber,
        "CREATE SUBSCRIPTION %s CONNECTION 'host=%s port=%d dbname=%s user=%s password=%s' PUBLICATION %1$s"
            .formatted(
                name,
                login.host(),
                login.port(),
                login.database(),
                login.user(),
                login.password()));
    waitForSubscriber(subscriber, filter);

    ChangeExecution change =
        table.beginChange(runPreflight(Strategy.COPY, "ALTER TABLE t ALTER label TYPE char(9)"));
    writeRows(1);
    table.prepareChange(change);
    writeRows(2);
    table.retrySwap(change, SwapGate.NONE);
    writeRows(3);
    table.compareSwappedChange(change);
    table.executeOnBoth("INSERT INTO t (day, id) VALUES (1, -1)");
    writeRows(4);

    // A repeated insert would violate the subscriber's primary key and stop the replication.
    waitForSubscriber(subscriber, filter);
    Jdbc.execute(subscriber, "DROP SUBSCRIPTION " + name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD \"A NOT NULL\" timestamp(3) with time zone NOT NULL DEFAULT '2020-01-01"
            + " 00:00Z'",
        "ALTER TABLE t ALTER label TYPE text COLLATE \"C\", ALTER label SET DEFAULT ' NOT NULL"
            + " DEFAULT \"', ALTER n DROP DEFAULT",
        "ALTER TABLE t ADD UNIQUE (day, v), ADD CHECK (id > 0) NOT VALID; ALTER TABLE t RENAME"
            + " CONSTRAINT t_pkey TO \"Key\"",
        "CREATE UNIQUE INDEX \"On USING v\" ON t (day, v DESC) WHERE id > 0"
      })
  void derivedStatementsReproduceAMigration(String migration) throws Exception {
    SchemaDifference.Result difference = compareWithMigrated(migration);
    assertThat(difference.problems()).isEmpty();

    table.commitChange(
        table.beginChange(runPreflight(Strategy.AUTO, String.join(";", difference.statements()))));
    table.executeIn(table.getControlNamespace(), migration);
    table.assertEqualToControl();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --allow-data-loss      | ALTER TABLE t ALTER label TYPE varchar(4)
          --allow-data-loss      | ALTER TABLE t ALTER n TYPE smallint
          --allow-data-loss      | ALTER TABLE t RENAME label TO title
          column order           | ALTER TABLE t DROP weight CASCADE, ADD weight weight
          generated column x     | ALTER TABLE t ADD x int GENERATED ALWAYS AS (id) STORED
          identity of x          | ALTER TABLE t ADD x int NOT NULL DEFAULT 0; ALTER TABLE t ALTER x DROP DEFAULT, ALTER x ADD GENERATED ALWAYS AS IDENTITY
          unexpected FOREIGN KEY | ALTER TABLE t DROP CONSTRAINT known_code
          missing PRIMARY KEY    | ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, day)
          """)
  void unsafeOrUnsupportedDifferenceIsReported(String expectedText, String migration)
      throws Exception {
    assertThat(String.join("; ", compareWithMigrated(migration).problems())).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric(8,2)     | numeric(12,4)    | 0
          numeric(8,2)     | numeric          | 0
          real             | double precision | 0
          numeric(8,2)     | numeric(9,4)     | 1
          numeric(8,2)     | numeric(12,1)    | 1
          numeric          | numeric(30,10)   | 1
          """)
  void onlyAWiderNumberTypeConvergesWithoutDataLoss(
      String sourceType, String targetType, int expectedProblemCount) throws Exception {
    table.executeOnBoth("ALTER TABLE t ADD price " + sourceType);

    assertThat(compareWithMigrated("ALTER TABLE t ALTER price TYPE " + targetType).problems())
        .hasSize(expectedProblemCount);
  }

  private SchemaDifference.Result compareWithMigrated(String migration) throws SQLException {
    TableDdl location = new TableDdl(table.getLiveNamespace(), "t");
    Connection connection = table.openSession(POSTGRES.getAgentLogin());
    RelationDescription source = TableInspector.readDescriptions(connection, location).getFirst();
    Jdbc.execute(connection, "BEGIN; " + migration);
    RelationDescription target = TableInspector.readDescriptions(connection, location).getFirst();
    Jdbc.execute(connection, "ROLLBACK");
    return SchemaDifference.compareTables(location, source, target, false);
  }

  private void waitForSubscriber(Connection subscriber, String filter) throws SQLException {
    String query = "SELECT (day, id, n)::text FROM t WHERE %s ORDER BY day, id";
    List<String> expected = table.queryValues(query.formatted(filter));
    TableFixture.waitUntil(
        () ->
            Jdbc.queryList(subscriber, query.formatted("true"), row -> row.getString(1))
                .equals(expected));
  }

  /** Inserts one row, updates one, and deletes that one through the foreign key. */
  private void writeRows(int code) throws SQLException {
    table.executeOnBoth(
        """
        INSERT INTO t (day, id) VALUES (0, -%1$d); UPDATE t SET n = %1$d WHERE id = %1$d;
        DELETE FROM codes WHERE code = %1$d
        """
            .formatted(code));
  }

  private ChangePlan runPreflight(Strategy strategy, String ddl)
      throws SQLException, InterruptedException {
    ChangePlan plan = table.setStrategy(strategy).planChange(ddl, Map.of());
    var _ = table.getEngine().estimateChange(0, table.getLayout(), plan);
    return plan;
  }

  private void assertRefused(Strategy strategy, String ddl, String... expectedTexts) {
    assertThatThrownBy(() -> runPreflight(strategy, ddl))
        .hasMessageContainingAll(expectedTexts)
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }
}
