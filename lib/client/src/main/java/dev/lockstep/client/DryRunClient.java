package dev.lockstep.client;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.DataCheckProgress;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.core.model.ObjectDifference;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Asks the shards what the change of {@code preview} would do. Nothing is modified. */
public record DryRunClient(ShardClient shards, ChangePreview preview, Duration shardTimeout) {
  public List<ObjectDifference> listDifferences() {
    int shardId = listShardIds().getFirst();
    var request =
        new ShardMethods.EstimateRequest(shardId, preview.table().tableId(), preview.plan());
    return callShard(shardId, DryRunMethods.COMPARE_SCHEMAS, request).differences();
  }

  /**
   * Scans all shards, and returns up to {@link InvalidRow#MAX_LISTED_COUNT} invalid rows.
   *
   * @param progressListener receives the number of rows checked so far, from several threads
   */
  public DataCheckProgress checkData(ChangeControls requested, LongConsumer progressListener)
      throws IOException, InterruptedException {
    ChangeControls controls =
        requested.withLatencyBudget(
            LatencyBudget.deriveBudget(requested.latencyBudget(), preview.writeRatesByLatency()));
    AtomicLong rowCount = new AtomicLong();
    List<InvalidRow> rows =
        Parallel.map(
                listShardIds(),
                shardId ->
                    checkShard(
                        shardId,
                        controls,
                        increase -> progressListener.accept(rowCount.addAndGet(increase))))
            .stream()
            .flatMap(List::stream)
            .limit(InvalidRow.MAX_LISTED_COUNT)
            .toList();
    return new DataCheckProgress(true, rowCount.get(), rows);
  }

  private List<InvalidRow> checkShard(
      int shardId, ChangeControls controls, LongConsumer increaseListener) {
    var request =
        new DryRunMethods.CheckRequest(
            shardId,
            ChangeRequest.generateId(),
            preview.table().tableId(),
            preview.plan(),
            controls);
    for (long rowCount = 0; ; ) {
      DryRunMethods.CheckResult result = callShard(shardId, DryRunMethods.POLL_DATA_CHECK, request);
      if (result.refusal() != null) {
        throw new SqlException(
            result.refusal().sqlState(),
            "cannot check the rows of shard " + shardId + ": " + result.refusal().message(),
            null);
      }
      DataCheckProgress progress = Objects.requireNonNull(result.progress());
      increaseListener.accept(progress.checkedRows() - rowCount);
      rowCount = progress.checkedRows();
      if (progress.finished()) {
        return progress.invalidRows();
      }
    }
  }

  /** Returns all shards, those that answered the preflight first. */
  private List<Integer> listShardIds() {
    return Stream.concat(
            preview.estimates().stream().map(ShardEstimate::shardId),
            preview.unreachableShardIds().stream())
        .toList();
  }

  private <Q, R> R callShard(int shardId, RpcMethod<Q, R> method, Q request) {
    try {
      return shards.call(shardId, method, request, shardTimeout);
    } catch (RpcException failure) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "shard " + shardId + " did not answer the dry run: " + failure.getMessage(),
          null);
    }
  }
}
