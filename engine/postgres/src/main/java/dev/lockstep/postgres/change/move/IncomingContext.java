package dev.lockstep.postgres.change.move;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.Throttle;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;

/**
 * The collaborators of the build of one incoming partition.
 *
 * @param connections reach the local server
 * @param replicationConfirmation returns whether all earlier local commits have replicated
 */
record IncomingContext(
    SourcePartition source,
    IncomingState state,
    ChangeConnections connections,
    Throttle throttle,
    Path spoolDirectory,
    BooleanSupplier replicationConfirmation) {
  Move getMove() {
    return source.move();
  }

  String getTable() {
    return state.getTable(getMove());
  }

  ChangeApplier getApplier() {
    return new ChangeApplier(connections, getTable(), source.template());
  }

  void confirmReplication() throws SQLException {
    if (!replicationConfirmation.getAsBoolean()) {
      throw new SQLException(
          "no standby has confirmed the rows of " + getTable(), SqlState.CONNECTION_FAILURE);
    }
  }
}
