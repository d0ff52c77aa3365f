package dev.lockstep.postgres.change.build.replay;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static dev.lockstep.postgres.change.capture.CaptureTriggers.DELTA;
import static dev.lockstep.postgres.change.capture.CaptureTriggers.LOCATION;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.util.List;

/**
 * Builds the statements that consume a partition's log.
 *
 * <p>The invariant: a shadow row differs from its live row only if the log has an entry for it. A
 * transaction deletes all the entries of a locator that its snapshot sees and recopies the row from
 * that snapshot, so the order of entries is irrelevant. A {@code filter} selects such entries.
 *
 * <p>Work is measured as a weight: 1 for each entry, and 1 for each {@value #BYTES_PER_WEIGHT}
 * bytes of the values that must be read.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record ReplayStatements(PartitionTables partition, ColumnLineage lineage) {
  /** Limits a transaction to 2,000 entries or 8 MiB, plus the entries and bytes of one row. */
  static final long BATCH_WEIGHT = 2_000;

  /** A locator with more entries is hot: its filter selects them without listing them. */
  static final long MAX_LISTED_ENTRY_COUNT = 20_000;

  static final long BYTES_PER_WEIGHT = 4_096;

  static final String ALL_ENTRIES = "true";

  /** Selects the entries that can have an outdated shadow row. */
  static final String UPDATES_AND_DELETES = "coalesce(" + DELTA + ", 0) <= 0";

  /** The statistics of a new or fast-growing partition would select a sequential scan per key. */
  public static final String USE_INDEX_LOOKUPS =
      "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off;"
          + " SET LOCAL enable_mergejoin = off; SET LOCAL enable_memoize = off;";

  /**
   * Each data-modifying step refers to its predecessor, which fixes their order. An UPDATE would
   * read every large value of a CTE that it joins, so it gets only the locations of the live rows.
   */
  private static final String REPLAY =
      """
      WITH entries AS (DELETE FROM %s WHERE %s RETURNING *),
        live_rows AS MATERIALIZED (%s),
        updatable AS MATERIALIZED (
          SELECT lockstep_location, lockstep_toast_unchanged FROM live_rows WHERE lockstep_only_updated),
        updated AS (%s RETURNING lockstep_location, matched.ctid AS location),
        removed AS (DELETE FROM %s WHERE ctid = ANY (ARRAY(%s EXCEPT SELECT location FROM updated)) RETURNING 1)
      %s
      """;

  private static final String UNMATCHED_ROWS =
      """
      SELECT * FROM live_rows WHERE (SELECT count(*) FROM removed) >= 0
        AND lockstep_location NOT IN (SELECT lockstep_location FROM updated)
      """;

  /** Returns the weight of the log. */
  String buildWeightSum() {
    return "SELECT coalesce(sum(weight), 0) FROM (%s) keys"
        .formatted(buildKeyWeights(true, ALL_ENTRIES));
  }

  /** Returns whether the log has a hot locator. */
  String buildHotLocatorSearch() {
    return "SELECT EXISTS (SELECT FROM %s GROUP BY %s HAVING count(*) > %d)"
        .formatted(buildLocatedEntries(), buildLocatorColumns(), MAX_LISTED_ENTRY_COUNT);
  }

  /**
   * Divides the log into batches, and returns the filter of each. The hot locators share the first
   * one, because its filter scans the whole log.
   */
  String buildBatchFilters(boolean hasToast, boolean hasHotLocator) {
    return hasHotLocator
        ? "SELECT %s UNION ALL (%s)"
            .formatted(
                quoteLiteral("(tableoid, ctid) IN " + buildEntryLocations(true)),
                buildListFilters(
                    hasToast, "(entry.tableoid, entry.ctid) IN " + buildEntryLocations(false)))
        : buildListFilters(hasToast, ALL_ENTRIES);
  }

  /** Selects the entries of the hot locators, or those of the others. */
  private String buildEntryLocations(boolean isHot) {
    return """
    (SELECT segment, location FROM (SELECT entry.tableoid AS segment, entry.ctid AS location,
      count(*) OVER (PARTITION BY %s) AS entry_count FROM %s) counted WHERE entry_count %s %d)
    """
        .formatted(
            buildLocatorColumns(),
            buildLocatedEntries(),
            isHot ? ">" : "<=",
            MAX_LISTED_ENTRY_COUNT);
  }

  /** Lists the entries that satisfy {@code condition} in batches of adjacent locators. */
  private String buildListFilters(boolean hasToast, String condition) {
    return """
    SELECT format('tableoid = %%1$s AND ctid = ANY (%%2$L) OR tableoid <> %%1$s AND ctid = ANY (%%3$L)',
      %s::regclass::oid, concat('{', string_agg(main, ','), '}'), concat('{', string_agg(alternate, ','), '}'))
    FROM (%s) keys GROUP BY batch ORDER BY batch
    """
        .formatted(quoteLiteral(partition.getLogTable()), buildKeyWeights(hasToast, condition));
  }

  /** Updates, deletes and inserts shadow rows. A unique value that moves can make it fail. */
  String buildReplay(String filter) {
    String shadow = partition.getShadowTable();
    String update =
        lineage.buildUpdate(
            shadow,
            "updatable JOIN %s live ON live.ctid = lockstep_location, LATERAL (%s) locator, %s"
                .formatted(
                    partition.getLiveTable(),
                    getMapping().locator().applyTo("SELECT live.*"),
                    buildShadowLookup()),
            "shadow.ctid = matched.ctid",
            "SELECT live.*",
            "lockstep_toast_unchanged");
    return REPLAY.formatted(
        partition.getLogTable(),
        filter,
        buildLoggedRows("entries"),
        update,
        shadow,
        buildStaleLocations("SELECT * FROM entries"),
        getMapping().buildInsert(shadow, UNMATCHED_ROWS));
  }

  /** Deletes the shadow rows of the entries, which stay in the log. */
  String buildEviction(String filter) {
    return "DELETE FROM %s WHERE ctid = ANY (ARRAY(%s))"
        .formatted(partition.getShadowTable(), buildStaleLocations(buildEntries(filter)));
  }

  /** Consumes entries whose shadow rows have been evicted. */
  String buildReinsertion(String filter) {
    return "WITH entries AS (DELETE FROM %s WHERE %s RETURNING *) %s"
        .formatted(
            partition.getLogTable(),
            filter,
            getMapping().buildInsert(partition.getShadowTable(), buildLoggedRows("entries")));
  }

  /**
   * Returns a locator that has a live row which the entries do not lead to: a replay would lose
   * that row. It requires that the shadow was complete before the first entry.
   */
  String buildCollisionSearch() {
    return """
    SELECT ROW(%2$s)::text FROM (
      SELECT %2$s, sum(%3$s) AS %3$s FROM (
        SELECT converted.*, coalesce(source.%3$s, 0) AS %3$s FROM %1$s source, LATERAL (%4$s) converted
        UNION ALL SELECT converted.*, -1 FROM (%5$s) source, LATERAL (%4$s) converted) effects
      GROUP BY %2$s) locator
    WHERE %3$s + (SELECT count(*) FROM %6$s) > 0 LIMIT 1
    """
        .formatted(
            partition.getLogTable(),
            joinIdentifiers(getMapping().locator().columns()),
            DELTA,
            getMapping().locator().applyTo("SELECT source.*"),
            buildLoggedRows(partition.getLogTable()),
            buildShadowLookup());
  }

  /**
   * Scans a shadow without indexes for the copies of updated and deleted rows, and returns a tid
   * array for each batch of them.
   *
   * @param minCopyCount 2 selects only the rows that moved between chunks and were copied by both
   */
  String buildStaleRowBatches(int minCopyCount) {
    return """
    SELECT array_agg(location)::text FROM (
      SELECT location, div(sum(weight) OVER (ORDER BY location), %d) AS batch FROM (
        SELECT shadow.ctid AS location, 1 + %s / %d AS weight, count(*) OVER (PARTITION BY %s) AS copy_count
        FROM %s shadow WHERE EXISTS (SELECT FROM (%s) locator WHERE %s)) copies
      WHERE copy_count >= %d) stale
    GROUP BY batch ORDER BY batch
    """
        .formatted(
            BATCH_WEIGHT,
            lineage.buildShadowRowSize("shadow"),
            BYTES_PER_WEIGHT,
            joinIdentifiers(getMapping().locator().columns()),
            partition.getShadowTable(),
            getMapping().locator().applyTo(buildEntries(UPDATES_AND_DELETES)),
            getMapping().buildLocatorMatch("shadow", "locator"),
            minCopyCount);
  }

  /**
   * Selects the visible live rows of the relation {@code entries}. If the locator of a row can
   * change, only the versions that these entries created belong to them. Comparing the logged
   * columns excludes a version with another locator that has since reused a ctid.
   */
  String buildLoggedRows(String entries) {
    boolean usesIndex = lineage.preservesKey();
    String hasLoggedValues =
        "EXISTS (SELECT FROM %s live WHERE live.ctid = entry.%s AND %s OFFSET 0)"
            .formatted(partition.getLiveTable(), LOCATION, buildLoggedValueMatch(getMapping()));
    return """
    SELECT live.*, lockstep_only_updated, lockstep_toast_unchanged
    FROM (SELECT %1$s, array_agg(%2$s) FILTER (WHERE %7$s) AS %2$s,
            bool_and(coalesce(%3$s, 0) = 0) AS lockstep_only_updated,
            bool_and(%3$s IS NULL) AS lockstep_toast_unchanged
          FROM %4$s entry GROUP BY %1$s ORDER BY %1$s) logged,
      LATERAL (SELECT *, ctid AS lockstep_location FROM %5$s live WHERE %6$s OFFSET 0) live
    """
        .formatted(
            joinIdentifiers(getMapping().sourceKey()),
            LOCATION,
            DELTA,
            entries,
            partition.getLiveTable(),
            usesIndex
                ? getMapping().buildSourceKeyMatch("live", "logged")
                : "ctid = ANY (logged." + LOCATION + ")",
            usesIndex ? "false" : hasLoggedValues);
  }

  /** Returns a condition that aliases live and entry have identical logged columns. */
  static String buildLoggedValueMatch(RowMapping mapping) {
    return "record_image_eq(ROW(%s), ROW(%s))"
        .formatted(
            qualifyColumns("live", mapping.loggedColumns()),
            qualifyColumns("entry", mapping.loggedColumns()));
  }

  /** The window frame includes the peers of a row, so equal locators share a batch. */
  private String buildKeyWeights(boolean hasToast, String condition) {
    String weight = "count(*)" + (hasToast ? " + " + buildValueWeight() : "");
    return """
    SELECT %1$s AS weight, div(sum(%1$s) OVER (ORDER BY %2$s) - 1, %3$d) AS batch,
      string_agg('"' || entry.ctid || '"', ',') FILTER (WHERE entry.tableoid = %4$s::regclass) AS main,
      string_agg('"' || entry.ctid || '"', ',') FILTER (WHERE entry.tableoid <> %4$s::regclass) AS alternate
    FROM %5$s WHERE %6$s GROUP BY %2$s, %7$s
    """
        .formatted(
            weight,
            buildLocatorColumns(),
            BATCH_WEIGHT,
            quoteLiteral(partition.getLogTable()),
            buildLocatedEntries(),
            condition,
            qualifyColumns("entry", getMapping().sourceKey()));
  }

  private String buildLocatedEntries() {
    return "%s entry, LATERAL (%s) locator"
        .formatted(partition.getLogTable(), getMapping().locator().applyTo("SELECT entry.*"));
  }

  private String buildLocatorColumns() {
    return qualifyColumns("locator", getMapping().locator().columns());
  }

  /** An update that changed no out-of-line value reads only the values that need a conversion. */
  private String buildValueWeight() {
    return """
    coalesce((SELECT CASE WHEN bool_and(entry.%s IS NULL) AND EXISTS (SELECT FROM %s) THEN %s ELSE %s END
      FROM %s live WHERE %s) / %d, 0)
    """
        .formatted(
            DELTA,
            buildShadowLookup(),
            lineage.buildConvertedSize("live"),
            lineage.buildLiveRowSize("live"),
            partition.getLiveTable(),
            getMapping().buildSourceKeyMatch("live", "entry"),
            BYTES_PER_WEIGHT);
  }

  private String buildEntries(String filter) {
    return "SELECT * FROM " + partition.getLogTable() + " WHERE " + filter;
  }

  private String buildStaleLocations(String entryQuery) {
    return "SELECT matched.ctid FROM (SELECT DISTINCT * FROM (%s) converted) locator, %s"
        .formatted(getMapping().locator().applyTo(entryQuery), buildShadowLookup());
  }

  private String buildShadowLookup() {
    return "LATERAL (SELECT ctid FROM %s shadow WHERE %s OFFSET 0) matched"
        .formatted(partition.getShadowTable(), getMapping().buildLocatorMatch("shadow", "locator"));
  }

  private RowMapping getMapping() {
    return lineage.mapping();
  }

  private static String qualifyColumns(String alias, List<String> columns) {
    return columns.stream().map(name -> alias + "." + quoteIdentifier(name)).collect(joining(", "));
  }
}
