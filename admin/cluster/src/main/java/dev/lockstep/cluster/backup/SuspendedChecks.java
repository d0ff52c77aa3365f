package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ShardConnections;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.definition.OperatorSchemas;
import dev.lockstep.postgres.definition.OverloadedBuiltins;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Removes the CHECK constraints of domains and unsharded tables from a load that has failed with
 * them. One can depend on the time, on a replaced function, or on a table that is loaded later.
 * Thread-safe.
 */
final class SuspendedChecks {
  /** A child's own constraint appears once it no longer inherits an equal one. */
  private static final String QUERY_CHECKS =
      """
      SELECT CASE contypid WHEN 0 THEN 'TABLE ' || conrelid::regclass ELSE 'DOMAIN ' || contypid::regtype END,
        conname, pg_get_constraintdef(c.oid), convalidated, obj_description(c.oid, 'pg_constraint')
      FROM pg_constraint c JOIN pg_namespace n ON n.oid = connamespace
      WHERE contype = 'c' AND coninhcount = 0 AND nspname !~ '^(pg_.*|information_schema|%s)$'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE deptype = 'e'
          AND (classid, objid) IN (('pg_class'::regclass, conrelid), ('pg_type'::regclass, contypid)))
      ORDER BY c.oid
      """
          .formatted(UnshardedObjects.INTERNAL_NAMESPACES);

  /**
   * A constraint, with names qualified for the search path {@code pg_catalog}.
   *
   * @param owner {@code TABLE} or {@code DOMAIN}, and the name
   */
  private record Check(
      String owner, String name, String definition, boolean validated, @Nullable String comment) {
    Check withoutComment() {
      return new Check(owner, name, definition, validated, null);
    }

    String formatAlter(String action) {
      return "ALTER %s %s CONSTRAINT %s".formatted(owner, action, Sql.quoteIdentifier(name));
    }

    List<String> buildAddStatements(OverloadedBuiltins builtins) {
      return List.of(
          formatAlter("ADD")
              + " "
              + builtins.qualifyCalls(definition)
              + (validated ? " NOT VALID" : ""),
          "COMMENT ON CONSTRAINT %s ON %s IS %s"
              .formatted(
                  Sql.quoteIdentifier(name),
                  owner.replaceFirst("^TABLE ", ""),
                  Sql.quoteLiteral(Objects.toString(comment, ""))));
    }
  }

  private final ClusterConnection cluster;
  private final Map<Check, List<Integer>> shardIdsByCheck = new LinkedHashMap<>();

  SuspendedChecks(ClusterConnection cluster) {
    this.cluster = cluster;
  }

  /** Drops the constraints that exist now; returns false if no call has found any. */
  synchronized boolean dropChecks() throws SQLException {
    for (int shardId : cluster.config().listMemberIds()) {
      try (Connection shard = openConnection(shardId)) {
        for (List<Check> checks = readChecks(shard);
            !checks.isEmpty();
            checks = readChecks(shard)) {
          for (Check check : checks) {
            VerbatimSql.executeAll(shard, List.of(check.formatAlter("DROP")));
            shardIdsByCheck.computeIfAbsent(check, _ -> new ArrayList<>()).add(shardId);
          }
        }
      }
    }
    return !shardIdsByCheck.isEmpty();
  }

  private static List<Check> readChecks(Connection shard) throws SQLException {
    return Jdbc.queryList(
        shard,
        QUERY_CHECKS,
        row ->
            new Check(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getBoolean(4),
                row.getString(5)));
  }

  /** Adds the dropped constraints, and returns a message for each that has become NOT VALID. */
  synchronized List<String> restoreChecks() throws SQLException {
    for (Map.Entry<Check, List<Integer>> entry : shardIdsByCheck.entrySet()) {
      for (int shardId : entry.getValue()) {
        try (Connection shard = openConnection(shardId)) {
          OverloadedBuiltins builtins = OverloadedBuiltins.readOverloads(shard, List.of());
          Jdbc.execute(
              shard,
              OperatorSchemas.SET_SEARCH_PATH.formatted(OperatorSchemas.readSearchPath(shard)));
          VerbatimSql.executeAll(shard, entry.getKey().buildAddStatements(builtins));
        }
      }
    }
    // Only shard 0 has the comments.
    Map<Check, List<Integer>> shardIdsByDefinition = new LinkedHashMap<>();
    shardIdsByCheck.forEach(
        (check, shardIds) ->
            shardIdsByDefinition
                .computeIfAbsent(check.withoutComment(), _ -> new ArrayList<>())
                .addAll(shardIds));
    List<String> differences = new ArrayList<>();
    for (Map.Entry<Check, List<Integer>> entry : shardIdsByDefinition.entrySet()) {
      Check check = entry.getKey();
      SQLException failure = check.validated() ? validateCheck(check, entry.getValue()) : null;
      if (failure != null) {
        differences.add(
            "constraint \"%s\" of %s is NOT VALID: %s"
                .formatted(check.name(), check.owner(), failure.getMessage()));
      }
    }
    return differences;
  }

  /** Validates {@code check} on all of {@code shardIds}, or on none and returns the error. */
  private @Nullable SQLException validateCheck(Check check, List<Integer> shardIds)
      throws SQLException {
    try (ShardConnections shards = new ShardConnections(cluster, shardIds)) {
      for (Connection shard : shards.getConnections()) {
        Jdbc.execute(shard, "SET search_path = pg_catalog, public; SET TimeZone = 'UTC'");
        shard.setAutoCommit(false);
        try {
          VerbatimSql.executeAll(shard, List.of(check.formatAlter("VALIDATE")));
        } catch (SQLException failure) {
          return failure;
        }
      }
      for (Connection shard : shards.getConnections()) {
        shard.commit();
      }
      return null;
    }
  }

  private Connection openConnection(int shardId) throws SQLException {
    return ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId));
  }
}
