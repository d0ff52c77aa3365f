package dev.lockstep.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** Work that commits or rolls back with the caller's transaction. It may run again on a retry. */
@FunctionalInterface
public interface TransactionHook {
  /** Runs inside the open transaction of {@code connection}; an exception rolls it back. */
  void run(Connection connection) throws SQLException;

  /**
   * Runs last in the transaction of a change's step, so that its locks last only for the commit.
   */
  default void beforeCommit(Connection connection) throws SQLException {}

  /** Returns a hook that also runs {@code next}, and keeps {@link #beforeCommit}. */
  default TransactionHook andThen(TransactionHook next) {
    TransactionHook first = this;
    return new TransactionHook() {
      @Override
      public void run(Connection connection) throws SQLException {
        first.run(connection);
        next.run(connection);
      }

      @Override
      public void beforeCommit(Connection connection) throws SQLException {
        first.beforeCommit(connection);
        next.beforeCommit(connection);
      }
    };
  }

  /** Returns a hook that also runs {@code last} after the step's own work. */
  default TransactionHook andBeforeCommit(TransactionHook last) {
    TransactionHook first = this;
    return new TransactionHook() {
      @Override
      public void run(Connection connection) throws SQLException {
        first.run(connection);
      }

      @Override
      public void beforeCommit(Connection connection) throws SQLException {
        last.run(connection);
        first.beforeCommit(connection);
      }
    };
  }
}
