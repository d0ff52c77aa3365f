package dev.lockstep.simulator.failover;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardPlacement.RequiredStandby;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of one replica and its PostgreSQL. The WAL is a list of records, and an LSN is a record
 * count. It takes the same roles, in the same order, as the shard agent.
 */
final class SimulatedReplica extends SimulatedNode {
  private static final int TICK_MILLIS = 100;

  record WalRecord(long term, long id) {}

  private final FailoverSimulation simulation;

  /** The disk; null if it is empty. */
  @Nullable List<WalRecord> wal;

  /** Whether the disk matches its fingerprint, which survives a crash of the process only. */
  boolean diskVerified;

  /** Null unless the simulation models the load of hosts. */
  @Nullable SimulatedHost host;

  private @Nullable ShardPlacement placement;
  private ReplicaState state = ReplicaState.STARTING;
  private boolean caughtUp;
  private long termObservedMillis;
  private long leaseExpiryMillis;
  private int replicatedCount;
  private @Nullable String configuredStandby;
  private int configuredAtCount;
  private RequiredStandby requested = new RequiredStandby(0, null);

  SimulatedReplica(FailoverSimulation simulation, String name) {
    super(simulation.scheduler, name);
    this.simulation = simulation;
  }

  @Override
  protected void initializeProcess() {
    diskVerified &= scheduler.drawBoolean(0.5);
    placement = null;
    state = ReplicaState.STARTING;
    caughtUp = false;
    schedulePeriodicTimer(500, this::readPlacement);
    schedulePeriodicTimer(TICK_MILLIS, this::runRole);
  }

  boolean isCaughtUp() {
    return isRunning() && (caughtUp || state == ReplicaState.PRIMARY);
  }

  ReplicaProbe.Response handleProbe(ReplicaProbe probe) {
    if (placement != null) {
      ShardPlacement pushed = probe.placements().getFirst();
      applyPlacement(pushed);
      if (!probe.resigningShardIds().isEmpty()
          && state == ReplicaState.PRIMARY
          && pushed.term() == getTerm()) {
        scheduler.recordEvent("rebalanced", getName());
        state = ReplicaState.RESIGNED;
      }
    }
    WalPosition position =
        state == ReplicaState.PRIMARY
            ? new WalPosition(getTerm(), replicatedCount)
            : getEndPosition();
    return new ReplicaProbe.Response(
        List.of(
            new ReplicaStatus(
                0,
                getTerm(),
                state,
                wal != null,
                position,
                isCaughtUp(),
                0,
                0,
                null,
                new ReplicaStatus.Disk(0, diskVerified))),
        false,
        false,
        List.of(),
        host == null
            ? null
            : host.handleProbe(probe, state == ReplicaState.PRIMARY, getMonotonicMillis()));
  }

  private void readPlacement() {
    long sentMillis = getMonotonicMillis();
    simulation.callMetadata(
        this,
        List.of(),
        result ->
            result.ifPresent(
                current -> {
                  applyPlacement(current);
                  if (current.term() == getTerm() && getName().equals(current.primary())) {
                    leaseExpiryMillis =
                        Math.max(
                            leaseExpiryMillis, sentMillis + ProtocolTimeouts.SERVING_LEASE_MILLIS);
                  }
                }));
  }

  private void applyPlacement(ShardPlacement next) {
    if (placement != null && !next.isNewerThan(placement)) {
      return;
    }
    boolean elected = next.term() == getTerm() && next.electedPosition().equals(getEndPosition());
    if (next.term() != getTerm()) {
      termObservedMillis = getMonotonicMillis();
    }
    placement = next;
    leaseExpiryMillis = Long.MIN_VALUE;
    replicatedCount = 0;
    configuredStandby = null;
    requested = new RequiredStandby(0, null);
    if (!getName().equals(next.primary())) {
      state = next.primary() == null ? ReplicaState.DETACHED : ReplicaState.DISCONNECTED;
      return;
    }
    caughtUp = false;
    state = elected || !next.isInitialized() ? ReplicaState.PROMOTING : ReplicaState.RESIGNED;
    if (state == ReplicaState.PROMOTING) {
      scheduler.recordEvent("promoted", getName(), next);
      diskVerified = true;
      appendRecord();
    }
  }

