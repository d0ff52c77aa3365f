package dev.lockstep.cluster.adoption;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.ExternalServer;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.external.TableSurvey;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.QualifiedName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Adopts and releases tables. Each takes effect through one metadata record, which the agents then
 * follow, so a crash of any process leaves it either complete or without effect.
 */
public record Adoption(ClusterConnection cluster) {
  private static final Duration SHARD_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Adopts the checked table with {@code schema}, or waits until the agents have followed its
   * direct partition DDL.
   */
  public void adoptTable(FleetCheck check, TableSchema schema)
      throws IOException, InterruptedException {
    TableSurvey reference = check.surveys().getFirst();
    awaitCondition(
        () -> !cluster.metadata().query(new Query.GetTopology(), SHARD_TIMEOUT).shards().isEmpty(),
        "no coordinator has initialized the cluster");
    Table existing = readCatalog().findTable(reference.definition().name()).orElse(null);
    ShardClient shards =
        new ShardClient(cluster.rpcClient(), CatalogCache.createForCommand(cluster.metadata()));
    if (existing == null) {
      executeCommand(
          new CatalogCommand.AdoptTable(
              UUID.randomUUID().toString(), reference.definition(), schema, check.getPartitions()));
      syncShards(shards);
    } else {
      checkSameDefinition(existing, reference, schema);
    }
    // Only the agents record DEFAULT partitions.
    List<Long> incompleteTableIds =
        shards.followPartitions(cluster.config().shardCount(), SHARD_TIMEOUT);
    if (existing != null && incompleteTableIds.contains(existing.tableId())) {
      throw new IllegalStateException(
          "a partition of \"%s\" conflicts with the catalog; its agent has logged the cause"
              .formatted(existing.name()));
    }
    syncShards(shards);
  }

  /** Throws if the checked table is adopted with another definition than {@code schema}. */
  public void checkDefinition(FleetCheck check, TableSchema schema) {
    TableSurvey reference = check.surveys().getFirst();
    readCatalog()
        .findTable(reference.definition().name())
        .ifPresent(table -> checkSameDefinition(table, reference, schema));
  }

  /**
   * Returns a problem for each new URL of {@code fleet} that does not lead to the database, or a
   * complete copy of the database, that has the shard's part of the adopted tables.
   */
  public List<String> findReplacedDatabases(Fleet fleet, FleetCheck check) throws IOException {
    List<ExternalServer> storedServers =
        Fleet.readStored(cluster.credentials().getDirectory()).servers();
    List<String> problems =
        check.surveys().stream()
            .filter(survey -> !survey.isAttached())
            .map(TableSurvey::shardId)
            .filter(
                id ->
                    !storedServers
                        .get(id)
                        .formatUrl(false)
                        .equals(fleet.servers().get(id).formatUrl(false)))
            .map(
                id ->
                    ("shard %d: the database lacks the schema \"lockstep\" of the one that it would"
                            + " replace; copy all schemas, or release the adopted tables first")
                        .formatted(id))
            .toList();
    return problems.isEmpty() || readCatalog().tables().isEmpty() ? List.of() : problems;
  }

  private void syncShards(ShardClient shards) throws IOException, InterruptedException {
    long catalogVersion = readCatalog().version();
    Parallel.forEach(
        getShardIds(),
        shardId -> {
          try {
            shards.call(
                shardId,
                ShardMethods.SYNC_CATALOG,
                new ShardMethods.SyncRequest(shardId, catalogVersion),
                SHARD_TIMEOUT);
          } catch (RpcException failure) {
            throw new IOException(
                "the table is adopted, but shard %d does not serve it yet; see cluster status"
                    .formatted(shardId),
                failure);
          }
        });
  }

  /** The replicas of a cluster that has just started can exceed the default query timeout. */
  private Catalog readCatalog() {
    return cluster.metadata().query(new Query.GetCatalog(), SHARD_TIMEOUT);
  }

  private static void checkSameDefinition(Table table, TableSurvey reference, TableSchema schema) {
    if (!table.definition().equals(reference.definition())
        || !describeColumns(table.schema()).equals(describeColumns(schema))) {
      throw new IllegalStateException(
          "a table named \""
              + table.name()
              + "\" is adopted with another definition; release it first");
    }
  }

  private static List<String> describeColumns(TableSchema schema) {
    return schema.columns().stream().map(TableSchema.Column::name).toList();
  }

  /** Stops managing a table. After the last one, waits until no server has Lockstep state. */
  public void releaseTable(QualifiedName name) throws IOException, InterruptedException {
    releaseTable(
        cluster
            .metadata()
            .query(new Query.GetCatalog())
            .findTable(name.name())
            .filter(Table::isAdopted)
            .filter(table -> name.schema() == null || name.schema().equals(table.getNamespace()))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no adopted table is named \"%s%s\""
                            .formatted(
                                name.schema() == null ? "" : name.schema() + ".", name.name()))));
  }

  private void releaseTable(Table table) throws IOException, InterruptedException {
    executeCommand(new CatalogCommand.DropTable(UUID.randomUUID().toString(), table.tableId()));
    Catalog catalog = cluster.metadata().query(new Query.GetCatalog());
    if (catalog.tables().isEmpty()) {
      Parallel.forEach(getShardIds(), this::awaitStateRemoval);
    } else {
      Parallel.forEach(getShardIds(), shardId -> storeRelease(shardId, catalog, table));
    }
  }

  /**
   * A recovery of the metadata reads the catalog from the servers. A failure is ignored, because an
   * agent that refuses to attach needs the release of each table that it names.
   */
  private void storeRelease(int shardId, Catalog catalog, Table table) {
    var request = new ShardMethods.SyncRequest(shardId, catalog.version(), true, table.tableId());
    for (NodeConfig agent : cluster.config().getReplicas(shardId)) {
      var _ =
          cluster
              .rpcClient()
              .callAsync(agent.name(), ShardMethods.SYNC_CATALOG, request, STORE_TIMEOUT)
              .handle((_, failure) -> failure == null)
              .join();
    }
  }

  /** Releases the table, unless a concurrent command has converged it. */
  void releaseUnconverged(String tableName) throws IOException, InterruptedException {
    Table table = readCatalog().findTable(tableName).orElse(null);
    if (table != null && table.awaitsConvergence()) {
      releaseTable(table);
    }
  }

  private void awaitStateRemoval(int shardId) throws IOException, InterruptedException {
    String message =
        "the table is released, but the agent of shard %d has not removed its state yet"
            .formatted(shardId);
    try (Connection connection = cluster.connectToPrimary(shardId)) {
      awaitCondition(
          () ->
              Jdbc.queryOne(
                  connection,
                  "SELECT to_regnamespace('lockstep') IS NULL",
                  row -> row.getBoolean(1)),
          message);
    } catch (SQLException failure) {
      throw new IOException(message + ": " + failure.getMessage(), failure);
    }
  }

  private static <E extends Exception> void awaitCondition(
      Polling.Condition<E> condition, String timeoutMessage)
      throws E, IOException, InterruptedException {
    if (!Polling.waitUntil(SHARD_TIMEOUT, Duration.ofMillis(200), condition)) {
      throw new IOException(timeoutMessage);
    }
  }

  private void executeCommand(CatalogCommand command) {
    if (cluster.metadata().execute(command) instanceof CommandResult.Rejected rejection) {
      throw new IllegalStateException(rejection.message());
    }
  }

  private List<Integer> getShardIds() {
    return IntStream.range(0, cluster.config().shardCount()).boxed().toList();
  }
}
