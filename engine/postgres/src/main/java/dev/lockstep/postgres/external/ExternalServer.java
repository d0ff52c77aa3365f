package dev.lockstep.postgres.external;

import static dev.lockstep.postgres.server.PostgresLogin.encodeComponent;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.OptionalField;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.AgentSessionSettings;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.server.PostgresLogin;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One shard's PostgreSQL that Lockstep neither runs nor replicates.
 *
 * @param candidates the agent's login at each host that can become the primary
 * @param applicationUser the role of the application login, and by default of the operator login
 * @param diskCapacityBytes the declared space for its databases and WAL, or 0
 * @param otherRoles the roles of the operator and reader logins, where the URL names them
 */
public record ExternalServer(
    List<PostgresLogin> candidates,
    String applicationUser,
    String applicationPassword,
    @OptionalField long diskCapacityBytes,
    @OptionalField Map<ClientLogin, Role> otherRoles) {
  /** The name and password of a role. */
  public record Role(String user, String password) {
    @Override
    public String toString() {
      return user;
    }
  }

  private static final Pattern SIZE = Pattern.compile("(?i)([1-9][0-9]{0,5})([MGT])i?B");
  private static final int DEFAULT_PORT = 5432;
  private static final Pattern URL =
      Pattern.compile("postgres(?:ql)?://([^:@/]+)(?::([^@/]*))?@([^/@]+)/([^?@]+)(?:\\?(.*))?");
  private static final Pattern HOST =
      Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+])(?::(\\d{1,5}))?");
  private static final List<String> PARAMETER_NAMES =
      List.of(
          "application_user",
          "application_password",
          "operator_user",
          "operator_password",
          "reader_user",
          "reader_password",
          "sslmode",
          "sslrootcert",
          "disk_capacity");

  /**
   * Parses a libpq URL. An error message never contains a part of it, which could be a password.
   */
  static ExternalServer parseUrl(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected"
              + " postgresql://USER:PASSWORD@HOST:PORT/DATABASE?application_user=USER&application_password=PASSWORD");
    }
    Map<String, String> parameters =
        parseParameters(Objects.requireNonNullElse(parts.group(5), ""));
    String user = decodeComponent(parts.group(1));
    String applicationUser = parameters.remove("application_user");
    String applicationPassword =
        Objects.requireNonNullElse(parameters.remove("application_password"), "");
    if (applicationUser == null || applicationUser.equals(user)) {
      throw new IllegalArgumentException(
          "the parameter application_user must name a role other than the agent's");
    }
    long diskCapacityBytes = parseCapacity(parameters.remove("disk_capacity"));
    Map<ClientLogin, Role> otherRoles = removeOtherRoles(parameters, user);
    List<PostgresLogin> candidates = new ArrayList<>();
    for (String address : parts.group(3).split(",", -1)) {
      Matcher host = HOST.matcher(address);
      if (!host.matches()) {
        throw new IllegalArgumentException("expected a comma-separated list of HOST or HOST:PORT");
      }
      candidates.add(
          new PostgresLogin(
              host.group(1),
              host.group(2) == null ? DEFAULT_PORT : Integer.parseInt(host.group(2)),
              decodeComponent(parts.group(4)),
              user,
              decodeComponent(Objects.requireNonNullElse(parts.group(2), "")),
              addDefaultSslMode(parameters, host.group(1)),
              ""));
    }
    return new ExternalServer(
        candidates, applicationUser, applicationPassword, diskCapacityBytes, otherRoles);
  }

  private static Map<ClientLogin, Role> removeOtherRoles(
      Map<String, String> parameters, String agentUser) {
    Map<ClientLogin, Role> roles = new HashMap<>();
    for (ClientLogin login : List.of(ClientLogin.OPERATOR, ClientLogin.READER)) {
      String user = parameters.remove(login.getName() + "_user");
      String password = parameters.remove(login.getName() + "_password");
      if (user != null && !user.equals(agentUser)) {
        roles.put(login, new Role(user, Objects.requireNonNullElse(password, "")));
      } else if (user != null || password != null) {
        throw new IllegalArgumentException(
            "the parameter %s_user must name a role other than the agent's"
                .formatted(login.getName()));
      }
    }
    return roles;
  }

  private static Map<String, String> addDefaultSslMode(
      Map<String, String> parameters, String host) {
    Map<String, String> tlsProperties = new HashMap<>(parameters);
    tlsProperties.putIfAbsent(
        "sslmode", PostgresLogin.isLoopbackHost(host) ? "prefer" : "verify-full");
    return Map.copyOf(tlsProperties);
  }

  private static long parseCapacity(@Nullable String text) {
    if (text == null) {
      return 0;
    }
    Matcher size = SIZE.matcher(text);
    if (!size.matches()) {
      throw new IllegalArgumentException(
          "the parameter disk_capacity must be an integer from 1 to 999999 followed by MB, GB or"
              + " TB");
    }
    return Long.parseLong(size.group(1))
        << (20 + 10 * "MGT".indexOf(size.group(2).toUpperCase(Locale.ROOT)));
  }

  private static Map<String, String> parseParameters(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] nameAndValue = parameter.split("=", 2);
      if (nameAndValue.length != 2 || !PARAMETER_NAMES.contains(nameAndValue[0])) {
        throw new IllegalArgumentException("the supported parameters are " + PARAMETER_NAMES);
      }
      parameters.put(nameAndValue[0], decodeComponent(nameAndValue[1]));
    }
    return parameters;
  }

  private static String decodeComponent(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("invalid percent-encoding");
    }
  }

  /**
   * Returns the agent's login at the only candidate that accepts writes. Its sessions search no
   * schema in which a client could overload a name, and have {@link AgentSessionSettings}.
   */
  public PostgresLogin findPrimary() throws SQLException {
    List<PostgresLogin> primaries = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    for (PostgresLogin candidate : candidates) {
      try (Connection connection =
          candidate.openConnection(Map.of("connectTimeout", "3", "socketTimeout", "10"))) {
        if (Jdbc.queryOne(
            connection, "SELECT pg_catalog.pg_is_in_recovery()", row -> row.getBoolean(1))) {
          refusals.add(candidate + " is a standby");
        } else {
          primaries.add(
              candidate.withConnectScript(
                  "SET search_path = "
                      + ClientSearchPath.CATALOG_PATH
                      + ";"
                      + AgentSessionSettings.RESET_SCRIPT));
        }
      } catch (SQLException failure) {
        refusals.add(candidate + ": " + failure.getMessage());
      }
    }
    if (primaries.size() != 1) {
      throw new SQLException(
          primaries.isEmpty()
              ? String.join("; ", refusals)
              : "more than one host accepts writes: " + primaries,
          SqlState.UNABLE_TO_ESTABLISH_CONNECTION);
    }
    return primaries.getFirst();
  }

  /** Returns the libpq URL of the agent's login. */
  public String formatUrl(boolean includePassword) {
    PostgresLogin login = candidates.getFirst();
    return "postgresql://%s%s@%s/%s?%s&target_session_attrs=primary"
        .formatted(
            encodeComponent(login.user()),
            includePassword ? ":" + encodeComponent(login.password()) : "",
            candidates.stream()
                .map(candidate -> candidate.host() + ":" + candidate.port())
                .collect(Collectors.joining(",")),
            encodeComponent(login.database()),
            candidates.stream()
                .filter(candidate -> !PostgresLogin.isLoopbackHost(candidate.host()))
                .findFirst()
                .orElse(login)
                .formatTlsParameters());
  }

  /** Returns the logins of client SQL at the host of {@code agentLogin}. */
  public Map<ClientLogin, PostgresLogin> getClientLogins(
      PostgresLogin agentLogin, String connectScript) {
    Map<ClientLogin, Role> roles = new HashMap<>(otherRoles);
    Role application = new Role(applicationUser, applicationPassword);
    roles.put(ClientLogin.APPLICATION, application);
    roles.putIfAbsent(ClientLogin.OPERATOR, application);
    Map<ClientLogin, PostgresLogin> logins = new HashMap<>();
    roles.forEach(
        (login, role) ->
            logins.put(
                login,
                new PostgresLogin(
                    agentLogin.host(),
                    agentLogin.port(),
                    agentLogin.database(),
                    role.user(),
                    role.password(),
                    agentLogin.tlsProperties(),
                    connectScript)));
    return logins;
  }

  @Override
  public String toString() {
    return candidates.toString();
  }
}
