package dev.lockstep.shard.replica;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.table.ClientRoles;
import dev.lockstep.postgres.table.UnloggedRelations;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the migrations of privileges and unlogged relations until they have succeeded. */
final class PrivilegeMigration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PrivilegeMigration.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final PostgresServer server;
  private final PeriodicTask task;
  private boolean completed;
  private boolean relationsLogged;

  PrivilegeMigration(PostgresServer server, int shardId) {
    this.server = server;
    this.task =
        new PeriodicTask(
            "shard=" + shardId + " privilege migration", RETRY_INTERVAL, this::migrateTables);
  }

  void start() {
    task.start();
  }

  /** Makes the first attempt, before the primary serves. A failure must not keep it from that. */
  void convertUnloggedRelations() {
    try {
      relationsLogged = UnloggedRelations.convertRelations(server.getLogin(PostgresRole.ADMIN));
    } catch (SQLException failure) {
      LOG.warn("cannot convert the unlogged relations: {}", failure.getMessage());
    }
  }

  private void migrateTables() throws SQLException {
    if (!completed) {
      ClientRoles.migratePolicies(server.getLogin(PostgresRole.ADMIN));
      completed = ClientRoles.migrateShardedTables(server.getLogin(PostgresRole.ADMIN));
    }
    if (!relationsLogged) {
      relationsLogged = UnloggedRelations.convertRelations(server.getLogin(PostgresRole.ADMIN));
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
