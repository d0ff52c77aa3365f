package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.acceptance.adoption.PlainServer;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;

/**
 * A cluster with breakpoint coordinators, the table {@code events} and a writer. Each change adds a
 * column that is named after the change id.
 */
final class ProtocolCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final TestCluster cluster;
  private final int shardCount;
  private final List<PlainServer> adoptedServers;
  private final ChangeClient changes;
  private final RecordingWriter writer;

  ProtocolCluster(int shardCount, int partitionCount) throws Exception {
    this(TestCluster.startReplicated(shardCount), shardCount, partitionCount);
  }

  ProtocolCluster(ClusterLayout layout, int partitionCount) throws Exception {
    this(new TestCluster(layout), layout.shardCount(), partitionCount);
  }

  private ProtocolCluster(TestCluster cluster, int shardCount, int partitionCount)
      throws Exception {
    this.cluster = cluster;
    this.shardCount = shardCount;
    adoptedServers = List.of();
    changes = createChangeClient();
    Parallel.forEach(getCoordinators(), node -> restartNode(node.name()));
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(
          connection,
          "CREATE TABLE events (day int, id bigint, PRIMARY KEY (day, id)) PARTITION BY RANGE"
              + " (day)");
    }
    assertThat(
            getMetadata()
                .execute(buildPartitionCommand(getTable().tableId(), partitionCount), TIMEOUT))
        .isInstanceOf(CommandResult.Accepted.class);
    writer = new RecordingWriter(cluster, partitionCount);
    waitForWritesToEveryShard();
  }

  /**
   * Adopts {@code events} on {@code servers}, with one agent per shard, and writes their URLs to
   * {@code shardFile}. The caller closes {@code servers}.
   */
  ProtocolCluster(List<PlainServer> servers, Path shardFile) throws Exception {
    shardCount = servers.size();
    adoptedServers = servers;
    for (PlainServer server : servers) {
      // RecordingWriter requires the partition key to be named day.
      server.executeAsAdmin("ALTER TABLE events RENAME bucket TO day");
    }
    Files.write(shardFile, servers.stream().map(PlainServer::formatUrl).toList());
    cluster =
        new TestCluster(
            ClusterLayout.ofLocalNodes(shardCount, 1, 3, 2, 1), Fleet.parseFile(shardFile));
    changes = createChangeClient();
    Parallel.forEach(getCoordinators(), node -> restartNode(node.name()));
    CommandOutput adoption = cluster.runCli("adopt", shardFile.toString(), "events");
    assertThat(adoption.exitCode()).as("%s", adoption).isZero();
    writer = new RecordingWriter(cluster, getTable().partitions().size());
    waitForWritesToEveryShard();
  }

  /** Returns a client with the timeouts of {@code lockstep alter}. */
  private ChangeClient createChangeClient() {
    return new ChangeClient(
        getMetadata(), getRpcClient(), CatalogCache.createForCommand(getMetadata()));
  }

  static CatalogCommand buildPartitionCommand(long tableId, int partitionCount) {
    return new CatalogCommand.CreatePartitions(
        "partitions",
        tableId,
        IntStream.range(0, partitionCount)
            .mapToObj(day -> new CatalogCommand.NewPartition("events_" + day, day, day + 1L, null))
            .toList());
  }

  static ConditionFactory awaitCondition() {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(100))
        .ignoreExceptions();
  }

  TestCluster getCluster() {
    return cluster;
  }

  MetadataClient getMetadata() {
    return cluster.getConnection().metadata();
  }

  Table getTable() {
    return getMetadata().query(new Query.GetCatalog(), TIMEOUT).findTable("events").orElseThrow();
  }

  String waitForMetadataLeader() {
    return awaitCondition()
        .until(() -> cluster.findLeader(NodeRole.METADATA), Optional::isPresent)
        .orElseThrow();
  }

  String waitForPrimary(int shardId) {
    return awaitCondition()
        .until(
            () -> getMetadata().query(new Query.GetTopology()).getShard(shardId).primary(),
            Objects::nonNull);
  }

  /**
   * Sends SIGKILL to the node {@code name}, and asserts that its process was running and has
   * exited.
   */
  void killNode(String name) throws IOException, InterruptedException {
    ProcessHandle process = cluster.getNode(name).findProcess().orElseThrow();
    cluster.getNode(name).kill();
    assertThat(process.isAlive()).as("%s is alive after SIGKILL", name).isFalse();
  }

  void restartNode(String name) throws IOException, InterruptedException {
    if (cluster.getNode(name).config().role() == NodeRole.COORDINATOR) {
      BreakpointCoordinator.replaceProcess(cluster.getNode(name));
    }
    cluster.startNodes(name);
  }

  /**
   * Sets {@code breakpoint} on the given coordinators; the result names the first one that hits it.
   */
  CompletableFuture<String> setBreakpoint(List<NodeConfig> coordinators, Breakpoint breakpoint) {
    return BreakpointCoordinator.setBreakpoint(getRpcClient(), coordinators, breakpoint);
  }

  void releaseBreakpoints() {
    BreakpointCoordinator.releaseBreakpoints(getRpcClient(), getCoordinators());
  }

  List<NodeConfig> getCoordinators() {
    return cluster.getConnection().config().getNodes(NodeRole.COORDINATOR);
  }

  /** Submits a copy-and-swap; {@code columnDefinition} follows the name of the new column. */
  Change submitChange(String changeId, String columnDefinition, RecoveryPolicy recovery)
      throws InterruptedException {
    return submitDdl(
        changeId,
        "ALTER TABLE events ADD COLUMN " + changeId + " " + columnDefinition,
        Strategy.COPY,
        recovery);
  }

  Change submitDdl(String changeId, String ddl, Strategy strategy, RecoveryPolicy recovery)
      throws InterruptedException {
    ChangeOptions options =
        new ChangeOptions(
            strategy, recovery, ChangeOptions.DEFAULT.shardTimeoutMillis(), ChangeControls.DEFAULT);
    return submitDdl(changeId, ddl, options);
  }

  Change submitDdl(String changeId, String ddl, ChangeOptions options) throws InterruptedException {
    return submitDdl(changeId, ddl, options, Relocation.AUTO);
  }

  Change submitDdl(String changeId, String ddl, ChangeOptions options, Relocation relocation)
      throws InterruptedException {
    return changes.submitChange(
        new ChangeRequest(
            changeId, StatementSplitter.splitStatements(ddl), Map.of(), options, relocation),
        () -> {});
  }

  Change waitForOutcome(String changeId, ChangeState expectedState) {
    Change change =
        awaitCondition()
            .until(
                () -> getMetadata().query(new Query.GetChange(changeId)).findFirst().orElseThrow(),
                current -> current.state() != ChangeState.RUNNING);
    assertThat(change.state()).as("%s", change).isEqualTo(expectedState);
    return change;
  }

  /** Waits until the shards have cleaned up, and asserts the schema of every partition on them. */
  void assertSettled(Change change, IntStream shardIds) {
    shardIds.parallel().forEach(shardId -> assertSettled(change, shardId));
  }

  private void assertSettled(Change change, int shardId) {
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(
                        queryShard(
                            shardId,
                            """
                            SELECT change_id FROM lockstep.change_state WHERE marked
                            UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ '^lockstep_t[0-9]+_'
                            UNION ALL SELECT relname FROM pg_class WHERE relname ~ '^lockstep_t[0-9]+_'
                            UNION ALL SELECT attname FROM pg_attribute WHERE attname ~ '^lockstep_t[0-9]+_'
                            UNION ALL SELECT conname FROM pg_constraint WHERE conname ~ '^lockstep_t[0-9]+_'
                            UNION ALL SELECT tgname FROM pg_trigger
                            WHERE tgrelid IN (SELECT oid FROM pg_class WHERE relname LIKE 'events%')
                            """))
                    .as("leftovers on shard %d", shardId)
                    .isEmpty());
    assertThat(
            queryShard(
                shardId,
                """
                SELECT DISTINCT EXISTS (SELECT FROM pg_attribute WHERE attrelid = relid AND attname = '%s')::text
                FROM pg_partition_tree('%s.events')
                """
                    .formatted(
                        change.plan().resultingSchema().columns().getLast().name(),
                        getLiveNamespace(change))))
        .as("new column on shard %d", shardId)
        .containsExactly(Boolean.toString(change.state() == ChangeState.COMMITTED));
  }

  /** Asserts P1, P5, P6 and P8 by reading every shard's PostgreSQL directly. */
  void assertPromises(Change change) {
    waitForWritesToEveryShard();
    assertSettled(change, IntStream.range(0, shardCount));
    Set<Long> missingIds = Collections.synchronizedSet(writer.getAcknowledgedIds());
    IntStream.range(0, shardCount)
        .parallel()
        .forEach(
            shardId -> {
              queryShard(shardId, "SELECT id FROM " + getLiveNamespace(change) + ".events")
                  .forEach(id -> missingIds.remove(Long.valueOf(id)));
              assertThat(
                      queryShard(
                          shardId,
                          "SELECT step_epoch FROM lockstep.step_audit WHERE applied AND step_epoch"
                              + " IS NOT NULL ORDER BY sequence_number"))
                  .map(Long::valueOf)
                  .as("epochs of the steps that shard %d applied", shardId)
                  .isNotEmpty()
                  .isSorted();
            });
    assertThat(missingIds).as("acknowledged rows that are missing").isEmpty();
  }

  /** Returns the first column of a query on the shard's primary, retrying through a switchover. */
  List<String> queryShard(int shardId, String sql) {
    return awaitCondition()
        .until(
            () -> {
              try (Connection connection = connectToShard(shardId)) {
                return Jdbc.queryList(connection, sql, row -> row.getString(1));
              }
            },
            Objects::nonNull);
  }

  /**
   * Waits until every shard has both standbys, so that killing a node is the loss of one replica.
   */
  void waitForFullReplication() {
    IntStream.range(0, shardCount)
        .forEach(
            shardId ->
                awaitCondition()
                    .untilAsserted(
                        () ->
                            assertThat(
                                    queryShard(
                                        shardId,
                                        "SELECT pid FROM pg_stat_replication WHERE state ="
                                            + " 'streaming' AND sync_state = 'quorum'"))
                                .as("standbys of shard %d", shardId)
                                .hasSize(2)));
  }

  private Connection connectToShard(int shardId) throws SQLException {
    return adoptedServers.isEmpty()
        ? cluster.connectToShard(shardId)
        : adoptedServers.get(shardId).connectAsAdmin();
  }

  private String getLiveNamespace(Change change) {
    return adoptedServers.isEmpty() ? Namespaces.getLive(change.tableId()) : "public";
  }

  private void waitForWritesToEveryShard() {
    int expectedCount = writer.getAcknowledgedIds().size() + 2 * shardCount;
    awaitCondition().until(() -> writer.getAcknowledgedIds().size() >= expectedCount);
  }

  private RpcClient getRpcClient() {
    return cluster.getConnection().rpcClient();
  }

  @Override
  public void close() {
    writer.close();
    cluster.close();
  }
}
