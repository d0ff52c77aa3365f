package dev.lockstep.gateway.execution;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SearchPath;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes the local settings and session-level advisory locks that routines have left on one shard's
 * connection the client's own.
 */
record RoutineStateFollower(Session session, ShardSession shardSession) {
  private static final String SEARCH_PATH = "search_path";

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
          '(?:\\mset_config\\s*\\((?:\\s|--[^\\n]*\\n|/\\*[^*]*\\*/)*(?:e?''+|\\$\\w*\\$)|\\mset\\s+local\\s+)(time\\s+zone|[\\w."]+)', 'gi') captures
      )
      SELECT name, current_setting(name, true) FROM setting
      WHERE name !~ '^(role|seed|client_\\w+|session_\\w+|transaction_\\w+|synchronous_commit|lockstep\\..*)$'
        AND (name ~ '\\.' OR name IN (SELECT lower(name) FROM pg_catalog.pg_settings WHERE source = 'session'))
      UNION ALL
      SELECT NULL, NULL WHERE CASE WHEN EXISTS (SELECT FROM code WHERE text ~* 'advisory_lock') THEN EXISTS (
        SELECT FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory') END
      """;

  /** Returns the client's form of {@code shardPath}, or empty if no routine has changed it. */
  private Optional<String> findChangedPath(String shardPath) {
    List<String> schemas = listClientSchemas(shardPath);
    String clientPath =
        session.getSettings().getOrDefault(SEARCH_PATH, SessionSettings.DEFAULT_SEARCH_PATH);
    if (schemas.equals(listClientSchemas(clientPath)) && !lacksNamespaces(shardPath)) {
      return Optional.empty();
    }
    return Optional.of(
        schemas.equals(SearchPath.parseSchemas(shardPath))
            ? shardPath
            : Sql.joinIdentifiers(schemas));
  }

  private boolean lacksNamespaces(String shardPath) {
    List<String> schemas = SearchPath.parseSchemas(shardPath);
    return schemas.contains("public")
        && schemas.stream().noneMatch(NameResolver::isInternalNamespace)
        && session.getServices().statements().getRouter().getCatalog().tables().stream()
            .anyMatch(table -> !table.isAdopted());
  }

  /** Omits the namespaces of the sharded tables, which the agent inserts after public. */
  private List<String> listClientSchemas(String path) {
    List<Table> tables = session.getServices().statements().getRouter().getCatalog().tables();
    List<String> schemas = new ArrayList<>();
    for (String schema : SearchPath.parseSchemas(path)) {
      if (schemas.isEmpty()
          || !schemas.getLast().equals("public")
          || !(NameResolver.isInternalNamespace(schema)
              || tables.stream().anyMatch(table -> table.getNamespace().equals(schema)))) {
        schemas.add(schema);
      }
    }
    return schemas;
  }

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
      } else if (name.equals(SEARCH_PATH) && value != null) {
        findChangedPath(value).ifPresent(path -> changedValues.put(name, path));
      } else if (value != null && !value.equals(session.getSettings().getOrDefault(name, ""))) {
        changedValues.put(name, value);
      }
    }
    if (holdsLock && shardSession.getShardId() == Session.HOME_SHARD_ID) {
      session.getTransaction().getParticipants().pinProvisionally(shardSession);
    }
    if (!changedValues.isEmpty() && !session.getTransaction().isSingleStatement()) {
      if (changedValues.containsKey(SEARCH_PATH)) {
        // The agent inserts the namespaces only into a changed path.
        session.assignSetting(SEARCH_PATH, "pg_catalog", true);
        shardSession.executeSql("").awaitCompletion();
      }
      changedValues.forEach((name, value) -> session.assignSetting(name, value, true));
      // The agent applies differences, so it must know the values before the client restores one.
      shardSession.executeSql("").awaitCompletion();
    }
  }
}
