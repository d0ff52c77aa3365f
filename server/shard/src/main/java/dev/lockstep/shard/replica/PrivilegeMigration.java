package dev.lockstep.shard.replica;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.table.ClientRoles;
import java.sql.SQLException;
import java.time.Duration;

/** Repeats {@link ClientRoles#migrateShardedTables} on a primary until it has succeeded. */
final class PrivilegeMigration implements AutoCloseable {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final PostgresServer server;
  private final PeriodicTask task;
  private boolean completed;

  PrivilegeMigration(PostgresServer server, int shardId) {
    this.server = server;
    this.task =
        new PeriodicTask(
            "shard=" + shardId + " privilege migration", RETRY_INTERVAL, this::migrateTables);
  }

  void start() {
    task.start();
  }

  private void migrateTables() throws SQLException {
    if (!completed) {
      ClientRoles.migratePolicies(server.getLogin(PostgresRole.ADMIN));
      completed = ClientRoles.migrateShardedTables(server.getLogin(PostgresRole.ADMIN));
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
