package dev.lockstep.acceptance.protocol;

import static dev.lockstep.acceptance.protocol.ProtocolCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.TemporaryCluster;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.rpc.NodeContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs changes through real metadata and coordinator processes against control-only shards, which
 * share 40 TLS endpoints in this JVM, and prints their durations.
 */
@Tag("scale")
class ControlPlaneScaleTest {
  private static final int ENDPOINT_COUNT = 40;
  private static final int PARTITION_COUNT = 2_000;
  private static final int CHANGE_COUNT = 7;
  private static final long TABLE_ID = 1;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 1_000})
  void consecutiveChangesCommit(int fullShardCount) throws Exception {
    int shardCount = Math.min(fullShardCount, 60 * Runtime.getRuntime().availableProcessors());
    TemporaryCluster temporary =
        new TemporaryCluster(ClusterLayout.ofLocalNodes(ENDPOINT_COUNT, 1, 5, 3, 1));
    resources.push(temporary);
    LocalCluster cluster = temporary.getCluster();
    MetadataClient metadata = cluster.connection().metadata();
    List<ControlOnlyShard> shards = new CopyOnWriteArrayList<>();
    List<MetadataClient> endpointClients = new ArrayList<>();
    for (int index = 0; index < ENDPOINT_COUNT; index++) {
      endpointClients.add(
          startEndpoint(cluster.connection().getLocalNode("shard-" + index), shards));
    }
    startNodes(cluster, NodeRole.METADATA);
    createTable(metadata, shardCount);
    for (int shardId = 0; shardId < shardCount; shardId++) {
      shards.add(new ControlOnlyShard(shardId, endpointClients.get(shardId % ENDPOINT_COUNT)));
    }
    shards.forEach(resources::push);
    startNodes(cluster, NodeRole.COORDINATOR);
    ProtocolCluster.awaitCondition()
        .until(() -> metadata.query(new Query.GetSummary()).lease().renewalCount() > 10);

    List<Long> durationsMillis =
        IntStream.range(0, CHANGE_COUNT)
            .mapToObj(index -> runChange(metadata, index, shards))
            .toList();
    System.out.printf(
        "%d of %d shards, Submit to COMMITTED: %s ms%n",
        shardCount, fullShardCount, durationsMillis);
  }

  private static long runChange(MetadataClient metadata, int index, List<ControlOnlyShard> shards) {
    String changeId = "change-" + index;
    metadata.execute(
        new ChangeCommand.Submit(
            changeId,
            TABLE_ID,
            Table.INITIAL_VERSION + index,
            ChangePlan.EMPTY,
            ChangeOptions.DEFAULT,
            System.currentTimeMillis()),
        TIMEOUT);
    Change change =
        ProtocolCluster.awaitCondition()
            .until(
                () -> metadata.query(new Query.GetChange(changeId)).findFirst().orElseThrow(),
                current -> current.state() != ChangeState.RUNNING);
    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.COMMITTED);
    assertThat(shards)
        .extracting(shard -> shard.getReport(changeId).phase())
        .isSubsetOf(ShardPhase.PREPARED, ShardPhase.COMMITTED);
    return change.events().getLast().timestampMillis()
        - change.events().getFirst().timestampMillis();
  }

  private MetadataClient startEndpoint(LocalNode node, List<ControlOnlyShard> shards)
      throws IOException {
    NodeContext context =
        NodeContext.open(node.clusterDirectory(), node.config().name(), node.getDataDirectory());
    resources.push(context);
    context
        .rpcServer()
        .register(
            ShardMethods.APPLY_STEP,
            request -> shards.get(request.shardId()).applyStep(request.step()));
    context
        .rpcServer()
        .register(
            ShardMethods.GET_REPORT,
            request -> shards.get(request.shardId()).getReport(request.changeId()));
    return MetadataClient.createWithWitness(context);
  }

  private static void createTable(MetadataClient metadata, int shardCount) {
    List<Command> commands =
        List.of(
            new PlacementCommand.InitializeTopology(
                IntStream.range(0, shardCount)
                    .mapToObj(shardId -> List.of("shard-" + shardId % ENDPOINT_COUNT))
                    .toList()),
            new CatalogCommand.CreateTable(
                "table",
                new TableDefinition("events", "", Map.of(), "day", KeyType.INTEGER),
                TableSchema.EMPTY),
            ProtocolCluster.buildPartitionCommand(TABLE_ID, PARTITION_COUNT));
    commands.forEach(
        command ->
            assertThat(metadata.execute(command, TIMEOUT))
                .isInstanceOf(CommandResult.Accepted.class));
  }

  private static void startNodes(LocalCluster cluster, NodeRole role) throws Exception {
    cluster.startNodes(
        cluster.getNodes().stream().filter(node -> node.config().role() == role).toList());
  }
}
