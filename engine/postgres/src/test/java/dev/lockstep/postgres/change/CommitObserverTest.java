package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.extension.RegisterExtension;

class CommitObserverTest {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES =
      new TemporaryPostgres(Map.of("max_locks_per_transaction", "1000"));

  /**
   * A commit becomes visible, then invalidates the catalog caches, and then releases its locks. SQL
   * cannot pause it in between, so many locks lengthen the last step instead.
   */
  @RepeatedTest(10)
  void returnsOnlyAfterTheTransactionHasReleasedItsId() throws Exception {
    TableLayout layout = TableLayout.ofManagedTable(1, "t", 2);
    try (ChangeConnections connections =
            new ChangeConnections(POSTGRES.getAgentLogin(), layout, new SessionSettings(Map.of()));
        Connection monitor = POSTGRES.getAgentLogin().openConnection()) {
      CommitObserver observer = new CommitObserver(connections);
      CompletableFuture<String> transactionId = new CompletableFuture<>();

      observer.runUntilCommitted(
          () ->
              connections.runInTransaction(
                  Durability.LOCAL,
                  connection -> {
                    observer.observeTransaction(connection);
                    transactionId.complete(
                        Jdbc.queryOne(
                            connection,
                            "SELECT pg_current_xact_id(), count(pg_advisory_xact_lock(key))"
                                + " FROM generate_series(1, 50000) key",
                            row -> row.getString(1)));
                  }));

      assertThat(
              Jdbc.queryList(
                  monitor,
                  "SELECT mode FROM pg_locks WHERE transactionid = ?::xid",
                  row -> row.getString(1),
                  transactionId.get()))
          .isEmpty();
    }
  }
}
