package dev.lockstep.core.model;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Everything that one shard requires to run or roll back a change. Object names derive from {@code
 * tableId} and {@code targetVersion}.
 *
 * @param partitions the shard's partitions at the catalog version of the view that carries this
 *     intent; constant while the vote is open
 */
public record Intent(
    String changeId,
    int shardId,
    long tableId,
    String tableName,
    long sourceVersion,
    long targetVersion,
    ChangePlan plan,
    List<Partition> partitions) {
  /** Returns this intent with the plan that its shard runs. */
  public Intent withShardPlan() {
    return new Intent(
        changeId,
        shardId,
        tableId,
        tableName,
        sourceVersion,
        targetVersion,
        plan.selectShardPlan(shardId),
        partitions);
  }

  /** Returns the intent of the reverse change. The plan must have a retention. */
  public Intent createReverseIntent() {
    return new Intent(
        Retention.getReverseId(changeId),
        shardId,
        tableId,
        tableName,
        targetVersion,
        Objects.requireNonNull(plan.retention()).reverseVersion(),
        Retention.createReversePlan(changeId, plan),
        partitions);
  }

  /** Returns the partitions whose new version this shard builds. */
  public List<Partition> listBuiltPartitions() {
    List<Partition> outgoing =
        plan.listOutgoingMoves(shardId).stream().map(Move::partition).toList();
    return Stream.concat(
            partitions.stream().filter(partition -> !outgoing.contains(partition)),
            plan.listIncomingMoves(shardId).stream().map(Move::partition))
        .toList();
  }
}
