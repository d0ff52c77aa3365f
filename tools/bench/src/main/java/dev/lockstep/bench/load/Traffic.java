package dev.lockstep.bench.load;

import java.sql.SQLException;

/** Running client traffic, on this host or on others. */
public interface Traffic extends AutoCloseable {
  /** Stops scheduling, and returns the record once the operations that were due have ended. */
  TrafficRecord stopTraffic() throws SQLException, InterruptedException;

  @Override
  void close() throws SQLException;
}
