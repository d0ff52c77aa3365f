package dev.lockstep.postgres.change;

import java.sql.SQLException;

/** Keeps client statements away from a table during one swap attempt. */
public interface SwapGate {
  /** The gate of a table that has no gated clients. */
  SwapGate NONE =
      new SwapGate() {
        @Override
        public void closeGate() {}

        @Override
        public void reopenGate() {}
      };

  /** Stops admitting statements, and returns once the admitted write transactions have ended. */
  void closeGate() throws SQLException, InterruptedException;

  /**
   * Aborts the transactions that read the table and have returned no row, which the gateway repeats
   * without an error to its client. The gate must be closed.
   */
  default void abortRestartableReads() throws InterruptedException {}

  /** Called once for each {@link #closeGate} that returned, whether or not the swap committed. */
  void reopenGate();
}
