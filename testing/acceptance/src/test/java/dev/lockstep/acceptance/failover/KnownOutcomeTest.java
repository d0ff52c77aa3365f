package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;

/**
 * Clients increment counters of their own while primaries fail. Each knows the value that its next
 * write must return, so a lost, repeated or misreported write fails at once, and so does 40003.
 */
class KnownOutcomeTest {
  private enum WriteKind {
    BATCHED_UPDATE,
    BATCHED_INSERT,
    MULTI_SHARD_INSERT,
    UNBATCHED_UPDATE,
    TRANSACTION,
    MULTI_SHARD_TRANSACTION
  }

  private static final int CLIENT_COUNT = 4 * WriteKind.values().length;
  private static final String INCREMENT =
      "UPDATE counters SET value = value + 1 WHERE part = ? AND id = ? RETURNING value";

  private final AtomicLongArray writeCounts = new AtomicLongArray(CLIENT_COUNT);
  private final List<Future<Void>> clients = new ArrayList<>();
  private volatile boolean stopped;

  @Test
  void reportsEveryOutcomeThroughKillsAndPauses() throws Exception {
    try (LoadedCluster loaded = new LoadedCluster();
        Connection connection = loaded.cluster.connectToGateway();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      createTables(connection);
      for (int index = 0; index < CLIENT_COUNT; index++) {
        int clientId = index;
        clients.add(executor.submit(() -> runClient(loaded, clientId)));
      }
      try {
        // The lowest shard of a transaction stores its decision.
        int shardId =
            Jdbc.queryOne(
                connection, "SELECT min(shard_id) FROM lockstep.partitions", row -> row.getInt(1));
        injectFault(loaded, shardId, LocalNode::kill);
        injectFault(loaded, shardId, LocalNode::pause);
        injectFault(loaded, shardId, node -> node.findProcess().orElseThrow().destroyForcibly());
        injectFault(
            loaded,
            shardId,
            node -> node.listPostmasters().forEach(ProcessHandle::destroyForcibly));
      } finally {
        stopped = true;
        loaded.restoreNodes();
      }
      for (int clientId = 0; clientId < CLIENT_COUNT; clientId++) {
        clients.get(clientId).get();
        assertThat(readStoredCounts(connection, clientId))
            .as("client %d, %s", clientId, getKind(clientId))
            .isNotEmpty()
            .containsOnly(writeCounts.get(clientId));
      }
    }
  }

  private interface Fault {
    void applyTo(LocalNode primary) throws Exception;
  }

  private void injectFault(LoadedCluster loaded, int shardId, Fault fault) throws Exception {
    loaded.awaitBalanced();
    awaitWrites();
    long term = loaded.readPlacement(shardId).term();
    fault.applyTo(loaded.awaitPrimary(shardId));
    await().atMost(LoadedCluster.TIMEOUT).until(() -> loaded.readPlacement(shardId).term() > term);
    awaitWrites();
    loaded.restoreNodes();
  }

  private void awaitWrites() throws Exception {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int clientId = index;
      long count = writeCounts.get(clientId);
      await()
          .pollDelay(Duration.ZERO)
          .atMost(LoadedCluster.TIMEOUT)
          .until(() -> clients.get(clientId).isDone() || writeCounts.get(clientId) > count + 1);
      if (clients.get(clientId).isDone()) {
        clients.get(clientId).get();
      }
    }
  }

  private static void createTables(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE TABLE counters (part int, id int, value bigint, PRIMARY KEY (part, id)) PARTITION"
            + " BY RANGE (part)");
    Jdbc.execute(
        connection,
        "CREATE TABLE entries (part int, id int, token uuid DEFAULT gen_random_uuid(), PRIMARY KEY"
            + " (part, token)) PARTITION BY RANGE (part)");
    for (int part = 0; part < LoadedCluster.SHARD_COUNT; part++) {
      for (String table : List.of("counters", "entries")) {
        Jdbc.execute(
            connection,
            "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d) TO (%3$d)"
                .formatted(table, part, part + 1));
      }
      for (int clientId = 0; clientId < CLIENT_COUNT; clientId++) {
        Jdbc.update(connection, "INSERT INTO counters VALUES (?, ?, 0)", part, clientId);
      }
    }
  }

  private static WriteKind getKind(int clientId) {
    return WriteKind.values()[clientId % WriteKind.values().length];
  }

  private static List<Integer> listParts(int clientId) {
    return switch (getKind(clientId)) {
      case MULTI_SHARD_INSERT, MULTI_SHARD_TRANSACTION -> List.of(0, 1, 2);
      default -> List.of(clientId / WriteKind.values().length % LoadedCluster.SHARD_COUNT);
    };
  }

  private Void runClient(LoadedCluster loaded, int clientId) throws SQLException {
    try (Connection connection = loaded.cluster.connectToGateway()) {
      while (!stopped) {
        try {
          runWrite(connection, clientId);
          writeCounts.incrementAndGet(clientId);
        } catch (SQLException failure) {
          if (!"40001".equals(failure.getSQLState())) {
            throw failure;
          }
        }
      }
    }
    return null;
  }

  private void runWrite(Connection connection, int clientId) throws SQLException {
    int part = listParts(clientId).getFirst();
    switch (getKind(clientId)) {
      case BATCHED_UPDATE -> incrementCounters(connection, clientId);
      case UNBATCHED_UPDATE ->
          assertThat(
                  Jdbc.update(
                      connection,
                      "UPDATE counters SET value = value + 1 WHERE part = ? AND id + 0 = ?",
                      part,
                      clientId))
              .isOne();
      case BATCHED_INSERT ->
          assertThat(Jdbc.update(connection, "INSERT INTO entries VALUES (?, ?)", part, clientId))
              .isOne();
      case MULTI_SHARD_INSERT ->
          assertThat(
                  Jdbc.update(
                      connection,
                      "INSERT INTO entries VALUES (0, ?), (1, ?), (2, ?)",
                      clientId,
                      clientId,
                      clientId))
              .isEqualTo(3);
      case TRANSACTION, MULTI_SHARD_TRANSACTION ->
          Jdbc.runInTransaction(
              connection, transaction -> incrementCounters(transaction, clientId));
    }
  }

  private void incrementCounters(Connection connection, int clientId) throws SQLException {
    for (int part : listParts(clientId)) {
      assertThat(Jdbc.queryList(connection, INCREMENT, row -> row.getLong(1), part, clientId))
          .containsExactly(writeCounts.get(clientId) + 1);
    }
  }

  private static List<Long> readStoredCounts(Connection connection, int clientId)
      throws SQLException {
    String query =
        switch (getKind(clientId)) {
          case BATCHED_INSERT, MULTI_SHARD_INSERT -> "SELECT count(*) FROM entries";
          default -> "SELECT value FROM counters";
        };
    List<Long> counts = new ArrayList<>();
    for (int part : listParts(clientId)) {
      counts.addAll(
          Jdbc.queryList(
              connection,
              query + " WHERE part = ? AND id = ?",
              row -> row.getLong(1),
              part,
              clientId));
    }
    return counts;
  }
}
