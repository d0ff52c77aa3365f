package dev.lockstep.cluster;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.server.PostgresLogin;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/** A login at a gateway or at a shard's PostgreSQL, over verified TLS. */
public record SqlEndpoint(
    String host, int port, String user, String password, Path caCertificateFile)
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
    return new PostgresLogin(
        host,
        port,
        DATABASE,
        user,
        password,
        Map.of("sslmode", "verify-full", "sslrootcert", caCertificateFile.toString()),
        "");
  }

  /** Returns the libpq URL. */
  public String formatUrl(boolean includePassword) {
    String login = includePassword ? user + ":" + password : user;
    return "postgresql://" + login + "@" + host + ":" + port + "/" + DATABASE;
  }

  /** Returns the environment variables that direct a libpq client here. */
  public Map<String, String> getLibpqEnvironment() {
    return Map.of(
        "PGHOST", host,
        "PGPORT", Integer.toString(port),
        "PGDATABASE", DATABASE,
        "PGUSER", user,
        "PGPASSWORD", password,
        "PGSSLMODE", "verify-full",
        "PGSSLROOTCERT", caCertificateFile.toString());
  }

  @Override
  public String toString() {
    return formatUrl(false);
  }
}
