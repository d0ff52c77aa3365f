package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * One client connection through a gateway. It issues writes and cross-shard reads of one table, one
 * at a time, with a cached schema version that it refreshes only after a refusal.
 */
final class SimulatedGateway extends SimulatedNode {
  private static final long STATEMENT_TIMEOUT_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final long tableId;
  private long cachedCatalogVersion;
  private long cachedVersion;
  private List<Partition> cachedPartitions = List.of();
  private long lastSeenVersion;
  private long previousSeenVersion;

  SimulatedGateway(SimulatedCluster cluster, int index, long tableId) {
    super(cluster.scheduler, "gateway-" + index);
    this.cluster = cluster;
    this.tableId = tableId;
  }

  @Override
  protected void initializeProcess() {
    cachedVersion = 0;
    lastSeenVersion = 0;
    refreshCatalog();
  }

  private void refreshCatalog() {
    cluster.metadata.executeQuery(
        this,
        new Query.GetCatalog(),
        reply -> {
          reply.ifPresent(
              catalog -> {
                cachedVersion = catalog.findTable(tableId).orElseThrow().schemaVersion();
                cachedCatalogVersion = catalog.version();
                cachedPartitions = catalog.findTable(tableId).orElseThrow().partitions();
              });
          scheduleStatement();
        });
  }

  private void scheduleStatement() {
    scheduleTimer(scheduler.drawInt(200), this::sendStatement);
  }

  private void sendStatement() {
    sendStatementOfIdleGateway();
    boolean write = scheduler.drawBoolean(0.5);
    int targetCount = write ? 1 : 3;
    long reportedVersion = cluster.checker.getReportedVersion(tableId);
    List<OptionalLong> replies = new ArrayList<>();
    Partition partition =
        cluster.movesPartitions && write && !cachedPartitions.isEmpty()
            ? scheduler.drawElement(cachedPartitions)
            : null;
    var statement =
        new SimulatedShard.Statement(
            tableId,
            cachedVersion,
            cachedCatalogVersion,
            write,
            partition == null ? null : partition.name());
    for (int index = 0; index < targetCount; index++) {
      SimulatedShard shard =
          partition == null
              ? scheduler.drawElement(cluster.shards)
              : cluster.shards.get(partition.shardId());
      cluster.network.<OptionalLong>call(
          this,
          shard,
          STATEMENT_TIMEOUT_MILLIS,
          reply -> shard.executeStatement(statement, reply),
          reply -> {
            replies.add(reply.orElse(OptionalLong.empty()));
            if (replies.size() == targetCount) {
              completeStatement(replies, reportedVersion);
            }
          });
    }
  }

  /** Models a new connection through a gateway that has not noticed the latest change. */
  private void sendStatementOfIdleGateway() {
    var statement = new SimulatedShard.Statement(tableId, previousSeenVersion, 0, false);
    long reportedVersion = cluster.checker.getReportedVersion(tableId);
    SimulatedShard shard = scheduler.drawElement(cluster.shards);
    cluster.network.<OptionalLong>call(
        this,
        shard,
        STATEMENT_TIMEOUT_MILLIS,
        reply -> shard.executeStatement(statement, reply),
        reply ->
            reply
                .orElse(OptionalLong.empty())
                .ifPresent(
                    version ->
                        cluster.checker.checkStatement(List.of(version), reportedVersion, 0)));
  }

  private void completeStatement(List<OptionalLong> replies, long reportedVersion) {
    if (replies.stream().anyMatch(OptionalLong::isEmpty)) {
      refreshCatalog();
      return;
    }
    List<Long> versions = replies.stream().map(OptionalLong::orElseThrow).toList();
    scheduler.incrementCounter("statement served");
    cluster.checker.checkStatement(versions, reportedVersion, lastSeenVersion);
    if (versions.getFirst() != lastSeenVersion) {
      previousSeenVersion = lastSeenVersion;
      lastSeenVersion = versions.getFirst();
    }
    scheduleStatement();
  }
}
