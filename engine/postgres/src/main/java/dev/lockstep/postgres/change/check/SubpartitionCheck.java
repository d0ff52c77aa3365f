package dev.lockstep.postgres.change.check;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.definition.PartitionKeys;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Has PostgreSQL apply its rules for a partitioned partition, which no shard has: every unique key
 * includes its key column, and that column can be neither converted nor dropped.
 */
public final class SubpartitionCheck {
  private static final String PROBE_NAME = "lockstep_subpartitioned";

  private SubpartitionCheck() {}

  /** Returns the key, or throws unless a partition of the table can have it. */
  public static PartitionKey checkKey(
      ConnectionSource source, TableLayout layout, PartitionMethod method, String column)
      throws SQLException {
    try (Connection connection = source.openConnection();
        ScratchTable scratch = ScratchTable.createTable(connection, layout, List.of())) {
      return PartitionKeys.readKey(connection, createProbe(scratch, method, column));
    }
  }

  /** Returns {@code plan} marked as checked, or throws unless it preserves {@code key}. */
  public static ChangePlan checkPlan(
      ConnectionSource source, TableLayout layout, ChangePlan plan, PartitionKey key)
      throws SQLException {
    try (Connection connection = source.openConnection()) {
      Jdbc.execute(
          connection,
          ClientSearchPath.confineSettings(new SessionSettings(plan.settings()), layout)
              .buildApplyStatement());
      try (ScratchTable scratch = ScratchTable.createTable(connection, layout, List.of())) {
        String probe = createProbe(scratch, key.method(), key.column());
        scratch.applyPlan(plan);
        if (!PartitionKeys.readKey(connection, probe).equals(key)) {
          throw SqlFailures.createRefusal(
              "partition key column \"%s\" cannot be renamed: statements are routed by it"
                  .formatted(key.column()));
        }
      }
    }
    return plan.withSubpartitionKey(key);
  }

  private static String createProbe(ScratchTable scratch, PartitionMethod method, String column)
      throws SQLException {
    String probe = scratch.layout().qualifyShadow(PROBE_NAME);
    Jdbc.execute(
        scratch.connection(),
        "CREATE TABLE %s PARTITION OF %s DEFAULT PARTITION BY %s (%s)"
            .formatted(
                probe, scratch.layout().getShadowTable(), method, Sql.quoteIdentifier(column)));
    return probe;
  }
}
