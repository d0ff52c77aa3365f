package dev.lockstep.cluster.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.client.repository.RepositoryMethods.ExportRequest;
import dev.lockstep.client.repository.RepositoryMethods.ExportState;
import dev.lockstep.client.repository.RepositoryMethods.ExportStep;
import dev.lockstep.client.repository.RepositoryMethods.ExportedPartition;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RpcException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Restores the rows that a partition had at a point into a new table of a running cluster. For each
 * leaf, one node recovers the shard that owned it. One transaction then creates and loads the
 * table.
 */
public final class PartitionRestorer {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(5);

  /** The export of one leaf. */
  private record Export(String nodeName, UUID exportId, ExportedPartition partition) {}

  private final ClusterConnection cluster;
  private final String location;
  private final RestorePoint point;
  private final Table table;
  private final List<Partition> leaves;

  /** Finds {@code partitionName}, a leaf or a partitioned range, in the catalog of the point. */
  public PartitionRestorer(
      ClusterConnection cluster, String location, RestorePoint point, String partitionName)
      throws IOException {
    this.cluster = cluster;
    this.location = location;
    this.point = point;
    Catalog catalog = Repository.open(location).readMetadata(point.metadataId()).catalog();
    this.table =
        catalog.tables().stream()
            .filter(candidate -> !listLeaves(candidate, partitionName).isEmpty())
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException(
                        "no sharded table had a partition %s at %s"
                            .formatted(partitionName, Instant.ofEpochMilli(point.timeMillis()))));
    this.leaves = listLeaves(table, partitionName);
  }

  private static List<Partition> listLeaves(Table table, String name) {
    return table.partitions().stream()
        .filter(
            leaf ->
                leaf.name().equals(name)
                    || (leaf.parent() != null && leaf.parent().name().equals(name)))
        .toList();
  }

  /** Creates {@code targetName} with all rows, or not at all. Returns the row count. */
  public long restoreInto(String targetName, Consumer<String> progress)
      throws IOException, SQLException, InterruptedException {
    BackupWriter.checkSupervised(cluster);
    RestoreTarget newTable =
        new RestoreTarget(
            cluster,
            targetName,
            table.schema().columns().stream()
                .map(column -> Map.entry(column.name(), column.type()))
                .toList());
    String target;
    try (Connection gateway = newTable.connectToGateway()) {
      // This finds an existing table or a missing type before the long part.
      target = newTable.createTable(gateway);
      gateway.rollback();
    }
    List<Export> exports = assignNodes();
    try {
      for (Export export : exports) {
        progress.accept(
            "recovering shard %d on %s".formatted(export.partition().shardId(), export.nodeName()));
      }
      var _ = sendSteps(exports, ExportStep.START);
      while (!sendSteps(exports, ExportStep.WAIT).stream().allMatch(ExportState::ready)) {
        // The nodes delay each answer.
      }
      progress.accept("copying the rows into " + target);
      try (Connection gateway = newTable.connectToGateway()) {
        var _ = newTable.createTable(gateway);
        long rowCount = copyRows(gateway, target, exports);
        gateway.commit();
        return rowCount;
      }
    } finally {
      // An export that is not reached ends by itself.
      Parallel.forEach(
          exports,
          export ->
              cluster
                  .rpcClient()
                  .callAsync(
                      export.nodeName(),
                      RepositoryMethods.EXPORT_PARTITION,
                      createRequest(export, ExportStep.CANCEL),
                      CALL_TIMEOUT)
                  .handle((_, _) -> true)
                  .join());
    }
  }

  /** Prefers the nodes without a replica of the busiest shard, and then free disk space. */
  private List<Export> assignNodes() throws IOException {
    var _ = cluster.metadata().refreshMembership();
    Map<String, RepositoryMethods.Capacity> capacities =
        cluster
            .rpcClient()
            .collectRepliesByNode(
                cluster.config().getNodes(NodeRole.SHARD),
                RepositoryMethods.GET_CAPACITY,
                Credentials.CLIENT_IDENTITY,
                SURVEY_TIMEOUT);
    List<String> busyNodes =
        cluster.metadata().query(new Query.GetTopology()).listRunningShards().stream()
            .filter(shard -> shard.primary() != null && capacities.containsKey(shard.primary()))
            .max(
                Comparator.comparingDouble(
                    shard -> requireNonNull(capacities.get(shard.primary())).writesPerSecond()))
            .map(ShardPlacement::replicas)
            .orElse(List.of());
    List<String> nodeNames = new ArrayList<>(capacities.keySet());
    nodeNames.sort(
        Comparator.<String, Boolean>comparing(busyNodes::contains)
            .thenComparingLong(name -> -requireNonNull(capacities.get(name)).freeBytes()));
    if (nodeNames.isEmpty()) {
      throw new IOException("no shard node answers");
    }
    List<Export> exports = new ArrayList<>();
    for (Partition leaf : leaves) {
      exports.add(
          new Export(
              nodeNames.get(exports.size() % nodeNames.size()),
              UUID.randomUUID(),
              new ExportedPartition(
                  location,
                  leaf.shardId(),
                  requireNonNull(point.positions().get(leaf.shardId())),
                  point.committedIds(),
                  table.getNamespace(),
                  leaf.partitionId(),
                  table.schema().columns().stream().map(TableSchema.Column::name).toList())));
    }
    return exports;
  }

  /** Each block has whole rows, so those of several leaves can alternate. */
  private long copyRows(Connection gateway, String target, List<Export> exports)
      throws SQLException, IOException, InterruptedException {
    CopyIn copy =
        gateway.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + target + " FROM STDIN");
    long expectedCount = 0;
    for (List<Export> running = exports; !running.isEmpty(); ) {
      List<ExportState> states = sendSteps(running, ExportStep.READ);
      List<Export> unfinished = new ArrayList<>();
      for (int index = 0; index < states.size(); index++) {
        ExportState state = states.get(index);
        byte[] rows = Base64.getDecoder().decode(state.base64Rows());
        if (rows.length > 0) {
          copy.writeToCopy(rows, 0, rows.length);
        }
        expectedCount += Objects.requireNonNullElse(state.totalRowCount(), 0L);
        if (state.totalRowCount() == null) {
          unfinished.add(running.get(index));
        }
      }
      running = unfinished;
    }
    long rowCount = copy.endCopy();
    if (rowCount != expectedCount) {
      throw new IOException(
          "%s received %d rows; expected %d".formatted(target, rowCount, expectedCount));
    }
    return rowCount;
  }

  private List<ExportState> sendSteps(List<Export> exports, ExportStep step)
      throws IOException, InterruptedException {
    return Parallel.map(exports, export -> sendStep(export, step));
  }

  private ExportState sendStep(Export export, ExportStep step) throws IOException {
    String failure;
    try {
      ExportState state =
          cluster
              .rpcClient()
              .call(
                  export.nodeName(),
                  RepositoryMethods.EXPORT_PARTITION,
                  createRequest(export, step),
                  CALL_TIMEOUT);
      if (state.failure() == null) {
        return state;
      }
      failure = export.nodeName() + ": " + state.failure();
    } catch (RpcException unanswered) {
      failure = unanswered.getMessage();
    }
    throw new IOException(failure + "; no table was created");
  }

  private static ExportRequest createRequest(Export export, ExportStep step) {
    return new ExportRequest(export.exportId(), step, export.partition());
  }
}
