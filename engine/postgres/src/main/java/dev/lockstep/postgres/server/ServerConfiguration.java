package dev.lockstep.postgres.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the settings, access rules and credentials of one server. Not thread-safe. */
final class ServerConfiguration {
  static final String SETTINGS_FILE = "postgresql.conf";
  static final String LOOPBACK = "127.0.0.1";

  /** The client address from which the node's own certificate logs in as the superuser. */
  static final String CERTIFICATE_LOGIN_ADDRESS = "127.0.0.254";

  private static final String USER_MAP_FILE = "pg_ident.conf";
  static final String OVERRIDES_FILE = "wal-limit.conf";

  private static final String MAX_LOCKS_SETTING = "max_locks_per_transaction";
  private static final String ACCESS_RULES_FILE = "pg_hba.conf";
  private static final String AUTHORITY_FILE = "authority.pem";
  private static final String REVOCATIONS_FILE = "revocations.pem";
  private static final String REVOCATION_SETTINGS_FILE = "revocations.conf";
  private static final String CERTIFICATE_FILE = "certificate.pem";
  private static final String KEY_FILE = "key.pem";
  private static final String PASSWORD_FILE = "pgpass";
  private static final String ACCESS_RULES =
      """
      host lockstep lockstep_admin,lockstep_agent,lockstep_app,lockstep_procedure,operator,application,reader 127.0.0.1/32 scram-sha-256
      hostssl lockstep,replication lockstep_replication all scram-sha-256 clientcert=verify-ca
      hostssl lockstep lockstep_agent all scram-sha-256 clientcert=verify-ca
      hostssl lockstep lockstep_admin %s/32 cert map=own_node
      """
          .formatted(CERTIFICATE_LOGIN_ADDRESS);

  private final ServerDirectory directory;
  private final int port;
  private final Map<String, String> runtimeOverrides = new TreeMap<>();
  private boolean tlsEnabled;
  private int minLocksPerTransaction;
  private @Nullable Integer storedMaxConnections;

  ServerConfiguration(ServerDirectory directory, int port) {
    this.directory = directory;
    this.port = port;
  }

  /** Copies the files, because PostgreSQL may run as a user that cannot read the originals. */
  void installCredentials(Path authority, Path certificate, Path key) throws IOException {
    directory.writeFile(AUTHORITY_FILE, Files.readString(authority));
    directory.writeFile(CERTIFICATE_FILE, Files.readString(certificate));
    directory.writeFile(KEY_FILE, Files.readString(key));
    String nodeName = certificate.toFile().getName().replaceFirst("\\.crt$", "");
    directory.writeFile(USER_MAP_FILE, "own_node \"" + nodeName + "\" lockstep_admin\n");
    tlsEnabled = true;
  }

  /** See {@link PostgresServer#installRevocations}. Thread-safe. */
  synchronized void installRevocations(String pem) throws IOException {
    if (pem.isEmpty()) {
      directory.writeFile(REVOCATION_SETTINGS_FILE, "");
      return;
    }
    directory.writeFile(REVOCATIONS_FILE, pem);
    String path = directory.resolveProgramPath(REVOCATIONS_FILE);
    directory.writeFile(
        REVOCATION_SETTINGS_FILE,
        formatAssignments(new TreeMap<>(Map.of("ssl_ca_file", path, "ssl_crl_file", path)), "\n")
            + "\n");
  }

  /** Edits the settings that take precedence over those of {@link #writeSettings}. Thread-safe. */
  synchronized void updateOverrides(Consumer<Map<String, String>> editor) throws IOException {
    editor.accept(runtimeOverrides);
    directory.writeFile(OVERRIDES_FILE, formatAssignments(runtimeOverrides, "\n") + "\n");
  }

  /** Takes effect for the next replication connection. Thread-safe. */
  synchronized void writePasswordFile(String replicationPassword) throws IOException {
    String escapedPassword = replicationPassword.replace("\\", "\\\\").replace(":", "\\:");
    directory.writeFile(PASSWORD_FILE, "*:*:*:*:" + escapedPassword + "\n");
  }

