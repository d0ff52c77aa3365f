package dev.lockstep.postgres.change.capture;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * Installs and retires the capture triggers together with the {@link ShadowGuard}. Every method
 * runs in the caller's transaction.
 */
public record CaptureLifecycle(TableLayout layout, Checkpoints checkpoints) {
  /** Creates the objects that all partitions share. */
  public void createSharedObjects(Connection connection) throws SQLException {
    MirrorFunctions.setRetired(connection, layout, false);
    new ShadowGuard(layout).guardParent(connection);
  }

  /** Upgrades a change that an earlier release began, and locks and returns its stage. */
  public Stage upgradeAndLockStage(Connection connection) throws SQLException {
    int previousVersion = checkpoints.upgradeFormat(connection);
    Stage stage = checkpoints.lockStage(connection, Set.of(Stage.BUILDING, Stage.PREPARED));
    if (previousVersion == 1) {
      createSharedObjects(connection);
      List<PartitionTables> verified =
          checkpoints.readPartitions(connection).stream()
              .filter(checkpoint -> checkpoint.phase() == PartitionPhase.READY)
              .map(PartitionCheckpoint::tables)
              .toList();
      if (stage == Stage.BUILDING) {
        new ShadowGuard(layout).guardPartitions(connection, verified);
      } else {
        // Clients already write to these shadows, so CREATE TRIGGER would block them.
        new MirrorFunctions(layout, readLineage(connection)).startMirroring(connection, verified);
      }
    }
    return stage;
  }

  /** Captures a partition that the same transaction has attached, copied and made READY. */
  public void captureNewPartition(Connection connection, PartitionTables partition)
      throws SQLException {
    Stage stage = checkpoints.lockStage(connection, Set.of(Stage.BUILDING, Stage.PREPARED));
    ColumnLineage lineage = readLineage(connection);
    new CaptureTriggers(lineage.mapping().loggedColumns()).createLog(connection, partition);
    if (stage == Stage.PREPARED) {
      new MirrorFunctions(layout, lineage).startMirroring(connection, List.of(partition));
    }
    VerbatimSql.executeAll(connection, CaptureTriggers.buildTriggerStatements(partition));
    new ShadowGuard(layout).guardPartitions(connection, List.of(partition));
  }

  /**
   * Makes the live tables refuse writes, so that none can reach only a retired table, and the
   * shadow accept them. It runs under the swap's lock, before the tables are exchanged.
   */
  public void retireCapture(Connection connection) throws SQLException {
    if (checkpoints.readFormatVersion(connection) > 1) {
      MirrorFunctions.setRetired(connection, layout, true);
      new ShadowGuard(layout).removeGuards(connection);
    } else {
      CaptureTriggers.retireFunctions(connection, layout);
    }
  }

  private ColumnLineage readLineage(Connection connection) throws SQLException {
    return ColumnLineage.readLineage(
        connection, layout, checkpoints.readDefinition(connection).mapping());
  }
}
