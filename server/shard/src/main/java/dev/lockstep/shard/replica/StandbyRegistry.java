package dev.lockstep.shard.replica;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.ReplicationSource;
import dev.lockstep.postgres.server.TimelineFork;
import dev.lockstep.postgres.server.WalDirectory;
import dev.lockstep.rpc.RequestDeclinedException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A primary's replication slots, and its decision on how each standby joins. Thread-safe. */
public final class StandbyRegistry {
  /** Less than a segment. A standby with a longer incomplete record restarts to discard it. */
  private static final long MAX_DISCARDED_BYTES = 2L << 20;

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(4);

  private final ReplicaEnvironment environment;
  private final ReplicationMonitor replication;
  private final ShardPlacement placement;
  private final StandbyNames names;
  private final String systemIdentifier;

  private record PrimaryWal(long flushedLsn, long segmentBytes, long checkpointTimeline) {
    long getSegmentEnd(long lsn) {
      return (lsn / segmentBytes + 1) * segmentBytes;
    }
  }

  /** Creates the slots on the running primary, which retains WAL for its standbys from then on. */
  StandbyRegistry(
      ReplicaEnvironment environment,
      ShardPlacement placement,
      StandbyNames names,
      AdminSession session,
      ReplicationMonitor replication)
      throws IOException, SQLException {
    this.replication = replication;
    this.environment = environment;
    this.placement = placement;
    this.systemIdentifier = environment.server().readSystemIdentifier();
    this.names = names;
    createSlots(session, names);
  }

  /** A slot retains the WAL from the last checkpoint or restartpoint that has started. */
  static void createSlots(AdminSession session, StandbyNames names) throws SQLException {
    for (String slotName : names.listSlotNames()) {
      createSlot(session, slotName);
    }
  }

  StandbyPlan prepareStandby(StandbyRequest request) throws IOException, SQLException {
    String slotName = names.getSlotName(request.nodeName());
    try (AdminSession session = new AdminSession(environment.server(), Duration.ZERO)) {
      createSlot(session, slotName);
      PrimaryWal wal =
          session.queryOne(
              """
              SELECT pg_current_wal_flush_lsn() - '0/0', bytes_per_wal_segment, timeline_id
              FROM pg_control_init(), pg_control_checkpoint()
              """,
              row -> new PrimaryWal(row.getLong(1), row.getLong(2), row.getLong(3)));
      StandbyPlan.Action action = chooseAction(request.position(), wal);
      if (action == StandbyPlan.Action.REWIND && !confirmInheritedCommits(session, slotName)) {
        action = StandbyPlan.Action.CLONE;
      }
      if (action == StandbyPlan.Action.REWIND && wal.checkpointTimeline() < placement.term()) {
        // pg_rewind takes the source's timeline from its last checkpoint.
        session.execute("CHECKPOINT");
      }
      boolean hasOtherStandby =
          action == StandbyPlan.Action.CLONE
              && isOtherStandbyInState(session, slotName, "streaming")
              && replication.confirmReplication(CONFIRMATION_TIMEOUT);
      int port = environment.server().getLogin(PostgresRole.ADMIN).port();
      return new StandbyPlan(
          action,
          new ReplicationSource(environment.host(), port, slotName),
          systemIdentifier,
          wal.flushedLsn(),
          hasOtherStandby,
          action == StandbyPlan.Action.FOLLOW && request.position() != null
              ? prepareFork(session, request.position(), wal)
              : null);
    }
  }

  /**
   * Returns whether a standby has every commit of earlier terms. Until then the standby of {@code
   * slotName} may have the only other copy of one, which a rewind would make unusable.
   */
  private boolean confirmInheritedCommits(AdminSession session, String slotName)
      throws SQLException {
    if (replication.getLastHeartbeat().lsn() > 0
        || replication.confirmReplication(CONFIRMATION_TIMEOUT)) {
      return true;
    }
    if (isOtherStandbyInState(session, slotName, "catchup")) {
      throw new RequestDeclinedException("the rewind waits until the other standby has caught up");
    }
    return false;
  }

  private static boolean isOtherStandbyInState(AdminSession session, String slotName, String state)
      throws SQLException {
    return session.queryOne(
        """
        SELECT count(*) > 0 FROM pg_stat_replication
        WHERE state = ? AND sync_priority > 0 AND application_name <> ?
        """,
        row -> row.getBoolean(1),
        state,
        slotName);
  }

  /** A standby that waits for the rest of a discarded record continues once other WAL is there. */
  private @Nullable TimelineFork prepareFork(
      AdminSession session, WalPosition position, PrimaryWal wal) throws IOException, SQLException {
    WalDirectory directory = environment.server().getWalDirectory();
    Long forkLsn = directory.readHistory(placement.term()).get(position.term());
    if (forkLsn == null || position.lsn() <= forkLsn) {
      return null;
    }
    for (long lsn = wal.flushedLsn(); lsn <= position.lsn(); lsn = wal.getSegmentEnd(lsn) + 1) {
      session.switchWalSegment();
    }
    return position.lsn() < wal.getSegmentEnd(forkLsn)
        ? null
        : directory.readFork(position.term(), placement.term(), forkLsn, wal.segmentBytes());
  }

  private StandbyPlan.Action chooseAction(@Nullable WalPosition position, PrimaryWal wal)
      throws IOException {
    if (position == null) {
      return StandbyPlan.Action.CLONE;
    }
    if (!new WalPosition(placement.term(), wal.flushedLsn()).isAtLeast(position)) {
      throw new IOException("the standby at " + position + " is ahead of its primary");
    }
    WalDirectory directory = environment.server().getWalDirectory();
    Map.Entry<Long, Long> ancestor =
        directory.readHistory(placement.term()).floorEntry(position.term());
    boolean isPrefix;
    long commonLsn = position.lsn();
    if (position.term() == placement.term() || ancestor == null) {
      isPrefix = position.term() == placement.term();
    } else {
      commonLsn = Math.min(commonLsn, ancestor.getValue());
      // The elected position may end inside a record that the promotion then discarded.
      WalPosition elected = placement.electedPosition();
      long limitLsn = position.term() == elected.term() ? elected.lsn() : ancestor.getValue();
      isPrefix =
          position.term() == ancestor.getKey()
              && position.lsn() <= Math.min(limitLsn, ancestor.getValue() + MAX_DISCARDED_BYTES);
    }
    if (commonLsn < directory.findOldestLsn(wal.segmentBytes())
        || !directory.hasHistoryFiles(position.term() + 1, placement.term())) {
      return StandbyPlan.Action.CLONE;
    }
    return isPrefix ? StandbyPlan.Action.FOLLOW : StandbyPlan.Action.REWIND;
  }

  /** Creates a slot, or replaces one that exceeded max_slot_wal_keep_size. */
  public static void createSlot(AdminSession session, String slotName) throws SQLException {
    session.execute(
        """
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
        WHERE slot_name = %1$s AND wal_status = 'lost' AND NOT active;
        SELECT pg_create_physical_replication_slot(%1$s, true)
        WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = %1$s)
        """
            .formatted(Sql.quoteLiteral(slotName)));
  }
}
