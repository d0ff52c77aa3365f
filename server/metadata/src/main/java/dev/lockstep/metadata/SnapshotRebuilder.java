package dev.lockstep.metadata;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ShardMethods.ExportedState;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionSet;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reconstructs the metadata. The decision of a change is the first that exists of: the one that a
 * shard applied, the one that a witness stores, the one in the surviving log, the operator's if
 * every shard voted yes and every source of moves handed off, and ABORT. The members of a group get
 * the first decision that exists for any of them.
 */
final class SnapshotRebuilder {
  /** Exceeds what the lost group can have allocated without any shard seeing it. */
  static final long COUNTER_GAP = 1_000_000;

  private final List<ExportedState> shards;
  private final List<Change> witnessed;
  private final MetadataSnapshot survivingLog;
  private final Map<String, Outcome> operatorOutcomes;
  private final long timestampMillis;
  private final Catalog newestCatalog;
  private final long epoch;

  /**
   * Creates a rebuilder.
   *
   * @param shards one element per member, in order of id
   * @param witnessed the decided changes of all witnesses
   * @param survivingLog the state at the end of the newest log, with its uncommitted entries
   * @param operatorOutcomes by change id, the outcomes of the changes that are in doubt
   */
  SnapshotRebuilder(
      List<ExportedState> shards,
      List<Change> witnessed,
      MetadataSnapshot survivingLog,
      Map<String, Outcome> operatorOutcomes,
      long timestampMillis) {
    this.shards = shards;
    this.witnessed = witnessed;
    this.survivingLog = survivingLog;
    this.operatorOutcomes = operatorOutcomes;
    this.timestampMillis = timestampMillis;
    newestCatalog =
        shards.stream()
            .map(ExportedState::catalog)
            .max(Comparator.comparingLong(Catalog::version))
            .orElseThrow();
    epoch =
        skipCounter(
            Stream.of(
                    shards.stream().mapToLong(ExportedState::epoch),
                    witnessed.stream().mapToLong(Change::epoch),
                    LongStream.of(survivingLog.lease().epoch()))
                .flatMapToLong(Function.identity()));
  }

  MetadataSnapshot buildSnapshot(
      long position, List<ShardPlacement> placements, Membership membership) {
    List<Integer> shardIds =
        membership.withInitialCount(shards.size()).listShardIds(ShardState::isMember);
    List<Change> changes = rebuildChanges();
    List<Table> tables =
        newestCatalog.tables().stream()
            .map(table -> rebuildTable(table, changes, shardIds))
            .toList();
    // The epoch is a lower bound of each counter, so that a second recovery skips the first one's
    // range.
    long lastId =
        epoch
            + skipCounter(
                tables.stream()
                    .flatMapToLong(
                        table ->
                            LongStream.concat(
                                LongStream.concat(
                                    LongStream.of(table.tableId()),
                                    table.partitionedRanges().stream()
                                        .mapToLong(PartitionedRange::partitionId)),
                                table.partitions().stream().mapToLong(Partition::partitionId))));
    long lastSchemaVersion = epoch + skipCounter(changes.stream().mapToLong(Change::targetVersion));
    return new MetadataSnapshot(
        Math.max(survivingLog.formatVersion(), selectFormatVersion(changes, tables, membership)),
        position,
        new CoordinatorLease(epoch, null, 0, 0),
        0,
        Map.of(),
        placements,
        new Catalog(
            newestCatalog.version() + Catalog.RECOVERY_VERSION_GAP,
            tables,
            shards.stream()
                .flatMap(shard -> shard.catalog().drops().stream())
                .distinct()
                .sorted(Comparator.comparingLong(DropRecord::catalogVersion))
                .toList(),
            newestCatalog.minimumVersion()),
        lastId,
        lastSchemaVersion,
        changes,
        List.of(),
        // The requests of a newer catalog have effects that no shard has stored.
        survivingLog.catalog().version() <= newestCatalog.version()
            ? survivingLog.recentRequests()
            : List.of(),
        List.of(),
        membership,
        survivingLog.repositoryLocation());
  }

  /** An earlier release would ignore the fields that it does not know, so it must refuse these. */
  private static int selectFormatVersion(
      List<Change> changes, List<Table> tables, Membership membership) {
    if (changes.stream().anyMatch(change -> change.plan().retention() != null)) {
      return MetadataSnapshot.RETENTION_FORMAT_VERSION;
    } else if (tables.stream().anyMatch(table -> table.policy() != null)
        || changes.stream()
            .map(Change::plan)
            .anyMatch(
                plan -> plan.group() != null || plan.repack() != null || plan.isScheduled())) {
      return MetadataSnapshot.GROUP_FORMAT_VERSION;
    }
    return membership.version() == 0
        ? MetadataSnapshot.MOVE_FORMAT_VERSION
        : MetadataSnapshot.MEMBERSHIP_FORMAT_VERSION;
  }

