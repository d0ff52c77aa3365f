package dev.lockstep.metadata;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryJobs;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.client.repository.RepositoryMethods.ArchiveState;
import dev.lockstep.client.repository.RepositoryMethods.ShardRequest;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.RestorePointRules;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Topology;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rounds of one metadata leader for one repository. A round records a restore point, makes the
 * primaries archive their WAL, and starts the base backups and the expiry that are due. One thread
 * runs the rounds; the accessors are thread-safe.
 */
final class RepositoryDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RepositoryDriver.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Half a percent of the interval, so that one shard's stall does not reach the others' p99. */
  private static final Duration MIN_PAUSE_TIMEOUT = Duration.ofMillis(50);

  private static final int MAX_RECENT_POINTS = 100;

  /** Longer than an archiver needs to notice a new backup. */
  private static final Duration BACKUP_RETRY_DELAY = Duration.ofSeconds(30);

  private final NodeContext context;
  private final RpcClient rpc;
  private final String location;
  private final Supplier<MetadataSnapshot> currentMetadata;
  private final RepositoryMaintenance maintenance = new RepositoryMaintenance();
  private final Deque<RestorePoint> recentPoints = new ArrayDeque<>();
  private final Map<Integer, Thread> backupThreads = new TreeMap<>();
  private final Map<Integer, String> backupFailures = new ConcurrentHashMap<>();
  private @Nullable MetadataSnapshot storedMetadata;
  private String storedMetadataId = "";
  private Duration pauseTimeout = MIN_PAUSE_TIMEOUT;
  private volatile List<String> problems = List.of();
  private volatile long restorableMillis = System.currentTimeMillis();
  private volatile Duration pauseDuration = Duration.ZERO;

  /** {@code currentMetadata} is a linearizable read. */
  RepositoryDriver(
      NodeContext context, String location, Supplier<MetadataSnapshot> currentMetadata) {
    this.context = context;
    this.rpc = context.rpcClient();
    this.location = location;
    this.currentMetadata = currentMetadata;
  }

  String getLocation() {
    return location;
  }

  List<String> getProblems() {
    return problems;
  }

  /** Returns the time of the last point that is known to be restorable, or of this one's start. */
  long getRestorableMillis() {
    return restorableMillis;
  }

  Duration getPauseDuration() {
    return pauseDuration;
  }

  /** Returns whether the next round should start early, because this one recorded no point. */
  boolean runRound() throws InterruptedException {
    MetadataSnapshot metadata = currentMetadata.get();
    rpc.applyMembership(metadata.membership());
    List<ShardPlacement> shards =
        new Topology(metadata.placements(), metadata.membership()).listRunningShards();
    List<String> found = new ArrayList<>();
    Map<Integer, ArchiveState> states = readStates(shards, found);
    recentPoints.reversed().stream()
        .filter(point -> isArchived(point, states))
        .findFirst()
        .ifPresent(point -> restorableMillis = point.timeMillis());
    boolean retriesEarly = true;
    try {
      Repository repository = Repository.openOwned(location, context.cluster().clusterId());
      // A full repository accepts no point, and needs the expiry most.
      maintenance.startIfDue(repository, shards.stream().map(ShardPlacement::shardId).toList());
      Optional<String> obstacle = RestorePointRules.findObstacle(metadata);
      obstacle.ifPresent(reason -> found.add("no restore point: " + reason));
      if (obstacle.isEmpty()
          && states.values().stream().filter(ArchiveState::continuesArchive).count()
              == shards.size()) {
        retriesEarly = pauseTimeout.compareTo(CommitPause.MAX_TIMEOUT) < 0;
        recordPoint(repository, metadata, shards);
        retriesEarly = false;
      }
    } catch (IOException failure) {
      // The storage that returns can be an older copy.
      storedMetadata = null;
      // A repository that accepts no write must not multiply the pauses.
      retriesEarly &= !pauseTimeout.equals(MIN_PAUSE_TIMEOUT);
      found.add("no restore point: " + Repository.describeFailure(failure));
    }
    shards.forEach(shard -> continueArchiving(shard, states.get(shard.shardId())));
    maintenance.findProblem().ifPresent(found::add);
    if (!found.isEmpty() && !found.equals(problems)) {
      LOG.info("repository {}: {}", location, String.join("; ", found));
    }
    problems = List.copyOf(found);
    return retriesEarly;
  }

  /** Returns the states of the primaries that answer, and adds to {@code found}. */
  private Map<Integer, ArchiveState> readStates(List<ShardPlacement> shards, List<String> found) {
    Map<Integer, CompletableFuture<ArchiveState>> calls = new TreeMap<>();
    for (ShardPlacement shard : shards) {
      calls.put(
          shard.shardId(),
          shard.primary() == null
              ? CompletableFuture.failedFuture(new IOException("it has no primary"))
              : rpc.callAsync(
                  shard.primary(),
                  RepositoryMethods.GET_ARCHIVE_STATE,
                  new ShardRequest(shard.shardId(), location),
                  CALL_TIMEOUT));
    }
    Map<Integer, ArchiveState> states = new TreeMap<>();
    calls.forEach(
        (shardId, call) -> {
          String problem =
              call.handle((_, failure) -> failure == null ? null : failure.getMessage()).join();
          if (!call.isCompletedExceptionally()) {
            ArchiveState state = call.join();
            states.put(shardId, state);
            problem = state.problem() == null ? backupFailures.get(shardId) : state.problem();
          }
          if (problem != null) {
            found.add("shard " + shardId + ": " + problem);
          }
        });
    return states;
  }

  private static boolean isArchived(RestorePoint point, Map<Integer, ArchiveState> states) {
    return point.positions().entrySet().stream()
        .allMatch(
            shard -> {
              ArchiveState state = states.get(shard.getKey());
              return state != null
                  && state.problem() == null
                  && !state.lacksBackup()
                  && state.archivedLsn() >= shard.getValue().lsn();
            });
  }

  private void recordPoint(
      Repository repository, MetadataSnapshot before, List<ShardPlacement> shards)
      throws IOException, InterruptedException {
    Map<Integer, String> primaries = new TreeMap<>();
    shards.forEach(
        shard -> primaries.put(shard.shardId(), Objects.requireNonNull(shard.primary())));
    Duration timeout = pauseTimeout;
    // These values apply if the pause fails.
    pauseDuration = timeout;
    pauseTimeout = Collections.min(List.of(timeout.multipliedBy(2), CommitPause.MAX_TIMEOUT));
    CommitPause.Result pause = new CommitPause(rpc, primaries).markPositions(timeout);
    pauseTimeout = MIN_PAUSE_TIMEOUT;
    pauseDuration = pause.duration();
    MetadataSnapshot after = currentMetadata.get();
    Optional<String> obstacle = RestorePointRules.findObstacle(before, after);
    if (obstacle.isPresent()) {
      throw new IOException(obstacle.get());
    }
    MetadataSnapshot durable = RestorePointRules.removeTransientState(after);
    if (!durable.equals(storedMetadata)) {
      storedMetadataId = repository.writeMetadata(pause.timeMillis(), durable);
      storedMetadata = durable;
    }
    Set<String> committedIds = new HashSet<>(pause.committedIds());
    for (String globalId : pause.preparedIds()) {
      DdlTransactionId.parse(globalId)
          .filter(id -> RestorePointRules.isDdlCommitted(after, id.isChange(), id.decisionId()))
          .ifPresent(_ -> committedIds.add(globalId));
    }
    RestorePoint point =
        new RestorePoint(pause.timeMillis(), storedMetadataId, pause.positions(), committedIds);
    repository.writePoint(point);
    recentPoints.addLast(point);
    if (recentPoints.size() > MAX_RECENT_POINTS) {
      recentPoints.removeFirst();
    }
  }

  /** Does not wait for the calls: the next round reads their effect, and repeats them. */
  private void continueArchiving(ShardPlacement shard, @Nullable ArchiveState state) {
    int shardId = shard.shardId();
    if (state == null || shard.primary() == null) {
      return;
    }
    var _ =
        rpc.callAsync(
            shard.primary(),
            RepositoryMethods.START_ARCHIVING,
            new ShardRequest(shardId, location),
            CALL_TIMEOUT);
    for (String standby : shard.listStandbys()) {
      var _ =
          rpc.callAsync(
              standby,
              RepositoryMethods.RETAIN_WAL,
              new RepositoryMethods.RetainRequest(shardId, state.archivedLsn()),
              CALL_TIMEOUT);
    }
    Thread backup = backupThreads.get(shardId);
    if (!state.lacksBackup() && !maintenance.isBackupDue(shardId)) {
      backupFailures.remove(shardId);
    } else if (backup == null || !backup.isAlive()) {
      backupThreads.put(shardId, Thread.startVirtualThread(() -> takeBackup(shard)));
    }
  }

  private void takeBackup(ShardPlacement shard) {
    try {
      // The next leader joins a running backup, because it uses the same job id.
      var _ = new RepositoryJobs(rpc).takeBackup(shard, location, "automatic " + location);
      maintenance.recordBackup(shard.shardId(), System.currentTimeMillis());
      backupFailures.remove(shard.shardId());
    } catch (IOException failure) {
      backupFailures.put(shard.shardId(), Repository.describeFailure(failure));
    }
    try {
      Thread.sleep(BACKUP_RETRY_DELAY);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
