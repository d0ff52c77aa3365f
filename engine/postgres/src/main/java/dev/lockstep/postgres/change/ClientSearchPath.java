package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * Confines the client's search_path to the client's own SQL. On an adopted server any role may be
 * able to create functions in the schemas on that path, and could overload a name in the agent's
 * queries. The sessions of a change therefore run under {@value #CATALOG_PATH}, which also makes
 * PostgreSQL qualify every other name that it deparses. Stateless.
 */
public final class ClientSearchPath {
  public static final String CATALOG_PATH = "pg_catalog, pg_temp";

  /** Has the client's path in the sessions of a change. */
  public static final String SAVED_SETTING = "lockstep.client_search_path";

  /** An SQL condition that {@link #callWithPath} has applied the client's path. */
  public static final String IS_ACTIVE =
      "pg_catalog.current_setting('search_path') OPERATOR(pg_catalog.=) pg_catalog.current_setting('%s', true)"
          .formatted(SAVED_SETTING);

  private ClientSearchPath() {}

  /**
   * Returns the settings for the agent's sessions in a change with the client's {@code settings}.
   */
  public static SessionSettings confineSettings(SessionSettings settings, TableLayout layout) {
    if (!layout.sharesNamespace()) {
      return settings;
    }
    Map<String, String> values = new HashMap<>(settings.values());
    values.put(SAVED_SETTING, values.getOrDefault("search_path", CATALOG_PATH));
    values.put("search_path", CATALOG_PATH);
    return new SessionSettings(values);
  }

  /** Runs {@code body} under the client's path, in the caller's transaction. */
  public static <T> T callWithPath(
      Connection connection, TableLayout layout, Jdbc.TransactionBody<T> body) throws SQLException {
    if (!layout.sharesNamespace()) {
      return body.call(connection);
    }
    Jdbc.execute(
        connection,
        "SELECT set_config('search_path', current_setting('" + SAVED_SETTING + "'), true)");
    T result = body.call(connection);
    Jdbc.execute(connection, "SET LOCAL search_path = " + CATALOG_PATH);
    return result;
  }

  /** Executes {@code script} under the client's path, in the caller's transaction. */
  public static void executeScript(Connection connection, TableLayout layout, String script)
      throws SQLException {
    callWithPath(
        connection,
        layout,
        _ -> {
          Jdbc.execute(connection, script);
          return true;
        });
  }
}
