package dev.lockstep.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A login at a gateway or at a shard's PostgreSQL, over verified TLS.
 *
 * @param tlsParameters the libpq parameters whose names start with "ssl"
 */
public record SqlEndpoint(
    String host, int port, String user, String password, Map<String, String> tlsParameters)
    implements ConnectionSource {
  private static final String DATABASE = "lockstep";

  @Override
  public Connection openConnection() throws SQLException {
    return openConnection(Map.of());
  }

  /** Opens a connection with additional pgjdbc properties. */
  public Connection openConnection(Map<String, String> driverProperties) throws SQLException {
    return toLogin().openConnection(driverProperties);
  }

  /** Returns the JDBC URL, without credentials. */
  public String getJdbcUrl() {
    return toLogin().getJdbcUrl();
  }

  private PostgresLogin toLogin() {
    return new PostgresLogin(host, port, DATABASE, user, password, tlsParameters, "");
  }

  /** Returns the libpq URL, which verifies the server unless that is on loopback. */
  public String formatUrl(boolean includePassword) {
    String login = includePassword ? user + ":" + password : user;
    return "postgresql://"
        + login
        + "@"
        + host
        + ":"
        + port
        + "/"
        + DATABASE
        + (PostgresLogin.isLoopbackHost(host) ? "" : "?" + toLogin().formatTlsParameters());
  }

  /** Returns the environment variables that direct a libpq client here. */
  public Map<String, String> getLibpqEnvironment() {
    Map<String, String> environment =
        new HashMap<>(
            Map.of(
                "PGHOST",
                host,
                "PGPORT",
                Integer.toString(port),
                "PGDATABASE",
                DATABASE,
                "PGUSER",
                user,
                "PGPASSWORD",
                password));
    tlsParameters.forEach(
        (name, value) -> environment.put("PG" + name.toUpperCase(Locale.ROOT), value));
    return environment;
  }

  @Override
  public String toString() {
    return formatUrl(false);
  }

  /** Prepares a PostgreSQL client program with this login. */
  public ProcessBuilder buildProcess(
      PostgresInstallation installation, String program, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(installation.binDirectory().resolve(program).toString());
    command.add("--no-password");
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().putAll(getLibpqEnvironment());
    return builder;
  }

  /** Runs a PostgreSQL client program with this login, and returns its output. */
  public String runProgram(PostgresInstallation installation, String program, String... arguments)
      throws IOException, InterruptedException {
    Process process =
        buildProcess(installation, program, List.of(arguments)).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(
            "%s exited with code %d: %s".formatted(program, process.exitValue(), output.strip()));
      }
      return output;
    } finally {
      process.destroy();
    }
  }
}
