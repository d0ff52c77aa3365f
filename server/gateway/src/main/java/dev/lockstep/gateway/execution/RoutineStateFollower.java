package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes the local settings and session-level advisory locks that routines have left on one shard's
 * connection the client's own.
 */
record RoutineStateFollower(Session session, ShardSession shardSession) {
  /**
   * PostgreSQL does not list custom settings, so the names come from the statement, $1, and from
   * all routines. The excluded ones differ between the client and a shard by design. A row without
   * a name reports an advisory lock, whose level pg_locks does not show. Deparsing a SQL-standard
   * body locks its tables, so only those that call set_config are deparsed.
   */
  private static final String QUERY_STATE =
      """
      WITH call(name, pattern) AS MATERIALIZED (
        SELECT proname, ':funcid ' || oid || ' ' FROM pg_catalog.pg_proc WHERE proname IN ('set_config',
          'pg_advisory_lock', 'pg_advisory_lock_shared', 'pg_try_advisory_lock', 'pg_try_advisory_lock_shared')
      ), code(text) AS MATERIALIZED (
        SELECT $1::text
        UNION ALL
        SELECT prosrc FROM pg_catalog.pg_proc WHERE oid >= 16384 AND prosrc ~* 'set_config|set\\s+local|advisory_lock'
        UNION ALL
        SELECT CASE name WHEN 'set_config' THEN pg_get_function_sqlbody(oid) ELSE name::text END
        FROM pg_catalog.pg_proc, call WHERE oid >= 16384 AND strpos(prosqlbody::text, pattern) > 0
      ), setting(name) AS (
        SELECT DISTINCT regexp_replace(lower(captures[1]), '[\\s"]', '', 'g') FROM code, regexp_matches(text,
          '(?:\\mset_config\\s*\\(\\s*''+|\\mset\\s+local\\s+)(time\\s+zone|[\\w."]+)', 'gi') captures
      )
      SELECT name, current_setting(name, true) FROM setting
      WHERE name !~ '^(role|seed|search_path|client_\\w+|session_\\w+|transaction_\\w+|synchronous_commit|lockstep\\..*)$'
        AND (name ~ '\\.' OR name IN (SELECT lower(name) FROM pg_catalog.pg_settings WHERE source = 'session'))
      UNION ALL
      SELECT NULL, NULL WHERE CASE WHEN EXISTS (SELECT FROM code WHERE text ~* 'advisory_lock') THEN EXISTS (
        SELECT FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory') END
      """;

  /** Must follow the statement {@code sql}. Does nothing if that has committed already. */
  void adoptState(String sql) {
    if (!session.getTransaction().getParticipants().hasBegun(shardSession.getShardId())) {
      return;
    }
    Response response =
        shardSession.executeStatement(
            BoundStatement.ofSql(QUERY_STATE, List.of(Parameter.ofText(sql)), Formats.TEXT));
    Map<String, String> changedValues = new HashMap<>();
    boolean holdsLock = false;
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      String name = DataRows.decodeText(row, 0);
      String value = DataRows.decodeText(row, 1);
      if (name == null) {
        holdsLock = true;
      } else if (value != null && !value.equals(session.getSettings().getOrDefault(name, ""))) {
        changedValues.put(name, value);
      }
    }
    if (holdsLock && shardSession.getShardId() == Session.HOME_SHARD_ID) {
      session.pinShardSession(shardSession);
    }
    if (!changedValues.isEmpty() && !session.getTransaction().isSingleStatement()) {
      changedValues.forEach((name, value) -> session.assignSetting(name, value, true));
      // The agent applies differences, so it must know the values before the client restores one.
      shardSession.executeSql("").awaitCompletion();
    }
  }
}
