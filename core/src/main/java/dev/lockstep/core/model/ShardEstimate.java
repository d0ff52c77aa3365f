package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;

/**
 * The preflight result of one shard.
 *
 * @param extraBytes the size of the tables and indexes that the change writes
 * @param transientBytes the WAL and sort files that a replica holds in addition, at their peak
 * @param reserveBytes what a node must keep free, once for all its replicas
 * @param blockers descriptions of sessions or conditions that would delay the change
 */
public record ShardEstimate(
    int shardId,
    long rowCount,
    long tableBytes,
    long extraBytes,
    @OptionalField long transientBytes,
    @OptionalField long reserveBytes,
    long freeDiskBytes,
    List<String> blockers) {
  public ShardEstimate withFreeDiskBytes(long freeBytes) {
    return new ShardEstimate(
        shardId,
        rowCount,
        tableBytes,
        extraBytes,
        transientBytes,
        reserveBytes,
        freeBytes,
        blockers);
  }

  public ShardEstimate withExtraBytes(long bytes) {
    return new ShardEstimate(
        shardId,
        rowCount,
        tableBytes,
        bytes,
        transientBytes,
        reserveBytes,
        freeDiskBytes,
        blockers);
  }

  /** Adds a partition of {@code bytes}, which also bound the growth of the WAL. */
  public ShardEstimate withIncomingBytes(long bytes) {
    return new ShardEstimate(
        shardId,
        rowCount,
        tableBytes,
        bytes,
        Math.min(transientBytes, bytes),
        reserveBytes,
        freeDiskBytes,
        blockers);
  }
}
