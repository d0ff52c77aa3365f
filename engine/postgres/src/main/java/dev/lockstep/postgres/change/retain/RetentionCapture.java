package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.move.DirectWriteFence;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The triggers that log the writes to the new tables. They convert and check nothing, so that no
 * write fails for the old schema. Every method runs in the caller's transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record RetentionCapture(RetentionState state, ReverseMapping mapping) {
  /** The partial index finds the later key updates of a row; see {@link ReverseStatements}. */
  private static final String CREATE_LOG =
      """
      CREATE TABLE %1$s WITH (autovacuum_enabled = false, vacuum_truncate = false) AS
        SELECT tableoid AS partition_oid, 0::bigint AS position, 'r'::"char" AS kind, 0::bigint AS write_mask, %2$s
        FROM ONLY %3$s WITH NO DATA;
      CREATE INDEX ON %1$s (partition_oid, position);
      CREATE INDEX ON %1$s (%4$s, position) WHERE kind = 'o';
      CREATE SEQUENCE %5$s OWNED BY %1$s.position
      """;

  /**
   * The kinds are those of {@link RowHistory}. A writer holds its row's lock, so the positions of a
   * key's entries are in commit order. Every name is qualified, because a SET search_path clause
   * would slow each write.
   *
   * <p>PostgreSQL reports a row that moves to another partition as a delete and then an insert,
   * between the statement triggers of its UPDATE. A transaction-local setting has one character for
   * each such running statement: 'd' after a delete, and otherwise 'u'.
   */
  private static final String LOG_BODY =
      """
      DECLARE
        lockstep_position bigint := pg_catalog.nextval(%2$s::pg_catalog.regclass);
        lockstep_updates pg_catalog.text := pg_catalog.current_setting(%6$s, true);
      BEGIN
        IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
          IF lockstep_updates OPERATOR(pg_catalog.~~) '%%d' THEN
            PERFORM pg_catalog.set_config(%6$s, pg_catalog.concat(pg_catalog.left(lockstep_updates, -1), 'u'), true);
            INSERT INTO %1$s VALUES (TG_RELID, lockstep_position, 'r', '%7$d', %4$s);
          ELSE
            INSERT INTO %1$s VALUES (TG_RELID, lockstep_position, 'r', 0, %4$s);
          END IF;
        ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
          IF lockstep_updates OPERATOR(pg_catalog.<>) '' THEN
            PERFORM pg_catalog.set_config(%6$s, pg_catalog.concat(pg_catalog.left(lockstep_updates, -1), 'd'), true);
          END IF;
          INSERT INTO %1$s VALUES (TG_RELID, lockstep_position, 'r', 0, %3$s);
        ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
          RAISE EXCEPTION 'cannot truncate "%%" while its previous schema is retained', TG_TABLE_NAME
            USING ERRCODE = '55006';
        ELSIF TG_LEVEL OPERATOR(pg_catalog.=) 'STATEMENT' THEN
          PERFORM pg_catalog.set_config(%6$s, CASE WHEN TG_WHEN OPERATOR(pg_catalog.=) 'BEFORE'
            THEN pg_catalog.concat(lockstep_updates, 'u') ELSE pg_catalog.left(lockstep_updates, -1) END, true);
        ELSIF TG_NARGS OPERATOR(pg_catalog.>) 0 THEN
          INSERT INTO %1$s VALUES (TG_RELID, lockstep_position, 'u', TG_ARGV[0]::bigint, %4$s);
        ELSIF pg_catalog.record_image_eq(ROW(%3$s), ROW(%4$s)) THEN
          INSERT INTO %1$s VALUES (TG_RELID, lockstep_position, 'u', %5$s, %4$s);
        ELSE
          INSERT INTO %1$s VALUES (TG_RELID, lockstep_position, 'o', 0, %3$s),
            (TG_RELID, lockstep_position, 'n', %5$s, %4$s);
        END IF;
        RETURN NULL;
      END
      """;

  /** Creates the log and the trigger function. {@code newTable} supplies the column types. */
  void createLog(Connection connection, String newTable) throws SQLException {
    String sequence = state.getPositionSequence();
    String body =
        LOG_BODY.formatted(
            state.getLogTable(),
            quoteLiteral(sequence),
            mapping.joinKey(column -> "OLD." + column.quoteNewName()),
            mapping.joinKey(column -> "NEW." + column.quoteNewName()),
            listConvertedColumns().stream()
                .map(
                    column ->
                        " OPERATOR(pg_catalog.|) CASE WHEN %s THEN 0 ELSE %d END"
                            .formatted(buildUnchangedCondition(column), column.writeMask()))
                .collect(joining("", "0::bigint", "")),
            quoteLiteral("lockstep." + state.layout().workNamespace()),
            ReverseMapping.MOVED_ROW_MASK);
    VerbatimSql.executeAll(
        connection,
        List.of(
            CREATE_LOG.formatted(
                state.getLogTable(),
                mapping.joinKey(
                    column -> column.quoteNewName() + " AS " + mapping.getFieldName("key", column)),
                newTable,
                mapping.joinKey(column -> mapping.getFieldName("key", column)),
                sequence),
            CaptureTriggers.buildFunction(getFunction(state.layout()), "SECURITY DEFINER", body)));
  }

  /**
   * Creates the triggers on the live table, whose writers the caller must exclude. Partitions that
   * are attached later inherit the row triggers.
   */
  void startCapture(Connection connection) throws SQLException {
    TableLayout layout = state.layout();
    List<String> statements = new ArrayList<>();
    statements.add(
        buildTrigger(
            layout,
            "rows",
            "AFTER INSERT OR UPDATE OR DELETE",
            layout.getLiveTable(),
            "FOR EACH ROW",
            ""));
    // An assignment of the value that the conversion gave is a write too.
    for (ReverseMapping.Column column : listConvertedColumns()) {
      statements.add(
          buildTrigger(
              layout,
              mapping.getFieldName("write", column),
              "AFTER UPDATE OF " + column.quoteNewName(),
              layout.getLiveTable(),
              "FOR EACH ROW WHEN (" + buildUnchangedCondition(column) + ")",
              quoteLiteral(Long.toString(column.writeMask()))));
    }
    if (mapping.hasOldValues()) {
      // UPDATE OF the partition key would miss one of several UPDATEs in a statement.
      statements.add(
          buildTrigger(layout, "update_start", "BEFORE UPDATE", layout.getLiveTable(), "", ""));
      statements.add(
          buildTrigger(layout, "update_end", "AFTER UPDATE", layout.getLiveTable(), "", ""));
    }
    for (RetentionState.PartitionRecord partition : state.readPartitions(connection)) {
      if (partition.liveOid() != 0) {
        statements.add(buildTruncateTrigger(layout, partition.name()));
      }
    }
    VerbatimSql.executeAll(connection, statements);
    // From here on, MoveTriggerGuard keeps other sessions from disabling these triggers.
    DirectWriteFence fence = new DirectWriteFence(layout);
    fence.allowWrites(connection);
    Jdbc.execute(connection, fence.buildTriggerScript(layout.getLiveTable()));
  }

  /** Keeps a write from reaching only the tables that the reverse change retires. */
  static void refuseWrites(Connection connection, TableLayout layout) throws SQLException {
    Jdbc.execute(
        connection,
        CaptureTriggers.buildFunction(
            getFunction(layout),
            "",
            "BEGIN RAISE EXCEPTION 'could not serialize access due to a concurrent revert' USING"
                + " ERRCODE = '40001'; END"));
  }

  static String buildTruncateTrigger(TableLayout layout, String partitionName) {
    return buildTrigger(
        layout, "truncate", "BEFORE TRUNCATE", layout.qualifyLive(partitionName), "", "");
  }

  private static String buildTrigger(
      TableLayout layout,
      String suffix,
      String event,
      String table,
      String level,
      String argument) {
    return "CREATE TRIGGER %1$s %2$s ON %3$s %4$s EXECUTE FUNCTION %5$s(%6$s); ALTER TABLE %3$s ENABLE ALWAYS TRIGGER %1$s"
        .formatted(
            quoteIdentifier(layout.getTemporaryName(suffix)),
            event,
            table,
            level,
            getFunction(layout),
            argument);
  }

  private List<ReverseMapping.Column> listConvertedColumns() {
    return mapping.selectColumns(column -> column.effect() == ReverseMapping.Effect.CONVERTED);
  }

  private static String buildUnchangedCondition(ReverseMapping.Column column) {
    return "pg_catalog.record_image_eq(ROW(OLD.%1$s), ROW(NEW.%1$s))"
        .formatted(column.quoteNewName());
  }

  /** {@link CaptureTriggers} disables each function with this prefix. */
  private static String getFunction(TableLayout layout) {
    return layout.qualifyWork(PartitionTables.FUNCTION_PREFIX + "writes");
  }
}
