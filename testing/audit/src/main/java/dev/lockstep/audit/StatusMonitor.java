package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.QuorumSample;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Polls {@code lockstep.changes}, and whether a majority of the metadata replicas is up. */
final class StatusMonitor {
  private static final long SLOW_STATUS_MICROS = 4_000_000;

  private final Cluster cluster;
  private final Tables tables;
  private final List<String> gatewayUrls;
  private final Set<List<String>> recordedDecisions = new HashSet<>();
  private int sessionCount;

  StatusMonitor(Cluster cluster, Tables tables, List<String> gatewayUrls) {
    this.cluster = cluster;
    this.tables = tables;
    this.gatewayUrls = gatewayUrls;
  }

  /** Polls the next gateway for about 2 s. */
  void pollChanges() throws InterruptedException {
    try (Connection gateway =
        Sql.openConnection(gatewayUrls.get(sessionCount++ % gatewayUrls.size()), 3)) {
      for (int count = 0; count < 20; count++) {
        long startMicros = History.getTimeMicros();
        for (ChangeReply reply :
            Sql.queryList(
                gateway,
                "SELECT * FROM lockstep.changes",
                row ->
                    new ChangeReply(
                        row.getString("id"),
                        Objects.toString(row.getString("table"), ""),
                        startMicros,
                        History.getTimeMicros(),
                        row.getString("state"),
                        row.getString("phase"),
                        Objects.toString(row.getString("reason"), "")))) {
          if (reply.table().startsWith(tables.prefix())
              && (reply.state().equals("RUNNING")
                  || recordedDecisions.add(List.of(reply.id(), reply.state())))) {
            cluster.history().replies().add(reply);
          }
        }
        Thread.sleep(100);
      }
    } catch (SQLException _) {
      Thread.sleep(100); // The gateway or the quorum is down. The command line records UNKNOWN.
    }
  }

  /**
   * {@code cluster status} waits for a quorum before it probes the nodes, so it hides a short
   * outage. Unless {@code outagesRecorded} is true, a slow reply therefore counts as one.
   */
  void sampleQuorum(boolean outagesRecorded) throws IOException, InterruptedException {
    long startMicros = History.getTimeMicros();
    List<JsonNode> replicas = Cluster.listNodes(cluster.readStatus(), "metadata");
    boolean majorityUp =
        2 * replicas.stream().filter(node -> node.path("up").asBoolean()).count() > replicas.size();
    boolean conclusive =
        outagesRecorded || History.getTimeMicros() - startMicros < SLOW_STATUS_MICROS;
    cluster.history().quorumSamples().add(new QuorumSample(startMicros, majorityUp && conclusive));
    Thread.sleep(1000);
  }
}
