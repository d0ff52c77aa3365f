package dev.lockstep.postgres.change.cutover;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.shadow.ShadowIntegrity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** A table on Lockstep's own server: every client passes the gate, and none runs DDL. */
public record OwnedHosting(TableLayout layout) implements TableHosting {
  @Override
  public SwapMethod getSwapMethod() {
    return new NamespaceSwap();
  }

  @Override
  public LockPolicy getInPlaceLockPolicy() {
    return LockPolicy.TERMINATE_QUERIES;
  }

  @Override
  public SwapBlockerMonitor createBlockerMonitor(Strategy strategy) {
    return new SwapBlockerMonitor(List.of(layout.getLiveTable()), true);
  }

  @Override
  public boolean allowsDirectDdl() {
    return false;
  }

  @Override
  public void checkPreviousChange(Connection connection) {}

  @Override
  public void checkDependents(Connection connection) {}

  @Override
  public boolean followDirectDdl(boolean mirrored) {
    return false;
  }

  @Override
  public boolean requiresDrain() {
    return false;
  }

  @Override
  public Optional<String> findDrainWait() {
    return Optional.empty();
  }

  @Override
  public void pollDrain() {}

  @Override
  public void awaitDrain() {}

  @Override
  public TransactionHook prepareSwap(Connection connection) throws SQLException {
    // The swap keeps its SHARE UPDATE EXCLUSIVE lock, so no check needs to delay writers.
    new ShadowIntegrity(layout).lockAndCheckShadow(connection);
    return _ -> {};
  }
}
