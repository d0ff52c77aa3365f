package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives a cluster to S3, restores from there, and lets the old backups expire. */
class S3RepositoryTest {
  @Test
  void restoresADroppedPartitionAndAppliesTheRetention(@TempDir Path directory) throws Exception {
    try (SeaweedServer server = new SeaweedServer(directory);
        OperatorFixture source =
            new OperatorFixture(new TestCluster(ClusterLayout.ofLocalNodes(2, 1, 1, 1, 1)));
        Connection gateway = source.cluster().connectToGateway()) {
      for (String sql :
          List.of(
              "CREATE TYPE mood AS ENUM ('calm')",
              "CREATE TABLE events (day int, id int, \"The Note\" text, mood mood, doubled int"
                  + " GENERATED ALWAYS AS (2 * id) STORED, PRIMARY KEY (day, id)) PARTITION BY"
                  + " RANGE (day)",
              "CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1)",
              "INSERT INTO events VALUES (0, 21, E'a\\tb\\né', 'calm'), (0, 1, NULL, NULL)")) {
        Jdbc.execute(gateway, sql);
      }
      String location = server.formatLocation("events");
      source.runCli(0, "repository", "init", location);
      var status = source.runCli(0, "repository", "backup", "--json").parseJson();
      assertThat(status.get("problems")).isEmpty();
      String atTime = "--to-time=" + status.get("restorable").get(0).get("to").asText();
      source.runCli(0, "restore", "--dry-run", location, atTime);

      Jdbc.execute(gateway, "DROP TABLE events_0");
      String[] restore = {
        "restore", location, atTime, "--partition=events_0", "--into=\"Old Day\""
      };
      assertThat(source.runCli(0, restore).stdout()).contains("the 2 rows");
      assertThat(
              Jdbc.queryList(
                  gateway,
                  "SELECT concat_ws('|', id, \"The Note\", mood, doubled) FROM \"Old Day\" ORDER BY"
                      + " id",
                  row -> row.getString(1)))
          .containsExactly("1|2", "21|a\tb\né|calm|42");
      assertThat(source.runCli(2, restore).stderr()).contains("already exists");
      assertThat(source.runCli(2, "restore", location, "--partition=events_9", "--into=x").stderr())
          .contains("no sharded table had a partition events_9");

      source.runCli(0, "cluster", "remove-shards", "1");
      long startMillis = System.currentTimeMillis();
      source.runCli(0, "repository", "init", location, "--retention=1ms", "--backup-interval=1s");
      POLLING.until(
          () -> listBackups(location, 0),
          backups ->
              !backups.isEmpty()
                  && backups.stream().allMatch(backup -> backup.endTimeMillis() > startMillis));
      POLLING.until(() -> listBackups(location, 1), List::isEmpty);
      assertThat(source.runCli(2, "restore", "--dry-run", location, atTime).stderr())
          .contains("no restorable point at or before");
    }
  }

  private static List<BaseBackup> listBackups(String location, int shardId) throws Exception {
    return Repository.open(location).getShard(shardId).listBackups();
  }
}
