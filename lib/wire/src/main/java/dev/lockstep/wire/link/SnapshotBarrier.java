package dev.lockstep.wire.link;

import static java.util.Objects.requireNonNull;

import dev.lockstep.wire.link.BarrierReply.State;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets sessions on several shards take snapshots that contain each cross-shard transaction on all
 * of them or on none. A transaction <em>conflicts</em> if it writes two or more of those shards.
 *
 * <p>Each shard defers the conflicting commits that arrive after the barrier, and reports when the
 * earlier ones have ended. One that is deferred on any shard is undecided, so it need not end. Once
 * all shards have drained, each keeps its barrier until its statements have their snapshots. A
 * shard revokes a barrier that delays a commit for too long; those statements then fail with
 * SNAPSHOT_LOST. Not thread-safe.
 */
public final class SnapshotBarrier {
  /** A shard learns only from the next poll that it need not wait for a deferred commit. */
  private static final int POLLS_PER_TIMEOUT = 100;

  /** A timeout also ends a cycle of waits through a shard that is not part of this barrier. */
  private static final List<Integer> DRAIN_TIMEOUTS_MILLIS = List.of(100, 200, 400, 400);

  private final Map<ShardSession, BitSet> newPeerIds;
  private final List<ShardSession> sessions;
  private final BitSet shardIds;

  /**
   * Describes a barrier without setting it.
   *
   * @param sessions each will start one statement with a catalog version
   * @param newPeerIds {@link BarrierRequest#newPeerIds} of the sessions that may have a snapshot
   */
  public SnapshotBarrier(List<ShardSession> sessions, Map<ShardSession, BitSet> newPeerIds) {
    this.newPeerIds = newPeerIds;
    this.sessions = List.copyOf(sessions);
    this.shardIds = ShardSession.collectShardIds(sessions);
  }

  /**
   * Returns true when the caller must start its statements, and false if an existing snapshot is
   * outdated.
   *
   * @throws LinkException SNAPSHOT_LOST if the conflicting commits did not end in time
   */
  public boolean acquireBarrier() {
    try {
      for (int timeoutMillis : DRAIN_TIMEOUTS_MILLIS) {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        switch (awaitDrain(timeoutNanos)) {
          case DRAINED -> {
            sessions.forEach(session -> session.releaseBarrierAfter(1));
            return true;
          }
          case OUTDATED -> {
            releaseBarrier();
            return false;
          }
          case NO_CONNECTION -> ConnectionReservation.reserveInOrder(sessions);
          case DRAINING, REVOKED -> {
            sessions.forEach(session -> session.releaseBarrier(true));
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(timeoutNanos));
          }
        }
      }
      throw new LinkException(
          LinkException.Kind.SNAPSHOT_LOST,
          "a cross-shard transaction on shards " + shardIds + " has not finished its commit");
    } catch (RuntimeException failure) {
      releaseBarrier();
      throw failure;
    }
  }

  private void releaseBarrier() {
    sessions.forEach(session -> session.releaseBarrier(false));
  }

  private State awaitDrain(long timeoutNanos) {
    long priority = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    Set<String> deferredIds = new HashSet<>();
    State state = pollShards(priority, deferredIds, 0);
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    int pollMillis = (int) TimeUnit.NANOSECONDS.toMillis(timeoutNanos / POLLS_PER_TIMEOUT);
    while (state == State.DRAINING && System.nanoTime() - deadlineNanos < 0) {
      state = pollShards(priority, deferredIds, pollMillis);
    }
    return state;
  }

  /** Adds the transactions that the shards defer to {@code deferredIds}. */
  private State pollShards(long priority, Set<String> deferredIds, int timeoutMillis) {
    List<String> knownIds = List.copyOf(deferredIds);
    List<Response> responses = new ArrayList<>();
    for (ShardSession session : sessions) {
      BitSet peerIds = newPeerIds.getOrDefault(session, new BitSet());
      responses.add(
          session.pollBarrier(
              new BarrierRequest(priority, shardIds, peerIds, knownIds, timeoutMillis)));
    }
    State state = State.DRAINED;
    for (Response response : responses) {
      BarrierReply reply = BarrierReply.decode(requireNonNull(response.readRow()));
      response.awaitCompletion();
      deferredIds.addAll(reply.deferredIds());
      state = reply.state().compareTo(state) > 0 ? reply.state() : state;
    }
    return state;
  }
}
