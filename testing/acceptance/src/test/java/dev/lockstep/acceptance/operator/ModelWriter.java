package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends random writes for its own ids through a gateway, and keeps the rows that must result. */
final class ModelWriter {
  static final int DAY_COUNT = 6;

  private final Map<Long, String> expectedRows = new TreeMap<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final FutureTask<Boolean> task;
  private volatile boolean stopped;

  /** The table has the columns day, id and amount. Most rows are in day 0. */
  ModelWriter(TestCluster cluster, String table, long firstId) {
    task =
        new FutureTask<>(
            () -> {
              try (Connection connection = cluster.connectToGateway()) {
                Random random = new Random(firstId);
                for (long nextId = firstId; !stopped; writeCount.incrementAndGet()) {
                  long id = random.nextBoolean() ? nextId++ : random.nextLong(firstId, nextId + 1);
                  writeRow(connection, table, id, random);
                }
              }
              return true;
            });
    Thread.startVirtualThread(task);
  }

  private void writeRow(Connection connection, String table, long id, Random random)
      throws SQLException {
    int day = id % 2 == 0 ? 0 : (int) (id / 2 % DAY_COUNT);
    int amount = random.nextInt(1_000_000);
    try {
      if (!expectedRows.containsKey(id)) {
        Jdbc.update(
            connection,
            "INSERT INTO " + table + " (day, id, amount) VALUES (?, ?, ?)",
            day,
            id,
            amount);
      } else if (random.nextInt(4) > 0) {
        assertThat(
                Jdbc.update(
                    connection,
                    "UPDATE " + table + " SET amount = ? WHERE day = ? AND id = ?",
                    amount,
                    day,
                    id))
            .isOne();
      } else {
        assertThat(
                Jdbc.update(
                    connection, "DELETE FROM " + table + " WHERE day = ? AND id = ?", day, id))
            .isOne();
        expectedRows.remove(id);
        return;
      }
      expectedRows.put(id, id + "=" + amount);
    } catch (SQLException failure) {
      if (!SqlState.SERIALIZATION_FAILURE.equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }

  void waitForWrites() {
    int expectedCount = writeCount.get() + 50;
    OperatorFixture.POLLING.until(() -> task.isDone() || writeCount.get() >= expectedCount);
  }

  /** Stops writing, and returns "id=amount" for each row, in order of id. */
  List<String> stopWriting() throws Exception {
    stopped = true;
    task.get();
    return List.copyOf(expectedRows.values());
  }
}
