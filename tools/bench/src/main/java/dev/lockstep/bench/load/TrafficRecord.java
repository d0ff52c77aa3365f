package dev.lockstep.bench.load;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** What the clients of one or more hosts sent and observed. Thread-safe. */
public final class TrafficRecord {
  /** The record of one load host, in a form that can be sent as JSON. */
  record Export(
      WriteLedger.Export writes,
      Map<Long, byte[]> latencies,
      Map<Integer, Map<Long, byte[]>> shardLatencies,
      Map<Long, byte[]> sendDelays,
      List<String> violations,
      Map<String, Long> errorCounts,
      Map<String, String> errorMessages) {}

  private final EventTable table;
  private final WriteLedger ledger;
  private final LatencyLog latencies = new LatencyLog();
  private final Map<Integer, LatencyLog> shardLatencies = new ConcurrentSkipListMap<>();
  private final LatencyLog sendDelays = new LatencyLog();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> errorCounts = new ConcurrentSkipListMap<>();
  private final Map<String, String> errorMessages = new ConcurrentHashMap<>();

  TrafficRecord(EventTable table, LoadShare share) {
    this.table = table;
    this.ledger = new WriteLedger(table, share);
  }

  public LatencyLog getWriteLatencies() {
    return latencies;
  }

  /** Returns the write latencies by shard id. */
  public Map<Integer, LatencyLog> getShardLatencies() {
    return shardLatencies;
  }

  LatencyLog getShardLog(int shardId) {
    return shardLatencies.computeIfAbsent(shardId, _ -> LatencyLog.createCompact());
  }

  /**
   * Returns the part of the write latencies that passed in the client, before the statement was
   * sent.
   */
  public LatencyLog getSendDelays() {
    return sendDelays;
  }

  WriteLedger getLedger() {
    return ledger;
  }

  void recordViolation(String description) {
    violations.add(description);
  }

  void recordError(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    errorMessages.putIfAbsent(state, String.valueOf(failure.getMessage()));
    errorCounts.merge(state, 1L, Long::sum);
  }

  /** Returns the count and one message of the failed operations of each SQLSTATE. */
  public List<String> describeErrors() {
    return errorCounts.entrySet().stream()
        .map(
            entry ->
                "%d x %s: %s"
                    .formatted(entry.getValue(), entry.getKey(), errorMessages.get(entry.getKey())))
        .toList();
  }

  /**
   * Describes each wrong answer and each difference between this record and the shards' PostgreSQL,
   * read directly.
   */
  public List<String> findViolations(ClusterConnection cluster)
      throws IOException, InterruptedException {
    cluster.reloadAddresses();
    long tableId =
        cluster
            .metadata()
            .query(new Query.GetCatalog())
            .findTable(table.name())
            .orElseThrow()
            .tableId();
    List<String> found = new ArrayList<>(violations);
    found.addAll(
        new LedgerCheck(ledger)
            .findViolations(
                cluster,
                Sql.qualifyName(Namespaces.getLive(tableId), table.name()),
                table.partitionCount()));
    return found;
  }

  Export exportRecord() {
    return new Export(
        ledger.exportWrites(),
        latencies.exportIntervals(),
        shardLatencies.entrySet().stream()
            .collect(
                Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().exportIntervals())),
        sendDelays.exportIntervals(),
        List.copyOf(violations),
        errorCounts,
        errorMessages);
  }

  void addRecord(Export export) {
    ledger.addWrites(export.writes());
    latencies.addIntervals(export.latencies());
    export
        .shardLatencies()
        .forEach((shardId, encoded) -> getShardLog(shardId).addIntervals(encoded));
    sendDelays.addIntervals(export.sendDelays());
    violations.addAll(export.violations());
    export.errorCounts().forEach((state, count) -> errorCounts.merge(state, count, Long::sum));
    errorMessages.putAll(export.errorMessages());
  }
}
