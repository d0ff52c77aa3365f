package dev.lockstep.shard.data;

import static dev.lockstep.wire.link.Access.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class PartitionCacheRefreshTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();

  private static final String COUNT_EVENTS = "SELECT count(*) FROM events";
  private static final String COUNT_LOCK_WAITS = "SELECT count(*) FROM pg_locks WHERE NOT granted";
  private static final String QUERY_PID = "SELECT pg_backend_pid()";

  @BeforeEach
  void createTable() throws SQLException {
    SHARD.executeDirectly("CREATE TABLE live.events (day int) PARTITION BY RANGE (day)");
    SHARD.executeDirectly(formatAttachment(1));
  }

  @Test
  void openTransactionSeesTheNewPartitionWithAPreparedStatement() throws Exception {
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      for (int day = 2; day <= 4; day++) {
        assertThat(SHARD.queryValue(session, READ, COUNT_EVENTS))
            .isEqualTo(Integer.toString(day - 1));
        SHARD.executeDirectly(formatAttachment(day));
        SHARD.getService().createCacheRefresh("live.events").refreshAllBackends();
      }
    }
  }

  @Test
  void repairsABackendThatLostTheInvalidation() throws Exception {
    try (ShardSession session = SHARD.openSession();
        Connection admin = SHARD.openAdminConnection()) {
      // The agent reads pg_class before the first statement; a transaction would keep that lock.
      SHARD.queryValue(session, READ, COUNT_EVENTS);
      session.executeSql("BEGIN").awaitCompletion();
      assertThat(SHARD.queryValue(session, READ, COUNT_EVENTS)).isEqualTo("1");
      SHARD.executeDirectly(formatAttachment(2));
      SHARD.queryValue(session, READ, "SELECT count(*) FROM ONLY events");

      // The backend lists partitions 1 and 2, and then waits for the catalog row of partition 2.
      Jdbc.execute(
          admin, "BEGIN; SET lock_timeout = '60s'; " + formatAttachment(3) + "; LOCK pg_class");
      Future<String> racingCount =
          DataPathFixture.startTask(() -> SHARD.queryValue(session, READ, COUNT_EVENTS));
      Awaitility.await()
          .forever()
          .until(() -> Jdbc.queryOne(admin, COUNT_LOCK_WAITS, row -> row.getLong(1)) > 0);
      Jdbc.execute(admin, "COMMIT");
      racingCount.get();
      assumeThat(SHARD.queryValue(session, READ, COUNT_EVENTS))
          .as("this PostgreSQL release has the defect")
          .isEqualTo("2");

      SHARD.getService().createCacheRefresh("live.events").refreshAllBackends();

      assertThat(SHARD.queryValue(session, READ, COUNT_EVENTS)).isEqualTo("3");
    }
  }

  @Test
  void statementThatSpansTheRefreshGetsAnotherAndItsBackendIsNotReused() throws Exception {
    String queryRowVersion = "SELECT xmin::text::bigint FROM pg_class WHERE relname = 'events'";
    try (ShardSession blocker = SHARD.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1)");
        ShardSession session = SHARD.openSession("BEGIN")) {
      String pid = SHARD.queryValue(session, READ, QUERY_PID);
      Future<String> statement =
          DataPathFixture.startTask(
              () -> SHARD.queryValue(session, READ, "SELECT pg_advisory_xact_lock(1)"));
      SHARD.awaitValue(COUNT_LOCK_WAITS, 1);

      SHARD.getService().createCacheRefresh("live.events").refreshAllBackends();
      long rowVersion = SHARD.queryDirectly(queryRowVersion);
      blocker.endTransaction(TransactionAction.ROLLBACK, "").awaitCompletion();
      statement.get();

      assertThat(SHARD.queryValue(session, READ, QUERY_PID)).isEqualTo(pid);
      assertThat(SHARD.queryDirectly(queryRowVersion)).isNotEqualTo(rowVersion);
      session.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
      SHARD.awaitValue("SELECT count(*) FROM pg_stat_activity WHERE pid = " + pid, 0);
    }
  }

  private static String formatAttachment(int day) {
    return """
    CREATE TABLE live.events_%1$d AS SELECT %1$d AS day;
    ALTER TABLE live.events ATTACH PARTITION live.events_%1$d FOR VALUES FROM (%1$d) TO (%2$d)
    """
        .formatted(day, day + 1);
  }
}
