package dev.lockstep.postgres.change.cutover;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * What differs in the cutover of one change between Lockstep's own servers and adopted ones, where
 * clients bypass the gate and run DDL, and the agent has no superuser. One step at a time uses it;
 * {@link #requiresDrain} and {@link #findDrainWait} are thread-safe and never block.
 */
public interface TableHosting {
  SwapMethod getSwapMethod();

  /** Returns the policy of a swap that alters the live table. */
  LockPolicy getInPlaceLockPolicy();

  /** Returns a monitor of the locks that the swap of {@code strategy} needs. */
  SwapBlockerMonitor createBlockerMonitor(Strategy strategy);

  /**
   * Returns whether clients can alter the table after the vote, so that a swap must follow them.
   */
  boolean allowsDirectDdl();

  /** Throws 55P03 while the previous change of the table has not finished its definition. */
  void checkPreviousChange(Connection connection) throws SQLException;

  /** Throws if the table has gained a dependent object with which a copy must not vote yes. */
  void checkDependents(Connection connection) throws SQLException;

  /**
   * Applies direct DDL to the finished copy.
   *
   * @param mirrored whether triggers already mirror each write
   * @return whether the copy is known to reflect the live definition
   */
  boolean followDirectDdl(boolean mirrored) throws SQLException, InterruptedException;

  /** Returns whether direct clients may hold snapshots in which the copy lacks rows. */
  boolean requiresDrain();

  Optional<String> findDrainWait();

  /** Looks once for such snapshots, and throws 55000 if they have outlasted their timeout. */
  void pollDrain() throws SQLException, InterruptedException;

  /** Waits a few seconds for such snapshots, and throws 55000 if one remains. */
  void awaitDrain() throws SQLException, InterruptedException;

  /**
   * Runs in a copy's swap before it blocks clients.
   *
   * @return the check to run once the swap has its lock
   */
  TransactionHook prepareSwap(Connection connection) throws SQLException;
}
