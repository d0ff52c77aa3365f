package dev.lockstep.audit;

import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.QuorumSample;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Polls {@code lockstep.changes}, and whether a majority of the metadata replicas is up. */
final class StatusMonitor {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();

  private final Cluster cluster;
  private final Tables tables;
  private final List<String> gatewayUrls;
  private final Set<List<String>> recordedDecisions = new HashSet<>();
  private List<URI> healthUris = List.of();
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

  /** Asks the replicas directly, because {@code cluster status} first waits for a quorum. */
  void sampleQuorum() throws IOException, InterruptedException {
    if (healthUris.isEmpty()) {
      healthUris = readHealthUris();
    }
    long startMicros = History.getTimeMicros();
    long upCount =
        healthUris.stream().map(this::probeHealth).toList().stream()
            .filter(CompletableFuture::join)
            .count();
    cluster
        .history()
        .quorumSamples()
        .add(new QuorumSample(startMicros, 2 * upCount > healthUris.size()));
    Thread.sleep(1000);
  }

  private List<URI> readHealthUris() throws IOException, InterruptedException {
    return Cluster.listNodes(cluster.readStatus(), "metadata").stream()
        .map(node -> URI.create(node.path("metrics_url").asText()).resolve("/health"))
        .toList();
  }

  private CompletableFuture<Boolean> probeHealth(URI uri) {
    return HTTP_CLIENT
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(PROBE_TIMEOUT).build(),
            HttpResponse.BodyHandlers.discarding())
        .handle((_, failure) -> failure == null);
  }
}
