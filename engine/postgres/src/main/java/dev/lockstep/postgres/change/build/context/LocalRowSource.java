package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.Throttle;
import java.sql.SQLException;

/** Reads from the shard's own primary. Each read is a task of the throttle. */
public record LocalRowSource(ChangeConnections connections, Throttle throttle)
    implements RowSource {
  /** More readers of one table would turn the kernel's read-ahead into random reads. */
  private static final int MAX_READER_COUNT = 4;

  @Override
  public ChangeConnections getPrimary() {
    return connections;
  }

  @Override
  public int getReaderCount() {
    return Math.min(MAX_READER_COUNT, throttle.getMaxWorkerCount());
  }

  @Override
  public <T> T callRead(Read<T> read) throws SQLException, InterruptedException {
    return throttle.runTask(
        1, _ -> connections.callWithConnection(connection -> read.call(connection, false)));
  }
}