  /**
   * Like {@link #writeSettings}, for a stopped server. Until its next start,
   * max_locks_per_transaction is at least the value with which its WAL was written, because
   * recovery refuses a lower one. For the same reason max_connections defaults to that value, so
   * all copies of a shard keep the one with which it was created.
   */
  void writeStartupSettings(Map<String, String> overrides, @Nullable ReplicationSource source)
      throws IOException {
    ControlFile controlFile = ControlFile.readControlFile(directory);
    minLocksPerTransaction = controlFile.maxLocksPerTransaction();
    storedMaxConnections = controlFile.maxConnections();
    writeSettings(overrides, source);
  }

  void writeSettings(Map<String, String> overrides, @Nullable ReplicationSource source)
      throws IOException {
    Map<String, String> settings = new TreeMap<>();
    settings.put("port", Integer.toString(port));
    settings.put("listen_addresses", LOOPBACK);
    settings.put("unix_socket_directories", "");
    settings.put("hba_file", directory.resolveProgramPath(ACCESS_RULES_FILE));
    settings.put("timezone", "UTC");
    settings.put("log_timezone", "UTC");
    settings.put("default_text_search_config", "pg_catalog.english");
    settings.put("max_prepared_transactions", "100");
    settings.put(MAX_LOCKS_SETTING, "512");
    if (storedMaxConnections != null) {
      settings.put("max_connections", storedMaxConnections.toString());
    }
    if (tlsEnabled) {
      settings.put("ident_file", directory.resolveProgramPath(USER_MAP_FILE));
      settings.put("ssl", "on");
      settings.put("ssl_min_protocol_version", "TLSv1.3");
      settings.put("ssl_ca_file", directory.resolveProgramPath(AUTHORITY_FILE));
      settings.put("ssl_cert_file", directory.resolveProgramPath(CERTIFICATE_FILE));
      settings.put("ssl_key_file", directory.resolveProgramPath(KEY_FILE));
    }
    if (source != null) {
      settings.put("primary_slot_name", source.slotName());
      settings.put(
          "primary_conninfo",
          formatConnectionInfo(source) + " application_name=" + getStandbyName(source));
    }
    settings.putAll(overrides);
    settings.compute(
        MAX_LOCKS_SETTING,
        (_, value) -> Integer.toString(Math.max(minLocksPerTransaction, Integer.parseInt(value))));
    directory.writeFile(ACCESS_RULES_FILE, ACCESS_RULES);
    directory.writeFile(
        SETTINGS_FILE,
        "%s\ninclude_if_exists '%s'\ninclude_if_exists '%s'\n"
            .formatted(
                formatAssignments(settings, "\n"), OVERRIDES_FILE, REVOCATION_SETTINGS_FILE));
  }

  /** A server that counts as having no data has a name that cannot acknowledge commits. */
  private String getStandbyName(ReplicationSource source) {
    return Files.exists(directory.resolvePath(DataRebuilder.REWIND_MARKER))
        ? source.slotName() + "_rewinding"
        : source.slotName();
  }

  /** Returns a libpq connection string with mutual TLS that contains no secret. */
  String formatConnectionInfo(ReplicationSource source) {
    Map<String, String> parameters = new TreeMap<>();
    parameters.put("host", source.host());
    parameters.put("port", Integer.toString(source.port()));
    parameters.put("dbname", PostgresServer.DATABASE);
    parameters.put("user", PostgresRole.REPLICATION.getRoleName());
    parameters.put("passfile", directory.resolveProgramPath(PASSWORD_FILE));
    parameters.put("sslmode", "verify-ca");
    parameters.put("sslrootcert", directory.resolveProgramPath(AUTHORITY_FILE));
    parameters.put("sslcert", directory.resolveProgramPath(CERTIFICATE_FILE));
    parameters.put("sslkey", directory.resolveProgramPath(KEY_FILE));
    parameters.put("gssencmode", "disable");
    parameters.put("connect_timeout", "30");
    parameters.put("keepalives_idle", "10");
    parameters.put("keepalives_interval", "5");
    parameters.put("keepalives_count", "4");
    return formatAssignments(parameters, " ");
  }

  /** Configuration files and connection strings accept the same backslash escapes. */
  private static String formatAssignments(Map<String, String> values, String separator) {
    return values.entrySet().stream()
        .map(
            entry ->
                "%s='%s'"
                    .formatted(
                        entry.getKey(), entry.getValue().replace("\\", "\\\\").replace("'", "\\'")))
        .collect(Collectors.joining(separator));
  }
}
