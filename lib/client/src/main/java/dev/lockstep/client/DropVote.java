package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.model.Partition;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Asks the shards of a drop whether they could apply it now. It must succeed just before {@code
 * DropRelations} is logged, because they then terminate whatever blocks it. A vote takes no lock
 * and stores nothing, so its caller or a primary can fail at any time.
 *
 * @param targetsByShardId the relations that each shard will drop
 */
public record DropVote(Map<Integer, List<Target>> targetsByShardId) {
  /** Answers once the relations' current transactions have ended, or one of them is long. */
  public static final RpcMethod<Request, Result> METHOD =
      new RpcMethod<>(
          "VoteOnDrop",
          Request.class,
          Result.class,
          Set.of(NodeRole.GATEWAY, NodeRole.COORDINATOR));

  /** {@code partitionNames} is empty for the whole table. */
  public record Target(long tableId, List<String> partitionNames) {}

  /**
   * A gateway client whose locks a blocker may be waiting for.
   *
   * @param prepared whether a prepared transaction holds those locks
   */
  public record Waiter(long clientId, boolean prepared) {}

  public record Request(int shardId, List<Target> targets, @Nullable Waiter waiter) {}

  /** {@code pid} is 0 for a prepared transaction. */
  public record Blocker(int shardId, int pid, String description) {
    @Override
    public String toString() {
      return "shard %d, backend pid %d (%s)".formatted(shardId, pid, description);
    }
  }

  /**
   * The vote is yes if {@code blockers} is empty.
   *
   * @param deadlocked the waiter must abort, because it is on a cycle of drops
   */
  public record Result(List<Blocker> blockers, boolean deadlocked) {}

  /** Collects the relations of one drop. */
  public static final class Builder {
    private final Map<Integer, List<Target>> targetsByShardId = new TreeMap<>();

    public Builder addTable(long tableId, Collection<Integer> shardIds) {
      shardIds.forEach(shardId -> getTargets(shardId).add(new Target(tableId, List.of())));
      return this;
    }

    public Builder addPartitions(long tableId, Collection<Partition> partitions) {
      for (Partition partition : partitions) {
        List<Target> targets = getTargets(partition.shardId());
        Target last = targets.isEmpty() ? null : targets.getLast();
        if (last == null || last.tableId() != tableId || last.partitionNames().isEmpty()) {
          last = new Target(tableId, new ArrayList<>());
          targets.add(last);
        }
        last.partitionNames().add(partition.name());
      }
      return this;
    }

    private List<Target> getTargets(int shardId) {
      return targetsByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>());
    }

    public DropVote build() {
      return new DropVote(targetsByShardId);
    }
  }

  /**
   * Runs one round on all shards concurrently.
   *
   * @throws RpcException if a shard has no primary that answers within {@code timeout}
   */
  public Result collectVotes(ShardClient shards, @Nullable Waiter waiter, Duration timeout)
      throws InterruptedException {
    List<Result> votes;
    try {
      votes =
          Parallel.invokeAll(
              targetsByShardId.entrySet(),
              entry ->
                  shards.call(
                      entry.getKey(),
                      METHOD,
                      new Request(entry.getKey(), entry.getValue(), waiter),
                      timeout));
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    }
    return new Result(
        votes.stream().flatMap(vote -> vote.blockers().stream()).toList(),
        votes.stream().anyMatch(Result::deadlocked));
  }
}
