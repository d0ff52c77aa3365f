package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.ShardAction;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Checks the safety promises after every event that modifies the metadata or a shard, or answers a
 * client. It reads the global state and uses none of the protocol's logic.
 */
final class PromiseChecker {
  final PartitionRows partitionRows = new PartitionRows();
  private final IntFunction<ShardData> shardData;
  private final Map<String, Change> knownChanges = new HashMap<>();
  private final Map<String, List<Integer>> intentShardIds = new HashMap<>();
  private final Set<Long> allocatedVersions = new HashSet<>();
  private final Set<Long> committedVersions = new HashSet<>(Set.of(Table.INITIAL_VERSION));
  private final Map<Long, Long> reportedVersions = new HashMap<>();

  /** By shard id and table id. */
  private final Map<Integer, Map<Long, BigInteger>> acknowledgedRows = new HashMap<>();

  private MetadataSnapshot metadata = MetadataSnapshot.EMPTY;
  private long reportedVersion = Table.INITIAL_VERSION;

  PromiseChecker(IntFunction<ShardData> shardData) {
    this.shardData = shardData;
  }

  /** Returns the metadata state after the last command other than a lease renewal. */
  MetadataSnapshot getMetadata() {
    return metadata;
  }

  /** Returns the newest version whose change a status query would report as COMMITTED. */
  long getReportedVersion() {
    return reportedVersion;
  }

  long getReportedVersion(long tableId) {
    return reportedVersions.getOrDefault(tableId, Table.INITIAL_VERSION);
  }

  Change getChange(String changeId) {
    return requireNonNull(knownChanges.get(changeId));
  }

  void checkMetadata(MetadataSnapshot current) {
    checkInvariant(current.changes().size() >= knownChanges.size(), "P3: a change disappeared");
    for (Change change : current.changes()) {
      Change previous = knownChanges.put(change.changeId(), change);
      if (previous == null) {
        checkInvariant(
            change.tableId() == 0 || allocatedVersions.add(change.targetVersion()),
            "P8: a schema version was reused",
            change);
      } else {
        checkChange(previous, change);
        if (previous.decision() == null) {
          checkEdit(change, current.catalog());
        }
      }
    }
    current.changes().forEach(this::checkGroup);
    RetentionChecker.checkChanges(knownChanges);
    List<Change> running =
        current.changes().stream()
            .filter(
                change ->
                    change.state() == ChangeState.RUNNING
                        && !RetentionChecker.hasPassedSlot(change))
            .toList();
    checkInvariant(
        running.stream().map(Change::tableId).distinct().count() == running.size(),
        "P7: several changes are running on one table",
        running);
    for (Change change : running) {
      checkInvariant(
          change.phase() != ChangePhase.VOTING
              || current
                  .catalog()
                  .findTable(change.tableId())
                  .equals(metadata.catalog().findTable(change.tableId())),
          "P1: the partition set changed during the vote",
          change);
    }
    for (Table table : current.catalog().tables()) {
      checkInvariant(
          current.changes().stream()
              .noneMatch(
                  change ->
                      change.plan().repack() != null
                          && change.targetVersion() == table.schemaVersion()),
          "a repack published a schema version",
          table);
    }
    current
        .activeChanges()
        .forEach(active -> intentShardIds.put(active.change().changeId(), active.intentShardIds()));
    metadata = current;
  }

  /** Checks {@code catalog} up to and including the decision. */
  private static void checkEdit(Change change, Catalog catalog) {
    ChangeGroup group = change.plan().group();
    CatalogEdit edit = group == null ? null : group.catalogEdit();
    if (edit == null) {
      return;
    }
    boolean committed = change.hasOutcome(Outcome.COMMIT);
    Set<String> names = catalog.collectPartitionIds().keySet();
    checkInvariant(
        edit.creations().stream()
                .flatMap(creation -> creation.partitions().stream())
                .allMatch(partition -> names.contains(partition.name()) == committed)
            && !(committed
                && edit.drops().stream().map(CatalogEdit.Drop::name).anyMatch(names::contains)),
        "P1: the partitions of a transaction differ from its decision",
        change,
        names);
  }

  private void checkGroup(Change change) {
    for (String memberId : change.listMemberIds()) {
      Change member = knownChanges.get(memberId);
      checkInvariant(
          member != null
              && Objects.equals(member.decision(), change.decision())
              && member.state() == change.state(),
          "P3: the members of a group have different outcomes",
          change,
          memberId);
    }
  }

  /** Checks the versions, by table id, that one statement saw of all tables. */
  void checkJoin(Map<Long, Long> versions) {
    for (Change change : metadata.changes()) {
      if (change.hasOutcome(Outcome.COMMIT)) {
        checkInvariant(
            change.listMemberIds().stream()
                    .map(this::getChange)
                    .map(
                        member ->
                            requireNonNull(versions.get(member.tableId()))
                                >= member.targetVersion())
                    .distinct()
                    .count()
                == 1,
            "P2: a join saw one table of a group new and the other old",
            versions,
            change);
      }
    }
  }

