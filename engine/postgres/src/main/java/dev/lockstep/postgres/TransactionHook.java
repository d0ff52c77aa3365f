package dev.lockstep.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** Work that commits or rolls back with the caller's transaction. It may run again on a retry. */
@FunctionalInterface
public interface TransactionHook {
  /** Runs inside the open transaction of {@code connection}; an exception rolls it back. */
  void run(Connection connection) throws SQLException;
}