  /** Returns a value above every value that a counter with {@code observedValues} can have had. */
  static long skipCounter(LongStream observedValues) {
    return observedValues.max().orElse(0) + COUNTER_GAP;
  }

  private List<Change> rebuildChanges() {
    Map<String, List<ShardChange>> records =
        shards.stream()
            .flatMap(shard -> shard.changes().stream())
            .collect(Collectors.groupingBy(ShardChange::changeId));
    Map<String, Change> changes = new TreeMap<>();
    for (Change logged : survivingLog.changes()) {
      // A tombstone of a change that a shard knows is an uncommitted entry.
      if (logged.tableId() != 0 || !records.containsKey(logged.changeId())) {
        Decision decision =
            findSafeDecision(logged, records.getOrDefault(logged.changeId(), List.of()));
        changes.put(logged.changeId(), finishChange(logged, decision));
      }
    }
    // A witness that missed an earlier recovery can have a decision that the recovery replaced.
    witnessed.stream()
        .sorted(Comparator.comparingLong(change -> requireNonNull(change.decision()).epoch()))
        .forEach(
            change ->
                changes.put(
                    change.changeId(), finishChange(change, requireNonNull(change.decision()))));
    records.forEach(
        (changeId, stored) -> {
          Change rebuilt = rebuildChange(changeId, stored);
          boolean applied = stored.stream().anyMatch(record -> record.decision() != null);
          changes.merge(
              changeId,
              rebuilt,
              (known, _) ->
                  applied && !Objects.equals(known.decision(), rebuilt.decision())
                      ? rebuilt
                      : known);
        });
    for (List<Change> members : ChangeGroup.groupMembers(changes.values(), Function.identity())) {
      Decision decision = selectGroupDecision(members, records);
      for (Change member : members) {
        if (!decision.equals(member.decision())) {
          changes.put(member.changeId(), replaceDecision(member, decision, records));
        }
      }
    }
    applyOperatorOutcomes(changes, records);
    abortUnstartedReverseChanges(changes);
    return changes.values().stream()
        .sorted(Comparator.comparingLong(Change::targetVersion))
        .toList();
  }

  /** The swap of a retained change starts its reverse change, whose id must then not be free. */
  private void abortUnstartedReverseChanges(Map<String, Change> changes) {
    for (Change change : List.copyOf(changes.values())) {
      if (change.plan().retention() != null && change.hasOutcome(Outcome.COMMIT)) {
        Decision abort = createAbort();
        changes.computeIfAbsent(
            Retention.getReverseId(change.changeId()),
            _ ->
                change
                    .createReverseChange(createEvent(abort))
                    .withDecision(abort)
                    .withPhase(ChangePhase.FINISHED));
      }
    }
  }

