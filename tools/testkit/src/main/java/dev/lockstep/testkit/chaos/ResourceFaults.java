package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.NodeReadiness;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The faults that require root, cgroups or loop devices. It offers those that the machine permits.
 * Thread-safe for disjoint nodes, after {@link #enableFaults}.
 */
final class ResourceFaults implements AutoCloseable {
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(3);

  @FunctionalInterface
  private interface Limiter {
    NodeCgroup limitNode(LocalNode node) throws IOException, InterruptedException;
  }

  private final LocalCluster cluster;
  private final NodeVolumes volumes = new NodeVolumes();
  private final Set<FaultKind> enabledKinds = EnumSet.noneOf(FaultKind.class);

  ResourceFaults(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Tries each fault on {@code nodes}, which have not started yet and keep their volumes. */
  void enableFaults(List<LocalNode> nodes, Consumer<String> log) throws InterruptedException {
    tryFault(
        FaultKind.STARVE_PROCESSORS,
        log,
        () -> injectFault(FaultKind.STARVE_PROCESSORS, nodes, () -> {}));
    tryFault(
        FaultKind.FILL_DISK,
        log,
        () -> {
          for (LocalNode node : nodes) {
            volumes.mountVolume(node);
          }
          injectFault(FaultKind.FILL_DISK, nodes, () -> {});
        });
    if (isEnabled(FaultKind.FILL_DISK)) {
      tryFault(FaultKind.SLOW_DISK, log, () -> injectFault(FaultKind.SLOW_DISK, nodes, () -> {}));
    }
  }

  private void tryFault(FaultKind kind, Consumer<String> log, ChaosTask trial)
      throws InterruptedException {
    try {
      trial.run();
      enabledKinds.add(kind);
    } catch (IOException failure) {
      log.accept(
          "this machine does not permit %s%s: %s"
              .formatted(
                  kind, kind == FaultKind.FILL_DISK ? " or " + FaultKind.SLOW_DISK : "", failure));
    }
  }

  boolean isEnabled(FaultKind kind) {
    return !kind.limitsResource() || enabledKinds.contains(kind);
  }

  void injectFault(FaultKind kind, List<LocalNode> nodes, FaultPeriod period)
      throws IOException, InterruptedException {
    if (kind == FaultKind.STARVE_PROCESSORS) {
      limitNodes(nodes, NodeCgroup::limitProcessors, period);
      return;
    }
    for (LocalNode node : nodes) {
      if (!volumes.hasVolume(node)) {
        node.kill();
        volumes.mountVolume(node);
        cluster.startNodes(List.of(node));
        // The schedule reports a node that does not recover.
        var _ =
            new NodeReadiness(cluster.connection())
                .waitUntilReady(List.of(node.config()), RESTART_TIMEOUT);
      }
    }
    if (kind == FaultKind.FILL_DISK) {
      volumes.fillVolumes(nodes, period);
    } else {
      limitNodes(nodes, NodeCgroup::limitDisk, period);
    }
  }

  private static void limitNodes(List<LocalNode> nodes, Limiter limiter, FaultPeriod period)
      throws IOException, InterruptedException {
    if (nodes.isEmpty()) {
      period.waitForEnd();
      return;
    }
    try (var _ = limiter.limitNode(nodes.getFirst())) {
      limitNodes(nodes.subList(1, nodes.size()), limiter, period);
    }
  }

  void discardVolume(LocalNode node) throws IOException, InterruptedException {
    volumes.discardVolume(node);
  }

  @Override
  public void close() throws IOException, InterruptedException {
    volumes.close();
  }
}
