package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Reads all tables in one statement, with a catalog that it refreshes only after a refusal. */
final class SimulatedJoinClient extends SimulatedNode {
  private static final long STATEMENT_TIMEOUT_MILLIS = 500;

  private final SimulatedCluster cluster;

  SimulatedJoinClient(SimulatedCluster cluster) {
    super(cluster.scheduler, "join-client");
    this.cluster = cluster;
  }

  @Override
  protected void initializeProcess() {
    refreshCatalog();
  }

  private void refreshCatalog() {
    cluster.metadata.executeQuery(
        this,
        new Query.GetCatalog(),
        reply ->
            reply.ifPresentOrElse(
                this::scheduleJoin, () -> scheduleTimer(100, this::refreshCatalog)));
  }

  private void scheduleJoin(Catalog catalog) {
    scheduleTimer(scheduler.drawInt(200), () -> readNextTable(catalog, new TreeMap<>()));
  }

  /** {@code versions} has those of the tables that the join has read, by table id. */
  private void readNextTable(Catalog catalog, Map<Long, Long> versions) {
    if (versions.size() == catalog.tables().size()) {
      scheduler.incrementCounter("join served");
      cluster.checker.checkJoin(versions);
      scheduleJoin(catalog);
      return;
    }
    Table table = catalog.tables().get(versions.size());
    var statement =
        new SimulatedShard.Statement(
            table.tableId(), table.schemaVersion(), catalog.version(), false);
    long reportedVersion = cluster.checker.getReportedVersion(table.tableId());
    SimulatedShard shard = scheduler.drawElement(cluster.shards);
    cluster.network.<OptionalLong>call(
        this,
        shard,
        STATEMENT_TIMEOUT_MILLIS,
        reply -> shard.executeStatement(statement, reply),
        reply ->
            reply
                .orElse(OptionalLong.empty())
                .ifPresentOrElse(
                    version -> {
                      cluster.checker.checkStatement(List.of(version), reportedVersion, 0);
                      versions.put(table.tableId(), version);
                      readNextTable(catalog, versions);
                    },
                    this::refreshCatalog));
  }
}
