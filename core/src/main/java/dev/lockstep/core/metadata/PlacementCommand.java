package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import java.util.List;

/**
 * Commands on the replica sets of shards. They are batches, and an entry whose precondition no
 * longer holds is skipped, so a repeated or delayed command is harmless.
 */
public sealed interface PlacementCommand extends Command {
  /**
   * Creates the topology if none exists.
   *
   * @param replicaSets for each shard id, the node names with the preferred primary first
   */
  @TypeName("InitializeTopology")
  record InitializeTopology(List<List<String>> replicaSets) implements PlacementCommand {}

  /** Deposes primaries: none of them can renew its serving lease afterwards. */
  @TypeName("StartElections")
  record StartElections(long epoch, long timestampMillis, List<ElectionStart> elections)
      implements PlacementCommand {}

  /** Names the primaries of open elections. A term has at most one primary. */
  @TypeName("CompleteElections")
  record CompleteElections(long epoch, List<ElectionResult> results) implements PlacementCommand {}

  /** Advances the witnesses of shards that are still in the term of the given position. */
  @TypeName("RecordPositions")
  record RecordPositions(List<ReplicatedPosition> positions) implements PlacementCommand {}

  /** Records the commit quorum of the primary of {@code term}. Rejected if that term has ended. */
  @TypeName("RequireStandby")
  record RequireStandby(int shardId, long term, ShardPlacement.RequiredStandby required)
      implements PlacementCommand {}

  /**
   * The operator accepts that the open election of {@code term} loses the writes after {@code
   * position}, the end of the copy on {@code nodeName}.
   *
   * @param awaitsRepair whether a {@link FinishLossRepair} follows; false from release 0.2.0
   */
  @TypeName("AcceptDataLoss")
  record AcceptDataLoss(
      int shardId,
      long term,
      String nodeName,
      WalPosition position,
      long timestampMillis,
      @OptionalField boolean awaitsRepair)
      implements PlacementCommand {}

  /** Admits clients to a shard whose loss was accepted. */
  @TypeName("FinishLossRepair")
  record FinishLossRepair(int shardId, long timestampMillis) implements PlacementCommand {}

  /** Moves a shard from {@code expectedTerm} to {@code newTerm}. */
  record ElectionStart(int shardId, long expectedTerm, long newTerm, String reason) {}

  /** The winner of {@code term} and the position that it reported. */
  record ElectionResult(int shardId, long term, String primary, WalPosition position) {}

  /** A position that is durable on a majority of a shard's replicas and on {@code nodeName}. */
  record ReplicatedPosition(int shardId, String nodeName, WalPosition position) {}
}
