package dev.lockstep.postgres.change;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.TransactionHook;
import java.sql.SQLException;
import java.util.Optional;

/** Passes each call to another change. A subclass overrides those that it extends. */
public abstract class ForwardingChange implements ChangeExecution {
  public abstract ChangeExecution getDelegate();

  @Override
  public <T> Optional<T> findLayer(Class<T> type) {
    return ChangeExecution.super.findLayer(type).or(() -> getDelegate().findLayer(type));
  }

  @Override
  public void begin(TransactionHook hook) throws SQLException, InterruptedException {
    getDelegate().begin(hook);
  }

  @Override
  public void startBuild() {
    getDelegate().startBuild();
  }

  @Override
  public void reviseMoves(ChangePlan plan, TransactionHook hook)
      throws SQLException, InterruptedException {
    getDelegate().reviseMoves(plan, hook);
  }

  @Override
  public void startMoves(ChangePlan storedPlan) {
    getDelegate().startMoves(storedPlan);
  }

  @Override
  public BuildProgress getProgress() {
    return getDelegate().getProgress();
  }

  @Override
  public void setControls(ChangeControls controls) {
    getDelegate().setControls(controls);
  }

  @Override
  public boolean excludesReaders() {
    return getDelegate().excludesReaders();
  }

  @Override
  public boolean requiresDrain() {
    return getDelegate().requiresDrain();
  }

  @Override
  public void drainSnapshots(TransactionHook hook) throws SQLException, InterruptedException {
    getDelegate().drainSnapshots(hook);
  }

  @Override
  public void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    getDelegate().prepare(hook);
  }

  @Override
  public void withdrawVote(TransactionHook hook) throws SQLException, InterruptedException {
    getDelegate().withdrawVote(hook);
  }

  @Override
  public void abort(TransactionHook hook) throws SQLException, InterruptedException {
    getDelegate().abort(hook);
  }

  @Override
  public void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    getDelegate().addPartition(partitionName, hook);
  }

  @Override
  public void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    getDelegate().dropPartition(partitionName, hook);
  }

  @Override
  public void setPartitionMasked(String partitionName, boolean masked) {
    getDelegate().setPartitionMasked(partitionName, masked);
  }

  @Override
  public void cleanUp() throws SQLException, InterruptedException {
    getDelegate().cleanUp();
  }
}
