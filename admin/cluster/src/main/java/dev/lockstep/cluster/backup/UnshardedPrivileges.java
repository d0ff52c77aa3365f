package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.table.ClientPrivileges;
import dev.lockstep.postgres.table.RoutineFlags;
import dev.lockstep.postgres.table.SharedObjects;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Saves and restores the clients' privileges on the {@link UnshardedObjects}. pg_dump's statements
 * would not revoke what the target's default privileges grant to each restored object.
 */
final class UnshardedPrivileges {
  private static final String QUERY_TRIGGER_FUNCTIONS =
      """
      SELECT format('EXECUTE FUNCTION %s.%I(', pronamespace::regnamespace, proname),
        format('GRANT EXECUTE ON FUNCTION %s.%I() TO application', pronamespace::regnamespace, proname)
      FROM pg_catalog.pg_proc WHERE prorettype = 'trigger'::regtype AND proowner = to_regrole('lockstep_library')
        AND NOT has_function_privilege('application', oid, 'EXECUTE')
      """;

  private static final String QUERY_TRIGGER_REVOCATIONS =
      """
      SELECT format('REVOKE EXECUTE ON FUNCTION %s.%I() FROM application', pronamespace::regnamespace, proname)
      FROM pg_catalog.pg_proc, aclexplode(nullif(proacl, '{}'))
      WHERE prorettype = 'trigger'::regtype AND proowner = to_regrole('lockstep_library')
        AND grantor = to_regrole('lockstep_routine') AND grantee = to_regrole('application')
      """;

  private UnshardedPrivileges() {}

  /** Grants the functions of extensions that the triggers of {@code script} require. */
  static void grantTriggerFunctions(SqlEndpoint gateway, String script) throws IOException {
    List<String> statements;
    try (Connection connection = gateway.openConnection()) {
      statements =
          Jdbc.queryList(
                  connection,
                  QUERY_TRIGGER_FUNCTIONS,
                  row -> Map.entry(row.getString(1), row.getString(2)))
              .stream()
              .filter(function -> script.contains(function.getKey()))
              .map(Map.Entry::getValue)
              .toList();
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
    executeStatements(gateway, statements);
  }

  /** Undoes {@link #grantTriggerFunctions}. The backup's own grants follow. */
  static void revokeTriggerFunctions(SqlEndpoint gateway) throws IOException {
    try (Connection connection = gateway.openConnection()) {
      executeStatements(
          gateway, Jdbc.queryList(connection, QUERY_TRIGGER_REVOCATIONS, row -> row.getString(1)));
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
  }

  /** Sets the flags of all shards to {@code flags}, or infers them on shard 0 if there are none. */
  static void restoreRoutineFlags(ClusterConnection cluster, List<RoutineFlags.Flag> flags)
      throws IOException {
    try (Connection home = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(0))) {
      if (flags.isEmpty()) {
        Jdbc.runInTransaction(home, RoutineFlags::inferFlags);
      }
      List<RoutineFlags.Flag> homeFlags =
          flags.isEmpty() ? RoutineFlags.readFlags(home).orElseThrow() : flags;
      for (int shardId : cluster.config().listMemberIds()) {
        try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId))) {
          Jdbc.runInTransaction(
              shard, transaction -> RoutineFlags.replaceFlags(transaction, homeFlags));
        }
      }
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
  }

  /**
   * Returns the statements that reproduce the roles and privileges in the snapshot of {@code
   * shard}.
   */
  static List<String> readStatements(Connection shard) throws SQLException {
    List<String> statements = new ArrayList<>(SharedObjects.readRoleStatements(shard));
    statements.addAll(ClientPrivileges.readStatements(shard));
    return statements;
  }

  static void executeStatements(SqlEndpoint gateway, List<String> statements) throws IOException {
    try (Connection connection = gateway.openConnection()) {
      connection.setAutoCommit(false);
      for (String statement : NewerKeywords.quoteNames(statements)) {
        Jdbc.execute(connection, statement);
      }
      connection.commit();
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
  }

  private static IOException createRestoreFailure(SQLException failure) {
    return new IOException(
        "privileges were not restored; repeat the restore on an empty cluster: "
            + failure.getMessage(),
        failure);
  }
}
