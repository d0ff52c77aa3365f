package dev.lockstep.gateway.frontend;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The content of a StartupMessage.
 *
 * @param settings by lower-case name, including those of the {@code options} parameter
 * @param protocolOptions the requested protocol extensions, none of which is supported
 */
record StartupRequest(String login, Map<String, String> settings, List<String> protocolOptions) {
  private static final String DATABASE_NAME = "lockstep";
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|[^\\s\\\\])*+)\\s*");

  static StartupRequest decode(PayloadReader payload) {
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = payload.readString(); !name.isEmpty(); name = payload.readString()) {
      String value = payload.readString();
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else {
        parameters.put(name.toLowerCase(Locale.ROOT), value);
      }
    }
    String login = parameters.remove("user");
    String database = parameters.remove("database");
    if (login == null) {
      throw new PostgresException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "no PostgreSQL user name specified in startup packet");
    } else if (!DATABASE_NAME.equals(database)) {
      throw new SqlException(
          "3D000",
          "database \"%s\" does not exist".formatted(database == null ? login : database),
          "Connect to database \"" + DATABASE_NAME + "\".");
    }
    Map<String, String> settings =
        parseOptions(Objects.requireNonNullElse(parameters.remove("options"), "").strip());
    settings.putAll(parameters);
    return new StartupRequest(login, settings, protocolOptions);
  }

  private static Map<String, String> parseOptions(String options) {
    Map<String, String> settings = new LinkedHashMap<>();
    int end = 0;
    for (Matcher option = OPTION.matcher(options); option.find(); end = option.end()) {
      settings.put(
          option.group(1).replace('-', '_').toLowerCase(Locale.ROOT),
          option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    if (end < options.length()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "invalid command-line argument for server process: " + options.substring(end),
          "Use -c name=value.");
    }
    return settings;
  }
}
