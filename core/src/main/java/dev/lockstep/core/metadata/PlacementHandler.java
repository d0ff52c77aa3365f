package dev.lockstep.core.metadata;

import dev.lockstep.core.model.ShardPlacement;
import java.util.List;

/** Applies placement commands. Runs on the state machine's thread. */
final class PlacementHandler {
  private final MetadataState state;

  PlacementHandler(MetadataState state) {
    this.state = state;
  }

  CommandResult apply(PlacementCommand command) {
    return switch (command) {
      case PlacementCommand.InitializeTopology initialize -> initializeTopology(initialize);
    };
  }

  private CommandResult initializeTopology(PlacementCommand.InitializeTopology command) {
    if (state.placements.isEmpty()) {
      for (List<String> replicas : command.replicaSets()) {
        state.placements.add(
            new ShardPlacement(state.placements.size(), replicas, replicas.getFirst(), 1, 0, 1));
      }
    }
    return state.acceptCommand();
  }
}
