package dev.lockstep.shard.primary;

import dev.lockstep.client.ShardMethods.ExportedState;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState.StoredChange;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads what a shard has stored of the metadata, for a recovery of the metadata group. */
public final class StateExporter {
  private StateExporter() {}

  public static ExportedState exportState(StateStore store) throws SQLException {
    long epoch = store.readState().epoch();
    Catalog catalog = store.readCatalog();
    Set<String> committedIds =
        catalog.tables().stream()
            .flatMap(table -> table.history().stream())
            .map(SchemaRevision::changeId)
            .collect(Collectors.toSet());
    // The catalog can precede a swap that is blocked, and is then the only evidence of its COMMIT.
    Decision commit = new Decision(Outcome.COMMIT, null, epoch, System.currentTimeMillis());
    return new ExportedState(
        epoch,
        catalog,
        store.readAllChanges().stream()
            .map(
                stored ->
                    exportChange(
                        stored, committedIds.contains(stored.record().changeId()) ? commit : null))
            .toList());
  }

  /** The exported phase VOTING means a yes vote, but a withdrawal can also run during a vote. */
  private static ShardChange exportChange(StoredChange stored, @Nullable Decision catalogDecision) {
    ShardChange change = stored.record();
    if (change.decision() != null) {
      return change;
    }
    ChangePhase phase =
        stored.phase() == ShardPhase.PREPARED ? ChangePhase.VOTING : ChangePhase.COPYING;
    return new ShardChange(
        change.changeId(),
        change.intent(),
        change.controls(),
        catalogDecision == null ? phase : ChangePhase.APPLYING,
        catalogDecision,
        change.voteAttempt(),
        change.handoffOpen());
  }
}
