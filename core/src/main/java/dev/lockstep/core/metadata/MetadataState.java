package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state that the command handlers share. {@link MetadataSnapshot} documents the fields.
 * Not thread-safe.
 */
final class MetadataState {
  private static final int MAX_TIMELINE_EVENTS = 1_000;

  int formatVersion = MetadataSnapshot.INITIAL_FORMAT_VERSION;
  long position;
  CoordinatorLease lease = CoordinatorLease.NONE;
  long quorumClockMillis;
  final Map<Integer, Long> unreachableSinceMillis = new TreeMap<>();
  List<ShardPlacement> placements = new ArrayList<>();
  Membership membership = Membership.INITIAL;
  @Nullable String repositoryLocation;
  Catalog catalog = Catalog.EMPTY;
  long lastId;
  long lastSchemaVersion = Table.INITIAL_VERSION;
  final SequencedMap<String, Change> changes = new LinkedHashMap<>();
  final Map<String, ActiveChange> activeChanges = new LinkedHashMap<>();
  SequencedSet<String> recentRequests = new LinkedHashSet<>();
  List<TimelineEvent> timeline = new ArrayList<>();

  Membership getMembership() {
    return membership.withInitialCount(placements.size());
  }

  void raiseFormatVersion(int version) {
    formatVersion = Math.max(formatVersion, version);
  }

  CommandResult acceptCommand() {
    return new CommandResult.Accepted(catalog.version());
  }

  TimelineEvent createEvent(long timestampMillis, TimelineEvent.Kind kind, String detail) {
    return new TimelineEvent(timestampMillis, kind, lease.epoch(), detail);
  }

  /** Appends an event to the timelines of the cluster and of every unfinished change. */
  void recordClusterEvent(long timestampMillis, TimelineEvent.Kind kind, String detail) {
    TimelineEvent event = createEvent(timestampMillis, kind, detail);
    timeline.add(event);
    if (timeline.size() > MAX_TIMELINE_EVENTS) {
      timeline.removeFirst();
    }
    for (ActiveChange active : List.copyOf(activeChanges.values())) {
      putChange(active.change().withEvent(event));
    }
  }

  /** Stores {@code change} and returns it as a command result. */
  CommandResult putChange(Change change) {
    changes.put(change.changeId(), change);
    if (change.phase() == ChangePhase.FINISHED) {
      activeChanges.remove(change.changeId());
    } else {
      activeChanges.computeIfPresent(change.changeId(), (_, active) -> active.withChange(change));
    }
    return new CommandResult.ChangeResult(change);
  }

  CommandResult putActiveChange(ActiveChange active) {
    activeChanges.put(active.change().changeId(), active);
    return putChange(active.change());
  }

  /** Returns the members of the group of {@code change}. A recovery can have lost aborted ones. */
  List<Change> listMembers(Change change) {
    return change.listMemberIds().stream().map(changes::get).filter(Objects::nonNull).toList();
  }

  /** Returns the members of an unfinished change's group. They finish in one log entry. */
  List<ActiveChange> listActiveMembers(Change change) {
    return change.listMemberIds().stream().map(activeChanges::get).toList();
  }

  /** Replaces each member of an unfinished change's group, and returns the new {@code change}. */
  CommandResult updateActiveMembers(Change change, UnaryOperator<ActiveChange> update) {
    listActiveMembers(change).forEach(member -> putActiveChange(update.apply(member)));
    return new CommandResult.ChangeResult(Objects.requireNonNull(changes.get(change.changeId())));
  }

  /** Replaces each member of the group of {@code change}, and returns the new {@code change}. */
  CommandResult updateMembers(Change change, UnaryOperator<Change> update) {
    listMembers(change).forEach(member -> putChange(update.apply(member)));
    return new CommandResult.ChangeResult(Objects.requireNonNull(changes.get(change.changeId())));
  }

  /** Finds the holder of a table's change slot. A reverse change takes it over at the COMMIT. */
  Optional<Change> findRunningChange(long tableId) {
    return activeChanges.values().stream()
        .map(ActiveChange::change)
        .filter(change -> change.tableId() == tableId && change.state() == ChangeState.RUNNING)
        .reduce((_, later) -> later);
  }

  /** Adds or replaces a table and raises the catalog version. */
  void putTable(Table table) {
    catalog =
        catalog.withTables(
            Stream.concat(streamOtherTables(table.tableId()), Stream.of(table))
                .sorted(Comparator.comparingLong(Table::tableId))
                .toList());
  }

  void removeTable(long tableId) {
    catalog = catalog.withTables(streamOtherTables(tableId).toList());
  }

  private Stream<Table> streamOtherTables(long tableId) {
    return catalog.tables().stream().filter(table -> table.tableId() != tableId);
  }

  Map<Integer, Long> copyShardTimers() {
    return Collections.unmodifiableMap(new TreeMap<>(unreachableSinceMillis));
  }

  /** Returns a state on which a command can be tried. */
  MetadataState createCopy() {
    MetadataState copy = new MetadataState();
    copy.restoreSnapshot(takeSnapshot());
    return copy;
  }

  MetadataSnapshot takeSnapshot() {
    return new MetadataSnapshot(
        formatVersion,
        position,
        lease,
        quorumClockMillis,
        copyShardTimers(),
        List.copyOf(placements),
        catalog,
        lastId,
        lastSchemaVersion,
        List.copyOf(changes.values()),
        List.copyOf(activeChanges.values()),
        List.copyOf(recentRequests),
        List.copyOf(timeline),
        membership,
        repositoryLocation);
  }

  void restoreSnapshot(MetadataSnapshot snapshot) {
    if (snapshot.formatVersion() < MetadataSnapshot.INITIAL_FORMAT_VERSION
        || snapshot.formatVersion() > MetadataSnapshot.FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "metadata snapshot has formatVersion %d; expected 1 to %d"
              .formatted(snapshot.formatVersion(), MetadataSnapshot.FORMAT_VERSION));
    }
    position = snapshot.position();
    lease = snapshot.lease();
    formatVersion = snapshot.formatVersion();
    placements = new ArrayList<>(snapshot.placements());
    membership = snapshot.membership();
    repositoryLocation = snapshot.repositoryLocation();
    catalog = snapshot.catalog();
    lastId = snapshot.lastId();
    lastSchemaVersion = snapshot.lastSchemaVersion();
    changes.clear();
    activeChanges.clear();
    snapshot.changes().forEach(this::putChange);
    snapshot.activeChanges().forEach(this::putActiveChange);
    recentRequests = new LinkedHashSet<>(snapshot.recentRequests());
    timeline = new ArrayList<>(snapshot.timeline());
    restoreTimers(snapshot);
  }

  /** The timers of version 1 restart, as on a replica that replays the same entries instead. */
  private void restoreTimers(MetadataSnapshot snapshot) {
    unreachableSinceMillis.clear();
    if (formatVersion > MetadataSnapshot.INITIAL_FORMAT_VERSION) {
      quorumClockMillis = snapshot.quorumClockMillis();
      unreachableSinceMillis.putAll(snapshot.unreachableSinceMillis());
      return;
    }
    quorumClockMillis = 0;
    activeChanges.replaceAll(
        (_, active) ->
            active.change().phase() == ChangePhase.VOTING
                ? active.withVote(TimerHandler.getProvisionalStartMillis(0), 0)
                : active);
  }
}