  private void runRole() {
    if (state == ReplicaState.PRIMARY) {
      if (getMonotonicMillis() < leaseExpiryMillis) {
        simulation.checkRead(getName(), requireNonNull(wal));
      }
      appendRecord();
    } else if (isStandby() && scheduler.drawBoolean(0.5)) {
      receiveWal();
    }
  }

  /** One round of streaming. A copy that is not a prefix of the primary's is rewound. */
  private void receiveWal() {
    long term = getTerm();
    int flushedCount = state == ReplicaState.STREAMING ? requireNonNull(wal).size() : 0;
    SimulatedReplica primary =
        simulation.getReplica(requireNonNull(requireNonNull(placement).primary()));
    simulation.network.<List<WalRecord>>call(
        this,
        primary,
        1_000,
        reply -> primary.sendWal(getName(), term, flushedCount, reply),
        result ->
            result
                .filter(_ -> isStandby() && getTerm() == term)
                .ifPresent(
                    received -> {
                      if (state != ReplicaState.STREAMING
                          || received.size() > requireNonNull(wal).size()) {
                        wal = received;
                      }
                      state = ReplicaState.STREAMING;
                      caughtUp = true;
                      diskVerified = true;
                    }));
  }

  private void sendWal(
      String standby, long term, int flushedCount, Consumer<List<WalRecord>> reply) {
    if (term != getTerm() || (state != ReplicaState.PRIMARY && state != ReplicaState.PROMOTING)) {
      return;
    }
    List<WalRecord> records = requireNonNull(wal);
    if (configuredStandby == null || configuredStandby.equals(standby)) {
      replicatedCount = Math.max(replicatedCount, flushedCount);
    }
    if (state == ReplicaState.PRIMARY) {
      updateQuorum(standby, flushedCount);
      simulation.acknowledgeWrites(getName(), records.subList(0, replicatedCount));
    } else if (replicatedCount > 0) {
      startServing(new WalPosition(term, replicatedCount));
    }
    reply.accept(records);
  }

  /** Excludes the other standby at random times, which covers every outcome of the real timeout. */
  private void updateQuorum(String standby, int flushedCount) {
    if (configuredStandby == null) {
      if (scheduler.drawBoolean(0.05)) {
        configuredStandby = standby;
        configuredAtCount = requireNonNull(wal).size();
      }
    } else if (!configuredStandby.equals(standby)) {
      recordQuorum(null);
    } else if (flushedCount > configuredAtCount) {
      recordQuorum(standby);
    }
  }

  private void recordQuorum(@Nullable String standby) {
    configuredAtCount = Integer.MAX_VALUE;
    requested = new RequiredStandby(requested.sequenceNumber() + 1, standby);
    var command = new PlacementCommand.RequireStandby(0, getTerm(), requested);
    simulation.callMetadata(
        this,
        List.of(command),
        result -> {
          if (standby == null
              && getTerm() == command.term()
              && requested.equals(command.required())
              && result.filter(current -> current.term() == command.term()).isPresent()) {
            configuredStandby = null;
          }
        });
  }

  private void startServing(WalPosition position) {
    var command =
        new PlacementCommand.RecordPositions(
            List.of(new PlacementCommand.ReplicatedPosition(0, getName(), position)));
    simulation.callMetadata(
        this,
        List.of(command),
        result -> {
          if (result.filter(current -> current.term() == position.term()).isPresent()
              && state == ReplicaState.PROMOTING
              && getTerm() == position.term()
              && getMonotonicMillis() - termObservedMillis
                  >= ProtocolTimeouts.SERVING_LEASE_EXPIRY_MILLIS) {
            state = ReplicaState.PRIMARY;
          }
        });
  }

  private void appendRecord() {
    List<WalRecord> records = wal == null ? new ArrayList<>() : new ArrayList<>(wal);
    records.add(new WalRecord(getTerm(), scheduler.getNowMillis()));
    wal = records;
  }

  private boolean isStandby() {
    return state == ReplicaState.DISCONNECTED || state == ReplicaState.STREAMING;
  }

  private long getTerm() {
    return placement == null ? 0 : placement.term();
  }

  private @Nullable WalPosition getEndPosition() {
    return wal == null ? null : new WalPosition(wal.getLast().term(), wal.size());
  }
}
