package dev.lockstep.shard.control;

import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import java.util.HashMap;
import java.util.Map;

/**
 * The catalog version in which shard 0 first read each partition's name. A gateway with an older
 * catalog takes that name for an unpartitioned table, so its statement would pass no gate.
 * Thread-safe; readers never block.
 */
final class PartitionNames {
  private record Entry(long partitionId, long firstVersion) {}

  private volatile Map<String, Entry> entries = Map.of();
  private volatile long newestVersion;

  /** Records all partitions of catalog {@code version}, before any of them is created. */
  synchronized void observePartitions(Map<String, Long> idsByName, long version) {
    Map<String, Entry> updated = new HashMap<>();
    idsByName.forEach(
        (name, partitionId) -> {
          Entry known = entries.get(name);
          updated.put(
              name,
              known != null && known.partitionId() == partitionId
                  ? known
                  : new Entry(partitionId, version));
        });
    entries = updated;
    newestVersion = updated.values().stream().mapToLong(Entry::firstVersion).max().orElse(0);
  }

  /** Returns whether {@code sql} can name a partition that catalog {@code version} lacks. */
  boolean mayNameNewerPartition(long version, String sql) {
    try {
      return version < newestVersion
          && Lexer.tokenize(sql).stream()
              .filter(Token::isIdentifier)
              .map(token -> entries.get(token.value()))
              .anyMatch(entry -> entry != null && version < entry.firstVersion());
    } catch (SqlException unrecognizedText) {
      return true;
    }
  }
}