  private void checkChange(Change previous, Change change) {
    Decision decision = previous.decision();
    checkInvariant(
        decision == null || decision.equals(change.decision()),
        "P3: a decision was overwritten",
        previous,
        change);
    checkInvariant(
        previous.state() == ChangeState.RUNNING || previous.state() == change.state(),
        "P3: a final state changed",
        previous,
        change);
    if (change.hasOutcome(Outcome.COMMIT) && committedVersions.add(change.targetVersion())) {
      for (int shardId = 0; shardId < metadata.placements().size(); shardId++) {
        checkInvariant(
            shardData.apply(shardId).getMarker(change.changeId()).phase() == ShardPhase.PREPARED,
            "P1: COMMIT was decided while a shard was not prepared",
            shardId,
            change);
        checkInvariant(
            shardData.apply(shardId).getMarker(change.changeId()).moveRevision()
                == change.plan().moveRevision(),
            "P5: a shard voted without all moves of the plan",
            shardId,
            change);
      }
    }
    checkWindow(previous, change);
    if (change.state() == ChangeState.COMMITTED && change.plan().repack() == null) {
      reportedVersion = Math.max(reportedVersion, change.targetVersion());
      reportedVersions.merge(change.tableId(), change.targetVersion(), Math::max);
    }
  }

  private static void checkWindow(Change previous, Change change) {
    checkInvariant(
        !change.controls().waitsForWindow()
            || (change.phase() != ChangePhase.VOTING && !change.hasOutcome(Outcome.COMMIT)),
        "a vote opened outside the window",
        change);
    checkInvariant(
        !previous.controls().waitsForWindow()
            || previous.decision() != null
            || !String.valueOf(change.reason()).contains("had no reachable primary"),
        "the shard timeout aborted a change that waited for its window",
        change);
  }

  void checkAppliedStep(int shardId, Step step, long minimumEpoch) {
    checkInvariant(
        step.epoch() >= minimumEpoch,
        "P6: a shard applied a step from a fenced epoch",
        shardId,
        step,
        minimumEpoch);
  }

  void checkAction(int shardId, ShardAction action, String changeId, ShardData before) {
    Change change = getChange(changeId);
    long schemaVersion = before.getTable(change.tableId()).schemaVersion();
    switch (action) {
      case BEGIN ->
          checkInvariant(
              intentShardIds.getOrDefault(changeId, List.of()).contains(shardId),
              "P8: a shard was marked without a durable intent",
              shardId,
              changeId);
      case REVISE_MOVES, DRAIN, PREPARE, HAND_OFF, CLOSE_VOTE, CLEAN_UP -> {}
      case WITHDRAW ->
          checkInvariant(
              !change.hasOutcome(Outcome.COMMIT),
              "P1: a shard withdrew a vote that was counted",
              shardId,
              change);
      case SWAP ->
          checkInvariant(
              change.hasOutcome(Outcome.COMMIT),
              "P1: a shard swapped without a COMMIT",
              shardId,
              change);
      case ROLL_BACK ->
          checkInvariant(
              change.hasOutcome(Outcome.ABORT),
              "P1: a shard rolled back without an ABORT",
              shardId,
              change);
    }
    checkInvariant(
        change.hasOutcome(Outcome.ABORT)
            || action == ShardAction.CLEAN_UP
            || schemaVersion == change.sourceVersion(),
        "P1: a shard ran a change on another source version",
        shardId,
        action,
        schemaVersion,
        change);
  }

  void recordAcknowledgedWrite(int shardId, long tableId, int rowId) {
    acknowledgedRows
        .computeIfAbsent(shardId, _ -> new HashMap<>())
        .merge(tableId, BigInteger.ZERO.setBit(rowId), BigInteger::or);
  }

  void checkShardData(int shardId, ShardData data) {
    partitionRows.checkOwner(metadata.catalog(), shardId, data);
    acknowledgedRows
        .getOrDefault(shardId, Map.of())
        .forEach(
            (tableId, rows) -> {
              BigInteger lostRows = rows.andNot(data.getTable(tableId).liveRows());
              checkInvariant(
                  lostRows.signum() == 0,
                  "P5: a shard lost an acknowledged row",
                  shardId,
                  lostRows.getLowestSetBit());
            });
  }

  /** Checks the versions that one statement saw on its shards. */
  void checkStatement(List<Long> versions, long reportedVersionAtStart, long connectionVersion) {
    long version = versions.getFirst();
    checkInvariant(
        versions.stream().allMatch(other -> other == version),
        "P2: a statement saw two schemas",
        versions);
    checkInvariant(
        version >= connectionVersion,
        "P2: a connection returned to an older schema",
        version,
        connectionVersion);
    checkInvariant(
        committedVersions.contains(version), "P1: a statement saw an uncommitted schema", version);
    checkInvariant(
        version >= reportedVersionAtStart,
        "P1: a statement saw the old schema after COMMITTED",
        version,
        reportedVersionAtStart);
  }
}
