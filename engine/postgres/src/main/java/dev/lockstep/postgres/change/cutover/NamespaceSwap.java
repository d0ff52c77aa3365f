package dev.lockstep.postgres.change.cutover;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Swaps a table that is alone in its namespace by renaming two namespaces. It does not wait for
 * readers, which finish on the retired tables.
 */
public final class NamespaceSwap implements SwapMethod {
  @Override
  public String getLockMode() {
    return "EXCLUSIVE";
  }

  /** The gate has already given write transactions their grace period. */
  @Override
  public Duration getBlockerGrace() {
    return Duration.ZERO;
  }

  @Override
  public void exchangeTables(Connection connection, TableLayout layout) throws SQLException {
    Jdbc.execute(
        connection,
        "ALTER SCHEMA %1$s RENAME TO %2$s; ALTER SCHEMA %3$s RENAME TO %1$s"
            .formatted(
                quoteIdentifier(layout.liveNamespace()),
                quoteIdentifier(layout.retiredNamespace()),
                quoteIdentifier(layout.shadowNamespace())));
  }
}
