package dev.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.SessionStateCheck;
import dev.lockstep.wire.PostgresException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lets PostgreSQL validate and normalize setting values, and caches its answers. Thread-safe. */
public final class SettingValidator {
  private static final int MAX_SETTING_COUNT = 64;
  private static final int MAX_SETTING_LENGTH = 4096;

  /** The settings on which the gateway's lexer, durability or pooling depend. */
  private static final Map<String, String> FIXED_VALUES =
      Map.of(
          "client_encoding",
          "UTF8",
          "standard_conforming_strings",
          "on",
          "synchronous_commit",
          "on",
          "idle_session_timeout",
          "0");

  /** SQL_ASCII requests no conversion, which for a UTF8 database is the same. */
  private static final Pattern UTF8_NAME = Pattern.compile("(?i)'?(utf[-_]?8|unicode|sql_ascii)'?");

  private record Assignment(String name, String value, @Nullable String previousValue) {}

  private final Cache<Assignment, String> normalizedValues =
      Caffeine.newBuilder().maximumSize(1000).build();
  private volatile @Nullable String serverVersion;

  public static boolean isUtf8(String encoding) {
    return UTF8_NAME.matcher(encoding).matches();
  }

  /** Returns {@code value} as SHOW prints it, or null if it is the only permitted value. */
  public @Nullable String normalizeValue(Session session, String name, String value) {
    if (name.equals("seed")) {
      throw SessionStateCheck.createSeedRefusal();
    }
    Map<String, String> current = session.getSettings();
    if (name.length() + value.length() > MAX_SETTING_LENGTH
        || (current.size() >= MAX_SETTING_COUNT && !current.containsKey(name))) {
      throw new PostgresException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session is limited to %d settings of %d characters"
              .formatted(MAX_SETTING_COUNT, MAX_SETTING_LENGTH));
    }
    String normalized =
        name.equals("client_encoding")
            ? (isUtf8(value) ? "UTF8" : value)
            : queryValue(session, new Assignment(name, value, current.get(name)));
    String fixedValue = FIXED_VALUES.get(name);
    if (fixedValue != null && !fixedValue.equals(normalized)) {
      throw SqlException.createUnsupported(
          "%s = %s is not supported".formatted(name, value),
          "Use %s = %s.".formatted(name, fixedValue));
    }
    return fixedValue == null ? normalized : null;
  }

  private String queryValue(Session session, Assignment assignment) {
    String normalized = normalizedValues.getIfPresent(assignment);
    if (normalized == null) {
      List<Parameter> parameters =
          List.of(Parameter.ofText(assignment.name()), Parameter.ofText(assignment.value()));
      normalized =
          requireNonNull(
              session
                  .evaluateQuery("SELECT pg_catalog.set_config($1, $2, true)", parameters, false)
                  .getFirst());
      normalizedValues.put(assignment, normalized);
    }
    return normalized;
  }

  public int getServerMajorVersion(Session session) {
    return Integer.parseInt(getServerVersion(session).split("\\D", 2)[0]);
  }

  public String getServerVersion(Session session) {
    String version = serverVersion;
    if (version == null) {
      version =
          requireNonNull(session.evaluateQuery("SHOW server_version", List.of(), false).getFirst());
      serverVersion = version;
    }
    return version;
  }
}
