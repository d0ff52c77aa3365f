package dev.lockstep.postgres.change.cutover;

import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Exchanges the live and the shadow hierarchy. Everything else about a copy is independent of it.
 */
public interface SwapMethod {
  /** Returns the mode, in the syntax of LOCK TABLE, in which the swap locks the live hierarchy. */
  String getLockMode();

  /** Returns how long a swap retries before it terminates the sessions that block its lock. */
  Duration getBlockerGrace();

  /**
   * Moves the live hierarchy to the retired namespace and the shadow hierarchy to the live one. It
   * runs in the swap's transaction, under its lock.
   */
  void exchangeTables(Connection connection, TableLayout layout) throws SQLException;
}
