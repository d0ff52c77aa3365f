package dev.lockstep.simulator.change;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.Operation;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.simulator.kernel.InvariantViolation;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An immutable model of a shard's PostgreSQL contents. A set of rows is a bit set of row ids.
 *
 * @param markers the state of each change that the shard has seen, by change id
 * @param catalogVersion the version that is applied to all tables
 * @param catalog the newest catalog that is applied to any table
 */
record ShardData(
    long storedEpoch,
    Map<Long, TableData> tables,
    Map<String, Marker> markers,
    long catalogVersion,
    Catalog catalog) {
  static final ShardData INITIAL =
      new ShardData(0, Map.of(), Map.of(), 0, new Catalog(0, List.of()));

  record TableData(long schemaVersion, BigInteger liveRows, List<Partition> partitions) {
    static final TableData EMPTY = new TableData(Table.INITIAL_VERSION, BigInteger.ZERO, List.of());

    TableData withRows(long newSchemaVersion, BigInteger rows) {
      return new TableData(newSchemaVersion, rows, partitions);
    }

    Set<Long> getPartitionIds() {
      return partitions.stream().map(Partition::partitionId).collect(Collectors.toSet());
    }
  }

  /** The marker of a change or, unless {@code marked} is set, its tombstone. */
  record Marker(
      long tableId,
      ShardPhase phase,
      boolean marked,
      int voteAttempt,
      int moveRevision,
      BigInteger shadowRows) {
    static final Marker NONE = new Marker(0, ShardPhase.IDLE, false, 0, 0, BigInteger.ZERO);
  }

  TableData getTable(long tableId) {
    return tables.getOrDefault(tableId, TableData.EMPTY);
  }

  Marker getMarker(String changeId) {
    return markers.getOrDefault(changeId, Marker.NONE);
  }

  List<String> getMarkedChangeIds() {
    return markers.keySet().stream().filter(changeId -> getMarker(changeId).marked()).toList();
  }

  Optional<String> findPreparedChangeId(long tableId) {
    return markers.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().phase() == ShardPhase.PREPARED
                    && entry.getValue().tableId() == tableId)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  ShardData withEpoch(long epoch) {
    return new ShardData(Math.max(epoch, storedEpoch), tables, markers, catalogVersion, catalog);
  }

  ShardData withCatalog(long appliedVersion, Catalog newCatalog) {
    return new ShardData(storedEpoch, tables, markers, appliedVersion, newCatalog);
  }

  /** A dropped partition loses its rows. */
  ShardData dropPartitions(long tableId, Set<Long> partitionIds, PartitionRows rows) {
    TableData table = getTable(tableId);
    Predicate<Partition> isDropped = partition -> partitionIds.contains(partition.partitionId());
    return withTable(
        tableId,
        new TableData(
            table.schemaVersion(),
            table.liveRows().andNot(rows.getRowIds(table.partitions().stream().filter(isDropped))),
            table.partitions().stream().filter(isDropped.negate()).toList()));
  }

  ShardData createPartitions(long tableId, List<Partition> created) {
    TableData table = getTable(tableId);
    return withTable(
        tableId,
        new TableData(
            table.schemaVersion(),
            table.liveRows(),
            Stream.concat(table.partitions().stream(), created.stream()).toList()));
  }

  /** Inserts a row, and mirrors it to the shadow table of a prepared change. */
  ShardData insertRow(long tableId, int rowId) {
    TableData table = getTable(tableId);
    ShardData updated =
        withTable(tableId, table.withRows(table.schemaVersion(), table.liveRows().setBit(rowId)));
    return findPreparedChangeId(tableId)
        .map(changeId -> updated.addShadowRows(changeId, BigInteger.ZERO.setBit(rowId)))
        .orElse(updated);
  }

  ShardData addShadowRows(String changeId, BigInteger rows) {
    Marker marker = getMarker(changeId);
    return withMarker(
        changeId,
        new Marker(
            marker.tableId(),
            marker.phase(),
            true,
            marker.voteAttempt(),
            marker.moveRevision(),
            marker.shadowRows().or(rows)));
  }

  /**
   * Completes a swap: removes the partitions that leave {@code shardId}, and adds those that
   * arrive.
   */
  ShardData applyMoves(Change change, int shardId, PartitionRows rows) {
    TableData table = getTable(change.tableId());
    List<Partition> partitions = new ArrayList<>(table.partitions());
    BigInteger liveRows = table.liveRows();
    for (Move move : change.plan().listMoves(shardId)) {
      if (move.targetShardId() == shardId) {
        InvariantViolation.checkInvariant(
            !partitions.contains(move.getMovedPartition()),
            "P5: a target created a moved partition empty",
            move);
        partitions.add(move.getMovedPartition());
      } else {
        partitions.remove(move.partition());
        liveRows = liveRows.andNot(rows.getRowIds(Stream.of(move.partition())));
      }
    }
    return withTable(change.tableId(), new TableData(table.schemaVersion(), liveRows, partitions));
  }

  ShardData applyOperation(Operation operation, Change change, int voteAttempt, int moveRevision) {
    ShardAction action = operation.action();
    TableData table = getTable(operation.tableId());
    Marker marker = getMarker(operation.changeId());
    ShardData base =
        action == ShardAction.SWAP && change.plan().publishesVersion()
            ? withTable(
                operation.tableId(), table.withRows(change.targetVersion(), marker.shadowRows()))
            : this;
    return base.withMarker(
        operation.changeId(),
        new Marker(
            operation.tableId(),
            action.getTargetPhase(marker.phase()),
            action == ShardAction.BEGIN || (marker.marked() && action != ShardAction.CLEAN_UP),
            voteAttempt,
            action == ShardAction.BEGIN || action == ShardAction.REVISE_MOVES
                ? moveRevision
                : marker.moveRevision(),
            action == ShardAction.PREPARE ? table.liveRows() : BigInteger.ZERO));
  }

  private ShardData withTable(long tableId, TableData table) {
    Map<Long, TableData> updated = new TreeMap<>(tables);
    updated.put(tableId, table);
    return new ShardData(storedEpoch, updated, markers, catalogVersion, catalog);
  }

  private ShardData withMarker(String changeId, Marker marker) {
    Map<String, Marker> updated = new LinkedHashMap<>(markers);
    updated.put(changeId, marker);
    return new ShardData(storedEpoch, tables, updated, catalogVersion, catalog);
  }
}
