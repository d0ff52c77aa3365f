package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ForwardingChange;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.copy.CopyAndSwapChange;
import java.sql.SQLException;

/**
 * An in-place change that a copy replaces if direct DDL after the vote makes its statements read
 * rows: the change can no longer abort, and PostgreSQL would lock the table for the whole scan. The
 * copy's checkpoint table is the durable record of the replacement. Steps run one at a time.
 */
public final class ReplaceableChange extends ForwardingChange {
  private final InPlaceChange inPlace;
  private final CopyAndSwapChange copy;
  private volatile ChangeExecution active;

  /** Continues with {@code copy} if that has begun. */
  public ReplaceableChange(InPlaceChange inPlace, CopyAndSwapChange copy, boolean copyHasBegun) {
    this.inPlace = inPlace;
    this.copy = copy;
    this.active = copyHasBegun ? copy : inPlace;
  }

  @Override
  public ChangeExecution getDelegate() {
    return active;
  }

  @Override
  public void swap(TransactionHook hook, SwapGate gate) throws SQLException, InterruptedException {
    if (!inPlace.callWithConnection(copy::hasBegun)) {
      try {
        inPlace.swap(hook, gate);
        return;
      } catch (CopyRequiredException _) {
        copy.beginWithoutDependentCheck(inPlace::dropVote);
      }
    }
    // Another thread must not start the build while the swap restarts it.
    copy.startBuild();
    active = copy;
    copy.swap(hook, gate);
  }

  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    if (inPlace.callWithConnection(copy::hasBegun)) {
      copy.cleanUp();
    }
    inPlace.cleanUp();
  }

  @Override
  public long getRetainedBytes() {
    return inPlace.getRetainedBytes();
  }

  @Override
  public void setPartitionMasked(String partitionName, boolean masked) {
    inPlace.setPartitionMasked(partitionName, masked);
  }

  @Override
  public void close() {
    inPlace.close();
    copy.close();
  }
}
