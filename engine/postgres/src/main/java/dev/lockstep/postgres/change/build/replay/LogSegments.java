package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;

/**
 * Keeps one partition's log small. VACUUM cannot remove replayed entries while any long query runs,
 * and Prepare scans the log while it blocks writers. So the trigger alternates between two
 * segments, and the idle one is truncated. Replay always reads both, so correctness does not depend
 * on which is active. Not thread-safe.
 */
public final class LogSegments {
  private static final long ENTRIES_PER_SEGMENT = 20_000;

  private final ChangeConnections connections;
  private final CaptureTriggers triggers;
  private final PartitionTables partition;
  private final Jdbc.TransactionBody<Boolean> loggingCheck;
  private long entriesSinceRotation;
  private boolean alternateSegmentActive;
  private boolean truncationPending;

  public LogSegments(BuildContext context, PartitionTables partition) {
    this(
        context.connections(),
        new CaptureTriggers(context.mapping().loggedColumns()),
        partition,
        connection -> {
          // The function must not return to logging after Prepare has made it mirror.
          context.checkpoints().lockStage(connection, Set.of(Checkpoints.Stage.BUILDING));
          return !context.checkpoints().lockMirroredFlag(connection, partition);
        });
  }

  /** {@code loggingCheck} returns whether the partition logs until its transaction ends. */
  public LogSegments(
      ChangeConnections connections,
      CaptureTriggers triggers,
      PartitionTables partition,
      Jdbc.TransactionBody<Boolean> loggingCheck) {
    this.loggingCheck = loggingCheck;
    this.connections = connections;
    this.triggers = triggers;
    this.partition = partition;
  }

  /** Counts replayed entries, and rotates or truncates if that is due and needs no lock wait. */
  public void reclaimSpace(long replayedEntryCount) throws SQLException, InterruptedException {
    entriesSinceRotation += replayedEntryCount;
    try {
      if (!truncationPending && entriesSinceRotation >= ENTRIES_PER_SEGMENT) {
        connections.runInTransaction(Durability.ASYNCHRONOUS, this::activateIdleSegment);
        alternateSegmentActive = !alternateSegmentActive;
        truncationPending = true;
        entriesSinceRotation = 0;
      }
      if (truncationPending) {
        truncationPending =
            !connections.callInTransaction(Durability.ASYNCHRONOUS, this::truncateIfEmpty);
      }
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
    }
  }

  private String getIdleSegment() {
    return alternateSegmentActive ? partition.getLogTable() : partition.getAlternateLogTable();
  }

  private void activateIdleSegment(Connection connection) throws SQLException {
    Jdbc.execute(connection, "SET LOCAL lock_timeout = '1ms'");
    if (loggingCheck.call(connection)) {
      Jdbc.execute(
          connection,
          "CREATE TABLE IF NOT EXISTS %s () INHERITS (%s) WITH (autovacuum_enabled = false)"
              .formatted(partition.getAlternateLogTable(), partition.getLogTable()));
      triggers.startLogging(connection, partition, getIdleSegment());
    }
  }

  private boolean truncateIfEmpty(Connection connection) throws SQLException {
    boolean isEmpty =
        VerbatimSql.queryOne(
            connection,
            "LOCK TABLE ONLY %1$s NOWAIT; SELECT NOT EXISTS (SELECT FROM ONLY %1$s)"
                .formatted(getIdleSegment()),
            row -> row.getBoolean(1));
    if (isEmpty) {
      Jdbc.execute(connection, "TRUNCATE ONLY " + getIdleSegment());
    }
    return isEmpty;
  }
}
