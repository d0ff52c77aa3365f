package dev.lockstep.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.acceptance.protocol.Breakpoint;
import dev.lockstep.acceptance.protocol.BreakpointCoordinator;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A cluster of three shards, and one plain PostgreSQL that defines the expected results. */
final class DifferentialFixture implements BeforeAllCallback, AfterAllCallback {
  static final long SEED = Long.getLong("lockstep.seed", 1);

  private static final int SHARD_COUNT = 3;

  private final TemporaryPostgres reference = new TemporaryPostgres();
  private TestCluster cluster;

  @Override
  public void beforeAll(ExtensionContext context)
      throws IOException, InterruptedException, SQLException {
    reference.start();
    try (Connection admin = reference.getAdminLogin().openConnection()) {
      Jdbc.execute(admin, "DROP SCHEMA lockstep_replication CASCADE");
    }
    cluster = TestCluster.startMinimal(SHARD_COUNT);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    try (reference) {
      if (cluster != null) {
        cluster.close();
      }
    }
  }

  /** Runs a command that must exit with {@code expectedExitCode}. */
  void runCommand(int expectedExitCode, String... arguments)
      throws IOException, InterruptedException {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as(output.stderr()).isEqualTo(expectedExitCode);
  }

  /** Kills the agents and starts them again. */
  void restartShards() throws Exception {
    String[] names =
        cluster.getConnection().config().getNodes(NodeRole.SHARD).stream()
            .map(NodeConfig::name)
            .toArray(String[]::new);
    for (String name : names) {
      cluster.getNode(name).kill();
    }
    cluster.startNodes(names);
  }

  /** Waits until no shard has the marker of a change. */
  void waitForCleanup() {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      int id = shardId;
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  cluster
                      .getConnection()
                      .readFromPrimary(
                          id,
                          shard ->
                              Jdbc.queryOne(
                                  shard,
                                  "SELECT count(*) = 0 FROM lockstep.change_state WHERE marked",
                                  row -> row.getBoolean(1))));
    }
  }

  /** Starts a copy-and-swap change that stays uncommitted, and waits for its shadow tables. */
  void startPostponedChange(String sql) throws IOException, InterruptedException {
    startPostponedChange("postponed", "copy", sql);
  }

  /** Starts a change that stays uncommitted, and waits until every shard is ready. */
  void startPostponedChange(String changeId, String strategy, String sql)
      throws IOException, InterruptedException {
    runCommand(
        0, "alter", "--id", changeId, "--strategy", strategy, "--postpone", "--detach", "-c", sql);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                cluster
                        .runCli("status", "--json")
                        .parseJson()
                        .at("/progress/shard_counts/READY")
                        .asInt()
                    == SHARD_COUNT);
  }

  /** Replaces the coordinator with one that supports {@link #runUntilDecision}. */
  void enableBreakpoints() throws IOException, InterruptedException {
    for (NodeConfig node : getCoordinators()) {
      BreakpointCoordinator.replaceProcess(cluster.getNode(node.name()));
      cluster.startNodes(node.name());
    }
  }

  /** Submits an in-place change. The result completes when every shard has voted for it. */
  Future<String> runUntilDecision(String changeId, String sql) throws InterruptedException {
    Future<String> hit =
        BreakpointCoordinator.setBreakpoint(
            cluster.getConnection().rpcClient(),
            getCoordinators(),
            new Breakpoint(
                changeId,
                CoordinatorCommand.DecideCommit.class.getSimpleName(),
                Breakpoint.Mode.BEFORE,
                Breakpoint.ANY_SHARD));
    MetadataClient metadata = cluster.getConnection().metadata();
    new ChangeClient(metadata, cluster.getConnection().rpcClient(), new CatalogCache(metadata))
        .submitChange(
            new ChangeRequest(
                changeId,
                StatementSplitter.splitStatements(sql),
                Map.of(),
                ChangeOptions.ofStrategy(Strategy.IN_PLACE, 0)),
            () -> {});
    return hit;
  }

  void releaseBreakpoints() {
    BreakpointCoordinator.releaseBreakpoints(
        cluster.getConnection().rpcClient(), getCoordinators());
  }

  private List<NodeConfig> getCoordinators() {
    return cluster.getConnection().config().getNodes(NodeRole.COORDINATOR);
  }

  SqlEndpoint getGateway() {
    return cluster.getConnection().getOperatorEndpoints().getFirst();
  }

  PostgresLogin getReference() {
    return reference.getApplicationLogin();
  }

  DifferentialSession openSession(Map<String, String> driverProperties) throws SQLException {
    return new DifferentialSession(
        getGateway().openConnection(driverProperties),
        getReference().openConnection(driverProperties));
  }
}
