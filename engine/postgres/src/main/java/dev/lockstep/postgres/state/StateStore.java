package dev.lockstep.postgres.state;

import dev.lockstep.common.Json;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.state.StoredState.StoredChange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a shard's protocol state over one connection. Commits are local: the caller
 * confirms replication before it reports their effect. Thread-safe.
 */
public final class StateStore implements AutoCloseable {
  /** One round trip, because writers wait for the read that follows a swap. */
  private static final String QUERY_STATE =
      """
      SELECT json_build_object(
        'epoch', epoch, 'catalogVersion', catalog_version, 'minimumCatalogVersion', minimum_catalog_version,
        'tables', (
          SELECT coalesce(json_object_agg(table_id, json_build_object('tableId', table_id, 'name', table_name,
            'schemaVersion', schema_version, 'adoptedNamespace', adopted_namespace)), '{}')
          FROM lockstep.managed_table),
        'markedChanges', ARRAY(
          SELECT json_build_object('phase', phase, 'record', record) FROM lockstep.change_state WHERE marked))
      FROM lockstep.shard_state
      """;

  private final ConnectionSource source;
  private @Nullable Connection openConnection;
  private boolean closed;

  /** Opens the state of a primary, after creating its schema if that is missing. */
  public StateStore(ConnectionSource source) throws SQLException {
    this(source, StateSchema::installSchema);
  }

  private StateStore(ConnectionSource source, TransactionHook initializer) throws SQLException {
    this.source = source;
    runTransaction(initializer);
  }

  private StateStore(StateStore original) {
    this.source = original.source;
  }

  /** Returns a store of the same state that opens its own connection on first use. */
  public StateStore openSibling() {
    return new StateStore(this);
  }

  /** Opens the state of a standby. */
  public static StateStore openReadOnly(ConnectionSource source) throws SQLException {
    return new StateStore(source, _ -> {});
  }

  /** Reads the state from one snapshot. */
  public StoredState readState() throws SQLException {
    return callWithConnection(
        connection ->
            Jdbc.queryOne(
                connection,
                QUERY_STATE,
                row -> Json.fromText(row.getString(1), StoredState.class)));
  }

  /** Returns the stored phase of a change, or IDLE if the shard has no record of it. */
  public ShardPhase readPhase(String changeId) throws SQLException {
    List<StoredChange> changes =
        callWithConnection(connection -> readChanges(connection, "change_id = ?", changeId));
    return changes.isEmpty() ? ShardPhase.IDLE : changes.getFirst().phase();
  }

  public List<StoredChange> readAllChanges() throws SQLException {
    return callWithConnection(connection -> readChanges(connection, "true"));
  }

  /** Returns the catalog that the shard last applied, with only its own partitions. */
  public Catalog readCatalog() throws SQLException {
    return callWithConnection(CatalogRecords::readCatalog);
  }

  /** Removes the marker of a change whose cleanup has finished. Its tombstone stays. */
  public void clearMarker(String changeId) throws SQLException {
    runTransaction(
        connection ->
            Jdbc.update(
                connection,
                "UPDATE lockstep.change_state SET marked = false WHERE change_id = ?",
                changeId));
  }

  public void runTransaction(TransactionHook body) throws SQLException {
    callWithConnection(
        connection -> {
          Jdbc.runInTransaction(connection, body);
          return true;
        });
  }

  /** Runs {@code body} in autocommit mode, after reconnecting if the connection was lost. */
  public synchronized <T> T callWithConnection(Jdbc.TransactionBody<T> body) throws SQLException {
    if (closed) {
      throw new SQLException(
          "the replica is no longer the primary", SqlState.CONNECTION_DOES_NOT_EXIST);
    }
    Connection connection = openConnection;
    if (connection == null || connection.isClosed()) {
      connection = source.openConnection();
      openConnection = connection;
      Jdbc.execute(connection, "SET synchronous_commit = local; SET lock_timeout = '2s'");
    }
    return body.call(connection);
  }

  private static List<StoredChange> readChanges(
      Connection connection, String condition, Object... parameters) throws SQLException {
    return Jdbc.queryList(
        connection,
        "SELECT phase, record FROM lockstep.change_state WHERE " + condition,
        row ->
            new StoredChange(
                ShardPhase.valueOf(row.getString(1)),
                Json.fromText(row.getString(2), ShardChange.class)),
        parameters);
  }

  @Override
  public synchronized void close() throws SQLException {
    closed = true;
    if (openConnection != null) {
      openConnection.close();
    }
  }
}
