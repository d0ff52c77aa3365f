package dev.lockstep.cluster.backup;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.core.recovery.BaseBackup;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The report of {@code repository status}. Times are ISO 8601 instants.
 *
 * @param problems what currently prevents restorable points
 */
public record RepositoryStatus(
    String location,
    long retentionSeconds,
    long backupIntervalSeconds,
    List<Window> restorable,
    List<Gap> gaps,
    List<Shard> shards,
    List<String> problems) {

  /** The first and the last of consecutive restorable points. */
  public record Window(String from, String to, int pointCount) {}

  /** The time from a restorable point to the next one, or to the present. */
  public record Gap(String from, String to, String reason) {}

  public record Shard(int shardId, int backupCount, long backupBytes, String lastBackupTime) {}

  /** Lists the objects of a repository, without reading the backups and the WAL. */
  public static RepositoryStatus readStatus(String location, List<String> problems)
      throws IOException {
    Repository repository = Repository.open(location);
    List<RestorePoints.Window> windows = new RestorePoints(repository).listWindows();
    List<Window> restorable = new ArrayList<>();
    List<Gap> gaps = new ArrayList<>();
    long lastRestorableMillis = 0;
    String reason = null;
    for (RestorePoints.Window window : windows) {
      if (window.problem() != null) {
        reason = Objects.requireNonNullElse(reason, window.problem());
        continue;
      } else if (!restorable.isEmpty()) {
        gaps.add(createGap(lastRestorableMillis, window.startMillis(), reason));
      }
      restorable.add(
          new Window(
              formatTime(window.startMillis()),
              formatTime(window.endMillis()),
              window.pointCount()));
      lastRestorableMillis = window.endMillis();
      reason = null;
    }
    long nowMillis = System.currentTimeMillis();
    if (!restorable.isEmpty()
        && nowMillis - lastRestorableMillis > RestorePoints.MAX_POINT_DISTANCE.toMillis()) {
      gaps.add(createGap(lastRestorableMillis, nowMillis, reason));
    }
    List<Shard> shards =
        windows.isEmpty() ? List.of() : listShards(repository, windows.getLast().endMillis());
    return new RepositoryStatus(
        location,
        repository.getPolicy().retention().toSeconds(),
        repository.getPolicy().backupInterval().toSeconds(),
        restorable,
        gaps,
        shards,
        problems);
  }

  private static List<Shard> listShards(Repository repository, long pointMillis)
      throws IOException {
    List<Shard> shards = new ArrayList<>();
    for (int shardId : repository.readPoint(pointMillis).positions().keySet()) {
      List<BaseBackup> backups = repository.getShard(shardId).listBackups();
      backups.stream()
          .mapToLong(BaseBackup::endTimeMillis)
          .max()
          .ifPresent(
              lastMillis ->
                  shards.add(
                      new Shard(
                          shardId,
                          backups.size(),
                          backups.stream().mapToLong(BaseBackup::byteCount).sum(),
                          formatTime(lastMillis))));
    }
    return shards;
  }

  private static Gap createGap(long startMillis, long endMillis, @Nullable String reason) {
    return new Gap(
        formatTime(startMillis),
        formatTime(endMillis),
        Objects.requireNonNullElse(reason, "no point was recorded"));
  }

  private static String formatTime(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).toString();
  }
}
