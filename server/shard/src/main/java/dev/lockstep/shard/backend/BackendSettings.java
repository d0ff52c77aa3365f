package dev.lockstep.shard.backend;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.Sql;
import dev.lockstep.sql.SearchPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tracks the settings of one PostgreSQL connection and builds the SQL that changes them. */
final class BackendSettings {
  private static final String SEARCH_PATH = "search_path";
  private static final String DEFAULT_SEARCH_PATH = "\"$user\", public";

  /** The settings that determine the values of constants in a cached statement or plan. */
  private static final List<String> PARSE_SETTINGS =
      List.of(
          "array_nulls",
          "bytea_output",
          "datestyle",
          "extra_float_digits",
          "intervalstyle",
          "lc_monetary",
          "timezone",
          "timezone_abbreviations",
          "transform_null_equals",
          "xmloption");

  private String parseContext = "";

  /** Maps each name to the SQL text of its value. */
  private Map<String, String> appliedValues = Map.of();

  private final Set<String> modifiedNames = new HashSet<>();
  private @Nullable Map<String, String> clientSettings;
  private List<String> namespaces = List.of();
  private boolean rolledBack;

  /** Makes the next update assign the search path again. */
  void invalidateSearchPath() {
    clientSettings = null;
    appliedValues = new HashMap<>(appliedValues);
    appliedValues.remove(SEARCH_PATH);
  }

  /** Returns the SET statements that establish the given state; empty if it is in effect. */
  String buildUpdateScript(Map<String, String> newSettings, List<String> newNamespaces) {
    if (!rolledBack && newSettings.equals(clientSettings) && newNamespaces.equals(namespaces)) {
      return "";
    }
    Map<String, String> values = new HashMap<>();
    newSettings.forEach((name, value) -> values.put(name, Sql.quoteLiteral(value)));
    values.remove(ClientLogin.SETTING_NAME);
    values.put(
        SEARCH_PATH,
        formatSearchPath(
            newSettings.getOrDefault(SEARCH_PATH, DEFAULT_SEARCH_PATH), newNamespaces));
    // Only a WARNING reports a commit that has not replicated. The gateway filters the others.
    values.replace("client_min_messages", "'error'", "'warning'");
    parseContext =
        PARSE_SETTINGS.stream()
            .filter(values::containsKey)
            .map(name -> name + values.get(name))
            .collect(Collectors.joining());
    Set<String> names = new HashSet<>(appliedValues.keySet());
    names.addAll(values.keySet());
    names.removeIf(name -> Objects.equals(values.get(name), appliedValues.get(name)));
    modifiedNames.addAll(names);
    appliedValues = values;
    clientSettings = newSettings;
    namespaces = newNamespaces;
    String script = formatAssignments(rolledBack ? modifiedNames : names);
    rolledBack = false;
    return script;
  }

  /** Returns a value that is equal for settings under which PostgreSQL reads constants equally. */
  String getParseContext() {
    return parseContext;
  }

  /** Returns whether the setting {@code name} can differ from its default. */
  boolean mayBeSet(String name) {
    return appliedValues.containsKey(name) || (rolledBack && modifiedNames.contains(name));
  }

  /** Records a rollback, which may have reverted any setting modified since the last reset. */
  void recordRollback() {
    rolledBack = !modifiedNames.isEmpty();
  }

  /** Returns the statements that restore the tracked state after RESET ALL. */
  String buildRestoreScript() {
    modifiedNames.clear();
    rolledBack = false;
    return formatAssignments(appliedValues.keySet());
  }

  private String formatAssignments(Set<String> names) {
    return names.stream()
        .map(
            name ->
                "SET "
                    + Sql.quoteIdentifier(name)
                    + " TO "
                    + appliedValues.getOrDefault(name, "DEFAULT")
                    + ";")
        .collect(Collectors.joining());
  }

  /** Clients see managed tables in schema public, so their namespaces follow it in the path. */
  private static String formatSearchPath(String clientPath, List<String> namespaces) {
    List<String> schemas = new ArrayList<>();
    for (String schema : SearchPath.parseSchemas(clientPath)) {
      schemas.add(schema);
      schemas.addAll(schema.equals("public") ? namespaces : List.of());
    }
    return schemas.isEmpty()
        ? "''"
        : schemas.stream().map(Sql::quoteLiteral).collect(Collectors.joining(","));
  }
}
