package dev.lockstep.shard.external;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;

/**
 * Handles an external server that has stored a newer catalog than the metadata's, as after a
 * restore of all nodes from a copy.
 */
record RestoredMetadataCheck(int shardId, MetadataClient metadata, ConnectionSource server) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Exists while a rewind is due, because the metadata's version can overtake the server's. */
  private static final String MARKER_TABLE = "lockstep.rewind_due_v1";

  /** Returns the metadata's catalog if it is older than the server's, or was at a failed rewind. */
  Optional<Catalog> findOlderCatalog() throws SQLException {
    try (StateStore store = new StateStore(server)) {
      long storedVersion = store.readCatalog().version();
      return metadata.query(new Query.GetSummary(), TIMEOUT).catalogVersion() < storedVersion
              || store.callWithConnection(RestoredMetadataCheck::hasMarker)
          ? Optional.of(metadata.query(new Query.GetCatalog()))
          : Optional.empty();
    }
  }

  private static boolean hasMarker(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), MARKER_TABLE);
  }

  /**
   * Makes the stopped agent start from {@code catalog}; throws if that lacks a change or release.
   */
  void rewindState(Catalog catalog) throws SQLException {
    try (StateStore store = new StateStore(server)) {
      store.runTransaction(
          connection ->
              Jdbc.execute(connection, "CREATE TABLE IF NOT EXISTS " + MARKER_TABLE + " ()"));
      for (Table table : catalog.tables()) {
        StoredTable stored = store.readState().tables().get(table.tableId());
        if (stored == null) {
          // A new record would start at the first version, and so repeat every committed change.
          throw SqlFailures.createRefusal(
              "the server has released table \"%s\" since the metadata's state: restore a newer copy of the cluster, or release the table and adopt it again"
                  .formatted(table.name()));
        } else if (stored.schemaVersion() > table.schemaVersion()) {
          throw SqlFailures.createRefusal(
              "table \"%s\" has schema version %d on the server, but %d in the metadata: restore a newer copy of the cluster, or empty the metadata and run metadata recover"
                  .formatted(table.name(), stored.schemaVersion(), table.schemaVersion()));
        }
      }
      long epoch = metadata.query(new Query.GetSummary()).lease().epoch();
      store.runTransaction(
          connection -> {
            CatalogRecords.rewindCatalog(connection, catalog.restrictToShard(shardId), epoch);
            Jdbc.execute(connection, "DROP TABLE " + MARKER_TABLE);
          });
    }
  }
}
