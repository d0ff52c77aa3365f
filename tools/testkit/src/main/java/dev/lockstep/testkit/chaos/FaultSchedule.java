package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.NodeReadiness;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.testkit.history.Fault;
import dev.lockstep.testkit.history.Interval;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Injects one random fault at a time into some groups of redundant nodes. It destroys the disks of
 * at most a minority of a group, and waits for the group to recover before the next fault, so no
 * promise is void. Thread-safe.
 *
 * @param lock held from the start of a fault until the recovery from it; guards {@code random}
 */
record FaultSchedule(
    List<List<LocalNode>> groups,
    FaultInjector injector,
    HistoryRecorder recorder,
    Random random,
    Consumer<String> log,
    Lock lock) {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
  private static final int MIN_FAULT_MILLIS = 300;
  private static final int MAX_FAULT_MILLIS = 8_000;
  private static final int FAULTS_PER_LONG_FAULT = 15;

  /** Lets the handover from a slow host fall within its fault. */
  private static final Duration HANDOVER_DURATION = Duration.ofSeconds(6);

  /** Exceeds the vote timeout and the shard timeout. */
  private static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(55);

  void injectFaults(Duration maxGap, CountDownLatch stopSignal)
      throws IOException, InterruptedException {
    while (!stopSignal.await(random.nextLong(maxGap.toMillis()), TimeUnit.MILLISECONDS)
        && recorder.livenessFailures().isEmpty()) {
      runExclusively(this::injectRandomFault);
    }
  }

  /** Runs {@code task} between two faults of this schedule. */
  void runExclusively(ChaosTask task) throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      task.run();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Removes the primary and a majority of the copies of a shard, so that it cannot fail over. The
   * caller is a task of {@link #runExclusively}.
   */
  void injectShardOutage(List<FaultKind> kinds, FaultPeriod period)
      throws IOException, InterruptedException {
    List<LocalNode> group = groups.get(random.nextInt(groups.size()));
    FaultKind kind = kinds.get(random.nextInt(kinds.size()));
    List<LocalNode> majority = new ArrayList<>(group);
    majority.remove(random.nextInt(group.size()));
    boolean keepsOneCopy = random.nextBoolean() && majority.stream().allMatch(this::hostsPrimary);
    injectFault(kind, group, keepsOneCopy ? majority : group, "until the change ends", period);
  }

  private boolean hostsPrimary(LocalNode node) {
    return node.config().shardIds().stream()
        .flatMap(
            shardId ->
                injector
                    .cluster()
                    .connection()
                    .probeReplica(node.config().name(), shardId)
                    .stream())
        .anyMatch(status -> status.state() == ReplicaState.PRIMARY);
  }

  private void injectRandomFault() throws IOException, InterruptedException {
    List<LocalNode> group = groups.get(random.nextInt(groups.size()));
    NodeRole role = group.getFirst().config().role();
    List<FaultKind> kinds =
        Stream.of(FaultKind.values())
            .filter(kind -> kind.appliesTo(role) && injector.resources().isEnabled(kind))
            .toList();
    FaultKind kind = kinds.get(random.nextInt(kinds.size()));
    List<LocalNode> nodes = selectNodes(group, kind);
    Duration duration =
        selectDuration().plus(kind.limitsResource() ? HANDOVER_DURATION : Duration.ZERO);
    injectFault(
        kind, group, nodes, "for " + duration.toMillis() + " ms", () -> Thread.sleep(duration));
  }

  private void injectFault(
      FaultKind kind,
      List<LocalNode> group,
      List<LocalNode> nodes,
      String periodText,
      FaultPeriod period)
      throws IOException, InterruptedException {
    NodeRole role = group.getFirst().config().role();
    List<String> names = nodes.stream().map(node -> node.config().name()).toList();
    log.accept("%s %s %s".formatted(kind, names, periodText));
    long startNanos = System.nanoTime();
    injector.injectFault(kind, nodes, period);
    recorder
        .faults()
        .add(
            new Fault(
                role.name().toLowerCase(Locale.ROOT),
                kind.name(),
                names,
                Interval.ofElapsed(startNanos),
                role == NodeRole.METADATA && nodes.size() > group.size() / 2,
                role == NodeRole.COORDINATOR && nodes.size() == group.size()));
    waitForRecovery(group, kind + " of " + names);
  }

  private Duration selectDuration() {
    return random.nextInt(FAULTS_PER_LONG_FAULT) == 0
        ? LONG_FAULT_DURATION
        : Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
  }

  /** Prefers the leader. A quarter of the faults that keep the data can include a majority. */
  private List<LocalNode> selectNodes(List<LocalNode> group, FaultKind kind) {
    List<LocalNode> nodes = new ArrayList<>(group);
    Collections.shuffle(nodes, random);
    if (random.nextInt(4) > 0) {
      IntStream.range(0, nodes.size())
          .filter(index -> probeNode(nodes.get(index)).filter(NodeHealth::leader).isPresent())
          .findFirst()
          .ifPresent(index -> Collections.swap(nodes, 0, index));
    }
    boolean limitedToMinority = random.nextInt(4) > 0 || kind.replacesDisk();
    int maxCount = limitedToMinority ? Math.max(1, (nodes.size() - 1) / 2) : nodes.size();
    return nodes.subList(0, 1 + random.nextInt(maxCount));
  }

  private void waitForRecovery(List<LocalNode> group, String cause)
      throws IOException, InterruptedException {
    List<String> names =
        new NodeReadiness(injector.cluster().connection())
            .waitUntilReady(group.stream().map(LocalNode::config).toList(), RECOVERY_TIMEOUT);
    if (!names.isEmpty()) {
      recorder
          .livenessFailures()
          .add(names + " did not recover within " + RECOVERY_TIMEOUT + " after " + cause);
    }
  }

  private Optional<NodeHealth> probeNode(LocalNode node) {
    return injector.cluster().connection().probeNode(node.config().name());
  }
}
