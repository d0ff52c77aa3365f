package dev.lockstep.simulator.change;

import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.ShardAction;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An immutable model of a shard's PostgreSQL contents. A set of rows is a bit set of row ids.
 *
 * @param markers the state of each change that the shard has seen, by change id
 */
record ShardData(
    long storedEpoch, long schemaVersion, BigInteger liveRows, Map<String, Marker> markers) {
  static final ShardData INITIAL =
      new ShardData(0, Table.INITIAL_VERSION, BigInteger.ZERO, Map.of());

  /** The marker of a running change, or the tombstone of an ended one. */
  record Marker(ShardPhase phase, long targetVersion, BigInteger shadowRows) {
    boolean isEnded() {
      return phase == ShardPhase.COMMITTED || phase == ShardPhase.ABORTED;
    }
  }

  Marker getMarker(String changeId) {
    return markers.getOrDefault(changeId, new Marker(ShardPhase.IDLE, 0, BigInteger.ZERO));
  }

  List<String> getRunningChangeIds() {
    return markers.keySet().stream().filter(changeId -> !getMarker(changeId).isEnded()).toList();
  }

  Optional<String> findPreparedChangeId() {
    return markers.keySet().stream()
        .filter(changeId -> getMarker(changeId).phase() == ShardPhase.PREPARED)
        .findFirst();
  }

  ShardData withEpoch(long epoch) {
    return new ShardData(Math.max(epoch, storedEpoch), schemaVersion, liveRows, markers);
  }

  /** Inserts a row, and mirrors it to the shadow table of a prepared change. */
  ShardData insertRow(int rowId) {
    ShardData updated = new ShardData(storedEpoch, schemaVersion, liveRows.setBit(rowId), markers);
    return findPreparedChangeId()
        .map(
            changeId -> {
              Marker marker = getMarker(changeId);
              return updated.withMarker(
                  changeId,
                  new Marker(
                      marker.phase(), marker.targetVersion(), marker.shadowRows().setBit(rowId)));
            })
        .orElse(updated);
  }

  ShardData applyAction(ShardAction action, String changeId, long targetVersion) {
    BigInteger shadowRows = action == ShardAction.PREPARE ? liveRows : BigInteger.ZERO;
    ShardData base =
        action == ShardAction.SWAP
            ? new ShardData(storedEpoch, targetVersion, getMarker(changeId).shadowRows(), markers)
            : this;
    return base.withMarker(
        changeId, new Marker(action.getTargetPhase(), targetVersion, shadowRows));
  }

  private ShardData withMarker(String changeId, Marker marker) {
    Map<String, Marker> updated = new LinkedHashMap<>(markers);
    updated.put(changeId, marker);
    return new ShardData(storedEpoch, schemaVersion, liveRows, updated);
  }
}
