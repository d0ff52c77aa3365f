package dev.lockstep.shard.replica;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.Membership;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.table.ClientRoles;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.postgres.table.UnloggedRelations;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates what an earlier release or an old copy has stored on a primary. Each step is repeated
 * until it has succeeded, because a prepared transaction keeps its locks until the primary serves.
 */
final class PrivilegeMigration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PrivilegeMigration.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final ReplicaEnvironment environment;
  private final PostgresServer server;
  private final PeriodicTask task;
  private boolean completed;
  private boolean repaired;

  PrivilegeMigration(ReplicaEnvironment environment) {
    this.environment = environment;
    this.server = environment.server();
    this.task =
        new PeriodicTask(
            "shard=" + environment.shardId() + " privilege migration",
            RETRY_INTERVAL,
            this::migrateTables);
  }

  void start() {
    task.start();
  }

  /** Makes the first attempt at the steps that should precede all writes. */
  void attemptRepairs() {
    try {
      repairRelations();
    } catch (SQLException failure) {
      LOG.warn("shard={} defers a repair: {}", environment.shardId(), failure.getMessage());
    }
  }

  private void migrateTables() throws SQLException {
    if (!completed) {
      ClientRoles.migratePolicies(server.getLogin(PostgresRole.ADMIN));
      completed = ClientRoles.migrateShardedTables(server.getLogin(PostgresRole.ADMIN));
    }
    repairRelations();
  }

  private void repairRelations() throws SQLException {
    if (!repaired) {
      boolean converted = UnloggedRelations.convertRelations(server.getLogin(PostgresRole.ADMIN));
      widenStride();
      repaired = converted;
    }
  }

  /**
   * After accept-data-loss, the copy can predate add-shards. A joining shard gets its own stride.
   */
  private void widenStride() throws SQLException {
    Membership membership = environment.cluster().getMembership();
    if (membership.sequenceStride() == membership.initialShardCount()
        || !membership.getState(environment.shardId()).isMember()) {
      return;
    }
    SequenceStride stride =
        new SequenceStride(environment.shardId(), membership.initialShardCount());
    try (Connection connection =
        server
            .getLogin(PostgresRole.AGENT)
            .withConnectScript("SET synchronous_commit = local; SET search_path = pg_catalog")
            .openConnection()) {
      if (stride.readStride(connection) < membership.sequenceStride()) {
        Jdbc.runInTransaction(
            connection,
            transaction -> stride.widenStride(transaction, membership.sequenceStride()));
      }
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
