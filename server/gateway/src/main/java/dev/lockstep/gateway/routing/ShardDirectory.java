package dev.lockstep.gateway.routing;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.GatewayMethods;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Topology;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.SessionLinkBudget;
import dev.lockstep.wire.link.ShardLink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The link to each shard's primary. A background thread follows the metadata and closes the link of
 * a deposed primary. Without a quorum the last known primaries remain in use. Thread-safe.
 */
public final class ShardDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardDirectory.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration ELECTION_POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration ELECTION_DURATION = Duration.ofSeconds(1);

  /** A primary that has not answered a heartbeat for this long may be unreachable. */
  private static final Duration SUSPECT_SILENCE = Duration.ofSeconds(3);

  private record Primary(String nodeName, long term, ShardLink link) {}

  private final NodeContext node;
  private final CatalogCache catalogs;
  private final Map<Integer, Primary> primaries = new ConcurrentHashMap<>();
  private final SessionLinkBudget linkBudget =
      new SessionLinkBudget(Runtime.getRuntime().maxMemory() / 4);
  private volatile boolean closed;

  /** Used only by the polling thread. */
  private long electionEndNanos = System.nanoTime();

  public ShardDirectory(NodeContext node, CatalogCache catalogs) {
    this.node = node;
    this.catalogs = catalogs;
    NodeChecker checker = new NodeChecker(node);
    node.rpcServer()
        .register(GatewayMethods.PROBE, probe -> checker.handleProbe(probe, listSilentNodes()));
    Thread.startVirtualThread(this::pollMetadata);
  }

  private Set<String> listSilentNodes() {
    return primaries.values().stream()
        .filter(primary -> primary.link().getSilence().compareTo(SUSPECT_SILENCE) > 0)
        .map(Primary::nodeName)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the shards that have every table, in order of id. A shard that was joining may have
   * received partitions since, so then this throws {@link LinkException} without a quorum.
   */
  public List<Integer> listShardIds() {
    if (node.cluster().membership().states().containsValue(ShardState.JOINING)) {
      try {
        catalogs.refreshTopology();
      } catch (MetadataUnavailableException unavailable) {
        throw new LinkException(
            LinkException.Kind.ABORTED,
            "a shard is being added, and the metadata cannot confirm the members");
      }
    }
    return node.cluster().listMemberIds();
  }

  /** Returns a shard for a statement that any can run; each {@code attempt} selects the next. */
  public int selectAnyShardId(int attempt) {
    if (attempt == 0) {
      return 0;
    }
    List<Integer> shardIds = node.cluster().listMemberIds();
    return shardIds.get(attempt % shardIds.size());
  }

  public int getSequenceStride() {
    return node.cluster().membership().sequenceStride();
  }

  public boolean hasExternalShards() {
    return node.cluster().externalShards();
  }

  /** Throws {@link LinkException} while the shard has no primary. */
  public ShardLink getLink(int shardId) {
    Primary primary = primaries.get(shardId);
    if (primary == null) {
      throw new LinkException(
          LinkException.Kind.ABORTED, "shard " + shardId + " has no known primary");
    }
    return primary.link();
  }

  private void pollMetadata() {
    while (!closed) {
      try {
        catalogs.pollChanges(this::updatePrimaries);
      } catch (MetadataUnavailableException failure) {
        LOG.debug("metadata poll failed", failure);
      } catch (RuntimeException failure) {
        LOG.warn("metadata poll failed", failure);
      }
      primaries.values().forEach(primary -> primary.link().closeIdleConnections());
      LockSupport.parkNanos(
          (System.nanoTime() - electionEndNanos < 0 ? ELECTION_POLL_INTERVAL : POLL_INTERVAL)
              .toNanos());
    }
    primaries.values().forEach(primary -> primary.link().close());
  }

  private void updatePrimaries(Topology topology) {
    for (ShardPlacement placement : topology.shards()) {
      boolean removed = topology.membership().getState(placement.shardId()) == ShardState.REMOVED;
      updatePrimary(placement, removed ? null : placement.primary());
    }
  }

  private void updatePrimary(ShardPlacement placement, @Nullable String nodeName) {
    int shardId = placement.shardId();
    Primary previous = primaries.get(shardId);
    if (previous != null
        && (!previous.nodeName().equals(nodeName) || previous.term() != placement.term())) {
      LOG.info(
          "shard={} term={} node {} is no longer the primary",
          shardId,
          placement.term(),
          previous.nodeName());
      primaries.remove(shardId);
      previous.link().closeAfterReplies();
      electionEndNanos = System.nanoTime() + ELECTION_DURATION.toNanos();
    }
    if (nodeName != null) {
      primaries.computeIfAbsent(
          shardId,
          _ ->
              new Primary(
                  nodeName,
                  placement.term(),
                  new ShardLink(
                      shardId,
                      node.cluster().getNode(nodeName),
                      node.credentials().getSslContext(),
                      linkBudget)));
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
