package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.check.PartitionScanner;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partitions whose build or replay waits for the correction of invalid rows. Each is scanned
 * until it has none, and then resumes from its checkpoint, as after a restart. A scan only selects
 * the time of that retry; no row is ever skipped. Thread-safe. See journal/invalid-rows.md.
 */
public final class SuspendedPartitions {
  private static final Logger LOG = LoggerFactory.getLogger(SuspendedPartitions.class);
  private static final Duration MIN_SCAN_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_BACKOFF_FACTOR = 128;

  private final PartitionScanner scanner;
  private final Map<String, List<InvalidRow>> invalidRows = new ConcurrentHashMap<>();
  private final Map<String, Thread> threads = new ConcurrentHashMap<>();
  private final Map<String, Integer> backoffFactors = new ConcurrentHashMap<>();

  /** Each scan holds a connection and temporary tables. */
  private final Semaphore scanPermits = new Semaphore(2, true);

  public SuspendedPartitions(PartitionScanner scanner) {
    this.scanner = scanner;
  }

  /** Suspends the partition if the plan permits it and a correction can resolve {@code failure}. */
  public boolean trySuspend(BuildContext context, PartitionTables partition, SQLException failure) {
    String name = partition.name();
    if (!scanner.plan().waitsOnInvalidRow()
        || !SqlFailures.isRowRejection(failure)
        || !SqlFailures.isRaisedByServer(failure)) {
      return false;
    }
    InvalidRow row =
        new InvalidRow(
            name,
            null,
            SqlFailures.getState(failure),
            "%.1000s".formatted(SqlFailures.describeFailure(failure)));
    if (invalidRows.putIfAbsent(name, List.of(row)) == null) {
      threads.put(
          name,
          Thread.ofVirtual()
              .name("scan-" + name)
              .start(() -> awaitCorrection(name, new InconvertibleEntries(context, partition))));
    }
    return true;
  }

  public boolean isSuspended(String name) {
    return invalidRows.containsKey(name);
  }

  public List<InvalidRow> listInvalidRows(String name) {
    return invalidRows.getOrDefault(name, List.of());
  }

  public Optional<String> findWait() {
    return invalidRows.isEmpty()
        ? Optional.empty()
        : Optional.of("the correction of invalid rows, which `lockstep status` lists");
  }

  /** Ends the suspension of the partitions whose names satisfy {@code filter}. */
  public void stopScans(Predicate<String> filter) {
    List<String> names = threads.keySet().stream().filter(filter).toList();
    ParallelTasks.stopThreads(names.stream().map(threads::remove).toList());
  }

  private void awaitCorrection(String name, InconvertibleEntries entries) {
    try {
      boolean foundRows = false;
      for (long startNanos = System.nanoTime();
          scanPartition(name);
          startNanos = System.nanoTime()) {
        foundRows = true;
        Thread.sleep(MIN_SCAN_INTERVAL.plusNanos(System.nanoTime() - startNanos));
      }
      if (!foundRows) {
        // The row is already corrected, or a scan cannot detect it and the retry will fail too.
        int factor =
            backoffFactors.merge(name, 1, (last, _) -> Math.min(2 * last, MAX_BACKOFF_FACTOR));
        Thread.sleep(MIN_SCAN_INTERVAL.multipliedBy(factor));
      }
      entries.deleteEntries();
    } catch (SQLException failure) {
      LOG.info(
          "cannot check the log of partition {}: SQLSTATE {}", name, SqlFailures.getState(failure));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      invalidRows.remove(name);
    }
  }

  /** Returns whether it found invalid rows. */
  private boolean scanPartition(String name) throws InterruptedException {
    scanPermits.acquire();
    try {
      List<InvalidRow> rows = scanner.scanPartition(name, InvalidRow.MAX_LISTED_COUNT, _ -> {});
      if (!rows.isEmpty()) {
        invalidRows.put(name, rows);
      }
      return !rows.isEmpty();
    } catch (SQLException failure) {
      LOG.info("cannot scan partition {}: SQLSTATE {}", name, SqlFailures.getState(failure));
      return false;
    } finally {
      scanPermits.release();
    }
  }
}
