package dev.lockstep.postgres.change.cutover;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * The namespaces for the capture and the retired tables of outgoing partitions, in a change that
 * has no shadow. They exist together.
 */
public record SourceNamespaces(TableLayout layout, ChangeConnections connections) {

  /** Idempotent. */
  public void createNamespaces(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE SCHEMA IF NOT EXISTS %s; CREATE SCHEMA IF NOT EXISTS %s"
            .formatted(
                quoteIdentifier(layout.workNamespace()),
                quoteIdentifier(layout.retiredNamespace())));
  }

  public void disableCapture(Connection connection) throws SQLException {
    if (hasWorkNamespace(connection)) {
      CaptureTriggers.disableFunctions(connection, layout);
    }
  }

  /** {@code movedNames} are the partitions that are live on other shards. Idempotent. */
  public void dropObjects(List<String> movedNames) throws SQLException, InterruptedException {
    if (connections.callWithConnection(this::hasWorkNamespace)) {
      ChangeCleanup cleanup = new ChangeCleanup(layout, connections, new Checkpoints(layout));
      cleanup.checkRetiredTables(Set.of(), movedNames);
      cleanup.dropNamespace(layout.retiredNamespace(), _ -> {});
      cleanup.dropTriggers();
      cleanup.dropNamespace(layout.workNamespace(), _ -> {});
    }
  }

  private boolean hasWorkNamespace(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT to_regnamespace(?) IS NOT NULL",
        row -> row.getBoolean(1),
        layout.workNamespace());
  }
}
