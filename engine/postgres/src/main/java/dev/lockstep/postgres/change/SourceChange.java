package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.SQLException;

/** A change whose shard stops its writers before the decision, while its targets drain its logs. */
public interface SourceChange {
  /** Identifies one run of one server. A crash or a failover can lose commits that it has shown. */
  String SERVER_RUN =
      "concat(current_setting('port'), '@', extract(epoch FROM pg_postmaster_start_time()))";

  /**
   * Closes {@code gate}, refuses the writes that bypass it, and returns once every write
   * transaction has ended.
   */
  void stopWriters(SwapGate gate) throws SQLException, InterruptedException;

  /** Identifies this run of the server, from which the targets must drain. */
  String readServerRun() throws SQLException, InterruptedException;

  static String readServerRun(ChangeConnections connections)
      throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection -> Jdbc.queryOne(connection, "SELECT " + SERVER_RUN, row -> row.getString(1)));
  }
}
