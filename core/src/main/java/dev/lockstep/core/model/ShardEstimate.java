package dev.lockstep.core.model;

import java.util.List;

/**
 * The preflight result of one shard.
 *
 * @param extraBytes the additional disk space that the change requires
 * @param blockers descriptions of sessions or conditions that would delay the change
 */
public record ShardEstimate(
    int shardId,
    long rowCount,
    long tableBytes,
    long extraBytes,
    long freeDiskBytes,
    List<String> blockers) {
  public ShardEstimate withFreeDiskBytes(long freeBytes) {
    return new ShardEstimate(shardId, rowCount, tableBytes, extraBytes, freeBytes, blockers);
  }
}
