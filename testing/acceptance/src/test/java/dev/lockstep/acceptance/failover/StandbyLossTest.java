package dev.lockstep.acceptance.failover;

import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** PostgreSQL reports success for a commit whose wait for a standby is canceled. */
class StandbyLossTest extends LoadedClusterTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void acknowledgesNoCanceledCommitWithoutAStandby(String transactionFormat) throws Exception {
    String tableName = loaded.readTable().name() + "_markers";
    try (Connection writer = cluster.connectToGateway();
        Connection reader = cluster.connectToGateway()) {
      // Unpartitioned tables are on shard 0.
      Jdbc.execute(writer, "CREATE TABLE " + tableName + " (id int)");
      Jdbc.execute(writer, "SET statement_timeout = '2s'");
      List<LocalNode> standbys = List.of(cluster.getNode("shard-1"), cluster.getNode("shard-2"));
      Parallel.forEach(standbys, LocalNode::pause);

      String insert = "INSERT INTO " + tableName + " VALUES (1)";
      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                Jdbc.execute(writer, transactionFormat.formatted(insert));
                return true;
              });
      Thread.startVirtualThread(write);
      try (Connection direct = cluster.connectToShard(0)) {
        String sql =
            "SELECT count(*) > 0 FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE wait_event ="
                + " 'SyncRep' AND relation = ?::regclass";
        await()
            .atMost(LoadedCluster.TIMEOUT)
            .until(
                () -> Jdbc.queryOne(direct, sql, row -> row.getBoolean(1), "public." + tableName));
      }
      writer.unwrap(PGConnection.class).cancelQuery();
      await().during(Duration.ofSeconds(4)).until(() -> write.state() != Future.State.SUCCESS);

      FutureTask<List<Integer>> read =
          new FutureTask<>(
              () -> Jdbc.queryList(reader, "SELECT id FROM " + tableName, row -> row.getInt(1)));
      Thread.startVirtualThread(read);
      await()
          .during(Duration.ofSeconds(2))
          .until(() -> read.state() != Future.State.SUCCESS || read.resultNow().isEmpty());

      Parallel.forEach(standbys, LocalNode::resume);
      await().atMost(LoadedCluster.TIMEOUT).until(() -> write.isDone() && read.isDone());
    }
    loaded.assertRecoveredWithoutLoss();
  }
}
