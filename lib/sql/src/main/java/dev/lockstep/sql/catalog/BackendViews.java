package dev.lockstep.sql.catalog;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.sql.query.RelationReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Renders {@code lockstep.activity} and {@code lockstep.locks} as constant queries. Every shard
 * evaluates pg_stat_activity or pg_locks with the privileges of the client's login.
 */
public final class BackendViews {
  /** {@code shardQuery} selects at least the {@code columns}, except shard_id. */
  private record View(String shardQuery, String columns) {}

  private static final Map<String, View> VIEWS =
      Map.of(
          "activity",
          new View(
              """
              SELECT *, CASE wait_event_type WHEN 'Lock' THEN pg_catalog.pg_blocking_pids(pid) ELSE '{}' END AS blocking_pids
              FROM pg_catalog.pg_stat_activity
              WHERE datname = pg_catalog.current_database() AND pid <> pg_catalog.pg_backend_pid()
                AND state <> 'idle'
              """,
              """
              pid int4, usename name, application_name text, state text, xact_start timestamptz,
              query_start timestamptz, state_change timestamptz, wait_event_type text, wait_event text,
              blocking_pids int4[], backend_xid xid, backend_xmin xid, backend_type text, query text
              """),
          "locks",
          new View(
              """
              SELECT l.*, relname FROM pg_catalog.pg_locks l
                LEFT JOIN pg_catalog.pg_database d ON d.oid = database
                LEFT JOIN pg_catalog.pg_class c ON c.oid = relation
              WHERE pid IS DISTINCT FROM pg_catalog.pg_backend_pid()
                AND (datname IS NULL OR datname = pg_catalog.current_database())
              """,
              """
              pid int4, locktype text, relname name, transactionid xid, classid oid, objid oid,
              mode text, granted bool, waitstart timestamptz
              """));

  private BackendViews() {}

  public static boolean isBackendView(RelationReference reference) {
    return Namespaces.STATE.equals(reference.name().schema())
        && VIEWS.containsKey(reference.name().name())
        && !reference.writeTarget();
  }

  /** Requires {@link #isBackendView}. */
  public static String buildQuery(RelationReference reference, CatalogContext context) {
    View view = requireNonNull(VIEWS.get(reference.name().name()));
    Map<Integer, String> queries = new HashMap<>();
    for (int shardId : context.listShardIds()) {
      queries.put(
          shardId,
          "SELECT pg_catalog.json_strip_nulls(pg_catalog.to_json(r)) FROM (SELECT %d AS shard_id, * FROM (%s) v) r"
              .formatted(shardId, view.shardQuery()));
    }
    return "SELECT * FROM pg_catalog.json_to_recordset(%s) AS backends (shard_id int4, %s)"
        .formatted(
            Sql.quoteLiteral("[" + String.join(",", context.queryShards(queries)) + "]"),
            view.columns());
  }
}
