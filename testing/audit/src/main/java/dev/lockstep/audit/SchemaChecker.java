package dev.lockstep.audit;

import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.ChangeRequest;
import dev.lockstep.audit.History.Operation;
import dev.lockstep.audit.History.Row;
import dev.lockstep.audit.History.ScanCount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks the schemas that the clients saw and that the partitions have at the end. */
record SchemaChecker(History history, Verdict verdict) {
  void checkSchemas() {
    history.tables().forEach(table -> checkTable(table.name()));
    for (Operation operation : history.operations()) {
      for (String columns : operation.columnLists()) {
        verdict.recordResult(
            Check.VISIBLE_COLUMNS, columns.equals(Tables.COLUMN_LIST), columns, operation);
      }
    }
  }

  private void checkTable(String table) {
    Map<String, Integer> markersById = new HashMap<>();
    TreeSet<Integer> committedMarkers = new TreeSet<>(Set.of(0));
    for (ChangeRequest request : history.requests()) {
      if (request.table().equals(table) && request.marker() > 0) {
        markersById.put(request.id(), request.marker());
        if (history.hasCommitted(request.id())) {
          committedMarkers.add(request.marker());
        }
      }
    }
    TreeMap<Integer, Long> reportMicrosByMarker = new TreeMap<>();
    for (ChangeReply reply : history.replies()) {
      if (reply.state().equals("COMMITTED") && markersById.containsKey(reply.id())) {
        reportMicrosByMarker.merge(markersById.get(reply.id()), reply.endMicros(), Math::min);
      }
    }
    Map<Long, Integer> markersByConnection = new HashMap<>();
    for (Operation operation : history.operations()) {
      List<Integer> markers = listMarkers(operation, table);
      for (int marker : markers) {
        verdict.recordResult(Check.SINGLE_SCHEMA, markers.size() == 1, markers, operation);
        verdict.recordResult(
            Check.COMMITTED_SCHEMA, committedMarkers.contains(marker), marker, operation);
        verdict.recordResult(
            Check.CURRENT_SCHEMA,
            reportMicrosByMarker.tailMap(marker, false).values().stream()
                .allMatch(reportMicros -> reportMicros >= operation.startMicros()),
            marker,
            operation);
        int newestMarker = markersByConnection.merge(operation.connectionId(), marker, Math::max);
        verdict.recordResult(
            Check.MONOTONIC_SCHEMA, marker == newestMarker, newestMarker, operation);
      }
    }
    int lastMarker = committedMarkers.last();
    history.shards().stream()
        .flatMap(shard -> shard.partitions().stream())
        .filter(partition -> partition.table().equals(table))
        .forEach(
            partition ->
                verdict.recordResult(
                    Check.FINAL_SCHEMA,
                    partition.markerIndexCount() == 1
                        && partition.markers().stream().allMatch(marker -> marker == lastMarker),
                    lastMarker,
                    partition));
  }

  private static List<Integer> listMarkers(Operation operation, String table) {
    return Stream.concat(
            operation.rows().stream()
                .filter(row -> row.key().table().equals(table))
                .map(Row::marker),
            operation.scanCounts().stream()
                .filter(count -> count.table().equals(table))
                .map(ScanCount::marker))
        .distinct()
        .toList();
  }
}
