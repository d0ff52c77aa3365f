package dev.lockstep.postgres.change;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The session settings that affect the values which DDL computes. The plan records them, and the
 * copy, the verification and the triggers of every shard run under them.
 */
public record SessionSettings(Map<String, String> values) {
  private static final String DATE_STYLE = "datestyle";
  private static final String SEARCH_PATH = "search_path";
  private static final Pattern NON_ISO_STYLE = Pattern.compile("(?i)sql|postgres\\w*|german");
  private static final List<String> NAMES =
      List.of(
          "array_nulls",
          "bytea_output",
          DATE_STYLE,
          "default_text_search_config",
          "extra_float_digits",
          "intervalstyle",
          "lc_monetary",
          "lc_numeric",
          "lc_time",
          SEARCH_PATH,
          "timezone",
          "transform_null_equals",
          "xmlbinary",
          "xmloption");

  /**
   * Applies a client's settings to {@code connection}, and returns the effective value of every
   * setting that matters. The output format of DateStyle is always ISO, which the driver requires.
   */
  public static SessionSettings resolveSettings(
      Connection connection, Map<String, String> clientSettings, String liveNamespace)
      throws SQLException {
    Map<String, String> requested = new HashMap<>();
    clientSettings.forEach((name, value) -> requested.put(name.toLowerCase(Locale.ROOT), value));
    requested.keySet().retainAll(NAMES);
    // The driver starts each session in the JVM's time zone; gateway sessions start in UTC.
    requested.putIfAbsent("timezone", "UTC");
    requested.computeIfPresent(
        DATE_STYLE, (_, style) -> NON_ISO_STYLE.matcher(style).replaceAll("ISO"));
    String clientPath = requested.getOrDefault(SEARCH_PATH, "public");
    // pg_temp is last, so that a client's temporary objects cannot mask names in a trigger.
    requested.put(
        SEARCH_PATH,
        (clientPath.isBlank() ? "" : clientPath + ", ")
            + quoteIdentifier(liveNamespace)
            + ", pg_temp");
    Jdbc.execute(connection, new SessionSettings(requested).buildApplyStatement());
    List<Map.Entry<String, String>> effective =
        Jdbc.queryList(
            connection,
            "SELECT name, pg_catalog.current_setting(name) FROM"
                + " pg_catalog.unnest(?::pg_catalog.text[]) name",
            row -> Map.entry(row.getString(1), row.getString(2)),
            (Object) NAMES.toArray(String[]::new));
    return new SessionSettings(
        effective.stream()
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Returns whether {@code clientSettings} select a date output format other than ISO. */
  public static boolean hasNonIsoDateStyle(Map<String, String> clientSettings) {
    return clientSettings.entrySet().stream()
        .anyMatch(
            setting ->
                setting.getKey().equalsIgnoreCase(DATE_STYLE)
                    && NON_ISO_STYLE.matcher(setting.getValue()).find());
  }

  /**
   * Returns the clauses that make a function run under the settings of the session that creates it.
   */
  public static String buildFunctionClauses() {
    return NAMES.stream().map(name -> "SET " + name + " FROM CURRENT ").collect(joining())
        + "SET standard_conforming_strings = on";
  }

  /** Returns a statement that applies these settings for the rest of a session. */
  public String buildApplyStatement() {
    return "SELECT pg_catalog.set_config('standard_conforming_strings', 'on', false)"
        + values.entrySet().stream()
            .map(
                setting ->
                    ", pg_catalog.set_config(%s, %s, false)"
                        .formatted(
                            quoteLiteral(setting.getKey()), quoteLiteral(setting.getValue())))
            .collect(joining());
  }
}
