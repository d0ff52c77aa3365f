package dev.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.wire.link.LinkProtocol;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The settings of a client session at one point of a transaction. Immutable. */
public final class SessionSettings {
  public static final String DEFAULT_SEARCH_PATH = "\"$user\", public";

  /** The settings under which a write can share a transaction with writes of other sessions. */
  private static final Set<String> BATCH_SETTINGS =
      Set.of(
          ClientLogin.SETTING_NAME,
          "timezone",
          "datestyle",
          "intervalstyle",
          "extra_float_digits",
          "search_path",
          "bytea_output",
          "client_min_messages");

  /** The settings, besides custom ones, that affect the values which DDL computes. */
  private static final Set<String> DDL_SETTINGS =
      Set.of(
          "array_nulls",
          "bytea_output",
          "datestyle",
          "default_text_search_config",
          "extra_float_digits",
          "intervalstyle",
          "lc_monetary",
          "lc_numeric",
          "lc_time",
          "timezone",
          "timezone_abbreviations",
          "transform_null_equals",
          "xmlbinary",
          "xmloption");

  /** Disabled or at least one second, which is longer than a statement in a batch can run. */
  private static final Pattern LONG_TIMEOUT = Pattern.compile("0|\\d+(s|min|h|d)|\\d{4,}ms");

  private final Map<String, String> startupValues;
  private final Map<String, String> sessionValues;
  private final Map<String, String> values;
  private final @Nullable Map<String, String> batchValues;

  /** {@code startupValues} are the values to which RESET returns. */
  public SessionSettings(Map<String, String> startupValues) {
    this(startupValues, startupValues, startupValues);
  }

  private SessionSettings(
      Map<String, String> startupValues,
      Map<String, String> sessionValues,
      Map<String, String> values) {
    this.startupValues = Map.copyOf(startupValues);
    this.sessionValues = Map.copyOf(sessionValues);
    this.values = Map.copyOf(values);
    Map<String, String> relevant = new HashMap<>(values);
    relevant.remove("application_name");
    relevant.remove(ClientLogin.SETTING_NAME, ClientLogin.APPLICATION.getName());
    relevant.remove("default_transaction_isolation", "read committed");
    relevant.remove("default_transaction_read_only", "off");
    relevant
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().endsWith("_timeout")
                    && LONG_TIMEOUT.matcher(entry.getValue()).matches());
    this.batchValues =
        BATCH_SETTINGS.containsAll(relevant.keySet())
                && !ClientLogin.READER.getName().equals(values.get(ClientLogin.SETTING_NAME))
            ? Map.copyOf(relevant)
            : null;
  }

  /** Returns the values in effect that the client has set, by lower-case name. */
  public Map<String, String> getValues() {
    return values;
  }

  String getDefaultIsolationLevel() {
    return values.getOrDefault("default_transaction_isolation", "read committed");
  }

  /** Returns idle_in_transaction_session_timeout; zero if it is disabled. */
  public Duration getIdleTransactionTimeout() {
    return getTimeout("idle_in_transaction_session_timeout");
  }

  /** Returns the timeout setting {@code name}; zero if it is disabled. */
  public Duration getTimeout(String name) {
    String value = values.get(name);
    if (value == null) {
      return Duration.ZERO;
    }
    int digitCount = (int) value.chars().takeWhile(Character::isDigit).count();
    ChronoUnit unit =
        switch (value.substring(digitCount)) {
          case "s" -> ChronoUnit.SECONDS;
          case "min" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          case "d" -> ChronoUnit.DAYS;
          default -> ChronoUnit.MILLIS;
        };
    return Duration.of(Long.parseLong(value.substring(0, digitCount)), unit);
  }

  boolean isReadOnlyByDefault() {
    return "on".equals(values.get("default_transaction_read_only"));
  }

  /** Shards send warnings under any client_min_messages, because their agents depend on them. */
  public boolean isNoticeSuppressed(@Nullable String severity) {
    return "WARNING".equals(severity) && "error".equals(values.get("client_min_messages"));
  }

  /** Returns the values for a batched write, or null if a setting requires a separate session. */
  public @Nullable Map<String, String> getBatchValues() {
    return batchValues;
  }

  /** Like {@link #getBatchValues}, for a write whose triggers the shard must check. */
  public Map<String, String> getTriggerBatchValues() {
    return Map.copyOf(
        replaceValue(requireNonNull(batchValues), LinkProtocol.TRIGGER_CHECK_SETTING, "on"));
  }

  /** Returns the values that determine the meaning of constants, casts and calls in DDL. */
  public Map<String, String> getDdlValues() {
    Map<String, String> ddlValues = new TreeMap<>(values);
    ddlValues.keySet().removeIf(name -> !DDL_SETTINGS.contains(name) && !name.contains("."));
    ddlValues.putIfAbsent("timezone", "UTC");
    return ddlValues;
  }

  public boolean hasSameDdlValues(SessionSettings other) {
    return values.equals(other.values) || getDdlValues().equals(other.getDdlValues());
  }

  /** Applies SET, or RESET if {@code value} is null. */
  public SessionSettings withValue(String name, @Nullable String value, boolean local) {
    String newValue = value == null ? startupValues.get(name) : value;
    return new SessionSettings(
        startupValues,
        local ? sessionValues : replaceValue(sessionValues, name, newValue),
        replaceValue(values, name, newValue));
  }

  public SessionSettings withStartupValues() {
    return new SessionSettings(startupValues);
  }

  SessionSettings withoutLocalValues() {
    return values.equals(sessionValues)
        ? this
        : new SessionSettings(startupValues, sessionValues, sessionValues);
  }

  private static Map<String, String> replaceValue(
      Map<String, String> original, String name, @Nullable String value) {
    Map<String, String> copy = new HashMap<>(original);
    copy.compute(name, (_, _) -> value);
    return copy;
  }
}
