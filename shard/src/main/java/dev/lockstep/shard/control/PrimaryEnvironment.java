package dev.lockstep.shard.control;

import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.WriteLatencyMonitor;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.shard.PrimaryContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/** The services of a local primary that a change requires. */
record PrimaryEnvironment(
    PrimaryContext primary, SequenceStride stride, WriteLatencyMonitor latencyMonitor)
    implements ShardEnvironment {
  @Override
  public Connection openConnection() throws SQLException {
    return primary.agentLogin().openConnection();
  }

  @Override
  public long getFreeDiskBytes() {
    Path directory = primary.dataDirectory();
    return directory == null ? Long.MAX_VALUE : directory.toFile().getUsableSpace();
  }

  @Override
  public WriteLatencyMonitor getWriteLatencyMonitor() {
    return latencyMonitor;
  }

  @Override
  public void restrictSequence(Connection connection, String sequence) throws SQLException {
    stride.restrictSequence(connection, sequence);
    if (!primary.isExternal()) {
      TableDdl.grantSequence(connection, sequence);
    }
  }
}
