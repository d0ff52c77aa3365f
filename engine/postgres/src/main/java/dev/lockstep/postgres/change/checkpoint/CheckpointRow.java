package dev.lockstep.postgres.change.checkpoint;

import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The stored {@link BuildCheckpoint} of one partition. Every method runs in the caller's
 * transaction.
 *
 * @param table has the columns phase, start_block and incarnation
 * @param condition selects the partition's row
 */
public record CheckpointRow(String table, String condition) {
  /** The lock waits for a transaction whose outcome an earlier attempt left unknown. */
  public BuildCheckpoint readCheckpoint(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT phase, start_block, incarnation FROM %s WHERE %s FOR UPDATE"
            .formatted(table, condition),
        row ->
            new BuildCheckpoint(
                PartitionPhase.valueOf(row.getString(1)), row.getLong(2), row.getString(3)));
  }

  public BuildCheckpoint writeCheckpoint(Connection connection, BuildCheckpoint checkpoint)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE %s SET phase = ?, start_block = ?, incarnation = ? WHERE %s"
            .formatted(table, condition),
        checkpoint.phase().name(),
        checkpoint.startBlock(),
        checkpoint.incarnation());
    return checkpoint;
  }
}
