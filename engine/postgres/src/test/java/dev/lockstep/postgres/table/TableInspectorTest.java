package dev.lockstep.postgres.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.StateStore;
import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TableInspectorTest {
  @RegisterExtension static final TemporaryPostgres SERVER = new TemporaryPostgres();

  private static final TableDdl TABLE = TableDdl.ofManagedTable(1, "t");

  @Test
  void awaitsALongStatementOfACleanupButNotItsRetries() throws Exception {
    TableDdl table = TableDdl.ofManagedTable(2, "u");
    try (StateStore store = new StateStore(SERVER.getAgentLogin());
        Connection connection = SERVER.getAgentLogin().openConnection();
        Connection cleanupConnection =
            SERVER.getAgentLogin().openConnection(Map.of("ApplicationName", "lockstep_t2_w2"))) {
      store.runTransaction(
          transaction ->
              Jdbc.execute(
                  transaction,
                  "CREATE SCHEMA lockstep_t2_w2; INSERT INTO lockstep.managed_table VALUES (2, 'u',"
                      + " 2)"));
      AtomicBoolean isRetrying = new AtomicBoolean(true);
      FutureTask<Boolean> cleanup =
          new FutureTask<>(
              () -> {
                while (isRetrying.get()) {
                  Jdbc.execute(cleanupConnection, "SELECT pg_sleep(0.3)");
                }
                Jdbc.execute(
                    cleanupConnection,
                    "DO 'BEGIN DROP SCHEMA lockstep_t2_w2; PERFORM pg_sleep(5); END'");
                return true;
              });
      Jdbc.execute(cleanupConnection, "SET synchronous_commit = off");
      Thread.startVirtualThread(cleanup);
      assertThat(TableInspector.awaitCleanup(connection, 2, table, Duration.ofSeconds(1)))
          .isFalse();

      isRetrying.set(false);
      assertThat(TableInspector.awaitCleanup(connection, 2, table, Duration.ofSeconds(3))).isTrue();
      cleanup.get();
    }
  }

  @Test
  void awaitsACleanupOnlyWhileItDropsRelations() throws Exception {
    try (StateStore store = new StateStore(SERVER.getAgentLogin());
        Connection connection = SERVER.getAgentLogin().openConnection();
        Connection cleanupConnection = SERVER.getAgentLogin().openConnection()) {
      store.runTransaction(
          transaction ->
              Jdbc.execute(
                  transaction,
                  """
                  CREATE SCHEMA lockstep_t1_r2;
                  DO $$ BEGIN FOR i IN 1..100 LOOP
                    EXECUTE format('CREATE VIEW lockstep_t1_r2.v%s AS SELECT', i);
                  END LOOP; END $$
                  """));
      assertThat(TableInspector.awaitCleanup(connection, 1, TABLE, Duration.ofMillis(300)))
          .isFalse();

      Jdbc.execute(cleanupConnection, "SET synchronous_commit = off");
      FutureTask<Boolean> cleanup =
          new FutureTask<>(
              () -> {
                Jdbc.execute(
                    cleanupConnection,
                    """
                    DO $$ BEGIN FOR i IN 1..100 LOOP
                      EXECUTE format('DROP VIEW lockstep_t1_r2.v%s', i); COMMIT; PERFORM pg_sleep(0.08);
                    END LOOP; DROP SCHEMA lockstep_t1_r2; END $$
                    """);
                return true;
              });
      Thread.startVirtualThread(cleanup);

      assertThat(TableInspector.awaitCleanup(connection, 1, TABLE, Duration.ofSeconds(6))).isTrue();
      cleanup.get();
    }
  }
}
