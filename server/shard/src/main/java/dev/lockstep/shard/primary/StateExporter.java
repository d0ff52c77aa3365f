package dev.lockstep.shard.primary;

import dev.lockstep.client.ShardMethods.ExportedState;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState.StoredChange;
import java.sql.SQLException;

/** Reads what a shard has stored of the metadata, for a recovery of the metadata group. */
public final class StateExporter {
  private StateExporter() {}

  public static ExportedState exportState(StateStore store) throws SQLException {
    return new ExportedState(
        store.readState().epoch(),
        store.readCatalog(),
        store.readAllChanges().stream().map(StoredChange::record).toList());
  }
}
