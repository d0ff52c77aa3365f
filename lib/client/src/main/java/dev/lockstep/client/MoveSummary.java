package dev.lockstep.client;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ChangePlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client is told about a move. Only one that was added later has a {@code reason}. */
public record MoveSummary(
    String partition,
    int sourceShardId,
    int targetShardId,
    @OptionalField @Nullable String reason) {
  public static List<MoveSummary> listMoves(ChangePlan plan) {
    return plan.listActiveMoves().stream()
        .map(
            move ->
                new MoveSummary(
                    move.partition().name(),
                    move.getSourceShardId(),
                    move.targetShardId(),
                    move.reason()))
        .toList();
  }

  public String formatText() {
    return "%s: shard %d to shard %d".formatted(partition, sourceShardId, targetShardId)
        + (reason == null ? "" : ", because " + reason);
  }
}
