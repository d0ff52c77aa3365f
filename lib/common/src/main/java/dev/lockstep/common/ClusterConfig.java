package dev.lockstep.common;

import dev.lockstep.core.OptionalField;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * The content of the cluster file. It holds no secret.
 *
 * @param clusterId a UUID that distinguishes this cluster's stored data from another's
 * @param externalShards whether the agents attach to existing PostgreSQL servers and run none
 */
public record ClusterConfig(
    int formatVersion,
    String clusterId,
    int shardCount,
    List<NodeConfig> nodes,
    @OptionalField boolean externalShards) {
  public static final int FORMAT_VERSION = 1;
  public static final String FILE_NAME = "cluster.json";

  /** Returns the cluster file for {@code path}, which is that file or its directory. */
  public static Path resolveFile(Path path) {
    return (Files.isDirectory(path) ? path.resolve(FILE_NAME) : path).toAbsolutePath();
  }

  /** Reads the cluster file at or in {@code path}. */
  public static ClusterConfig readFile(Path path) throws IOException {
    Path file = resolveFile(path);
    ClusterConfig config = Json.fromBytes(Files.readAllBytes(file), ClusterConfig.class);
    if (config.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; expected %d"
              .formatted(file, config.formatVersion(), FORMAT_VERSION));
    }
    return config;
  }

  public NodeConfig getNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node named " + name));
  }

  public List<NodeConfig> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the nodes that host {@code shardId}, the preferred primary first. */
  public List<NodeConfig> getReplicas(int shardId) {
    return nodes.stream()
        .filter(node -> node.shardIds().contains(shardId))
        .sorted(Comparator.comparingInt(node -> node.shardIds().indexOf(shardId)))
        .toList();
  }
}
