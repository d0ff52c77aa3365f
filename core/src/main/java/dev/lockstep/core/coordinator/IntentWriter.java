package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.AbortReasons;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes the intents of one change in a fixed number of concurrent batches, each with bounded
 * retries. Not thread-safe.
 */
final class IntentWriter {
  private static final int BATCH_COUNT = 4;
  private static final int MAX_ATTEMPTS = 6;
  private static final long INITIAL_BACKOFF_MILLIS = 100;

  private final long epoch;
  private final String changeId;
  private final CoordinatorEnvironment environment;
  private final Runnable refreshView;
  private final List<Batch> batches = new ArrayList<>();
  private @Nullable String failure;

  IntentWriter(
      long epoch,
      String changeId,
      List<Integer> shardIds,
      CoordinatorEnvironment environment,
      Runnable refreshView) {
    this.epoch = epoch;
    this.changeId = changeId;
    this.environment = environment;
    this.refreshView = refreshView;
    int shardCount = shardIds.size();
    int batchSize = Math.ceilDiv(shardCount, BATCH_COUNT);
    for (int first = 0; first < shardCount; first += batchSize) {
      batches.add(new Batch(shardIds.subList(first, Math.min(first + batchSize, shardCount))));
    }
  }

  /** Returns the abort reason once a batch has exhausted its retries, and null until then. */
  @Nullable String getFailure() {
    return failure;
  }

  void writeMissingIntents(ActiveChange active) {
    for (Batch batch : batches) {
      if (!batch.shardIds.stream().allMatch(active::hasIntent)
          && batch.schedule.tryStartCall(environment.getMonotonicMillis())) {
        environment.executeCommand(
            new CoordinatorCommand.RecordIntents(
                epoch, changeId, batch.shardIds, environment.getWallClockMillis()),
            reply -> receiveReply(batch, reply));
      }
    }
  }

  private void receiveReply(Batch batch, Optional<CommandResult> reply) {
    batch.schedule.completeCall(
        environment.getMonotonicMillis() + (INITIAL_BACKOFF_MILLIS << batch.failureCount));
    refreshView.run();
    if (!(reply.orElse(null) instanceof CommandResult.ChangeResult)
        && ++batch.failureCount >= MAX_ATTEMPTS) {
      failure =
          "the intent write for %s failed %d times"
              .formatted(AbortReasons.formatShardIds(batch.shardIds), batch.failureCount);
    }
  }

  private static final class Batch {
    final List<Integer> shardIds;
    final CallSchedule schedule = new CallSchedule();
    int failureCount;

    Batch(List<Integer> shardIds) {
      this.shardIds = shardIds;
    }
  }
}
