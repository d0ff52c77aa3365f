package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.ChangeCommand.Submit;
import dev.lockstep.core.metadata.ChangeCommand.SubmitGroup;
import dev.lockstep.core.metadata.CommandResult.ChangeResult;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.model.TimelineEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Admits changes with a new id. Runs on the state machine's thread. */
record SubmissionHandler(MetadataState state) {
  CommandResult submitChange(Submit command) {
    if (command.plan().group() != null) {
      return new Rejected(RejectionCode.INVALID_ARGUMENT, "plan.group must be null in Submit");
    }
    return submitMembers(List.of(command));
  }

  CommandResult submitGroup(SubmitGroup command) {
    int memberCount = command.members().size();
    long tableCount =
        command.members().stream().map(SubmitGroup.Member::tableId).distinct().count();
    if (tableCount != memberCount || tableCount < 1 || tableCount > ChangeGroup.MAX_TABLE_COUNT) {
      return new Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "a group requires one member for each of 1 to %d tables, but has %d members for %d tables"
              .formatted(ChangeGroup.MAX_TABLE_COUNT, memberCount, tableCount));
    }
    List<String> changeIds = ChangeGroup.createChangeIds(command.changeId(), memberCount);
    List<Submit> members = new ArrayList<>();
    for (SubmitGroup.Member member : command.members()) {
      String changeId = changeIds.get(members.size());
      if (state.changes.containsKey(changeId)) {
        return new Rejected(
            RejectionCode.DUPLICATE_CHANGE_ID,
            "change %s needs the id %s for one of its tables, but that id was already used"
                .formatted(command.changeId(), changeId));
      }
      var group =
          members.isEmpty()
              ? new ChangeGroup(changeIds, command.statements(), command.catalogEdit())
              : new ChangeGroup(changeIds, List.of(), null);
      members.add(
          new Submit(
              changeId,
              member.tableId(),
              member.sourceVersion(),
              member.plan().withGroup(group),
              command.options(),
              command.timestampMillis()));
    }
    CatalogEdit edit = command.catalogEdit();
    if (edit != null) {
      MetadataState trial = state.createCopy();
      if (new SubmissionHandler(trial).submitMembers(members) instanceof ChangeResult) {
        Rejected rejection = CatalogEditHandler.applyDeferredEdit(trial, edit);
        // A change of a dropped table can run for hours, but a vote and a drop end soon.
        if (rejection != null
            && (!CatalogEditHandler.isTemporary(rejection)
                || rejection.code() == RejectionCode.CHANGE_IN_PROGRESS)) {
          return rejection;
        }
      }
    }
    return submitMembers(members);
  }

  private CommandResult submitMembers(List<Submit> members) {
    Rejected invalidRetention = new RetentionHandler(state).validateRetentions(members);
    if (invalidRetention != null) {
      return invalidRetention;
    }
    Set<String> newIndexNames = new HashSet<>();
    for (Submit member : members) {
      Rejected rejection = validateMember(member, newIndexNames);
      if (rejection != null) {
        return rejection;
      }
    }
    if (state.activeChanges.values().stream()
        .allMatch(active -> active.change().decision() != null)) {
      // No tick has maintained these timers since the last decision.
      state.unreachableSinceMillis.clear();
    }
    Submit first = members.getFirst();
    if (first.plan().group() != null
        || first.plan().repack() != null
        || first.options().requiresCurrentRelease()) {
      state.raiseFormatVersion(MetadataSnapshot.GROUP_FORMAT_VERSION);
    }
    List<Change> changes = members.stream().map(this::createChange).toList();
    changes.forEach(change -> state.putActiveChange(new ActiveChange(change, List.of(), 0, 0, 0)));
    return new ChangeResult(changes.getFirst());
  }

  /** {@code newIndexNames} has the indexes of the earlier members, and receives this one's. */
  private @Nullable Rejected validateMember(Submit command, Set<String> newIndexNames) {
    Table table = state.catalog.findTable(command.tableId()).orElse(null);
    if (table == null) {
      return CatalogHandler.rejectUnknownTable(command.tableId());
    }
    Optional<Change> running = state.findRunningChange(table.tableId());
    if (running.isPresent()) {
      return CatalogHandler.rejectRunningChange(running.get());
    }
    if (table.schemaVersion() != command.sourceVersion()) {
      return new Rejected(
          RejectionCode.STALE_SCHEMA_VERSION,
          "the change was planned for schema version %d, but table \"%s\" is at version %d"
              .formatted(command.sourceVersion(), table.name(), table.schemaVersion()));
    }
    PartitionKey subpartitionKey = table.findSubpartitionKey();
    if (subpartitionKey != null && !command.plan().preservesSubpartitionKey(subpartitionKey)) {
      return new Rejected(
          RejectionCode.STALE_SCHEMA_VERSION,
          "table \"%s\" received its first partitioned partition while the change was planned"
              .formatted(table.name()));
    }
    // Each table has its own namespace on the shards, so PostgreSQL cannot detect this conflict.
    Set<String> usedNames = new CatalogHandler(state).collectRelationNames();
    table.schema().indexes().forEach(index -> usedNames.remove(index.name()));
    usedNames.addAll(newIndexNames);
    for (TableSchema.Index index : command.plan().resultingSchema().indexes()) {
      if (usedNames.contains(index.name())) {
        return CatalogHandler.rejectDuplicateName(index.name());
      }
      newIndexNames.add(index.name());
    }
    ChangeOptions options = command.options();
    if (options.shardTimeoutMillis() <= 0) {
      return new Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "shardTimeoutMillis must be positive, but is " + options.shardTimeoutMillis());
    }
    if (options.controls().maxRowsPerSecond() < 0) {
      return ChangeHandler.rejectRate(options.controls());
    }
    Rejected frozen = new MembershipHandler(state).checkSchemaUnfrozen();
    return frozen != null ? frozen : new MoveHandler(state).validateMoves(table, command.plan());
  }

  private Change createChange(Submit command) {
    Table table = state.catalog.findTable(command.tableId()).orElseThrow();
    TimelineEvent event =
        state.createEvent(command.timestampMillis(), TimelineEvent.Kind.SUBMITTED, "");
    return new Change(
        command.changeId(),
        table.tableId(),
        table.name(),
        table.schemaVersion(),
        ++state.lastSchemaVersion,
        new RetentionHandler(state)
            .allocateReverseVersion(
                table, new MoveHandler(state).allocatePartitionIds(command.plan())),
        command.options(),
        command.options().controls(),
        ChangePhase.SUBMITTED,
        null,
        event.epoch(),
        List.of(event));
  }
}
