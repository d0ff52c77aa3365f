package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.plan.RowMapping;

/**
 * Builds the statements that consume a partition's log.
 *
 * <p>The invariant: a shadow row differs from its live row only if the log has an entry for it.
 * Each statement deletes exactly the entries that its snapshot sees and recopies their rows from
 * that snapshot, so the order of entries is irrelevant.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record ReplayStatements(PartitionTables partition, RowMapping mapping) {
  /**
   * The reference to "removed" makes the delete finish before the first insert, so a unique value
   * can move between rows.
   */
  private static final String REPLAY =
      """
      WITH entries AS (DELETE FROM %s WHERE %s RETURNING *),
        removed AS (%s RETURNING 1),
        added AS (%s RETURNING 1)
      SELECT count(*) AS entry_count, coalesce(sum(%s), 0) AS expected_growth,
        (SELECT count(*) FROM added) - (SELECT count(*) FROM removed) AS actual_growth
      FROM entries
      """;

  /** Replays the keys that hash to {@code bucket}, by index lookups. */
  String buildIndexedReplay(int bucket, int bucketCount) {
    String filter =
        bucketCount == 1
            ? "true"
            : "(hashtext(ROW(%s)::text) & 2147483647) %% %d = %d"
                .formatted(Sql.joinIdentifiers(mapping.sourceKey()), bucketCount, bucket);
    // The statistics of a new or fast-growing partition would select a sequential scan per key.
    return "SET LOCAL enable_seqscan = off; "
        + buildReplay(filter, buildIndexedDelete("entries"))
        + "; SET LOCAL enable_seqscan = on";
  }

  /**
   * Replays the log into a shadow without indexes, in one scan. It also removes the duplicates of
   * rows that moved between chunks.
   */
  String buildScanningReplay() {
    return "SET LOCAL enable_nestloop = off; SET LOCAL enable_mergejoin = off; "
        + buildReplay("true", buildScanningDelete("entries"));
  }

  /** Deletes the shadow rows of every entry in {@code entries}. */
  String buildScanningDelete(String entries) {
    return "DELETE FROM %s shadow WHERE EXISTS (SELECT FROM (%s) locator WHERE %s)"
        .formatted(
            partition.getShadowTable(),
            mapping.locator().applyTo("SELECT * FROM " + entries),
            mapping.buildLocatorMatch("shadow", "locator"));
  }

  /** Deletes the shadow rows of updated and deleted keys. An inserted key has no shadow row yet. */
  String buildIndexedDelete(String entries) {
    return """
    DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
      SELECT matched.ctid FROM (SELECT DISTINCT * FROM (%2$s) converted) locator,
        LATERAL (SELECT ctid FROM %1$s shadow WHERE %3$s OFFSET 0) matched))
    """
        .formatted(
            partition.getShadowTable(),
            mapping
                .locator()
                .applyTo("SELECT * FROM " + entries + " WHERE " + CaptureTriggers.DELTA + " <= 0"),
            mapping.buildLocatorMatch("shadow", "locator"));
  }

  /**
   * Selects the visible row versions that the {@code entries} which satisfy {@code condition}
   * created. A lookup by ctid avoids the index; the key comparison excludes another row that has
   * since reused the ctid.
   */
  String buildLoggedRowQuery(String entries, String condition) {
    return """
    SELECT live.* FROM (SELECT DISTINCT %1$s, %2$s FROM %3$s WHERE %4$s ORDER BY 1) logged,
      LATERAL (SELECT * FROM %5$s version WHERE ctid = logged.%1$s OFFSET 0) live
    WHERE %6$s
    """
        .formatted(
            CaptureTriggers.LOCATION,
            Sql.joinIdentifiers(mapping.sourceKey()),
            entries,
            condition,
            partition.getLiveTable(),
            mapping.buildSourceKeyMatch("live", "logged"));
  }

  private String buildReplay(String filter, String delete) {
    String insert =
        mapping.buildInsert(
            partition.getShadowTable(),
            buildLoggedRowQuery("entries", "(SELECT count(*) FROM removed) >= 0"));
    return REPLAY.formatted(partition.getLogTable(), filter, delete, insert, CaptureTriggers.DELTA);
  }
}
