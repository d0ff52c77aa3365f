package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.bench.load.EventTable;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;

/** A cluster that a test controls through the command line. */
record OperatorFixture(TestCluster cluster) implements AutoCloseable {
  static final int SHARD_COUNT = 3;
  static final ConditionFactory POLLING =
      await().atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(200));

  static OperatorFixture startCluster(int replicaCount) throws Exception {
    return new OperatorFixture(
        new TestCluster(ClusterLayout.ofLocalNodes(SHARD_COUNT, replicaCount, 1, 2, 2)));
  }

  EventTable createTable(String name, int partitionCount, int rowsPerPartition) throws Exception {
    EventTable table = new EventTable(name, partitionCount, rowsPerPartition);
    table.createAndLoad(cluster.getConnection().getOperatorEndpoints());
    return table;
  }

  CommandOutput runCli(int expectedExitCode, String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as("%s", output).isEqualTo(expectedExitCode);
    return output;
  }

  /** Submits a copy-and-swap change without waiting for it. */
  void submitCopy(String changeId, String sql, String... options) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of("alter", "--detach", "--strategy=copy", "--id", changeId, "-c", sql));
    arguments.addAll(List.of(options));
    runCli(0, arguments.toArray(String[]::new));
  }

  ChangeStatus readStatus(String changeId) throws InterruptedException {
    var connection = cluster.getConnection();
    var metadata = connection.metadata();
    return new ChangeClient(metadata, connection.rpcClient(), new CatalogCache(metadata))
        .getStatus(changeId);
  }

  ChangeStatus waitForStatus(String changeId, Predicate<ChangeStatus> condition) {
    return POLLING.until(() -> readStatus(changeId), condition);
  }

  ChangeStatus waitUntilBlockedOn(String changeId, String condition) {
    return waitForStatus(changeId, status -> condition.equals(status.waitingFor()));
  }

  /** Kills the lease holder, restarts it after the takeover, and returns the new epoch. */
  long forceTakeover() throws Exception {
    CoordinatorLease lease = readLease();
    cluster.getNode(lease.holder()).kill();
    long epoch = POLLING.until(this::readLease, next -> next.epoch() > lease.epoch()).epoch();
    cluster.startNodes(lease.holder());
    return epoch;
  }

  /**
   * Waits until each shard has returned to its preferred node. That switchover follows a failover
   * once no change runs, and would interrupt the next test's transactions and direct connections.
   */
  void waitForPreferredPrimaries() throws InterruptedException {
    for (int shardId : IntStream.range(0, SHARD_COUNT).toArray()) {
      POLLING.until(
          () -> cluster.getConnection().metadata().query(new Query.GetTopology()).getShard(shardId),
          placement -> placement.replicas().getFirst().equals(placement.primary()));
    }
    cluster.awaitReplicasCaughtUp(Duration.ofMinutes(2));
  }

  private CoordinatorLease readLease() {
    return cluster.getConnection().metadata().query(new Query.GetSummary()).lease();
  }

  List<String> listColumns(String tableName) throws SQLException {
    List<String> columns = new ArrayList<>();
    try (Connection connection = cluster.connectToGateway();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM " + tableName + " LIMIT 1")) {
      for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
        columns.add(rows.getMetaData().getColumnName(index));
      }
    }
    return columns;
  }

  @Override
  public void close() {
    cluster.close();
  }
}
