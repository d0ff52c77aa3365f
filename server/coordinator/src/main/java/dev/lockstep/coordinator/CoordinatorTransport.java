package dev.lockstep.coordinator;

import dev.lockstep.core.coordinator.HolderStatus;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import java.util.List;

/** The blocking remote calls of a coordinator. A failed call throws. Thread-safe. */
public interface CoordinatorTransport {
  CoordinatorView readView();

  HolderStatus probeHolder(String nodeName);

  CommandResult executeCommand(Command command);

  StepResult sendStep(int shardId, Step step);

  ShardReport requestReport(int shardId, String changeId, int buildingShardCount);

  List<PartitionLoad> requestOffers(int shardId, String changeId, List<Long> partitionIds);
}
