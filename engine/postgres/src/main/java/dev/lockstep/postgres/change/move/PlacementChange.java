package dev.lockstep.postgres.change.move;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.OutgoingPartitions;
import dev.lockstep.postgres.change.cutover.OwnedHosting;
import dev.lockstep.postgres.change.cutover.SourceNamespaces;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The local part of a change that only moves partitions. Its swap detaches those that leave the
 * shard.
 */
public final class PlacementChange implements ChangeExecution {
  private static final Duration BLOCKER_SAMPLING_INTERVAL = Duration.ofMillis(250);

  private final Intent intent;
  private final TableLayout layout;
  private final ChangeConnections connections;
  private final SwapBlockerMonitor blockers;
  private final OutgoingPartitions outgoing;
  private final SourceNamespaces namespaces;
  private final PeriodicTask blockerSampling;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile @Nullable String blockerWait = "a sample of the table's locks";

  public PlacementChange(Intent intent, TableLayout layout, ChangeConnections connections) {
    this.intent = intent;
    this.layout = layout;
    this.connections = connections;
    this.blockers = new OwnedHosting(layout).createBlockerMonitor(Strategy.IN_PLACE);
    this.outgoing = new OutgoingPartitions(intent, layout);
    this.namespaces = new SourceNamespaces(layout, connections);
    this.blockerSampling =
        new PeriodicTask(
            "lock sampling of " + layout.workNamespace(),
            BLOCKER_SAMPLING_INTERVAL,
            this::sampleBlockers);
  }

  private void sampleBlockers() throws SQLException, InterruptedException {
    blockerWait =
        connections
            .callWithConnection(connection -> blockers.findWait(connection, getLockMode(), true))
            .orElse(null);
  }

  private String getLockMode() {
    return intent.plan().isSource(intent.shardId()) ? "ACCESS EXCLUSIVE" : "SHARE UPDATE EXCLUSIVE";
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    runUnlocked(hook, namespaces::createNamespaces);
  }

  @Override
  public void startBuild() {
    if (!started.getAndSet(true)) {
      blockerSampling.start();
    }
  }

  @Override
  public BuildProgress getProgress() {
    var ready = new BuildProgress.PartitionState(PartitionPhase.READY, 0, 0);
    String wait = blockerWait;
    return new BuildProgress(
        wait == null,
        null,
        wait,
        intent.partitions().stream().collect(Collectors.toMap(Partition::name, _ -> ready)));
  }

  @Override
  public void setControls(ChangeControls controls) {}

  @Override
  public void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    runUnlocked(hook, connection -> blockers.checkUnblocked(connection, getLockMode(), true));
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    runUnlocked(hook, _ -> {});
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    new WriterLocks(connections)
        .runTransaction(
            new WriterLocks.LockedTransaction(
                layout.getLiveTable(),
                getLockMode(),
                ChangeConnections.Durability.LOCAL,
                hook,
                _ -> {},
                outgoing::detachPartitions),
            LockPolicy.TERMINATE_QUERIES,
            gate);
  }

  @Override
  public void abort(TransactionHook hook) throws SQLException, InterruptedException {
    runUnlocked(hook, namespaces::disableCapture);
  }

  @Override
  public void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    runUnlocked(hook, _ -> {});
  }

  @Override
  public void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    runUnlocked(hook, _ -> {});
  }

  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    namespaces.dropObjects(outgoing.listMovedNames());
  }

  @Override
  public void close() {
    blockerSampling.close();
    connections.close();
  }

  private void runUnlocked(TransactionHook hook, ChangeConnections.Action action)
      throws SQLException, InterruptedException {
    new WriterLocks(connections).runUnlocked(hook, action);
  }
}
