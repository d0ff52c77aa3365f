package dev.lockstep.common;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * The content of the cluster file. It holds no secret.
 *
 * @param clusterId a UUID that distinguishes this cluster's stored data from another's
 * @param shardCount the number of ids that were ever assigned; see {@link #listMemberIds}
 * @param externalShards whether the agents attach to existing PostgreSQL servers and run none
 */
public record ClusterConfig(
    int formatVersion,
    String clusterId,
    int shardCount,
    List<NodeConfig> nodes,
    boolean externalShards,
    @OptionalField Membership membership) {
  public static final int FORMAT_VERSION = 1;

  /** The version from the first added or removed shard on. */
  private static final int MEMBERSHIP_FORMAT_VERSION = 2;

  public static final String FILE_NAME = "cluster.json";

  public ClusterConfig {
    membership =
        Objects.requireNonNullElse(membership, Membership.INITIAL).withInitialCount(shardCount);
  }

  /** Returns the cluster file for {@code path}, which is that file or its directory. */
  public static Path resolveFile(Path path) {
    return (Files.isDirectory(path) ? path.resolve(FILE_NAME) : path).toAbsolutePath();
  }

  /** Reads the cluster file at or in {@code path}. */
  public static ClusterConfig readFile(Path path) throws IOException {
    Path file = resolveFile(path);
    ClusterConfig config = Json.fromBytes(Files.readAllBytes(file), ClusterConfig.class);
    if (config.formatVersion() < FORMAT_VERSION
        || config.formatVersion() > MEMBERSHIP_FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; expected 1 to %d"
              .formatted(file, config.formatVersion(), MEMBERSHIP_FORMAT_VERSION));
    }
    return config;
  }

  /** Durably applies {@code update} to the cluster file, which the nodes of a host can share. */
  public static synchronized void updateFile(Path path, UnaryOperator<ClusterConfig> update)
      throws IOException {
    Path file = resolveFile(path);
    ClusterConfig unlocked = readFile(file);
    if (update.apply(unlocked).equals(unlocked)) {
      return;
    }
    try (FileChannel lockFile =
            FileChannel.open(
                file.resolveSibling("." + file.getFileName() + ".lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      DurableFiles.writeAtomically(
          file,
          Json.MAPPER
              .writerWithDefaultPrettyPrinter()
              .writeValueAsBytes(update.apply(readFile(file))));
    }
  }

  /** Adopts {@code newer} unless it is not newer. Known nodes keep their addresses. */
  public ClusterConfig withMembership(Membership newer) {
    if (newer.version() <= membership.version()) {
      return this;
    }
    Map<String, NodeConfig> byName = new LinkedHashMap<>();
    nodes.forEach(node -> byName.put(node.name(), node));
    for (Membership.AddedNode node : newer.addedNodes()) {
      byName.putIfAbsent(
          node.name(),
          new NodeConfig(
              node.name(),
              NodeRole.SHARD,
              node.host(),
              node.listenAddress(),
              node.basePort(),
              node.shardIds(),
              node.zone()));
    }
    byName
        .values()
        .removeIf(
            node -> node.role() == NodeRole.SHARD && node.listRunningShardIds(newer).isEmpty());
    return new ClusterConfig(
        MEMBERSHIP_FORMAT_VERSION,
        clusterId,
        newer.shardCount(),
        List.copyOf(byName.values()),
        externalShards,
        newer);
  }

  public ClusterConfig mapNodes(UnaryOperator<NodeConfig> update) {
    return new ClusterConfig(
        formatVersion,
        clusterId,
        shardCount,
        nodes.stream().map(update).toList(),
        externalShards,
        membership);
  }

  /** Returns the shards that have every table and take part in changes. */
  public List<Integer> listMemberIds() {
    return membership.listShardIds(ShardState::isMember);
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
