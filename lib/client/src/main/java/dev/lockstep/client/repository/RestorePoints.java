package dev.lockstep.client.repository;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.core.recovery.RestorePoint;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Determines which points of a repository are restorable. That follows from the objects that exist,
 * so a gap needs no record in a repository that may be unreachable. Equal results for two points
 * usually decide all points between them, so about one point per hour is read. Not thread-safe.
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

  /** A point that was read; {@code point} is null if that failed. */
  private record Sample(@Nullable RestorePoint point, @Nullable String problem) {}

  private static final int POINTS_PER_BLOCK = 360;

  /** Bounds the memory of the listings. */
  private static final int MAX_CONCURRENT_SHARDS = 8;

  private final Repository repository;
  private final Map<Integer, Sample> samples = new HashMap<>();

  /** By block number, why each of its points is not restorable, or null. */
  private final Map<Integer, @Nullable String[]> blocks = new HashMap<>();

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
    for (int index = times.size() - 1; index >= 0; index--) {
      long timeMillis = times.get(index);
      Instant time = Instant.ofEpochMilli(timeMillis);
      if (time.isAfter(limit)) {
        continue;
      }
      String ownProblem = findProblem(index);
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
    for (int index = times.size() - 1;
        index >= 0 && times.get(index) > time.toEpochMilli();
        index--) {
      if (readSample(index).problem() == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns all recorded points as windows, in ascending order. */
  public List<Window> listWindows() {
    List<Window> windows = new ArrayList<>();
    for (int index = 0; index < times.size(); index++) {
      long timeMillis = times.get(index);
      String problem = findProblem(index);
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
    for (int index = times.size() - 1; index >= 0; index--) {
      if (times.get(index) <= oldestTime.toEpochMilli() && findProblem(index) == null) {
        RestorePoint oldest = repository.readPoint(times.get(index));
        repository.deletePointsBefore(oldest, times.subList(index + 1, times.size()));
        for (Map.Entry<Integer, WalPosition> shard : oldest.positions().entrySet()) {
          getShard(shard.getKey()).deleteHistoryBefore(shard.getValue());
        }
        for (Map.Entry<Integer, ShardState> shard :
            repository.readMetadata(oldest.metadataId()).membership().states().entrySet()) {
          if (shard.getValue() == ShardState.REMOVED) {
            getShard(shard.getKey()).deleteHistory();
          }
        }
        return;
      }
    }
  }

  private @Nullable String findProblem(int index) {
    return blocks
        .computeIfAbsent(
            index / POINTS_PER_BLOCK,
            number -> {
              // The last point is the first one of the next block, and is read once.
              int first = number * POINTS_PER_BLOCK;
              @Nullable String[] problems = new String[POINTS_PER_BLOCK + 1];
              evaluateRange(
                  first, Math.min(first + POINTS_PER_BLOCK, times.size() - 1), problems, first);
              return problems;
            })[index % POINTS_PER_BLOCK];
  }

  /** Stores the problems of the points {@code first} to {@code last}, by bisection. */
  private void evaluateRange(int first, int last, @Nullable String[] problems, int offset) {
    Sample start = readSample(first);
    Sample end = readSample(last);
    if (last - first <= 1 || isUniformBetween(start, end)) {
      Arrays.fill(problems, first - offset, last - offset, start.problem());
      problems[last - offset] = end.problem();
    } else {
      int middle = (first + last) >>> 1;
      evaluateRange(first, middle, problems, offset);
      evaluateRange(middle, last, problems, offset);
    }
  }

  /** Returns whether all points between two are restorable, or all not, like those two. */
  private boolean isUniformBetween(Sample start, Sample end) {
    RestorePoint first = start.point();
    RestorePoint last = end.point();
    if (first == null
        || last == null
        || (start.problem() == null) != (end.problem() == null)
        || !first.positions().keySet().equals(last.positions().keySet())) {
      return false;
    }
    boolean restorable = start.problem() == null;
    try {
      for (Map.Entry<Integer, WalPosition> shard : last.positions().entrySet()) {
        ShardArchive archive = getShard(shard.getKey());
        WalPosition from = requireNonNull(first.positions().get(shard.getKey()));
        WalPosition to = shard.getValue();
        boolean sameTerm = from.term() == to.term();
        Optional<BaseBackup> backup = archive.findBackup(from);
        if (restorable && (!sameTerm || archive.findGap(backup.orElseThrow(), to).isPresent())) {
          return false;
        } else if (!restorable
            && sameTerm
            && backup.equals(archive.findBackup(to))
            && (backup.isEmpty() || archive.findGap(backup.get(), from).isPresent())) {
          return true;
        }
      }
      return restorable;
    } catch (IOException _) {
      return false;
    }
  }

  private Sample readSample(int index) {
    return samples.computeIfAbsent(
        index,
        _ -> {
          try {
            RestorePoint point = repository.readPoint(times.get(index));
            return new Sample(point, findShardProblem(point));
          } catch (IOException failure) {
            return new Sample(null, String.valueOf(failure.getMessage()));
          }
        });
  }

  private @Nullable String findShardProblem(RestorePoint point) {
    List<CompletableFuture<Optional<String>>> checks = new ArrayList<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            MAX_CONCURRENT_SHARDS, Thread.ofPlatform().daemon().name("repository").factory())) {
      new TreeMap<>(point.positions())
          .forEach(
              (shardId, position) -> {
                ShardArchive archive = getShard(shardId);
                checks.add(
                    CompletableFuture.supplyAsync(
                        () -> checkPosition(archive, position), executor));
              });
      return checks.stream().flatMap(check -> check.join().stream()).findFirst().orElse(null);
    }
  }

  private static Optional<String> checkPosition(ShardArchive archive, WalPosition position) {
    try {
      var _ = archive.selectBackup(position);
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  private ShardArchive getShard(int shardId) {
    return shards.computeIfAbsent(shardId, repository::getShard);
  }
}
