package dev.lockstep.metadata;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.client.repository.ShardArchive;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a repository's policy in the background: it finds the shards whose base backup is due,
 * and deletes what has expired. One thread calls the methods.
 */
final class RepositoryMaintenance {
  private static final Duration MAX_INTERVAL = Duration.ofHours(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);
  private static final int RUNS_PER_POLICY_DURATION = 24;

  /** No base backup takes this long. */
  private static final Duration MAX_WRITE_DURATION = Duration.ofDays(2);

  private final Map<Integer, Long> lastBackupMillis = new ConcurrentHashMap<>();
  private Duration backupInterval = Duration.ZERO;
  private @Nullable Thread thread;
  private long startNanos;
  private volatile @Nullable String problem;

  void startIfDue(Repository repository, Collection<Integer> shardIds) {
    Repository.Policy policy = repository.getPolicy();
    backupInterval = policy.backupInterval();
    Duration interval =
        Collections.min(
            List.of(
                MAX_INTERVAL,
                policy.retention().dividedBy(RUNS_PER_POLICY_DURATION),
                policy.backupInterval().dividedBy(RUNS_PER_POLICY_DURATION)));
    long intervalNanos =
        Math.min(interval.toNanos(), problem == null ? Long.MAX_VALUE : RETRY_INTERVAL.toNanos());
    if (thread == null || (!thread.isAlive() && System.nanoTime() - startNanos >= intervalNanos)) {
      startNanos = System.nanoTime();
      // A virtual thread that blocks on a hung file system would take a carrier from the queries.
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("repository-maintenance")
              .start(() -> applyPolicy(repository, shardIds));
    }
  }

  /** Returns whether the shard has a base backup, and its last one is too old. */
  boolean isBackupDue(int shardId) {
    Long endMillis = lastBackupMillis.get(shardId);
    return endMillis != null && System.currentTimeMillis() - endMillis > backupInterval.toMillis();
  }

  /** Thread-safe. */
  void recordBackup(int shardId, long endMillis) {
    lastBackupMillis.merge(shardId, endMillis, Math::max);
  }

  Optional<String> findProblem() {
    return Optional.ofNullable(problem);
  }

  private void applyPolicy(Repository repository, Collection<Integer> shardIds) {
    Instant now = Instant.now();
    try {
      for (int shardId : shardIds) {
        ShardArchive archive = repository.getShard(shardId);
        archive.listBackups().forEach(backup -> recordBackup(shardId, backup.endTimeMillis()));
        archive.deleteUnfinishedBackups(now.minus(MAX_WRITE_DURATION));
      }
      new RestorePoints(repository).expireBefore(now.minus(repository.getPolicy().retention()));
      repository.deleteUnfinishedWrites(now.minus(MAX_WRITE_DURATION));
      problem = null;
    } catch (IOException | RuntimeException failure) {
      problem = "the retention is not applied: " + Repository.describeFailure(failure);
    }
  }
}
