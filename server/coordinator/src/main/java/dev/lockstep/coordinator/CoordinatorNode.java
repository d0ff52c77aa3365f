package dev.lockstep.coordinator;

import dev.lockstep.client.CoordinatorMethods;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.coordinator.failover.FailoverDriver;
import dev.lockstep.coordinator.notification.Notifier;
import dev.lockstep.coordinator.policy.PolicyDriver;
import dev.lockstep.core.coordinator.Coordinator;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.rpc.LeaderCandidate;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator process: runs a {@link Coordinator} on one thread. It has no disk state.
 * Thread-safe.
 */
public final class CoordinatorNode implements LeaderCandidate, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);
  private static final long TIMER_INTERVAL_MILLIS = 20;

  private final ThreadedEnvironment environment;
  private final Coordinator coordinator;
  private final Thread thread =
      Thread.ofPlatform().name("coordinator").unstarted(this::runEventLoop);
  private final NodeContext context;
  private final ReachabilityMonitor reachability;
  private final PolicyDriver policies;
  private final Notifier notifier;
  private volatile @Nullable FailoverDriver failover;
  private volatile long heldEpoch;

  private CoordinatorNode(NodeContext context, CoordinatorTransport transport) {
    this.context = context;
    environment = new ThreadedEnvironment(transport);
    coordinator =
        new Coordinator(
            context.node().name(), UUID.randomUUID().getLeastSignificantBits(), environment);
    policies = new PolicyDriver(context, () -> heldEpoch);
    reachability =
        new ReachabilityMonitor(
            context, this::isCutOffHolder, this::resignLease, this::setRenewalsDelayed);
    notifier =
        new Notifier(new MetadataClient(context.cluster(), context.rpcClient()), this::isLeader);
  }

  /** Starts a candidate and registers {@link CoordinatorMethods}. */
  public static CoordinatorNode start(NodeContext context, CoordinatorTransport transport) {
    CoordinatorNode node = new CoordinatorNode(context, transport);
    context.rpcServer().register(CoordinatorMethods.GET_PROGRESS, node::getProgress);
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_coordinator_epoch",
        "The epoch of the lease that this node holds, or 0",
        () -> (double) node.heldEpoch);
    new ChangeMetrics(context.metrics(), node::listProgress).registerGauges();
    node.thread.start();
    node.reachability.start();
    node.policies.start();
    node.notifier.start();
    return node;
  }

  @Override
  public boolean isLeader() {
    return heldEpoch != 0;
  }

  @Override
  public void close() {
    notifier.close();
    reachability.close();
    policies.close();
    thread.interrupt();
  }

  private boolean isCutOffHolder() {
    FailoverDriver driver = failover;
    return heldEpoch != 0 && driver != null && !driver.reachesMostNodes();
  }

  private synchronized void resignLease() {
    LOG.warn("epoch={} resigning: only another coordinator reaches most shard nodes", heldEpoch);
    coordinator.resignLease();
  }

  private synchronized void setRenewalsDelayed(boolean delayed) {
    coordinator.setRenewalsDelayed(delayed);
  }

  private synchronized ChangeProgress getProgress(CoordinatorMethods.ProgressRequest request) {
    return coordinator
        .findProgress(request.changeId(), request.includeShards())
        .orElseThrow(
            () ->
                new RequestDeclinedException(
                    "this coordinator is not running change " + request.changeId()));
  }

  private synchronized List<ChangeProgress> listProgress() {
    return coordinator.listProgress();
  }

  private void runEventLoop() {
    try {
      while (true) {
        runIteration(environment.takeCallbacks(TIMER_INTERVAL_MILLIS));
      }
    } catch (InterruptedException _) {
      LOG.info("epoch={} stopped", heldEpoch);
    } finally {
      updateEpoch(0, false);
    }
  }

  private void runIteration(List<Runnable> callbacks) {
    long epoch;
    boolean expectsTakeover;
    synchronized (this) {
      callbacks.forEach(Runnable::run);
      coordinator.sendDueRequests();
      epoch = coordinator.getHeldEpoch();
      expectsTakeover = coordinator.expectsTakeover();
    }
    updateEpoch(epoch, expectsTakeover);
  }

  /** Probes start before a takeover, because primaries may have failed together with the holder. */
  private void updateEpoch(long epoch, boolean expectsTakeover) {
    FailoverDriver driver = failover;
    boolean hasLostLease = heldEpoch != 0 && epoch != heldEpoch;
    boolean requiresDriver = epoch != 0 || expectsTakeover;
    if (hasLostLease) {
      LOG.info("epoch={} lease lost", heldEpoch);
    }
    if (driver != null && (hasLostLease || !requiresDriver)) {
      driver.close();
      driver = null;
    }
    if (driver == null && requiresDriver) {
      driver = FailoverDriver.start(context);
    }
    if (driver != null && epoch != 0 && epoch != heldEpoch) {
      LOG.info("epoch={} lease acquired", epoch);
      driver.assumeLease(epoch);
    }
    failover = driver;
    heldEpoch = epoch;
  }
}
