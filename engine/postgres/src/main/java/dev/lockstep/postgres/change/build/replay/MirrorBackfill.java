package dev.lockstep.postgres.change.build.replay;

import static dev.lockstep.postgres.change.build.replay.ReplayStatements.BATCH_WEIGHT;
import static dev.lockstep.postgres.change.build.replay.ReplayStatements.USE_INDEX_LOOKUPS;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Consumes the log of a partition that is already mirrored. Its shadow has no outdated row, but can
 * lack the rows of those entries. Each is locked while it is copied, so a writer either waits and
 * then finds the copy, or precedes it and mirrors the row itself. See journal/mirror-backfill.md.
 */
record MirrorBackfill(TailCopier copier) {
  /** Bounds the wait of a writer whose row is being copied. */
  private static final Duration TARGET_BATCH_TIME = Duration.ofMillis(50);

  /** Visits each entry that {@code leader} sees. Those whose rows a writer has locked remain. */
  void copyMissingRows(Connection leader, BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
    BatchCursor cursor =
        BatchCursor.openCursor(leader, "SELECT ctid FROM " + copier.partition().getLogTable());
    List<String> entries = cursor.fetchValues(1);
    while (!entries.isEmpty() && !shouldYield.getAsBoolean()) {
      long startNanos = System.nanoTime();
      String filter = buildLocationFilter(entries);
      try {
        copier
            .connections()
            .runInTransaction(Durability.ASYNCHRONOUS, connection -> copyBatch(connection, filter));
      } catch (SQLException failure) {
        // SKIP LOCKED does not skip a row that has moved to another partition since the snapshot.
        if (!SqlFailures.isLockFailure(failure)
            && !SqlState.SERIALIZATION_FAILURE.equals(failure.getSQLState())) {
          throw failure;
        }
      }
      long fittingCount =
          entries.size() * TARGET_BATCH_TIME.toNanos() / (System.nanoTime() - startNanos);
      entries = cursor.fetchValues(Math.min(fittingCount + 1, BATCH_WEIGHT));
    }
  }

  /** Each statement needs a new snapshot, which includes the mirrored writes that it follows. */
  private void copyBatch(Connection connection, String filter) throws SQLException {
    String entries = copier.partition().getLogTable() + " entry WHERE " + filter;
    String keyMatch = copier.lineage().mapping().buildSourceKeyMatch("live", "entry");
    List<String> lockedRows =
        VerbatimSql.queryList(
            connection,
            "%s; %s SELECT missing.ctid FROM (SELECT * FROM %s) entry, LATERAL (%s FOR SHARE SKIP LOCKED) missing"
                .formatted(
                    WriterLocks.SET_SHORT_LOCK_TIMEOUT,
                    USE_INDEX_LOOKUPS,
                    entries,
                    copier.buildMissingRows("ctid", keyMatch)),
            row -> row.getString(1));
    Jdbc.execute(
        connection,
        "%s; DELETE FROM %s AND NOT EXISTS (%s OFFSET 0)"
            .formatted(
                copier.buildInsert(buildLocationFilter(lockedRows)),
                entries,
                copier.buildMissingRows("ctid", keyMatch)));
  }

  private static String buildLocationFilter(List<String> locations) {
    return locations.stream()
        .map(location -> '"' + location + '"')
        .collect(joining(",", "ctid = ANY ('{", "}')"));
  }
}
