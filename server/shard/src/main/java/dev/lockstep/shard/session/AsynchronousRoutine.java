package dev.lockstep.shard.session;

import dev.lockstep.shard.backend.Admission;

/**
 * Reports to the {@link Admission} while a session runs a DO or CALL that commits by itself. Any
 * such code may turn synchronous_commit off: PostgreSQL lets every role do so, and the code can
 * compute the setting's name. Not thread-safe.
 */
final class AsynchronousRoutine implements AutoCloseable {
  private final Admission admission;
  private boolean running;

  AsynchronousRoutine(Admission admission) {
    this.admission = admission;
  }

  /** Must precede the execution of the statement; {@link #close} must follow it. */
  void beginStatement() {
    admission.beginAsynchronousRoutine();
    running = true;
  }

  @Override
  public void close() {
    if (running) {
      running = false;
      admission.endAsynchronousRoutine();
    }
  }
}
