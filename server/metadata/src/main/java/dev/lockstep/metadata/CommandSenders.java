package dev.lockstep.metadata;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.HandoffCommand;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.MembershipCommand;
import dev.lockstep.core.metadata.NotificationCommand;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.PolicyCommand;
import dev.lockstep.core.metadata.RepositoryCommand;
import dev.lockstep.core.metadata.TimerCommand;
import java.util.Set;

/** The roles that may send each metadata command. The operator may send all of them. */
final class CommandSenders {
  private CommandSenders() {}

  static Set<NodeRole> getRoles(Command command) {
    return switch (command) {
      case CatalogCommand.AdoptTable _,
          CatalogCommand.RaiseMinimumVersion _,
          ChangeCommand.SetPaused _,
          ChangeCommand.SetThrottle _,
          ChangeCommand.Cutover _,
          MembershipCommand _,
          PolicyCommand.SetPolicy _,
          RepositoryCommand _,
          PlacementCommand.AcceptDataLoss _,
          PlacementCommand.FinishLossRepair _ ->
          Set.of();
      case CatalogCommand.CreateTable _,
          CatalogCommand.CreatePartitionedRange _,
          CatalogCommand.DropTable _,
          CatalogCommand.DropRelations _,
          CatalogCommand.EditCatalog _,
          ChangeCommand.Submit _,
          ChangeCommand.SubmitGroup _,
          ChangeCommand.Cancel _ ->
          Set.of(NodeRole.GATEWAY);
      // An agent follows the partitions of an adopted server.
      case CatalogCommand.CreatePartitions _, CatalogCommand.DropPartition _ ->
          Set.of(NodeRole.GATEWAY, NodeRole.SHARD);
      // A shard resolves the DDL of a prepared transaction whose gateway failed.
      case CatalogCommand.DecideRequest _, ChangeCommand.ResolveStatus _ ->
          Set.of(NodeRole.GATEWAY, NodeRole.SHARD);
      case CoordinatorCommand _,
          LeaseCommand _,
          NotificationCommand _,
          PolicyCommand.Step _,
          PlacementCommand.InitializeTopology _,
          PlacementCommand.StartElections _,
          PlacementCommand.CompleteElections _ ->
          Set.of(NodeRole.COORDINATOR);
      // Every reader of a status finishes a committed change that has no coordinator.
      case ChangeCommand.Finish _ -> Set.of(NodeRole.COORDINATOR, NodeRole.GATEWAY, NodeRole.SHARD);
      case PlacementCommand.RecordPositions _ -> Set.of(NodeRole.COORDINATOR, NodeRole.SHARD);
      case HandoffCommand _,
          PlacementCommand.RequireStandby _,
          CatalogCommand.ConfirmDrops _,
          CatalogCommand.SetRejectedPartitions _ ->
          Set.of(NodeRole.SHARD);
      case TimerCommand _ -> Set.of(NodeRole.METADATA);
    };
  }
}
