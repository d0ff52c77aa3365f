package dev.lockstep.cli.cluster;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code cluster init} and {@code cluster up} share. */
final class ShapeOptions {
  @Option(names = "--shards", paramLabel = "N", description = "The number of shards.")
  @Nullable Integer shardCount;

  @Option(names = "--replicas", paramLabel = "N", description = "Copies of each shard: 1 or 3.")
  int replicaCount = 3;
}