  /** A COMMIT that only the surviving log has must be safe for every member. */
  private Decision selectGroupDecision(
      List<Change> members, Map<String, List<ShardChange>> records) {
    List<String> memberIds = members.stream().map(Change::changeId).toList();
    return Stream.of(
            memberIds.stream()
                .flatMap(id -> records.getOrDefault(id, List.of()).stream())
                .map(ShardChange::decision),
            witnessed.stream()
                .filter(change -> memberIds.contains(change.changeId()))
                .map(change -> requireNonNull(change.decision()))
                .sorted(Comparator.comparingLong(Decision::epoch).reversed()),
            members.stream()
                .filter(member -> member.hasOutcome(Outcome.ABORT))
                .map(Change::decision),
            members.stream().map(Change::decision))
        .flatMap(Function.identity())
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private Change replaceDecision(
      Change change, Decision decision, Map<String, List<ShardChange>> records) {
    String changeId = change.changeId();
    Change undecided =
        survivingLog.changes().stream()
            .filter(logged -> logged.changeId().equals(changeId) && logged.decision() == null)
            .findFirst()
            .orElseGet(
                () ->
                    records.containsKey(changeId)
                        ? createChange(changeId, records.get(changeId))
                        : change);
    // The surviving log can precede the moves for which the shards have voted.
    ChangePlan storedPlan =
        createChange(changeId, records.getOrDefault(changeId, List.of())).plan();
    return finishChange(
        storedPlan.moveRevision() > undecided.plan().moveRevision()
            ? undecided.withPlan(storedPlan)
            : undecided,
        decision);
  }

  /** Replaces the presumed aborts in {@code changes} that a client may have seen as COMMITTED. */
  private void applyOperatorOutcomes(
      Map<String, Change> changes, Map<String, List<ShardChange>> records) {
    List<String> inDoubtIds =
        changes.values().stream()
            .filter(change -> isInDoubt(change, records))
            .map(Change::findGroupId)
            .distinct()
            .toList();
    if (!operatorOutcomes.keySet().containsAll(inDoubtIds)) {
      throw new IllegalStateException(
          "in doubt: "
              + String.join(", ", inDoubtIds)
              + ". Every shard voted yes, and no running node has the decision. Start the remaining"
              + " shard nodes, or repeat the command with --commit ID if a client received"
              + " COMMITTED, and otherwise with --abort ID");
    }
    operatorOutcomes.forEach(
        (changeId, outcome) -> {
          Change change = changes.get(changeId);
          if (change == null || (!inDoubtIds.contains(changeId) && !change.hasOutcome(outcome))) {
            throw new IllegalArgumentException(
                "change %s is not in doubt: it is %s%s"
                    .formatted(
                        changeId,
                        change == null ? "unknown" : change.state(),
                        change == null
                            ? ""
                            : describeMissingHandoff(listGroupRecords(change, records))));
          }
          if (!change.hasOutcome(outcome)) {
            Decision decision = new Decision(outcome, null, epoch, timestampMillis);
            for (String memberId : change.listMemberIds()) {
              changes.computeIfPresent(
                  memberId, (_, member) -> replaceDecision(member, decision, records));
            }
          }
        });
  }

  private static String describeMissingHandoff(List<ShardChange> records) {
    return records.stream()
        .filter(record -> record.phase() == ChangePhase.VOTING && lacksHandoff(record))
        .findFirst()
        .map(
            record ->
                ". Shard %d never handed off its moving partitions, so a commit would lose writes"
                    .formatted(requireNonNull(record.intent()).shardId()))
        .orElse("");
  }

  private static boolean lacksHandoff(ShardChange record) {
    Intent intent = record.intent();
    return intent != null && intent.plan().isSource(intent.shardId()) && !record.handoffOpen();
  }

  private static List<ShardChange> listGroupRecords(
      Change change, Map<String, List<ShardChange>> records) {
    return change.listMemberIds().stream()
        .flatMap(id -> records.getOrDefault(id, List.of()).stream())
        .toList();
  }

  private boolean isInDoubt(Change change, Map<String, List<ShardChange>> records) {
    List<ShardChange> votes = listGroupRecords(change, records);
    return createAbort().equals(change.decision())
        && !votes.isEmpty()
        && countYesVotes(votes, votes.getFirst().voteAttempt())
            == (long) shards.size() * change.listMemberIds().size();
  }

  /**
   * The COMMIT of an unfinished change may be an entry that a later leader replaced. It is adopted
   * only if every shard still has the yes vote that it counted.
   */
  private Decision findSafeDecision(Change logged, List<ShardChange> records) {
    boolean withdrawn =
        logged.hasOutcome(Outcome.COMMIT)
            && survivingLog.activeChanges().stream()
                .filter(active -> active.change().changeId().equals(logged.changeId()))
                .anyMatch(active -> countYesVotes(records, active.voteAttempt()) < shards.size());
    return logged.decision() == null || withdrawn ? createAbort() : logged.decision();
  }

  /** The vote of a source of moves counts only after its handoff. */
  private static long countYesVotes(List<ShardChange> records, int voteAttempt) {
    return records.stream()
        .filter(
            record -> record.phase() == ChangePhase.VOTING && record.voteAttempt() == voteAttempt)
        .filter(record -> !lacksHandoff(record))
        .count();
  }

  private Decision createAbort() {
    return new Decision(
        Outcome.ABORT,
        "the metadata was lost before any shard applied a decision",
        epoch,
        timestampMillis);
  }

  private static Change finishChange(Change change, Decision decision) {
    Change decided =
        decision.equals(change.decision())
            ? change
            : change.withDecision(decision).withEvent(createEvent(decision));
    return decided.withPhase(ChangePhase.FINISHED);
  }

  private static TimelineEvent createEvent(Decision decision) {
    return new TimelineEvent(
        decision.timestampMillis(),
        TimelineEvent.Kind.DECIDED,
        decision.epoch(),
        decision.outcome() + " (recovered from the shards)");
  }

  private Change rebuildChange(String changeId, List<ShardChange> records) {
    List<Decision> decisions =
        records.stream().map(ShardChange::decision).filter(Objects::nonNull).toList();
    if (decisions.stream().map(Decision::outcome).distinct().count() > 1) {
      throw new IllegalStateException("shards hold conflicting decisions for change " + changeId);
    }
    return finishChange(
        createChange(changeId, records),
        decisions.isEmpty() ? createAbort() : decisions.getFirst());
  }

  /** Returns an undecided change without events, for {@link #finishChange}. */
  private static Change createChange(String changeId, List<ShardChange> records) {
    Intent intent =
        records.stream()
            .map(ShardChange::intent)
            .filter(Objects::nonNull)
            .max(Comparator.comparingInt(stored -> stored.plan().moveRevision()))
            .orElse(new Intent(changeId, 0, 0, "", 0, 0, ChangePlan.EMPTY, List.of()));
    return new Change(
        changeId,
        intent.tableId(),
        intent.tableName(),
        intent.sourceVersion(),
        intent.targetVersion(),
        intent.plan(),
        ChangeOptions.DEFAULT,
        ChangeControls.DEFAULT,
        ChangePhase.SUBMITTED,
        null,
        0,
        List.of());
  }

  private Table rebuildTable(Table stored, List<Change> changes, List<Integer> shardIds) {
    // The stored rejections can be outdated, and the agents report the current ones again.
    Table table =
        stored
            .withPartitions(mergePartitions(stored, changes, shardIds))
            .withRejectedPartitions(List.of());
    for (Change change : changes) {
      // A shard swaps before it stores the catalog that contains the revision.
      if (change.tableId() == table.tableId()
          && change.hasOutcome(Outcome.COMMIT)
          && change.plan().publishesVersion()
          && change.targetVersion() > table.schemaVersion()) {
        table =
            table.withRevision(
                new SchemaRevision(change.targetVersion(), change.changeId(), change.plan()));
      }
    }
    return table;
  }

  /**
   * A partition whose name or range belongs to a newer one was dropped or moved, and its shard
   * lags.
   */
  private List<Partition> mergePartitions(
      Table stored, List<Change> changes, List<Integer> shardIds) {
    List<Partition> newestFirst =
        IntStream.range(0, shards.size())
            .boxed()
            .flatMap(
                index ->
                    streamPartitions(
                        shardIds.get(index), shards.get(index), stored.tableId(), changes))
            .filter(partition -> fitsRanges(partition, stored.partitionedRanges()))
            .sorted(Comparator.comparingLong(Partition::partitionId).reversed())
            .toList();
    PartitionSet merged = new PartitionSet();
    Set<Map.Entry<String, Integer>> scopedNames = new HashSet<>();
    stored.partitionedRanges().forEach(range -> scopedNames.add(Map.entry(range.name(), 0)));
    for (Partition partition : newestFirst) {
      int scopeId = stored.allowsRepeatedPartitionNames() ? partition.shardId() : 0;
      if (merged.findOverlap(partition).isEmpty()
          && scopedNames.add(Map.entry(partition.name(), scopeId))) {
        merged.addPartition(partition);
      }
    }
    return merged.toList();
  }

  /**
   * Every shard stores all partitioned ranges, so {@code ranges} of the newest catalog are exact.
   */
  private static boolean fitsRanges(Partition partition, List<PartitionedRange> ranges) {
    return partition.parent() == null
        ? ranges.stream()
            .noneMatch(range -> range.overlapsRange(partition.lowerBound(), partition.upperBound()))
        : ranges.contains(partition.parent());
  }

  /**
   * A source can already have stored a catalog without the partitions that a lagging target owns.
   */
  private Stream<Partition> streamPartitions(
      int shardId, ExportedState shard, long tableId, List<Change> changes) {
    return shard.catalog().findTable(tableId).stream()
        .flatMap(
            table ->
                Stream.concat(
                    table.partitions().stream(),
                    changes.stream()
                        .filter(
                            change ->
                                change.tableId() == tableId
                                    && change.hasOutcome(Outcome.COMMIT)
                                    && change.targetVersion() > table.schemaVersion())
                        .flatMap(change -> change.plan().listMoves(shardId).stream())
                        .filter(move -> move.targetShardId() == shardId)
                        .map(Move::getMovedPartition)));
  }
}
