package dev.lockstep.postgres.server;

import dev.lockstep.postgres.ConnectionSource;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;

/** One role's login to the Lockstep database of a local server: loopback TCP and SCRAM, no TLS. */
public record PostgresLogin(String host, int port, String database, String user, String password)
    implements ConnectionSource {

  /** Returns the JDBC URL, without credentials. */
  public String getJdbcUrl() {
    return "jdbc:postgresql://" + host + ":" + port + "/" + database;
  }

  @Override
  public Connection openConnection() throws SQLException {
    return openConnection(Map.of());
  }

  /** Opens a connection with additional pgjdbc properties. */
  public Connection openConnection(Map<String, String> driverProperties) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("sslmode", "disable");
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("assumeMinServerVersion", "15");
    properties.setProperty("ApplicationName", "lockstep");
    properties.putAll(driverProperties);
    return DriverManager.getConnection(getJdbcUrl(), properties);
  }

  @Override
  public String toString() {
    return user + "@" + host + ":" + port + "/" + database;
  }
}
