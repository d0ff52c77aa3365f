package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.testkit.CommandOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A PostgreSQL that the test operates itself, with one shard of the table {@code events}. */
public final class PlainServer implements AutoCloseable {
  private static final Pattern PROCESSED_COUNT = Pattern.compile("actually processed: (\\d+)");

  /** The agent's role keeps only the documented privileges. */
  private static final String ROLES =
      """
      ALTER DATABASE lockstep OWNER TO lockstep_admin;
      ALTER DATABASE lockstep SET timezone = 'Asia/Tokyo';
      ALTER ROLE lockstep_agent RESET ALL;
      REVOKE lockstep_app, pg_monitor, pg_checkpoint FROM lockstep_agent;
      REVOKE SET ON PARAMETER session_replication_role, deadlock_timeout FROM lockstep_agent;
      CREATE ROLE events_owner;
      GRANT events_owner, pg_read_all_stats TO lockstep_agent;
      GRANT CREATE ON DATABASE lockstep TO lockstep_agent;
      CREATE SCHEMA IF NOT EXISTS {schema};
      GRANT USAGE, CREATE ON SCHEMA {schema} TO events_owner;
      GRANT USAGE ON SCHEMA {schema} TO lockstep_app;
      """;

  private static final String TABLES =
      """
      SET ROLE events_owner;
      SET search_path = {schema};
      CREATE TABLE neighbour (id int PRIMARY KEY);
      CREATE TABLE events (
        bucket int, id bigserial, ticket int GENERATED ALWAYS AS IDENTITY, note text,
        amount int NOT NULL DEFAULT 0 CONSTRAINT amount_positive CHECK (amount >= 0),
        CONSTRAINT events_key PRIMARY KEY (bucket, id)) PARTITION BY RANGE (bucket);
      CREATE INDEX events_by_note ON events (note) WHERE note IS NOT NULL;
      COMMENT ON TABLE events IS 'table comment';
      COMMENT ON COLUMN events.note IS 'column comment';
      GRANT SELECT, INSERT, UPDATE (amount) ON events TO lockstep_app;
      GRANT USAGE ON SEQUENCE events_id_seq TO lockstep_app;
      """;

  private static final String PARTITION =
      """
      CREATE TABLE events_{n} PARTITION OF events FOR VALUES FROM ({n}) TO ({n} + 1) WITH (fillfactor = 80);
      ALTER TABLE events_{n} ALTER note SET STORAGE EXTERNAL;
      COMMENT ON TABLE events_{n} IS 'partition comment';
      GRANT SELECT ON events_{n} TO lockstep_app;
      INSERT INTO events (bucket, id, note) SELECT {n}, -n, 'loaded' FROM generate_series(1, 2000) n;
      """;

  private final TemporaryPostgres postgres =
      new TemporaryPostgres(Map.of("wal_level", "logical")).start();
  private final int shardId;

  /** Creates the buckets {@code 2 * shardId} and {@code 2 * shardId + 1}, of 2,000 rows each. */
  public PlainServer(int shardId, String schema) throws IOException, SQLException {
    this.shardId = shardId;
    executeAsAdmin(
        (ROLES + TABLES).replace("{schema}", schema)
            + PARTITION.replace("{n}", Integer.toString(2 * shardId))
            + PARTITION.replace("{n}", Integer.toString(2 * shardId + 1)));
  }

  PostgresServer getServer() {
    return postgres.getServer();
  }

  public String formatUrl() {
    PostgresLogin agent = postgres.getAgentLogin();
    return "postgresql://%s:%s@%s:%d/%s?application_user=%s&application_password=%s"
        .formatted(
            agent.user(),
            agent.password(),
            agent.host(),
            agent.port(),
            agent.database(),
            postgres.getApplicationLogin().user(),
            postgres.getApplicationLogin().password());
  }

  /** Returns the connection string for a subscription. */
  String formatConnectionString() {
    PostgresLogin admin = postgres.getAdminLogin();
    return "host=%s port=%d dbname=%s user=%s password=%s"
        .formatted(admin.host(), admin.port(), admin.database(), admin.user(), admin.password());
  }

  /** Restarts with the certificate of a cluster node, which names the loopback address. */
  void enableTls(Path credentials) throws IOException {
    postgres
        .getServer()
        .installCredentials(
            credentials.resolve("ca.crt"),
            credentials.resolve("shard-0.crt"),
            credentials.resolve("shard-0.key"));
    postgres.crashAndRestart();
  }

  Connection connectAsApplication() throws SQLException {
    return postgres.getApplicationLogin().openConnection();
  }

  public Connection connectAsAdmin() throws SQLException {
    return postgres.getAdminLogin().openConnection();
  }

  public void executeAsAdmin(String sql) throws SQLException {
    try (Connection connection = connectAsAdmin()) {
      Jdbc.execute(connection, sql);
    }
  }

  String dumpSchema() throws Exception {
    return runProgram(postgres.getAdminLogin(), "pg_dump", "--schema-only")
        .replaceAll("(?m)^\\\\(un)?restrict .*", "");
  }

  /** Runs pgbench for three seconds and returns its number of acknowledged transactions. */
  long runPgbench(Path script) throws Exception {
    Matcher count =
        PROCESSED_COUNT.matcher(
            runProgram(
                postgres.getApplicationLogin(),
                "pgbench",
                "-n",
                "-c",
                "3",
                "-R",
                "100",
                "-T",
                "3",
                "-M",
                "prepared",
                "-D",
                "first=" + 2 * shardId,
                "-f",
                script.toString()));
    assertThat(count.find()).isTrue();
    return Long.parseLong(count.group(1));
  }

  /** Saves the state of a standby that receives no further WAL. */
  void saveDataDirectory(Path copy) throws Exception {
    runWhileStopped(
        List.of("cp", "-a", postgres.getServer().getDataDirectory().toString(), copy.toString()));
  }

  /** Has the effect of promoting the standby that {@link #saveDataDirectory} saved. */
  void restoreDataDirectory(Path copy) throws Exception {
    String dataDirectory = postgres.getServer().getDataDirectory().toString();
    runWhileStopped(
        List.of("rm", "-r", dataDirectory), List.of("cp", "-a", copy.toString(), dataDirectory));
  }

  @SafeVarargs
  private void runWhileStopped(List<String>... commands) throws Exception {
    postgres.getServer().stopImmediately();
    for (List<String> command : commands) {
      assertThat(CommandOutput.runProcess(new ProcessBuilder(command)).exitCode()).isZero();
    }
    postgres.getServer().start(Map.of("wal_keep_size", "1GB"));
  }

  private static String runProgram(PostgresLogin login, String name, String... arguments)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            PostgresInstallation.findInstallation().binDirectory().resolve(name).toString(),
            "-h",
            login.host(),
            "-p",
            Integer.toString(login.port()),
            "-U",
            login.user());
    builder.command().addAll(List.of(arguments));
    builder
        .environment()
        .putAll(Map.of("PGPASSWORD", login.password(), "PGDATABASE", login.database()));
    CommandOutput output = CommandOutput.runProcess(builder);
    assertThat(output.exitCode()).as(output.toString()).isZero();
    return output.stdout();
  }

  @Override
  public void close() throws IOException {
    postgres.close();
  }
}
