package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.testkit.CommandOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs psql, pgbench and psycopg 3 against a gateway, over verified TLS. */
class LibpqClientTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();
  private static final String PYTHON = "/usr/bin/python3";
  private static final String RUBY = "/usr/bin/ruby";

  private static String findProgram(String name) throws IOException {
    return PostgresInstallation.findInstallation().binDirectory().resolve(name).toString();
  }

  private static String runClient(String... command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(GATEWAY.getEndpoint(0).getLibpqEnvironment());
    CommandOutput output = CommandOutput.runProcess(builder);
    assertThat(output.exitCode()).as(output.toString()).isZero();
    return output.stdout();
  }

  @Test
  void runsAPsqlScript(@TempDir Path directory) throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("script.sql"),
            GatewayFixture.getTableDdl("scripted")
                + """
                COPY scripted (id, note) FROM STDIN CSV;
                1,first
                2001,second
                \\.
                ALTER TABLE scripted ADD doubled int GENERATED ALWAYS AS (id * 2) STORED;
                SELECT note, doubled FROM scripted ORDER BY id;
                \\copy scripted TO STDOUT CSV
                """);
    assertThat(
            runClient(
                    findProgram("psql"), "-XAtq", "-v", "ON_ERROR_STOP=1", "-f", script.toString())
                .lines())
        .containsExactlyInAnyOrder("first|2", "second|4002", "1,first,0", "2001,second,0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended", "prepared"})
  void runsPgbench(String protocol, @TempDir Path directory) throws Exception {
    String table = "bench_" + protocol;
    Path script =
        Files.writeString(
            directory.resolve("script.sql"),
            """
            \\set source random(0, 9)
            \\set target random(1990, 2009)
            UPDATE %1$s SET amount = amount + 1 WHERE id = :source;
            BEGIN;
            UPDATE %1$s SET amount = amount - 5 WHERE id = :source;
            UPDATE %1$s SET amount = amount + 5 WHERE id = :target;
            SELECT amount FROM %1$s WHERE id = :target;
            END;
            """
                .formatted(table));
    try (Connection connection = GATEWAY.createTable(table)) {
      Jdbc.execute(connection, "INSERT INTO " + table + " SELECT generate_series(0, 2999)");
      assertThat(
              runClient(
                  findProgram("pgbench"),
                  "-n",
                  "-c",
                  "8",
                  "-t",
                  "50",
                  "-M",
                  protocol,
                  "-f",
                  script.toString()))
          .contains("400/400");
      assertThat(queryText(connection, "SELECT sum(amount) FROM " + table)).isEqualTo("400");
    }
  }

  @Test
  void loadsTheDataDumpOfAPlainServer(@TempDir Path directory) throws Exception {
    String ddl =
        GatewayFixture.getTableDdl("dumped").replace("amount int DEFAULT 0", "amount serial");
    String dump = directory.resolve("data.sql").toString();
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection source = postgres.getAdminLogin().openConnection();
        Connection target = GATEWAY.openConnection(0)) {
      Jdbc.execute(source, ddl + "INSERT INTO dumped VALUES (1), (1001), (2001)");
      PostgresLogin login = postgres.getAdminLogin();
      runClient(
          findProgram("pg_dump"),
          "--data-only",
          "--schema=public",
          "--file=" + dump,
          "host=%s port=%d dbname=%s user=%s password='%s' sslmode=disable"
              .formatted(
                  login.host(), login.port(), login.database(), login.user(), login.password()));
      Jdbc.execute(target, ddl);

      runClient(findProgram("psql"), "-X1", "-v", "ON_ERROR_STOP=1", "-f", dump);

      Jdbc.execute(target, "INSERT INTO dumped VALUES (2), (1002), (2002)");
      assertThat(queryText(target, "SELECT count(DISTINCT amount) FROM dumped")).isEqualTo("6");
    }
  }

  @Test
  void runsTheStatementsOfKnex() throws Exception {
    GATEWAY.createTablePair("tooled");
    Path script = Path.of(getClass().getResource("knex_migration.sql").toURI());
    assertThat(
            runClient(
                    findProgram("psql"), "-XAtq", "-v", "ON_ERROR_STOP=1", "-f", script.toString())
                .lines())
        .containsExactly(
            "tool_version", "note|text||", "mass|bigint||", "kind|tooled_kind||by Knex");
    GATEWAY.assertPairChangedTogether("tooled");
  }

  @Test
  void runsActiveRecord() throws Exception {
    assumeCommandSucceeds(RUBY, "-rlogger", "-ractive_record", "-rpg", "-e", "exit");
    GATEWAY.createTablePair("records");
    Path script = Path.of(getClass().getResource("active_record_client.rb").toURI());
    assertThat(runClient(RUBY, script.toString()).lines())
        .containsExactly(
            "id integer",
            "note text",
            "mass bigint in kg",
            "priority integer",
            "index_records_on_mass",
            "24");
    GATEWAY.assertPairChangedTogether("records");
  }

  @Test
  void runsPsycopg() throws Exception {
    runPythonClient("psycopg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"django", "alembic"})
  void runsMigrationFramework(String moduleName) throws Exception {
    GATEWAY.createTablePair(moduleName);
    assumePythonModule("psycopg2");
    runPythonClient(moduleName);
    GATEWAY.assertPairChangedTogether(moduleName);
  }

  private static void assumePythonModule(String moduleName) throws Exception {
    assumeCommandSucceeds(PYTHON, "-c", "import " + moduleName);
  }

  private static void assumeCommandSucceeds(String... command) throws Exception {
    assumeTrue(
        Files.isExecutable(Path.of(command[0]))
            && CommandOutput.runProcess(new ProcessBuilder(command)).exitCode() == 0,
        "a package is not installed: " + String.join(" ", command));
  }

  private void runPythonClient(String moduleName) throws Exception {
    assumePythonModule(moduleName);
    Path script = Path.of(getClass().getResource(moduleName + "_client.py").toURI());
    assertThat(runClient(PYTHON, script.toString())).isEqualTo("passed\n");
  }
}
