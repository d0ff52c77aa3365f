package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills a process around the command that adds a move to a running change, under writes. The builds
 * of one shard stall, so the change can commit only with that move.
 */
class AddedMoveCrashMatrixTest {
  static final List<Class<?>> TRANSITIONS = List.of(CoordinatorCommand.ReassignPartitions.class);

  private static final List<String> SHARD_HOSTS = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
  private static final int PARTITION_COUNT = 3;

  @AutoClose static ProtocolCluster protocol;

  @BeforeAll
  static void startCluster() throws Exception {
    protocol =
        new ProtocolCluster(
            ClusterLayout.ofLocalNodes(SHARD_HOSTS.size(), 1, 3, 2, 1).withShardHosts(SHARD_HOSTS),
            PARTITION_COUNT);
    StallingIndex.createFunction(protocol.getCluster());
    executeSql("ALTER TABLE events ADD padding text");
    // The index of a partition below 4 MiB is built under a lock that blocks writes.
    executeSql(
        "INSERT INTO events SELECT 0, -i, repeat('a', 1500) FROM generate_series(1, 3000) i");
    // The stalled build is overdue early if the other shards index many more rows.
    executeSql("INSERT INTO events SELECT 1 + i % 2, -i FROM generate_series(3001, 303000) i");
    executeSql("ANALYZE events");
  }

  static Stream<Arguments> listCrashPoints() {
    return Stream.of(NodeRole.COORDINATOR, NodeRole.METADATA)
        .flatMap(
            role ->
                CrashMatrixTest.buildCrashPoints(TRANSITIONS.stream())
                    .map(point -> Arguments.of(role, point.get()[0], point.get()[1])));
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void addedMoveCommitsWhileAProcessIsDead(NodeRole role, Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    String changeId = (role.name() + "_" + mode.name()).toLowerCase(Locale.ROOT);
    Partition stalled = protocol.getTable().partitions().getFirst();
    int stalledShardId = stalled.shardId();
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(changeId, transition.getSimpleName(), mode, Breakpoint.ANY_SHARD));
    protocol.submitDdl(
        changeId,
        "ALTER TABLE events ADD %1$s int; CREATE INDEX %1$s ON events (%2$s)"
            .formatted(
                changeId,
                StallingIndex.buildExpression(protocol.getCluster(), stalledShardId, "day")),
        Strategy.IN_PLACE,
        RecoveryPolicy.RESUME);
    String leaseHolder = hit.get();
    String victim = role == NodeRole.COORDINATOR ? leaseHolder : protocol.waitForMetadataLeader();
    Change change;
    try {
      protocol.killNode(victim);
      protocol.releaseBreakpoints();
      change = protocol.waitForOutcome(changeId, ChangeState.COMMITTED);
    } finally {
      protocol.restartNode(victim);
    }

    protocol.assertPromises(change);
    assertThat(protocol.getTable().partitions())
        .containsAll(change.plan().listActiveMoves().stream().map(Move::getMovedPartition).toList())
        .extracting(Partition::shardId)
        .doesNotContain(stalledShardId);

    executeSql("DROP INDEX " + changeId);
    CommandOutput move =
        protocol.getCluster().runCli("move", stalled.name(), "--to=" + stalledShardId);
    assertThat(move.exitCode()).as("%s", move).isZero();
    executeSql("ANALYZE events");
  }

  private static void executeSql(String sql) throws Exception {
    try (Connection connection = protocol.getCluster().connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }
}
