package dev.lockstep.cli.option;

import dev.lockstep.core.model.ChangeState;

/** The exit codes that all commands share. */
public final class ExitCodes {
  /** The exit code of a request that is refused or invalid. */
  public static final int REFUSED = 2;

  public static final int ABORTED = 1;
  public static final int UNKNOWN = 3;

  private ExitCodes() {}

  /** Returns the exit code of a command whose change is in {@code state}. */
  public static int getExitCode(ChangeState state) {
    return switch (state) {
      case COMMITTED, RUNNING -> 0;
      case ABORTED -> ABORTED;
      case UNKNOWN -> UNKNOWN;
    };
  }
}
