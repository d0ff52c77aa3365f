package dev.lockstep.cluster.backup;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryJobs;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RepositoryCommand;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.rpc.Credentials;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The operator's actions on the repository of a running cluster. */
public record RepositoryControl(ClusterConnection cluster) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POINT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RESTORE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Creates the repository, and starts archiving once every node has shown that it can read it. */
  public void initializeRepository(String location, Repository.Policy policy)
      throws IOException, InterruptedException {
    BackupWriter.checkSupervised(cluster);
    var _ = cluster.metadata().refreshMembership();
    Repository.initialize(location, cluster.config().clusterId(), policy);
    List<NodeConfig> nodes =
        Stream.of(NodeRole.METADATA, NodeRole.SHARD)
            .flatMap(role -> cluster.config().getNodes(role).stream())
            .toList();
    try {
      // This also excludes a replica of an earlier release, which could not apply the command.
      Parallel.forEach(
          nodes,
          node ->
              cluster
                  .rpcClient()
                  .call(node.name(), RepositoryMethods.CHECK_ACCESS, location, CALL_TIMEOUT));
    } catch (IOException failure) {
      throw new IOException(
          "every metadata and shard node must run this release and reach %s: %s"
              .formatted(location, failure.getMessage()),
          failure);
    }
    cluster.metadata().execute(new RepositoryCommand.SetRepository(location));
  }

  /** Takes a base backup of every shard, and waits for a point after it. */
  public RepositoryStatus takeBackup(Consumer<String> progress)
      throws IOException, InterruptedException {
    String location = readLocation();
    Repository repository = Repository.openOwned(location, cluster.config().clusterId());
    String jobId = UUID.randomUUID().toString();
    Parallel.forEach(
        cluster.metadata().query(new Query.GetTopology()).listRunningShards(),
        shard -> {
          String nodeName =
              new RepositoryJobs(cluster.rpcClient()).takeBackup(shard, location, jobId);
          progress.accept("shard %d: base backup taken on %s".formatted(shard.shardId(), nodeName));
        });
    Instant endTime = Instant.now();
    if (!Polling.waitUntil(
        POINT_TIMEOUT,
        POLL_INTERVAL,
        () -> new RestorePoints(repository).hasRestorablePointAfter(endTime))) {
      throw new IOException(
          "the base backups are stored, but no later point is restorable after %d s: %s"
              .formatted(POINT_TIMEOUT.toSeconds(), String.join("; ", readProblems())));
    }
    return readStatus();
  }

  public RepositoryStatus readStatus() throws IOException {
    String location = readLocation();
    List<String> problems = readProblems();
    try {
      return RepositoryStatus.readStatus(location, problems);
    } catch (IOException failure) {
      throw new IOException(
          "this host cannot read the repository: %s. The nodes report: %s"
              .formatted(
                  Repository.describeFailure(failure),
                  problems.isEmpty() ? "no problem" : String.join("; ", problems)),
          failure);
    }
  }

  /** Throws if shard 0 has a relation, type or routine that a restore would discard. */
  public void checkNoUnshardedObjects() throws IOException, SQLException, InterruptedException {
    BackupWriter.checkSupervised(cluster);
    List<String> names =
        cluster.readFromPrimary(
            0,
            primary ->
                Jdbc.queryList(
                    primary,
                    """
                    SELECT pg_describe_object(classid, objid, 0)
                    FROM pg_depend JOIN pg_namespace ON pg_namespace.oid = refobjid
                    WHERE refclassid = 'pg_namespace'::regclass
                      AND classid IN ('pg_class'::regclass, 'pg_type'::regclass, 'pg_proc'::regclass)
                      AND nspname !~ '^(pg_|lockstep|information_schema$)'
                    LIMIT 1
                    """,
                    row -> row.getString(1)));
    if (!names.isEmpty()) {
      throw new IOException(
          "a restore requires a new cluster, but " + names.getFirst() + " exists");
    }
  }

  /**
   * Waits until every shard serves its restored data, and its changes and prepared transactions
   * have ended. The replay has no timeout, because its duration depends on the WAL.
   */
  public void waitUntilRestored(Consumer<String> progress) throws InterruptedException {
    while (!Polling.waitUntil(CALL_TIMEOUT, RESTORE_POLL_INTERVAL, this::isRestored)) {
      progress.accept("not every shard serves yet; cluster status shows the replicas");
    }
  }

  private boolean isRestored() throws InterruptedException {
    try {
      return cluster.metadata().query(new Query.GetTopology()).listRunningShards().stream()
              .allMatch(
                  shard ->
                      shard.findRestoreId().isEmpty() && cluster.isShardServing(shard.shardId()))
          && cluster.metadata().query(new Query.GetCoordinatorView()).changes().isEmpty()
          && !Parallel.map(cluster.config().listMemberIds(), this::hasRestoredPreparedTransaction)
              .contains(true);
    } catch (MetadataUnavailableException | IOException _) {
      return false;
    }
  }

  private boolean hasRestoredPreparedTransaction(int shardId)
      throws SQLException, InterruptedException {
    return cluster.readFromPrimary(
        shardId,
        primary ->
            Jdbc.queryOne(
                primary,
                """
                SELECT EXISTS (SELECT FROM pg_prepared_xacts
                  WHERE gid LIKE 'lockstep:%' AND prepared < pg_postmaster_start_time())
                """,
                row -> row.getBoolean(1)));
  }

  private String readLocation() throws IOException {
    String location = cluster.metadata().query(new Query.GetRepository()).location();
    if (location == null) {
      throw new IOException("the cluster has no repository; run repository init LOCATION");
    }
    return location;
  }

  private List<String> readProblems() {
    return cluster
        .rpcClient()
        .collectReplies(
            cluster.config().getNodes(NodeRole.METADATA),
            RepositoryMethods.GET_PROBLEMS,
            Credentials.CLIENT_IDENTITY,
            POLL_INTERVAL.multipliedBy(2))
        .stream()
        .flatMap(problems -> problems.descriptions().stream())
        .toList();
  }
}
