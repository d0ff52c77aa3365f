package dev.lockstep.client;

import java.util.List;

/** The statements that only the shards {@code shardIds} run in a change. */
public record ShardScript(List<Integer> shardIds, List<String> statements) {
  /** Returns each statement with the shard ids as a prefix, for display. */
  public List<String> formatStatements() {
    return statements.stream().map(sql -> "shards " + shardIds + ": " + sql).toList();
  }
}
