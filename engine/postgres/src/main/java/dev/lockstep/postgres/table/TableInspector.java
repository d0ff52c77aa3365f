package dev.lockstep.postgres.table;

import dev.lockstep.core.Namespaces;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.definition.RelationDescription;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads what a shard's PostgreSQL holds of a partitioned table, ignoring the agent's records. */
public final class TableInspector {
  /** A row count and a checksum that depends neither on row order nor on placement. */
  public record Contents(long rowCount, long checksum) {
    public Contents add(Contents other) {
      return new Contents(rowCount + other.rowCount, checksum ^ other.checksum);
    }
  }

  private static final String IS_RETAINING =
      "phase IN ('COPYING', 'PREPARED') AND record -> 'intent' -> 'plan' ->> 'reversal' IS NOT"
          + " NULL";

  private static final String QUERY_LEFTOVERS =
      """
      SELECT 'namespace ' || nspname FROM pg_namespace WHERE starts_with(nspname, ?)
      UNION SELECT 'trigger ' || tgname FROM pg_trigger
        WHERE tgname ~ ? AND tgname !~ '%s' AND tgrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(?)))
      UNION SELECT 'index ' || relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        WHERE relname ~ ? AND indrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(?)))
      UNION SELECT 'the marker of change ' || change_id FROM lockstep.change_state
        WHERE marked AND (record -> 'intent' ->> 'tableId')::bigint = ? AND NOT (%s)
      """
          .formatted(ClosedPartition.NAME_PATTERN, IS_RETAINING);

  /**
   * Matches the objects of a running reverse change, which can have the version of either change.
   */
  private static final String QUERY_RETAINED_PATTERN =
      """
      SELECT format('_t%%s_[a-z](%%s|%%s)(_|$)', intent ->> 'tableId', intent ->> 'sourceVersion', intent ->> 'targetVersion')
      FROM lockstep.change_state, json_extract_path(record, 'intent') intent
      WHERE marked AND (intent ->> 'tableId')::bigint = ? AND %s
      """
          .formatted(IS_RETAINING);

  private static final Duration CLEANUP_POLL_INTERVAL = Duration.ofMillis(250);

  private TableInspector() {}

  /**
   * Returns the parent and then its partitions, or nothing if the table does not exist. Sets the
   * session's time zone to UTC.
   */
  public static List<RelationDescription> readDescriptions(Connection connection, TableDdl table)
      throws SQLException {
    Jdbc.execute(connection, "SET TimeZone = 'UTC'; SET jit = off");
    return RelationDescription.readHierarchy(connection, table.getTable());
  }

  /** Scans {@code relation}, the quoted and qualified name of a table or a partition. */
  public static Contents readContents(Connection connection, String relation) throws SQLException {
    Jdbc.execute(connection, "SET TimeZone = 'UTC'; SET row_security = off");
    return Jdbc.queryOne(
        connection,
        "SELECT count(*), coalesce(bit_xor(hashtextextended((t.*)::text, 0)), 0) FROM %s t"
            .formatted(relation),
        row -> new Contents(row.getLong(1), row.getLong(2)));
  }

  /**
   * Describes the objects and markers that changes of the table have not removed, except for those
   * that a running reverse change retains.
   */
  public static List<String> findOrphanedObjects(
      Connection connection, long tableId, TableDdl table) throws SQLException {
    Predicate<String> isRetained =
        Jdbc.queryOptional(
                connection,
                QUERY_RETAINED_PATTERN,
                row -> Pattern.compile(row.getString(1)).asPredicate(),
                tableId)
            .orElse(_ -> false);
    List<String> objects =
        Jdbc.queryList(
            connection,
            QUERY_LEFTOVERS,
            row -> row.getString(1),
            Namespaces.getLive(tableId) + "_",
            TableLayout.TEMPORARY_NAME_PATTERN,
            table.getTable(),
            TableLayout.TEMPORARY_NAME_PATTERN,
            table.getTable(),
            tableId);
    return objects.stream().filter(isRetained.negate()).toList();
  }

  /**
   * Waits until the table has no orphaned objects. Returns false once the cleanup has made no
   * {@linkplain CleanupProgress progress} for {@code progressTimeout}.
   */
  public static boolean awaitCleanup(
      Connection connection, long tableId, TableDdl table, Duration progressTimeout)
      throws SQLException, InterruptedException {
    CleanupProgress progress = new CleanupProgress(connection, tableId);
    while (!findOrphanedObjects(connection, tableId, table).isEmpty()) {
      if (progress.measureStall().compareTo(progressTimeout) > 0) {
        return false;
      }
      Thread.sleep(CLEANUP_POLL_INTERVAL);
    }
    return true;
  }
}
