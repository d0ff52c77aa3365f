package dev.lockstep.cluster.backup;

import dev.lockstep.client.BackupMethods;
import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionSet;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.Topology;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.wire.link.GlobalTransactionId;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to take snapshots of all shards that show the same instant. Commits pause on every
 * shard, decided cross-shard transactions finish, and only then are the snapshots taken. Not
 * thread-safe.
 */
final class ClusterSnapshot implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterSnapshot.class);
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(10);

  /** {@code connection} is in autocommit mode, so it reads the current state. */
  private record Primary(
      int shardId, String nodeName, Connection connection, ShardSnapshot snapshot) {}

  private final ClusterConnection cluster;

  private final String pauseId = UUID.randomUUID().toString();
  private final Queue<AutoCloseable> resources = new ConcurrentLinkedQueue<>();
  private Catalog catalog;
  private List<Primary> primaries = List.of();
  private Instant time = Instant.EPOCH;
  private Duration pauseDuration = Duration.ZERO;

  ClusterSnapshot(ClusterConnection cluster) {
    this.cluster = cluster;
    this.catalog = cluster.metadata().query(new Query.GetCatalog());
  }

  Catalog getCatalog() {
    return catalog;
  }

  Instant getTime() {
    return time;
  }

  /** Returns an upper bound of the time for which commits were paused. */
  Duration getPauseDuration() {
    return pauseDuration;
  }

  /** Returns the snapshots in the order of their shard ids. */
  List<ShardSnapshot> getShards() {
    return primaries.stream().map(Primary::snapshot).toList();
  }

  /** Returns an autocommit connection to each shard, in the order of their ids. */
  List<Connection> getConnections() {
    return primaries.stream().map(Primary::connection).toList();
  }

  /** Throws if DDL, a failover or {@code pauseTimeout} interrupts the attempt. */
  void takeSnapshots(Duration pauseTimeout) throws IOException, InterruptedException {
    Topology topology = cluster.metadata().query(new Query.GetTopology());
    List<Integer> transitionalIds = topology.membership().listShardIds(ShardState::freezesSchema);
    if (!transitionalIds.isEmpty()) {
      throw new IOException("the shards " + transitionalIds + " are being added or removed");
    }
    primaries =
        Parallel.map(topology.listMemberIds(), shardId -> openPrimary(topology.getShard(shardId)));
    // A first execution loads classes, which would lengthen the pause.
    hasPartialCommit();
    resumeCommits();
    long startNanos = System.nanoTime();
    boolean paused;
    Set<String> preparedIds = new HashSet<>();
    try {
      paused =
          pauseCommits(pauseTimeout)
              && Polling.waitUntil(pauseTimeout, Duration.ofMillis(1), () -> !hasPartialCommit());
      if (paused) {
        time = Instant.now();
        Parallel.map(primaries, ClusterSnapshot::takeSnapshot).forEach(preparedIds::addAll);
      }
    } catch (IOException failure) {
      resumeCommits();
      throw failure;
    }
    if (!resumeCommits() || !paused) {
      throw new IOException(
          "the shards did not pause their commits together within "
              + pauseTimeout.toMillis()
              + " ms");
    }
    pauseDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    Catalog laterCatalog = cluster.metadata().query(new Query.GetCatalog());
    checkNoDecidedDdl(preparedIds);
    Parallel.forEach(getShards(), shard -> shard.checkCatalog(catalog));
    List<Table> tables = new ArrayList<>();
    for (Table table : catalog.tables()) {
      Table later = laterCatalog.findTable(table.tableId()).orElse(table);
      if (!later.partitionedRanges().equals(table.partitionedRanges())) {
        throw new IOException(
            "a partitioned partition of \"%s\" was created or dropped during the snapshot"
                .formatted(table.name()));
      }
      tables.add(table.withPartitions(selectPartitions(table, later)));
    }
    catalog = new Catalog(catalog.version(), tables);
  }

  /** Returns the ids of the transactions that were prepared just before or after the snapshot. */
  private static List<String> takeSnapshot(Primary primary) throws SQLException {
    List<String> preparedIds = new ArrayList<>(readPreparedIds(primary.connection()));
    primary.snapshot().takeSnapshot();
    preparedIds.addAll(readPreparedIds(primary.connection()));
    return preparedIds;
  }

  /**
   * Throws if the snapshots can have the DDL of a transaction without its prepared writes. A change
   * can run for hours, but a catalog request is decided at once.
   */
  private void checkNoDecidedDdl(Set<String> preparedIds) throws IOException {
    for (String preparedId : preparedIds) {
      if (DdlTransactionId.parse(preparedId)
          .filter(id -> !id.isChange() || isCommitted(id.decisionId()))
          .isPresent()) {
        throw new IOException("the writes of the migration " + preparedId + " have not committed");
      }
    }
  }

  private boolean isCommitted(String changeId) {
    return cluster
        .metadata()
        .query(new Query.GetChange(changeId))
        .findFirst()
        .filter(change -> change.hasOutcome(Outcome.COMMIT))
        .isPresent();
  }

  /**
   * Returns the partitions of the catalogs before and after the snapshots that the snapshots have.
   */
  private List<Partition> selectPartitions(Table earlier, Table later) throws IOException {
    List<Partition> partitions =
        Stream.concat(earlier.partitions().stream(), later.partitions().stream())
            .distinct()
            .filter(partition -> getPrimary(partition.shardId()).snapshot().hasPartition(partition))
            .toList();
    Set<Partition> missing = new HashSet<>(earlier.partitions());
    missing.retainAll(Set.copyOf(later.partitions()));
    partitions.forEach(missing::remove);
    PartitionSet sorted = new PartitionSet();
    if (!missing.isEmpty()
        || partitions.stream().map(Partition::name).distinct().count() < partitions.size()
        || !partitions.stream().allMatch(sorted::addIfDisjoint)) {
      throw new IOException(
          "a partition of \"%s\" is missing or was replaced during the snapshot"
              .formatted(earlier.name()));
    }
    return sorted.toList();
  }

  private Primary getPrimary(int shardId) {
    return primaries.stream()
        .filter(primary -> primary.shardId() == shardId)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("shard " + shardId + " joined during the snapshot"));
  }

  private Primary openPrimary(ShardPlacement placement) throws SQLException, IOException {
    int shardId = placement.shardId();
    String nodeName = placement.primary();
    if (nodeName == null) {
      throw new IOException("shard " + shardId + " has no primary");
    }
    var request = new ShardMethods.SyncRequest(shardId, catalog.version(), true, null);
    cluster.rpcClient().call(nodeName, ShardMethods.SYNC_CATALOG, request, RPC_TIMEOUT);
    SqlEndpoint endpoint = cluster.getReplicaEndpoint(nodeName, shardId);
    Connection connection = ShardSnapshot.openConnection(endpoint);
    resources.add(connection);
    ShardSnapshot snapshot = new ShardSnapshot(shardId, endpoint);
    resources.add(snapshot);
    snapshot.lockTables(catalog);
    return new Primary(shardId, nodeName, connection, snapshot);
  }

  private boolean pauseCommits(Duration timeout) throws IOException, InterruptedException {
    return callAll(
        BackupMethods.PAUSE_COMMITS,
        shardId -> new BackupMethods.PauseRequest(shardId, pauseId, timeout.toMillis()));
  }

  private boolean resumeCommits() throws IOException, InterruptedException {
    return callAll(
        BackupMethods.RESUME_COMMITS, shardId -> new BackupMethods.ResumeRequest(shardId, pauseId));
  }

  private <Q> boolean callAll(RpcMethod<Q, Boolean> method, IntFunction<Q> requests)
      throws IOException, InterruptedException {
    return !Parallel.map(
            primaries,
            primary ->
                cluster
                    .rpcClient()
                    .call(
                        primary.nodeName(), method, requests.apply(primary.shardId()), RPC_TIMEOUT))
        .contains(false);
  }

  /** Returns whether a transaction has a commit record and is still prepared on some shard. */
  private boolean hasPartialCommit() throws IOException, InterruptedException {
    Map<Integer, List<GlobalTransactionId>> idsByDecider =
        Parallel.map(getConnections(), ClusterSnapshot::readPreparedIds).stream()
            .flatMap(List::stream)
            .map(GlobalTransactionId::parse)
            .flatMap(Optional::stream)
            .collect(Collectors.groupingBy(GlobalTransactionId::decisionShardId));
    return Parallel.map(idsByDecider.values(), this::hasCommitRecord).contains(true);
  }

  private static List<String> readPreparedIds(Connection connection) throws SQLException {
    return Jdbc.queryList(connection, "SELECT gid FROM pg_prepared_xacts", row -> row.getString(1));
  }

  /** All {@code globalIds} have the same deciding shard. */
  private boolean hasCommitRecord(List<GlobalTransactionId> globalIds) throws SQLException {
    return Jdbc.queryOne(
        getPrimary(globalIds.getFirst().decisionShardId()).connection(),
        """
        SELECT EXISTS (SELECT FROM lockstep_transaction.decision_v1
          WHERE committed AND token_hash = ANY (?::text[]))
        """,
        row -> row.getBoolean(1),
        (Object) globalIds.stream().map(GlobalTransactionId::tokenHash).toArray(String[]::new));
  }

  @Override
  public void close() {
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception failure) {
        LOG.debug("closing a backup connection failed", failure);
      }
    }
  }
}
