package dev.lockstep.postgres.change;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.common.Json;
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

  /** Has the JSON object of {@link #selectExtraValues}, in the sessions of a change. */
  private static final String EXTRA_VALUES = "lockstep.extra_settings";

  /**
   * Applies a client's settings to {@code connection}, and returns the effective value of every
   * setting that matters. The output format of DateStyle is always ISO, which the driver requires.
   */
  public static SessionSettings resolveSettings(
      Connection connection, Map<String, String> clientSettings, String liveNamespace)
      throws SQLException {
    Map<String, String> requested = new HashMap<>();
    clientSettings.forEach((name, value) -> requested.put(name.toLowerCase(Locale.ROOT), value));
    Map<String, String> values = selectExtraValues(requested);
    requested.keySet().retainAll(NAMES);
    requested.putAll(values);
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
    effective.forEach(setting -> values.put(setting.getKey(), setting.getValue()));
    return new SessionSettings(Map.copyOf(values));
  }

  /**
   * Returns the settings that are recorded only if the client has set them. Only a superuser can
   * name a custom setting in a function's SET clause, and the abbreviations are read from a file at
   * each assignment.
   */
  private static Map<String, String> selectExtraValues(Map<String, String> settings) {
    Map<String, String> extraValues = new HashMap<>(settings);
    extraValues
        .keySet()
        .removeIf(name -> !isCustom(name) && !name.equals("timezone_abbreviations"));
    return extraValues;
  }

  private static boolean isCustom(String name) {
    return name.contains(".") && !name.toLowerCase(Locale.ROOT).startsWith("lockstep.");
  }

  /** Custom settings can hold secrets, so only DDL that calls a function on rows records them. */
  public static Map<String, String> omitCustomSettings(Map<String, String> clientSettings) {
    Map<String, String> remaining = new HashMap<>(clientSettings);
    remaining.keySet().removeIf(SessionSettings::isCustom);
    return remaining;
  }

  /** Returns those settings of the session that {@link #buildFunctionClauses} omits. */
  public static Map<String, String> readExtraValues(Connection connection) throws SQLException {
    return Jdbc.queryList(
            connection,
            "SELECT * FROM json_each_text(nullif(current_setting(?, true), '')::json)",
            row -> Map.entry(row.getString(1), row.getString(2)),
            EXTRA_VALUES)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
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
        + "SET quote_all_identifiers FROM CURRENT SET standard_conforming_strings = on";
  }

  /** Returns a statement that applies these settings for the rest of a session. */
  public String buildApplyStatement() {
    Map<String, String> applied = new HashMap<>(values);
    applied.put(EXTRA_VALUES, Json.toText(selectExtraValues(values)));
    return "SELECT pg_catalog.set_config('standard_conforming_strings', 'on', false)"
        + applied.entrySet().stream()
            .map(
                setting ->
                    ", pg_catalog.set_config(%s, %s, false)"
                        .formatted(
                            quoteLiteral(setting.getKey()), quoteLiteral(setting.getValue())))
            .collect(joining());
  }
}
