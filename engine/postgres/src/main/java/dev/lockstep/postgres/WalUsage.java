package dev.lockstep.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** Measures a server's WAL directory through SQL. */
public final class WalUsage {
  private WalUsage() {}

  /** Returns the size of all segments, recycled ones included, or 0 without pg_monitor. */
  public static long readAllocatedBytes(Connection connection) throws SQLException {
    boolean permitted =
        Jdbc.queryOne(
            connection,
            "SELECT has_function_privilege('pg_ls_waldir()', 'EXECUTE')",
            row -> row.getBoolean(1));
    return permitted
        ? Jdbc.queryOne(connection, "SELECT sum(size) FROM pg_ls_waldir()", row -> row.getLong(1))
        : 0;
  }
}
