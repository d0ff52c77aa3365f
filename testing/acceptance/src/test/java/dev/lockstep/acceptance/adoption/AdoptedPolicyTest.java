package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptedPolicyTest {
  private static final String QUERY_PARTITIONS =
      "SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = 'events'::regclass ORDER"
          + " BY 1";

  @Test
  void createsAndArchivesThePartitionsOfAnAdoptedTable(@TempDir Path directory) throws Exception {
    String archive = directory.resolve("archive").toString();
    try (PlainServer server = new PlainServer(0, "public");
        Connection admin = server.connectAsAdmin()) {
      Path shardFile = Files.writeString(directory.resolve("shards.txt"), server.formatUrl());
      try (TestCluster cluster =
          new TestCluster(ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1), Fleet.parseFile(shardFile))) {
        assertThat(cluster.runCli("adopt", shardFile.toString(), "events").exitCode()).isZero();

        var output =
            cluster.runCli(
                "partitions", "events", "--premake=1", "--keep-partitions=0", "--archive", archive);

        assertThat(output.exitCode()).as("%s", output).isZero();
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> Jdbc.queryList(admin, QUERY_PARTITIONS, row -> row.getString(1)),
                List.of("events_1", "events_p2")::equals);
        output = cluster.runCli("restore", archive, "--partition=events_0", "--into=old_events");
        assertThat(output.stdout()).as("%s", output).contains("the 2,000 rows");
      }
    }
  }
}
