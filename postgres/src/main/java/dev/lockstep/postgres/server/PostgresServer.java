package dev.lockstep.postgres.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One PostgreSQL server that runs as a child of this process.
 *
 * <p>Its directory holds {@code data/}, the settings, credentials and {@code postgres.log}.
 * Settings stay outside {@code data/}, so a clone or rewind never imports those of another server.
 * {@code data/} appears by an atomic rename and is therefore either complete or absent.
 *
 * <p>One thread at a time calls the methods that change state; accessors are thread-safe.
 */
public final class PostgresServer implements AutoCloseable {
  public static final String DATABASE = "lockstep";

  static final String DATA = "data";
  static final String SETTINGS_FILE = "postgresql.conf";
  private static final String STAGING = "staging";
  private static final String LOOPBACK = "127.0.0.1";
  private static final String ACCESS_RULES =
      """
      host lockstep lockstep_admin,lockstep_agent,lockstep_app 127.0.0.1/32 scram-sha-256
      """;

  private final ServerDirectory directory;
  private final Postmaster postmaster;
  private final int port;
  private final Function<PostgresRole, String> passwords;

  /** Creates {@code directory} if it is missing. Starts nothing. */
  public PostgresServer(
      PostgresInstallation installation,
      Path directory,
      int port,
      Function<PostgresRole, String> passwords)
      throws IOException {
    this.directory = new ServerDirectory(installation, directory);
    this.postmaster = new Postmaster(this.directory);
    this.port = port;
    this.passwords = passwords;
  }

  public Path getDataDirectory() {
    return directory.resolvePath(DATA);
  }

  public PostgresLogin getLogin(PostgresRole role) {
    return new PostgresLogin(LOOPBACK, port, DATABASE, role.getRoleName(), passwords.apply(role));
  }

  public boolean hasData() {
    return Files.exists(getDataDirectory().resolve("global/pg_control"));
  }

  public boolean isRunning() {
    return postmaster.isRunning();
  }

  /** Creates the data directory with the Lockstep database (UTF-8, collation C) and roles. */
  public void initializeData(int walSegmentMegabytes) throws IOException {
    directory.deleteRecursively(STAGING);
    directory.runProgram(
        "initdb",
        List.of(
            "--pgdata=" + directory.resolveProgramPath(STAGING),
            "--username=" + PostgresRole.ADMIN.getRoleName(),
            "--auth=reject",
            "--encoding=UTF8",
            "--locale=C",
            "--lc-ctype=C.UTF-8",
            "--data-checksums",
            "--wal-segsize=" + walSegmentMegabytes),
        "");
    runSingleUser("template1", "ALTER DATABASE postgres RENAME TO " + DATABASE + "\n");
    runSingleUser(DATABASE, BootstrapScript.buildScript(passwords));
    directory.renamePath(STAGING, DATA);
  }

  /** Starts the server with {@code settings} and returns once it accepts connections. */
  public void start(Map<String, String> settings) throws IOException {
    postmaster.stopImmediately();
    writeSettings(settings);
    postmaster.start();
  }

  /** Stops the server without a checkpoint, also one that an earlier process left running. */
  public void stopImmediately() throws IOException {
    postmaster.stopImmediately();
  }

  /** Stops the server with a shutdown checkpoint, or without one if that takes too long. */
  @Override
  public void close() throws IOException {
    postmaster.stopCleanly();
  }

  private void runSingleUser(String database, String script) throws IOException {
    String staging = directory.resolveProgramPath(STAGING);
    directory.runProgram(
        "postgres", List.of("--single", "-D", staging, "-c", "exit_on_error=on", database), script);
  }

  private void writeSettings(Map<String, String> overrides) throws IOException {
    Map<String, String> settings = new TreeMap<>();
    settings.put("port", Integer.toString(port));
    settings.put("listen_addresses", LOOPBACK);
    settings.put("unix_socket_directories", "");
    settings.put("hba_file", directory.resolveProgramPath("pg_hba.conf"));
    settings.put("ident_file", "/dev/null");
    settings.put("timezone", "UTC");
    settings.put("log_timezone", "UTC");
    settings.put("default_text_search_config", "pg_catalog.english");
    settings.put("max_prepared_transactions", "100");
    settings.put("max_locks_per_transaction", "512");
    settings.putAll(overrides);
    StringBuilder text = new StringBuilder();
    settings.forEach(
        (name, value) ->
            text.append(name + " = '" + value.replace("\\", "\\\\").replace("'", "''") + "'\n"));
    directory.writeFile("pg_hba.conf", ACCESS_RULES);
    directory.writeFile(SETTINGS_FILE, text.toString());
  }
}
