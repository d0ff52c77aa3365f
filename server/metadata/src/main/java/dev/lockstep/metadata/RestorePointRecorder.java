package dev.lockstep.metadata;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link RepositoryDriver} while this replica is the leader of a cluster with a repository.
 * Otherwise it has no thread. A deposed leader's last round is harmless, because every point is
 * checked against linearizable reads. Thread-safe.
 */
final class RestorePointRecorder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestorePointRecorder.class);
  private static final Duration POINT_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private final NodeContext context;
  private final Supplier<RaftReplica> replica;
  private volatile @Nullable RepositoryDriver driver;
  private @Nullable Thread thread;

  RestorePointRecorder(NodeContext context, Supplier<RaftReplica> replica) {
    this.context = context;
    this.replica = replica;
    Repository.registerAccessCheck(context);
    context.rpcServer().register(RepositoryMethods.GET_PROBLEMS, _ -> getProblems());
    registerGauge(
        "lockstep_repository_point_age_seconds",
        "The age of the last restore point that every shard has archived",
        current -> (System.currentTimeMillis() - current.getRestorableMillis()) / 1e3);
    registerGauge(
        "lockstep_repository_pause_seconds",
        "The time for which the last attempt at a restore point paused commits",
        current -> current.getPauseDuration().toNanos() / 1e9);
  }

  /** Starts the rounds unless they run. They end by themselves. */
  synchronized void startIfRequired() {
    String location = findLocation();
    if (location != null && (thread == null || !thread.isAlive())) {
      RepositoryDriver started = new RepositoryDriver(context, location, this::readMetadata);
      driver = started;
      // A virtual thread that blocks on a hung file system would take a carrier from the queries.
      thread = Thread.ofPlatform().daemon().name("restore-points").start(() -> runRounds(started));
    }
  }

  @Override
  public synchronized void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void runRounds(RepositoryDriver current) {
    try {
      while (current.getLocation().equals(findLocation())) {
        long startNanos = System.nanoTime();
        Duration interval = RETRY_INTERVAL;
        try {
          interval = current.runRound() ? RETRY_INTERVAL : POINT_INTERVAL;
        } catch (RuntimeException failure) {
          LOG.warn("no restore point: {}", failure.toString());
        }
        Thread.sleep(interval.minusNanos(System.nanoTime() - startNanos));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      driver = null;
    }
  }

  /** Returns the repository for which this replica is responsible. */
  private @Nullable String findLocation() {
    RaftReplica current = replica.get();
    return current.isLeader()
        ? current.queryAppliedState(new Query.GetRepository()).location()
        : null;
  }

  private MetadataSnapshot readMetadata() {
    RaftReplica current = replica.get();
    // The query waits until every committed entry is applied.
    var _ = current.executeQuery(new Query.GetRepository());
    return current.getAppliedState();
  }

  private RepositoryMethods.Problems getProblems() {
    RepositoryDriver current = driver;
    if (current == null) {
      throw new RequestDeclinedException("this replica records no restore points");
    }
    return new RepositoryMethods.Problems(current.getProblems());
  }

  private void registerGauge(String name, String help, ToDoubleFunction<RepositoryDriver> value) {
    Metrics.registerGauge(
        context.metrics(),
        name,
        help,
        List.of(),
        gauge -> {
          RepositoryDriver current = driver;
          if (current != null) {
            gauge.call(value.applyAsDouble(current));
          }
        });
  }
}
