package dev.lockstep.postgres.server;

import dev.lockstep.core.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
  static final String STAGING = "staging";
  static final String VERSION_FILE = DATA + "/PG_VERSION";
  static final String STANDBY_SIGNAL = DATA + "/standby.signal";

  private static final String COPY = "copy";

  private final PostgresInstallation installation;
  private final ServerConfiguration configuration;
  private final ServerDirectory directory;
  private final Postmaster postmaster;
  private final int port;
  private final RolePasswords passwords;
  private volatile Map<String, String> tlsProperties = Map.of();

  /**
   * Creates {@code directory} if it is missing. Starts nothing.
   *
   * @param installation is used unless the data has another major version
   * @throws IOException if no installation has the major version of the data
   */
  public PostgresServer(
      PostgresInstallation installation,
      Path directory,
      int port,
      Function<PostgresRole, String> passwords)
      throws IOException {
    this.installation = installation;
    this.directory = new ServerDirectory(installation, directory);
    this.directory.selectInstallation();
    this.postmaster = new Postmaster(this.directory);
    this.configuration = new ServerConfiguration(this.directory, port);
    this.directory.writeFile(ServerConfiguration.OVERRIDES_FILE, "");
    this.port = port;
    this.passwords = new RolePasswords(passwords);
  }

  public Path getDataDirectory() {
    return directory.resolvePath(DATA);
  }

  /** Returns the free space of the volume, also while there is no data directory. */
  public long getFreeDiskBytes() {
    Path data = getDataDirectory();
    return (Files.exists(data) ? data : data.resolveSibling(".")).toFile().getUsableSpace();
  }

  /** Returns a loopback login that follows later rotations of its password. */
  public PostgresLogin getLogin(PostgresRole role) {
    return new PostgresLogin(
        ServerConfiguration.LOOPBACK,
        port,
        DATABASE,
        role.getRoleName(),
        () -> passwords.getEffectivePassword(role),
        Map.of("sslmode", "disable"),
        "");
  }

  /**
   * Connects as the superuser. If the data is older or newer than this node's passwords, the node's
   * certificate replaces the password.
   */
  public Connection openAdminConnection(Map<String, String> driverProperties) throws SQLException {
    PostgresLogin login = getLogin(PostgresRole.ADMIN);
    try {
      return login.openConnection(driverProperties);
    } catch (SQLException failure) {
      if (tlsProperties.isEmpty() || !SqlState.INVALID_PASSWORD.equals(failure.getSQLState())) {
        throw failure;
      }
      Map<String, String> properties = new HashMap<>(driverProperties);
      properties.putAll(tlsProperties);
      // The certificate names the node's host, not the loopback address.
      properties.put("sslmode", "verify-ca");
      properties.put("localSocketAddress", ServerConfiguration.CERTIFICATE_LOGIN_ADDRESS);
      return login.openConnection(properties);
    }
  }

  /** Gives the roles of a primary this node's current passwords. Thread-safe. */
  public void assignPasswords(Connection admin) throws SQLException {
    passwords.assignPasswords(admin);
  }

  /** Makes later replication connections use this node's current password. Thread-safe. */
  public void storeReplicationPassword() throws IOException {
    configuration.writePasswordFile(passwords.getConfiguredPassword(PostgresRole.REPLICATION));
  }

  /**
   * Returns whether a data directory exists that is not in the middle of a rewind, readable or not.
   */
  public boolean hasData() {
    return !Files.notExists(getDataDirectory().resolve("global/pg_control"))
        && !Files.exists(directory.resolvePath(DataRebuilder.REWIND_MARKER));
  }

  /** Returns a file in the data directory that the running server never modifies. */
  public Path getVersionFile() {
    return directory.resolvePath(VERSION_FILE);
  }

  public WalDirectory getWalDirectory() {
    return new WalDirectory(directory);
  }

  public RestoreStaging getRestoreStaging() {
    return new RestoreStaging(directory, getRebuilder());
  }

  /** Starts a base backup of this running server. Thread-safe. */
  public BaseBackupStream openBaseBackup() throws IOException {
    return new BaseBackupStream(
        directory,
        configuration.formatConnectionInfo(
            new ReplicationSource(ServerConfiguration.LOOPBACK, port, "")));
  }

  public DataRebuilder getRebuilder() {
    return new DataRebuilder(directory, configuration);
  }

  /**
   * Copies the data of this stopped server, and returns a stopped server for the copy. It has the
   * same port and no TLS, so no standby can follow it. {@link #deleteCopy} must follow.
   */
  public PostgresServer createCopy() throws IOException {
    deleteCopy();
    PostgresServer copy = openCopy();
    directory.copyRecursively(DATA, COPY + "/" + DATA);
    return copy;
  }

  /** Stops and deletes the result of {@link #createCopy}, also that of an earlier process. */
  public void deleteCopy() throws IOException {
    if (Files.exists(directory.resolvePath(COPY))) {
      openCopy().stopImmediately();
      directory.deleteRecursively(COPY);
    }
  }

  private PostgresServer openCopy() throws IOException {
    return new PostgresServer(
        installation, directory.resolvePath(COPY), port, passwords::getConfiguredPassword);
  }

  /** Returns the identifier that initdb generated, which all copies of a shard share. */
  public String readSystemIdentifier() throws IOException {
    return ControlFile.readControlFile(directory).systemIdentifier();
  }

  /**
   * Enables TLS and replication from the next start. The arguments are PEM files, and {@code
   * certificate} is named {@code COMMON_NAME.crt}.
   */
  public void installCredentials(Path authority, Path certificate, Path key) throws IOException {
    configuration.installCredentials(authority, certificate, key);
    tlsProperties = PostgresLogin.buildMutualTlsProperties(authority, certificate, key);
    storeReplicationPassword();
  }

  /**
   * Refuses revoked client certificates from the next start or reload. {@code pem} holds a
   * certificate of the authority that may sign CRLs and its CRL, or is empty. Thread-safe.
   */
  public void installRevocations(String pem) throws IOException {
    configuration.installRevocations(pem);
  }

  /** Returns the title of the recovery process, which names its current WAL segment, or "". */
  public String readStartupTitle() {
    return postmaster.readStartupTitle();
  }

  public ProcessActivity readStartupActivity() {
    return postmaster.readStartupActivity();
  }

  /** Returns the bytes that the running checkpointer has written, or 0. */
  public long readCheckpointerBytes() {
    return postmaster.readCheckpointerBytes();
  }

  public ProcessActivity readPostmasterActivity() {
    return postmaster.readActivity();
  }

  /** Returns empty unless the server is running. */
  public Optional<Integer> findPostmasterPid() {
    return postmaster.findPid();
  }

  public boolean isRunning() {
    return postmaster.isRunning();
  }

  /** Creates the data directory with the Lockstep database (UTF-8, collation C) and roles. */
  public void initializeData(int walSegmentMegabytes, int maxConnections) throws IOException {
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
    runSingleUser(
        "template1", "ALTER DATABASE postgres RENAME TO " + DATABASE + "\n", maxConnections);
    runSingleUser(
        DATABASE, BootstrapScript.buildScript(passwords::getConfiguredPassword), maxConnections);
    directory.renamePath(STAGING, DATA);
  }

  /** Starts a primary with {@code settings} and returns once it accepts connections. */
  public void start(Map<String, String> settings) throws IOException {
    postmaster.stopImmediately();
    directory.deleteFile(STANDBY_SIGNAL);
    configuration.writeStartupSettings(settings, null);
    postmaster.start();
    postmaster.awaitReady();
  }

  /**
   * Starts a standby of {@code source}. It may not accept connections until it has received WAL.
   *
   * @param timeline the newest timeline to keep: files of later ones would misdirect recovery
   */
  public void startStandby(
      Map<String, String> settings, @Nullable ReplicationSource source, long timeline)
      throws IOException {
    postmaster.stopImmediately();
    passwords.clearAssignedPasswords();
    getWalDirectory().removeTimelinesAfter(timeline);
    // Slots from a term as primary would retain WAL forever.
    directory.deleteChildren(DATA + "/pg_replslot");
    directory.writeFile(STANDBY_SIGNAL, "");
    configuration.writeStartupSettings(settings, source);
    postmaster.start();
  }

  /**
   * Asks a running server to apply {@code settings} and to stream from {@code source}, or from
   * none.
   */
  public void reconfigure(Map<String, String> settings, @Nullable ReplicationSource source)
      throws IOException {
    configuration.writeSettings(settings, source);
    postmaster.sendSignal("HUP");
  }

  /** Overrides {@code settings} from the next start or reload. Thread-safe. */
  public void overrideSettings(Map<String, String> settings) throws IOException {
    configuration.updateOverrides(overrides -> overrides.putAll(settings));
  }

  /** Reverts {@link #overrideSettings} for {@code names}. Thread-safe. */
  public void removeOverrides(Set<String> names) throws IOException {
    configuration.updateOverrides(overrides -> overrides.keySet().removeAll(names));
  }

  /**
   * Prepares a detached or stopped server on {@code timeline} to be promoted to {@code
   * newTimeline}.
   */
  public void preparePromotion(Map<String, String> settings, long timeline, long newTimeline)
      throws IOException {
    if (isRunning()) {
      reconfigure(settings, null);
    } else {
      startDetached(settings, timeline);
    }
    getWalDirectory().reserveTimelinesBetween(timeline, newTimeline);
  }

  /** Starts a standby that replays its local WAL of {@code timeline} and receives none. */
  public void startDetached(Map<String, String> settings, long timeline) throws IOException {
    Map<String, String> recoverySettings = new HashMap<>(settings);
    recoverySettings.put("recovery_target_timeline", Long.toString(timeline));
    startStandby(recoverySettings, null, timeline);
  }

  /**
   * Asks a standby to end recovery after all local WAL. Returns false if it is too early to ask.
   */
  public boolean requestPromotion() throws IOException {
    List<String> arguments =
        List.of("promote", "--no-wait", "-D", directory.resolveProgramPath(DATA));
    return directory.captureProgram("pg_ctl", arguments, "").exitCode() == 0;
  }

  /** Bounds the size of the server log. Thread-safe. */
  public void rotateLog() throws IOException {
    postmaster.rotateLog();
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

  /** The control file records {@code maxConnections}, and later starts read it from there. */
  private void runSingleUser(String database, String script, int maxConnections)
      throws IOException {
    String staging = directory.resolveProgramPath(STAGING);
    directory.runProgram(
        "postgres",
        List.of(
            "--single",
            "-D",
            staging,
            "-c",
            "exit_on_error=on",
            "--max_connections=" + maxConnections,
            database),
        script);
  }
}
