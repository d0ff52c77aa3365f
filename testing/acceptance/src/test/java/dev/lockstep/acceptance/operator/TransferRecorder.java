package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clients that insert into {@code transfers}, on one shard or two, and record each outcome. */
final class TransferRecorder implements AutoCloseable {
  private static final int CLIENT_COUNT = 6;
  private static final String INSERT = "INSERT INTO transfers (day, id, amount) VALUES ";

  /** {@code acknowledgementTime} is null after an error, which can leave the outcome unknown. */
  private record Transfer(
      int id, int rowCount, Instant startTime, @Nullable Instant acknowledgementTime) {}

  private final TestCluster cluster;
  private final Queue<Transfer> transfers = new ConcurrentLinkedQueue<>();
  private final AtomicInteger lastId = new AtomicInteger();
  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private final List<Thread> clients;
  private volatile boolean stopped;

  TransferRecorder(TestCluster cluster) {
    this.cluster = cluster;
    clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(_ -> Thread.ofPlatform().daemon().start(this::runClient))
            .toList();
  }

  void waitForWrites() {
    int expectedCount = acknowledgedCount.get() + 100;
    OperatorFixture.POLLING.until(() -> acknowledgedCount.get() >= expectedCount);
  }

  /** Asserts that {@code relation} has exactly the transfers that had committed at {@code time}. */
  void assertStateAt(Instant time, Connection restored, String relation) throws SQLException {
    Map<Integer, Integer> rowCounts = new HashMap<>();
    Jdbc.queryList(restored, "SELECT id FROM " + relation, row -> row.getInt(1))
        .forEach(id -> rowCounts.merge(id, 1, Integer::sum));
    assertThat(rowCounts).hasSizeGreaterThan(100);
    assertThat(transfers).anyMatch(transfer -> transfer.startTime().isAfter(time));
    // The time of a point is rounded up to a millisecond.
    Instant earliestTime = time.minusMillis(1);
    for (Transfer transfer : transfers) {
      Integer rowCount = rowCounts.remove(transfer.id());
      Instant acknowledgementTime = transfer.acknowledgementTime();
      if (transfer.startTime().isAfter(time)) {
        assertThat(rowCount).as("%s at %s", transfer, time).isNull();
      } else if (rowCount != null
          || (acknowledgementTime != null && acknowledgementTime.isBefore(earliestTime))) {
        assertThat(rowCount).as("%s at %s", transfer, time).isEqualTo(transfer.rowCount());
      }
    }
    assertThat(rowCounts).isEmpty();
  }

  private void runClient() {
    while (!stopped) {
      try (Connection connection = cluster.connectToGateway()) {
        while (!stopped) {
          runTransfer(connection, lastId.incrementAndGet());
          LockSupport.parkNanos(5_000_000);
        }
      } catch (SQLException _) {
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  private void runTransfer(Connection connection, int id) throws SQLException {
    String debit = "(%d, %d, -1)".formatted(id % 2, id);
    String credit = "(%d, %d, 1)".formatted(1 - id % 2, id);
    String sql =
        switch (id % 3) {
          case 0 -> INSERT + debit;
          case 1 -> INSERT + debit + ", " + credit;
          default -> "BEGIN; " + INSERT + debit + "; " + INSERT + credit + "; COMMIT";
        };
    Instant startTime = Instant.now();
    Instant acknowledgementTime = null;
    try {
      Jdbc.execute(connection, sql);
      acknowledgementTime = Instant.now();
      acknowledgedCount.incrementAndGet();
    } finally {
      transfers.add(new Transfer(id, id % 3 == 0 ? 1 : 2, startTime, acknowledgementTime));
    }
  }

  @Override
  public void close() throws InterruptedException {
    stopped = true;
    for (Thread client : clients) {
      client.join();
    }
  }
}
