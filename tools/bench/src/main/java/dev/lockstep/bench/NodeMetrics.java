package dev.lockstep.bench;

import dev.lockstep.common.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The metrics of a node's host and disk at one instant.
 *
 * @param values by the name and labels of each series, as in Prometheus's text format
 */
record NodeMetrics(long nanos, Map<String, Double> values) {
  static NodeMetrics scrapeNode(HttpClient client, NodeConfig node)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://" + node.host() + ":" + node.getHttpPort() + "/metrics");
    String text =
        client
            .send(
                HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(30)).build(),
                HttpResponse.BodyHandlers.ofString())
            .body();
    return new NodeMetrics(
        System.nanoTime(),
        text.lines()
            .filter(line -> line.startsWith("lockstep_host_") || line.startsWith("lockstep_disk_"))
            .map(line -> line.split(" ", 2))
            .filter(fields -> !fields[1].equals("NaN"))
            .collect(
                Collectors.toMap(
                    fields -> fields[0].intern(), fields -> Double.valueOf(fields[1]))));
  }

  /** Returns the first of {@code nodes} on each host. */
  static Collection<NodeConfig> selectOnePerHost(List<NodeConfig> nodes) {
    return nodes.stream()
        .collect(
            Collectors.toMap(
                NodeConfig::host, node -> node, (first, _) -> first, LinkedHashMap::new))
        .values();
  }

  /** Returns 0 if the node does not report {@code series}. */
  double getValue(String series) {
    return values.getOrDefault(series, 0.0);
  }
}
