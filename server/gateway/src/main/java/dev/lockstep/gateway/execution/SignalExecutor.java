package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.catalog.BackendSignal;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import java.util.List;
import java.util.Map;

/** Runs a {@link BackendSignal} on the shards of its rows, with the client's login. */
record SignalExecutor(Session session, QueryExecutor queries) {
  Result executeSignal(BackendSignal signal, Execution execution) {
    return new GatewayCalls(session, queries, signal.functionName())
        .evaluateCalls(signal.backendQuery(), execution, "bool", row -> signalBackend(signal, row));
  }

  private String signalBackend(BackendSignal signal, Message row) {
    String shardIdText = DataRows.decodeText(row, 0);
    String processId = DataRows.decodeText(row, 1);
    if (shardIdText == null || processId == null) {
      return "NULL";
    }
    int shardId = Integer.parseInt(shardIdText);
    if (!session.getServices().shards().listShardIds().contains(shardId)) {
      return "false";
    }
    String sql =
        "SELECT pg_catalog.%s(%d)".formatted(signal.functionName(), Integer.parseInt(processId));
    return session.runWithRetry(
        router ->
            new StatementContext(session, PlannedQuery.getVersions(router.getCatalog(), List.of()))
                .queryShards(Map.of(shardId, sql))
                .getFirst());
  }
}
