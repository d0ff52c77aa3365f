package dev.lockstep.testkit.chaos;

import dev.lockstep.testkit.CommandOutput;
import java.io.IOException;
import java.util.List;

/** Runs the programs with which faults are injected. */
final class SystemCommands {
  private SystemCommands() {}

  static void runCommand(String... command) throws IOException, InterruptedException {
    CommandOutput output = CommandOutput.runProcess(new ProcessBuilder(command));
    if (output.exitCode() != 0) {
      throw new IOException(List.of(command) + " failed: " + output.stderr());
    }
  }
}
