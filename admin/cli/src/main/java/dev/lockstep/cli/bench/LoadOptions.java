package dev.lockstep.cli.bench;

import dev.lockstep.bench.load.LoadGenerator;
import picocli.CommandLine.Option;

/** The options that configure a benchmark's client traffic. */
final class LoadOptions {
  @Option(names = "--rate", paramLabel = "N", description = "Write statements per second.")
  int writesPerSecond = 3000;

  @Option(names = "--connections", paramLabel = "N", description = "Client connections.")
  int connectionCount = 64;

  @Option(names = "--rows-per-insert", paramLabel = "N", description = "Rows of each INSERT.")
  int rowsPerInsert = 1;

  @Option(
      names = "--midnight",
      paramLabel = "SECONDS",
      description =
          "The time after which the load passes from the second newest to the newest partition.")
  int midnightSeconds;

  LoadGenerator.Settings toSettings() {
    return new LoadGenerator.Settings(
        writesPerSecond, connectionCount, rowsPerInsert, midnightSeconds);
  }
}
