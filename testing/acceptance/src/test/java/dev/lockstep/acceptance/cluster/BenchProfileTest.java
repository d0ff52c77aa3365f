package dev.lockstep.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class BenchProfileTest {
  private static final String[] COMMAND =
      "bench --profile --partitions 4 --rows 1000 --rate 50 --connections 4 --warmup 3".split(" ");

  private static final String TERMINATE_COPY =
      "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
          + " WHERE query = 'CREATE SCHEMA roofline' AND wait_event_type = 'Lock'";

  @Test
  void limitOmitsAShardWhoseConnectionEnds() throws Exception {
    try (TestCluster cluster = TestCluster.startMinimal(2);
        Connection blocker = cluster.connectToShard(1);
        Connection observer = cluster.connectToShard(1)) {
      Jdbc.execute(blocker, "BEGIN; CREATE SCHEMA roofline");
      FutureTask<CommandOutput> benchmark = new FutureTask<>(() -> cluster.runCli(COMMAND));
      Thread.startVirtualThread(benchmark);
      await()
          .atMost(Duration.ofMinutes(3))
          .until(
              () ->
                  benchmark.isDone()
                      || !Jdbc.queryList(observer, TERMINATE_COPY, row -> row.getBoolean(1))
                          .isEmpty());
      Jdbc.execute(blocker, "ROLLBACK");

      CommandOutput output = benchmark.get();
      assertThat(output.exitCode()).as("%s", output).isZero();
      assertThat(output.toString())
          .contains("the limit omits shard 1", "| Time over limit |", "0 violations")
          .doesNotContain("omits shard 0");
      for (int shardId = 0; shardId < 2; shardId++) {
        try (Connection shard = cluster.connectToShard(shardId)) {
          assertThat(
                  Jdbc.queryList(
                      shard,
                      "SELECT nspname FROM pg_namespace WHERE nspname = 'roofline'",
                      row -> row.getString(1)))
              .isEmpty();
        }
      }
    }
  }
}
