package dev.lockstep.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens connections to one shard's database as the agent's role. Thread-safe. */
@FunctionalInterface
public interface ConnectionSource {
  /** Opens a new connection in autocommit mode. The caller closes it. */
  Connection openConnection() throws SQLException;
}
