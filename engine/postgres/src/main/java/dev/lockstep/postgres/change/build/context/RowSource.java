package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.change.ChangeConnections;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The servers from which a build reads one table in short, parallel statements. Implementations are
 * thread-safe.
 */
public interface RowSource {
  /** One short read, in a snapshot of its own. */
  @FunctionalInterface
  interface Read<T> {
    /**
     * Runs the read.
     *
     * @param repeatable whether a failure makes the source repeat it on another server
     */
    T call(Connection connection, boolean repeatable) throws SQLException, InterruptedException;
  }

  /** Work that depends on the writes which earlier reads have seen. */
  @FunctionalInterface
  interface DependentWork<T> {
    T call() throws SQLException, InterruptedException;
  }

  /** Returns the connections to the table's primary, for statements that are no bulk work. */
  ChangeConnections getPrimary();

  /** Returns the number of threads that should call {@link #callRead} at once. */
  int getReaderCount();

  /** Makes every later read see the transactions that have committed so far. */
  default void advancePosition() throws SQLException, InterruptedException {}

  /** Waits until a server has capacity for {@code read}, and runs it there. */
  <T> T callRead(Read<T> read) throws SQLException, InterruptedException;

  /**
   * Runs {@code work}, which fails unless the primary shows every commit that an earlier read has
   * seen. It can run twice.
   */
  default <T> T callAfterReads(DependentWork<T> work) throws SQLException, InterruptedException {
    return work.call();
  }
}
