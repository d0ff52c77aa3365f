package dev.lockstep.cli.option;

/** The exit codes that all commands share. */
public final class ExitCodes {
  /** The exit code of a request that is refused or invalid. */
  public static final int REFUSED = 2;

  private ExitCodes() {}
}
