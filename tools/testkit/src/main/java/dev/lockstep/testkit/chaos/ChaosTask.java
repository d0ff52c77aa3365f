package dev.lockstep.testkit.chaos;

import java.io.IOException;

/** A blocking part of a run. */
@FunctionalInterface
interface ChaosTask {
  void run() throws IOException, InterruptedException;
}
