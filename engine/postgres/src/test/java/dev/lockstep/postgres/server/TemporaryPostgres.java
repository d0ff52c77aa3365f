package dev.lockstep.postgres.server;

import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A real PostgreSQL server in a temporary directory. Register it in a static field with {@code
 * RegisterExtension}, or call {@link #start} and {@link #close} directly.
 */
public final class TemporaryPostgres implements BeforeAllCallback, AfterAllCallback, AutoCloseable {
  private final Map<String, String> settings;
  private Path directory;
  private String secret;
  private Socket portReservation;
  private PostgresServer server;

  public TemporaryPostgres() {
    this(Map.of());
  }

  public TemporaryPostgres(Map<String, String> settings) {
    this.settings = new HashMap<>(settings);
  }

  public TemporaryPostgres start() throws IOException {
    createServer(UUID.randomUUID().toString());
    server.initializeData(4, 100);
    server.start(settings);
    return this;
  }

  /** Restarts this server so that it accepts a standby, and returns a new, streaming one. */
  public TemporaryPostgres startStandby() throws IOException, InterruptedException {
    TemporaryPostgres standby = new TemporaryPostgres(settings);
    standby.createServer(secret);
    server.stopImmediately();
    Path standbyData = standby.server.getDataDirectory();
    ProcessBuilder copy =
        new ProcessBuilder(
            "cp", "-a", server.getDataDirectory().toString(), standbyData.toString());
    if (copy.inheritIO().start().waitFor() != 0) {
      throw new IOException("cannot copy the data directory to " + standbyData);
    }
    Path accessRules =
        Files.writeString(
            directory.resolve("replication_hba.conf"),
            "host all,replication all 127.0.0.1/32 scram-sha-256\n");
    settings.putAll(Map.of("hba_file", accessRules.toString(), "wal_keep_size", "1GB"));
    server.start(settings);
    PostgresLogin admin = getAdminLogin();
    standby.settings.put(
        "primary_conninfo",
        "host=%s port=%d user=%s password=%s"
            .formatted(admin.host(), admin.port(), admin.user(), admin.password()));
    standby.server.startStandby(standby.settings, null, 1);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(() -> standby.getAdminLogin().openConnection().close());
    return standby;
  }

  private void createServer(String passwordSuffix) throws IOException {
    directory = Files.createTempDirectory("lockstep-postgres-");
    secret = passwordSuffix;
    // PostgreSQL can share the port with a socket that does not listen. Linux does not assign it
    // to another socket meanwhile, such as that of a concurrent test during initdb or a restart.
    portReservation = new Socket();
    portReservation.setReuseAddress(true);
    portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server =
        new PostgresServer(
            PostgresInstallation.findInstallation(),
            directory,
            portReservation.getLocalPort(),
            role -> role + secret);
  }

  public PostgresServer getServer() {
    return server;
  }

  public PostgresLogin getAgentLogin() {
    return server.getLogin(PostgresRole.AGENT);
  }

  public PostgresLogin getApplicationLogin() {
    return server.getLogin(PostgresRole.APPLICATION);
  }

  public PostgresLogin getAdminLogin() {
    return server.getLogin(PostgresRole.ADMIN);
  }

  /** Stops the server without a checkpoint and starts it again, through crash recovery. */
  public void crashAndRestart() throws IOException {
    server.stopImmediately();
    server.start(settings);
  }

  /** Returns the files in /dev/shm that the backend of the superuser session {@code admin} maps. */
  public static List<Path> listSegmentFiles(Connection admin) throws SQLException {
    return Jdbc.queryList(
        admin,
        "SELECT DISTINCT (regexp_matches(pg_read_file('/proc/self/maps'), ?, 'g'))[1]",
        row -> Path.of(row.getString(1)),
        "/dev/shm/PostgreSQL\\.\\d+");
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    start();
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    close();
  }

  @Override
  public void close() throws IOException {
    if (server != null) {
      server.stopImmediately();
      portReservation.close();
      new ServerDirectory(PostgresInstallation.findInstallation(), directory).deleteRecursively("");
    }
  }
}
