package dev.lockstep.postgres.change.copy;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Mirrors the inserts of a busy partition once per statement instead of once per row. Its {@link
 * Watermark} is block 0, which turns the row trigger for inserts off.
 *
 * <p>An UPDATE that moves a row into the partition fires only that row trigger. So the first
 * statement that assigns a key column unsets the watermark, for good. The statement trigger then
 * skips the rows that the row trigger has mirrored.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record StatementMirror(MirrorFunctions functions, PartitionTables partition) {
  private static final String BODY =
      """
      #variable_conflict use_column
      BEGIN
        %1$s
        IF TG_OP = 'UPDATE' THEN
          IF %2$s THEN
            PERFORM %3$s;
          END IF;
        ELSIF EXISTS (%4$s) THEN
          IF %2$s THEN
            %5$s;
          ELSE
            %5$s ON CONFLICT (%6$s) DO NOTHING;
          END IF;
        END IF;
        RETURN NULL;
      END
      """;

  /** A statement fires only the statement triggers of the table that it names. */
  private static final String CREATE_TRIGGERS =
      """
      CREATE TRIGGER %2$s AFTER INSERT ON %1$s REFERENCING NEW TABLE AS lockstep_new_rows EXECUTE FUNCTION %4$s();
      CREATE TRIGGER %3$s BEFORE UPDATE OF %5$s ON %1$s EXECUTE FUNCTION %4$s();
      ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER %2$s, ENABLE ALWAYS TRIGGER %3$s
      """;

  /**
   * Takes effect when the caller's transaction commits, which must block the writers of the whole
   * table. Does nothing unless the key is preserved and no constraint can be deferrable.
   */
  void startMirroring(Connection connection) throws SQLException {
    Watermark watermark = new Watermark(partition);
    if (!functions.lineage().preservesKey()
        || functions.defersConstraints(connection, partition)
        || !watermark.hasSequence(connection)) {
      return;
    }
    RowMapping mapping = functions.lineage().mapping();
    String rows =
        Jdbc.queryOne(
            connection,
            "SELECT coalesce(pg_get_partition_constraintdef(?::regclass), 'true')",
            row -> "SELECT * FROM lockstep_new_rows WHERE " + row.getString(1),
            partition.getLiveTable());
    String body =
        BODY.formatted(
            functions.buildRetirementCheck(),
            watermark.buildZeroCondition(),
            watermark.buildUnsetCall(),
            rows,
            mapping.buildInsert(partition.getShadowTable(), rows),
            joinIdentifiers(mapping.locator().columns()));
    VerbatimSql.executeAll(
        connection,
        List.of(
            CaptureTriggers.buildFunction(
                partition.getStatementFunction(), functions.buildClauses(), body),
            buildTriggers(partition.layout().getLiveTable(), mapping),
            buildTriggers(partition.getLiveTable(), mapping)));
    watermark.resetTransactionally(connection);
    watermark.setBlock(connection, 0);
  }

  private String buildTriggers(String table, RowMapping mapping) {
    return CREATE_TRIGGERS.formatted(
        table,
        quoteIdentifier(partition.layout().getTemporaryName("statements_" + partition.oid())),
        quoteIdentifier(partition.layout().getTemporaryName("moves_" + partition.oid())),
        partition.getStatementFunction(),
        joinIdentifiers(mapping.sourceKey()));
  }
}
