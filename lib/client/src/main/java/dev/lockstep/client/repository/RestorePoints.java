package dev.lockstep.client.repository;

import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.RestorePoint;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Determines which points of a repository are restorable. That follows from the objects that exist,
 * so a gap needs no record in a repository that may be unreachable. Not thread-safe.
 */
public final class RestorePoints {
  /** A longer time without a restorable point is a gap. A failover or a vote takes less. */
  public static final Duration MAX_POINT_DISTANCE = Duration.ofSeconds(60);

  /**
   * Consecutive points that are all restorable, or all not.
   *
   * @param problem why the first point is not restorable, or null
   */
  public record Window(
      long startMillis, long endMillis, int pointCount, @Nullable String problem) {}

  private final Repository repository;
  private final List<Long> times;
  private final Map<Integer, ShardArchive> shards = new HashMap<>();

  public RestorePoints(Repository repository) throws IOException {
    this.repository = repository;
    this.times = repository.listPointTimes();
  }

  /**
   * Returns the last restorable point at or before {@code requestedTime}, which defaults to the
   * last recorded point.
   *
   * @throws IOException if that time is in a gap
   */
  public RestorePoint selectPoint(@Nullable Instant requestedTime) throws IOException {
    if (times.isEmpty()) {
      throw new IOException("the repository has no restore point yet");
    }
    Instant limit = requestedTime == null ? Instant.ofEpochMilli(times.getLast()) : requestedTime;
    String problem = null;
    for (long timeMillis : times.reversed()) {
      Instant time = Instant.ofEpochMilli(timeMillis);
      if (time.isAfter(limit)) {
        continue;
      }
      String ownProblem = findProblem(timeMillis);
      if (ownProblem != null) {
        problem = ownProblem;
      } else if (time.plus(MAX_POINT_DISTANCE).isBefore(limit)) {
        throw new IOException(
            "%s is in a gap of the repository: %s. The last restorable time before it is %s"
                .formatted(limit, problem == null ? "no point was recorded" : problem, time));
      } else {
        return repository.readPoint(timeMillis);
      }
    }
    throw new IOException(
        "the repository has no restorable point at or before %s: %s"
            .formatted(
                limit,
                problem == null
                    ? "its first point is " + Instant.ofEpochMilli(times.getFirst())
                    : problem));
  }

  public boolean hasRestorablePointAfter(Instant time) {
    return times.stream()
        .anyMatch(millis -> millis > time.toEpochMilli() && findProblem(millis) == null);
  }

  /** Returns all recorded points as windows, in ascending order. */
  public List<Window> listWindows() {
    List<Window> windows = new ArrayList<>();
    for (long timeMillis : times) {
      String problem = findProblem(timeMillis);
      Window last = windows.isEmpty() ? null : windows.getLast();
      if (last != null
          && (last.problem() == null) == (problem == null)
          && timeMillis - last.endMillis() <= MAX_POINT_DISTANCE.toMillis()) {
        windows.set(
            windows.size() - 1,
            new Window(last.startMillis(), timeMillis, last.pointCount() + 1, last.problem()));
      } else {
        windows.add(new Window(timeMillis, timeMillis, 1, problem));
      }
    }
    return windows;
  }

  /**
   * Deletes what no restore to {@code oldestTime} or later requires. The last restorable point at
   * or before that time stays, so the repository never loses its newest one.
   */
  public void expireBefore(Instant oldestTime) throws IOException {
    for (long timeMillis : times.reversed()) {
      if (timeMillis <= oldestTime.toEpochMilli() && findProblem(timeMillis) == null) {
        RestorePoint oldest = repository.readPoint(timeMillis);
        repository.deletePointsBefore(oldest);
        for (Map.Entry<Integer, WalPosition> shard : oldest.positions().entrySet()) {
          getShard(shard.getKey()).deleteHistoryBefore(shard.getValue());
        }
        return;
      }
    }
  }

  private @Nullable String findProblem(long timeMillis) {
    try {
      for (var shard : repository.readPoint(timeMillis).positions().entrySet()) {
        var _ = getShard(shard.getKey()).selectBackup(shard.getValue());
      }
      return null;
    } catch (IOException failure) {
      return String.valueOf(failure.getMessage());
    }
  }

  private ShardArchive getShard(int shardId) {
    return shards.computeIfAbsent(shardId, repository::getShard);
  }
}
