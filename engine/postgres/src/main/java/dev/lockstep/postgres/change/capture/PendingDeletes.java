package dev.lockstep.postgres.change.capture;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Lets the mirror insert a key that a statement has freed before the trigger of that delete has
 * fired, as a nested statement does. The insert deletes the outdated copy and records its locator,
 * and the later trigger consumes that record instead of the new copy. So no record ever commits.
 * This requires an injective locator; otherwise the copy can belong to another live row.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record PendingDeletes(TableLayout layout, ColumnLineage lineage) {
  /**
   * The counters spare a transaction that only inserts the lookup, and its predicate lock. An old
   * snapshot also sees the copy that another transaction has deleted, which has an xmax. So has a
   * copy whose write was rolled back, and only a delete in a subtransaction tells the two apart.
   */
  private static final String EVICTION =
      """
      IF pg_stat_get_xact_tuples_deleted(TG_RELID) + pg_stat_get_xact_tuples_updated(TG_RELID) > 0 THEN
        WITH lockstep_evicted AS (
          DELETE FROM %1$s shadow USING (%2$s) locator WHERE %3$s
            AND (shadow.xmax = '0' OR current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable'))
          RETURNING locator.*)
        INSERT INTO %4$s TABLE lockstep_evicted;
        IF NOT FOUND AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
          IF EXISTS (SELECT FROM %1$s shadow, (%2$s) locator WHERE %3$s) THEN
            BEGIN
              WITH lockstep_evicted AS (DELETE FROM %1$s shadow USING (%2$s) locator WHERE %3$s RETURNING locator.*)
              INSERT INTO %4$s TABLE lockstep_evicted;
            EXCEPTION WHEN serialization_failure THEN
              NULL;
            END;
          END IF;
        END IF;
      END IF;
      """;

  private static final String CONSUMPTION =
      """
      DELETE FROM %1$s WHERE ctid = (SELECT shadow.ctid FROM %1$s shadow, (%2$s) locator WHERE %3$s LIMIT 1);
      lockstep_was_evicted := FOUND;
      """;

  /** Creates the table of the records unless it exists, without locking it in that case. */
  void createTable(Connection connection) throws SQLException {
    if (lineage.hasInjectiveLocator()
        && Jdbc.queryOne(
            connection, "SELECT to_regclass(?) IS NULL", row -> row.getBoolean(1), getTable())) {
      Jdbc.execute(
          connection,
          "CREATE TABLE %1$s AS SELECT %2$s FROM ONLY %3$s WITH NO DATA; CREATE INDEX ON %1$s (%2$s)"
              .formatted(
                  getTable(),
                  Sql.joinIdentifiers(lineage.mapping().locator().columns()),
                  layout.getShadowTable()));
    }
  }

  /** Returns the PL/pgSQL statements that precede the insert of NEW into {@code shadowTable}. */
  String buildEviction(String shadowTable) {
    return lineage.hasInjectiveLocator()
        ? EVICTION.formatted(shadowTable, buildLocator("NEW"), buildMatch(), getTable())
        : "";
  }

  /** Returns the statements that set lockstep_was_evicted if the copy of OLD is already deleted. */
  String buildConsumption() {
    return lineage.hasInjectiveLocator()
        ? CONSUMPTION.formatted(getTable(), buildLocator("OLD"), buildMatch())
        : "";
  }

  private String buildLocator(String row) {
    return lineage.mapping().locator().applyTo("SELECT " + row + ".*");
  }

  private String buildMatch() {
    return lineage.mapping().buildLocatorMatch("shadow", "locator");
  }

  private String getTable() {
    return layout.qualifyWork("pending_deletes");
  }
}
