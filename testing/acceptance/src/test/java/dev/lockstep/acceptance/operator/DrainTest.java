package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Planned stops of a primary's node. A {@link ModelWriter} fails on an unknown outcome. */
class DrainTest {
  @Test
  void drainAndSigtermLeaveNoOutcomeUnknown() throws Exception {
    try (OperatorFixture fixture =
            new OperatorFixture(new TestCluster(ClusterLayout.ofLocalNodes(1, 3, 1, 1, 1)));
        Connection connection = fixture.cluster().connectToGateway()) {
      TestCluster cluster = fixture.cluster();
      Jdbc.execute(
          connection,
          "CREATE TABLE events (day int, id int, amount int, PRIMARY KEY (day, id)) PARTITION BY"
              + " RANGE (day)");
      Jdbc.execute(
          connection, "CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (100)");
      cluster.awaitReplicasCaughtUp(Duration.ofMinutes(2));
      List<ModelWriter> writers =
          LongStream.rangeClosed(1, 8)
              .mapToObj(index -> new ModelWriter(cluster, "events", index * 10_000_000))
              .toList();
      writers.forEach(ModelWriter::waitForWrites);
      Jdbc.execute(connection, "BEGIN; INSERT INTO events VALUES (0, 1, 1)");

      fixture.runCli(0, "cluster", "drain", "shard-0");

      assertThatThrownBy(() -> Jdbc.execute(connection, "COMMIT"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
      String successor = readPrimary(cluster);
      assertThat(successor).isNotEqualTo("shard-0");
      cluster.getNode("shard-0").stop();
      cluster.startNodes("shard-0");
      assertThat(fixture.runCli(0, "cluster", "status").stdout())
          .containsPattern("shard-0 .*drained");
      fixture.runCli(0, "cluster", "wait");

      cluster.getNode(successor).stop();

      writers.forEach(ModelWriter::waitForWrites);
      assertThat(readPrimary(cluster)).isNotEqualTo(successor);
      fixture.runCli(0, "cluster", "undrain", "shard-0");
      assertThat(fixture.runCli(0, "cluster", "status").stdout()).doesNotContain("drained");
      List<String> expectedRows = new ArrayList<>();
      for (ModelWriter writer : writers) {
        expectedRows.addAll(writer.stopWriting());
      }
      assertThat(
              Jdbc.queryList(
                  connection,
                  "SELECT id || '=' || amount FROM events ORDER BY id",
                  row -> row.getString(1)))
          .isEqualTo(expectedRows);
    }
  }

  private static String readPrimary(TestCluster cluster) {
    return Objects.requireNonNull(
        cluster.getConnection().metadata().query(new Query.GetTopology()).getShard(0).primary());
  }
}
