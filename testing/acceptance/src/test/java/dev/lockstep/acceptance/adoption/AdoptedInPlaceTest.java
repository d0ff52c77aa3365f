package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** In-place changes of an adopted table whose operator states that it has no direct clients. */
@Timeout(300)
class AdoptedInPlaceTest {
  private static final String DDL =
      "ALTER TABLE events ADD priority int DEFAULT 7; CREATE INDEX ON events (priority)";
  private static final String QUERY_FILE_NODE = "SELECT pg_relation_filenode('events_0')";
  private static final String QUERY_ROW =
      "SELECT e::text FROM events e WHERE bucket = 0 AND id = -1";

  @Test
  void hidesAnIndexedColumnAndCopiesNothing(@TempDir Path directory) throws Exception {
    try (PlainServer first = new PlainServer(0, "public");
        PlainServer second = new PlainServer(1, "public");
        Connection direct = first.connectAsAdmin()) {
      Jdbc.execute(
          direct,
          """
          CREATE TABLE pairs (a int, b int CHECK (b > 0));
          CREATE SCHEMA archive;
          CREATE TABLE archive.events AS SELECT 'archived' AS status;
          GRANT USAGE ON SCHEMA archive TO lockstep_app;
          GRANT ALL ON pairs, archive.events TO lockstep_app
          """);
      Path shardFile =
          Files.write(
              directory.resolve("shards.txt"), List.of(first.formatUrl(), second.formatUrl()));
      try (TestCluster cluster =
          new TestCluster(ClusterLayout.ofLocalNodes(2, 1, 1, 1, 1), Fleet.parseFile(shardFile))) {
        runCli(cluster, "adopt", shardFile.toString(), "events");
        String fileNode = queryText(direct, QUERY_FILE_NODE);
        try (Connection gateway =
            cluster.getConnection().getOperatorEndpoints().getFirst().openConnection(Map.of())) {
          runCli(
              cluster,
              "alter",
              "--id",
              "hidden",
              "--gateway-clients-only",
              "--postpone",
              "--detach",
              "-c",
              DDL);
          await()
              .atMost(Duration.ofMinutes(2))
              .until(
                  () ->
                      runCli(cluster, "status", "--json")
                              .parseJson()
                              .at("/progress/shard_counts/READY")
                              .asInt()
                          == 2);

          assertThat(queryText(direct, QUERY_ROW)).isEqualTo("(0,-1,1,loaded,0,7)");
          assertThat(queryText(gateway, QUERY_ROW)).isEqualTo("(0,-1,1,loaded,0)");
          assertThat(
                  queryText(
                      gateway,
                      "SELECT count(*) FROM information_schema.columns WHERE table_schema ="
                          + " 'public' AND table_name = 'events'"))
              .isEqualTo("5");
          assertThatThrownBy(
                  () ->
                      Jdbc.execute(
                          gateway, "UPDATE events SET amount = -1 WHERE bucket = 0 AND id = -1"))
              .hasMessageContaining("(0, -1, 1, loaded, -1).");
          assertThatThrownBy(() -> Jdbc.execute(gateway, "INSERT INTO pairs VALUES (1, 0)"))
              .hasMessageContaining("(1, 0).");

          Jdbc.execute(gateway, "SET search_path = archive, public");
          assertThat(queryText(gateway, "SELECT * FROM events")).isEqualTo("archived");
          Jdbc.execute(gateway, "RESET search_path");

          runCli(cluster, "cutover", "hidden");
          runCli(cluster, "wait", "hidden");
          assertThat(queryText(gateway, QUERY_ROW)).isEqualTo("(0,-1,1,loaded,0,7)");
          Jdbc.execute(gateway, "SET lockstep.gateway_clients_only = on");
          Jdbc.execute(gateway, "ALTER TABLE events ALTER priority SET NOT NULL");
        }
        assertThat(queryText(direct, QUERY_FILE_NODE)).isEqualTo(fileNode);
      }
    }
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> row.getString(1));
  }

  private static CommandOutput runCli(TestCluster cluster, String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as("%s: %s", List.of(arguments), output).isZero();
    return output;
  }
}
