package dev.lockstep.testkit.history;

import java.util.List;

/**
 * The contents of one shard's primary after the faults have ended, read without Lockstep.
 *
 * @param markers the distinct schema markers of {@code rows}
 * @param indexes the names of the table's indexes other than its primary key
 * @param leftovers objects of changes, partitions of other shards and unresolved prepared
 *     transactions
 * @param steps the applied steps of the audit log, in order
 * @param divergentReplicas the nodes whose copy of the table differs from the primary's
 */
public record ShardContents(
    int shardId,
    List<Row> rows,
    List<Long> markers,
    List<String> indexes,
    List<String> leftovers,
    List<AppliedStep> steps,
    List<String> committedChangeIds,
    List<String> divergentReplicas) {
  /** A step; {@code epoch} is 0 for a decision that the shard read from the metadata itself. */
  public record AppliedStep(String changeId, String name, long epoch) {}

  /** Returns the name of the index that change {@code number} creates. */
  public static String formatIndexName(long number) {
    return "chaos_index_" + number;
  }
}
