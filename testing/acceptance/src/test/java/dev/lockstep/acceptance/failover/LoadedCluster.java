package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.TableVerifier;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A replicated cluster of three shards with checked traffic on a table of its own per test. */
final class LoadedCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final int SHARD_COUNT = 3;
  private static final LoadGenerator.Settings LOAD = new LoadGenerator.Settings(300, 8, 1);

  final TestCluster cluster;
  private EventTable table;
  private LoadGenerator traffic;
  private int tableCount;

  LoadedCluster() throws IOException, InterruptedException {
    this(ClusterLayout.ofLocalNodes(SHARD_COUNT, 3, 3, 2, 1));
  }

  /** {@code layout} must have {@link #SHARD_COUNT} shards. */
  LoadedCluster(ClusterLayout layout) throws IOException, InterruptedException {
    cluster = new TestCluster(layout);
  }

  /** Creates a table, starts traffic on it and returns the shard that takes most of the writes. */
  int startTraffic() throws Exception {
    table = new EventTable("events_" + ++tableCount, 6, 2_000);
    table.createAndLoad(cluster.getConnection().getOperatorEndpoints());
    traffic = new LoadGenerator(table, LOAD, cluster.getConnection().getApplicationEndpoints());
    awaitBalanced();
    awaitNewRows();
    return readTable().partitions().getLast().shardId();
  }

  Table readTable() {
    return cluster
        .getConnection()
        .metadata()
        .query(new Query.GetCatalog())
        .findTable(table.name())
        .orElseThrow();
  }

  ShardPlacement readPlacement(int shardId) {
    return cluster.getConnection().metadata().query(new Query.GetTopology()).getShard(shardId);
  }

  LocalNode awaitPrimary(int shardId) {
    return cluster.getNode(
        await().atMost(TIMEOUT).until(() -> readPlacement(shardId).primary(), Objects::nonNull));
  }

  /** Waits until the shard has left {@code term} and clients' inserts succeed again. */
  void awaitFailover(int shardId, long term) {
    await().atMost(TIMEOUT).until(() -> readPlacement(shardId).term() > term);
    awaitNewRows();
  }

  void awaitNewRows() {
    long rowCount = await().atMost(TIMEOUT).ignoreExceptions().until(this::countRows, _ -> true);
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> countRows() > rowCount + 100);
  }

  /** Waits until every shard is on its preferred primary and every replica has caught up. */
  void awaitBalanced() throws InterruptedException {
    for (int shardId : IntStream.range(0, SHARD_COUNT).toArray()) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> readPlacement(shardId),
              placement -> placement.replicas().getFirst().equals(placement.primary()));
    }
    cluster.awaitReplicasCaughtUp(TIMEOUT);
  }

  /**
   * Waits until every shard is back on its preferred primary, then checks all answers and all
   * acknowledged writes. The check therefore reads the replicas that were rebuilt.
   */
  void assertRecoveredWithoutLoss() throws Exception {

    awaitBalanced();
    awaitNewRows();
    assertNoViolations();
  }

  void assertNoViolations() throws Exception {
    assertThat(traffic.findViolations(cluster.getConnection())).isEmpty();
    assertThat(new TableVerifier(cluster.getConnection(), readTable()).verifyTable().problems())
        .isEmpty();
  }

  private long countRows() throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      return Jdbc.queryOne(
          connection, "SELECT count(*) FROM " + table.name(), row -> row.getLong(1));
    }
  }

  /** Undoes the faults of a test, whether it passed or not. */
  void restoreNodes() throws Exception {
    for (LocalNode node : cluster.getCluster().getNodes()) {
      node.resume();
    }
    cluster.getCluster().start();
    if (traffic != null) {
      traffic.close();
    }
  }

  static void runCommand(Object... arguments) throws IOException, InterruptedException {
    CommandOutput output =
        CommandOutput.runProcess(
            new ProcessBuilder(Stream.of(arguments).map(Object::toString).toList()));
    assertThat(output.exitCode()).as(output.stderr()).isZero();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
