package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One role's login to a shard's database.
 *
 * @param tlsProperties the libpq parameters whose names start with "ssl"
 * @param connectScript SQL that must succeed on each new connection, or empty
 */
public record PostgresLogin(
    String host,
    int port,
    String database,
    String user,
    @JsonProperty("password") PasswordSource passwordSource,
    Map<String, String> tlsProperties,
    String connectScript)
    implements ConnectionSource {
  public PostgresLogin(
      String host,
      int port,
      String database,
      String user,
      String password,
      Map<String, String> tlsProperties,
      String connectScript) {
    this(
        host,
        port,
        database,
        user,
        PasswordSource.ofConstant(password),
        tlsProperties,
        connectScript);
  }

  /** Creates the login to a local server, without TLS. */
  public PostgresLogin(String host, int port, String database, String user, String password) {
    this(host, port, database, user, password, Map.of("sslmode", "disable"), "");
  }

  public String password() {
    return passwordSource.getPassword();
  }

  /** Returns the TLS properties that verify the server and present a PEM certificate. */
  public static Map<String, String> buildMutualTlsProperties(
      Path authority, Path certificate, Path key) {
    return Map.of(
        "sslmode",
        "verify-full",
        "sslrootcert",
        authority.toString(),
        "sslcert",
        certificate.toString(),
        "sslkey",
        key.toString());
  }

  public PostgresLogin withUser(String roleName) {
    return new PostgresLogin(
        host, port, database, roleName, passwordSource, tlsProperties, connectScript);
  }

  public PostgresLogin withConnectScript(String script) {
    return new PostgresLogin(host, port, database, user, passwordSource, tlsProperties, script);
  }

  public static boolean isLoopbackHost(String host) {
    return List.of("localhost", "127.0.0.1", "[::1]").contains(host);
  }

  /** Percent-encodes one component of a libpq URL. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Returns the TLS properties as the query of a libpq URL. */
  public String formatTlsParameters() {
    return new TreeMap<>(tlsProperties)
        .entrySet().stream()
            .map(
                entry ->
                    entry.getKey() + "=" + encodeComponent(entry.getValue()).replace("%2F", "/"))
            .collect(Collectors.joining("&"));
  }

  /** Returns the JDBC URL, without credentials. */
  public String getJdbcUrl() {
    return "jdbc:postgresql://" + host + ":" + port + "/" + URLEncoder.encode(database, UTF_8);
  }

  @Override
  public Connection openConnection() throws SQLException {
    return openConnection(Map.of());
  }

  /** Opens a connection with additional pgjdbc properties. */
  public Connection openConnection(Map<String, String> driverProperties) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password());
    properties.setProperty("pemKeyAlgorithm", "EC");
    properties.putAll(tlsProperties);
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("assumeMinServerVersion", "15");
    properties.setProperty("ApplicationName", "lockstep");
    properties.putAll(driverProperties);
    Connection connection = DriverManager.getConnection(getJdbcUrl(), properties);
    try {
      if (!connectScript.isEmpty()) {
        Jdbc.execute(connection, connectScript);
      }
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  @Override
  public String toString() {
    return user + "@" + host + ":" + port + "/" + database;
  }
}
