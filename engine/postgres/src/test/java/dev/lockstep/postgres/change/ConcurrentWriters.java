package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;

/** Client sessions that run generated statements in a loop until they are closed. */
public final class ConcurrentWriters implements AutoCloseable {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(20);

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong commitCount = new AtomicLong();
  private final Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  /** Starts the writers. A failure whose SQLSTATE {@code isTolerated} rejects fails the test. */
  public ConcurrentWriters(
      TableFixture table,
      int writerCount,
      Function<Random, String> generator,
      Predicate<String> isTolerated)
      throws SQLException {
    for (int index = 0; index < writerCount; index++) {
      Connection firstClient = table.openClient();
      Random random = new Random(index);
      threads.add(
          Thread.ofPlatform()
              .start(
                  () -> {
                    Connection client = firstClient;
                    while (!stopped && failures.isEmpty()) {
                      try {
                        if (client.isClosed()) {
                          LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
                          client = table.openClient();
                        }
                        Jdbc.execute(client, generator.apply(random));
                        commitCount.incrementAndGet();
                      } catch (SQLException failure) {
                        if (!isTolerated.test(failure.getSQLState())) {
                          failures.add(failure);
                        }
                      }
                    }
                  }));
    }
    table.registerResource(this);
  }

  /**
   * Starts every kind of write on a standard table. Each also goes to the control table, in the
   * same transaction.
   */
  public static ConcurrentWriters startMixedWrites(TableFixture table, int keyCount)
      throws SQLException {
    return new ConcurrentWriters(
        table,
        3,
        random -> {
          int id = 1 + random.nextInt(random.nextBoolean() ? 10 : keyCount);
          String write =
              switch (random.nextInt(7)) {
                case 0 ->
                    "INSERT INTO t (day, id, v) VALUES (%2$d, %1$d, '-%3$d') ON CONFLICT DO"
                        + " NOTHING";
                case 1, 2 ->
                    "INSERT INTO t (day, id, v) VALUES (%2$d, %1$d, '%3$d') ON CONFLICT (day, id)"
                        + " DO UPDATE SET n = t.n + 1";
                case 3 -> "DELETE FROM t WHERE day = %2$d AND id = %1$d";
                case 4 ->
                    "UPDATE t SET day = (day + 1) %% 3 WHERE day = %2$d AND id = %1$d AND NOT"
                        + " EXISTS (SELECT FROM t WHERE day = (%2$d + 1) %% 3 AND id = %1$d)";
                case 5 -> "UPDATE p%2$d SET n = n + 1 WHERE day = %2$d AND id = %1$d";
                default -> "UPDATE t SET v = '%3$d' WHERE day = %2$d AND id = %1$d";
              };
          // The lock gives both tables the same order of writes to one id.
          return "SELECT pg_advisory_xact_lock("
              + id
              + "); "
              + table.duplicateStatement(
                  write.formatted(
                      id,
                      random.nextInt(4) == 0 ? random.nextInt(3) : id % 3,
                      random.nextInt(1_000_000)));
        },
        _ -> false);
  }

  public long getCommitCount() {
    return commitCount.get();
  }

  /** Waits until {@code count} more writes have committed. */
  public void waitForCommits(int count) {
    long expectedCount = commitCount.get() + count;
    TableFixture.waitUntil(() -> commitCount.get() >= expectedCount || !failures.isEmpty());
    assertThat(failures).isEmpty();
  }

  @Override
  public void close() {
    stopped = true;
    ParallelTasks.stopThreads(threads);
    assertThat(failures).isEmpty();
  }
}
