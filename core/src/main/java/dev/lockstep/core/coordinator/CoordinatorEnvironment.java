package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The clocks and the network of a {@link Coordinator}, provided by a node or by the simulator.
 *
 * <p>No method blocks. Each callback runs exactly once, later, on the coordinator's thread. An
 * empty reply means a failure or timeout, after which the request may still take effect.
 */
public interface CoordinatorEnvironment {
  /** The time after which a metadata call other than a renewal yields an empty reply. */
  long METADATA_TIMEOUT_MILLIS = 2_000;

  /** The time after which a shard call yields an empty reply. */
  long SHARD_TIMEOUT_MILLIS = 5_000;

  /** The time after which a probe of the lease holder yields an empty reply. */
  long PROBE_TIMEOUT_MILLIS = 1_500;

  long getMonotonicMillis();

  /** Returns the time that commands carry for display. No protocol rule depends on it. */
  long getWallClockMillis();

  void readView(Consumer<Optional<CoordinatorView>> callback);

  void probeHolder(String nodeName, Consumer<Optional<HolderStatus>> callback);

  void executeCommand(Command command, Consumer<Optional<CommandResult>> callback);

  void sendStep(int shardId, Step step, Consumer<Optional<StepResult>> callback);

  void requestReport(
      int shardId,
      String changeId,
      int buildingShardCount,
      Consumer<Optional<ShardReport>> callback);

  /** Requests the descriptions of those of {@code partitionIds} that their owner can let move. */
  void requestOffers(
      int shardId,
      String changeId,
      List<Long> partitionIds,
      Consumer<Optional<List<PartitionLoad>>> callback);
}
