package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.audit.History.QuorumSample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Kills and pauses the nodes of one role of a local cluster. */
final class FaultInjector {
  private final Cluster cluster;
  private final String role;
  private final Random random = new Random();
  private int faultCount;

  FaultInjector(Cluster cluster, String role) {
    this.cluster = cluster;
    this.role = role;
  }

  /** Waits for a random interval, injects one fault and reverts it. */
  void injectFault() throws IOException, InterruptedException {
    Thread.sleep(
        role.equals("coordinator") ? random.nextInt(2000, 12_000) : random.nextInt(10_000, 30_000));
    boolean severe = ++faultCount % 5 == 0;
    boolean longPause = severe && role.matches("coordinator|gateway");
    boolean pause = longPause || random.nextBoolean();
    String names =
        chooseNodes(severe && role.equals("metadata") ? 3 : severe && role.equals("shard") ? 2 : 1);
    // These commands fail for a node that has left the cluster meanwhile.
    cluster.runCommand("cluster " + (pause ? "pause " : "kill ") + names);
    if (severe && role.equals("metadata")) {
      cluster.history().quorumSamples().add(new QuorumSample(History.getTimeMicros(), false));
    }
    Thread.sleep(longPause ? 30_000 : random.nextInt(300, 8000));
    for (String name : names.split(" ", -1)) {
      cluster.runCommand("cluster " + (pause ? "resume " : "start ") + name);
    }
  }

  /** Returns the names of {@code count} nodes; leaders and primaries come first. */
  private String chooseNodes(int count) throws IOException, InterruptedException {
    JsonNode status = cluster.readStatus();
    List<String> primaries = status.path("shards").findValuesAsText("primary");
    List<JsonNode> nodes = new ArrayList<>(Cluster.listNodes(status, role));
    Collections.shuffle(nodes, random);
    nodes.sort(
        Comparator.comparing(
            node ->
                !node.path("leader").asBoolean()
                    && !primaries.contains(node.path("name").asText())));
    return nodes.stream()
        .limit(count)
        .map(node -> node.path("name").asText())
        .collect(Collectors.joining(" "));
  }
}
