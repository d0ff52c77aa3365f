package dev.lockstep.acceptance.sql;

import static dev.lockstep.acceptance.sql.DifferentialSession.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.testkit.CommandOutput;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalog queries through a gateway have the results of one PostgreSQL. */
class CatalogDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  @BeforeAll
  static void createTables() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareScript("schema.sql");
      session.compareScript("catalog-schema.sql");
      assertThat(session.compareSql("CREATE INDEX events_by_n ON events (n DESC) WHERE flag"))
          .isTrue();
    }
    FIXTURE.startPostponedChange(
        "ALTER TABLE events ADD uncommitted int; CREATE INDEX ON events (at)");
  }

  @Test
  void answersCatalogQueries() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of("prepareThreshold", "-1"))) {
      session.compareScript("catalog.sql");
      session.compareScript("table-state.sql");
      session.compareSql("SELECT to_regclass(?)::text", "public.events_2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "events_2", "Events 3", "kinds"})
  void answersJdbcMetadataRequests(String table) throws Exception {
    String[] types = {"TABLE", "PARTITIONED TABLE", "INDEX", "SEQUENCE"};
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareOperation(
          "getSchemas", connection -> formatRows(connection.getMetaData().getSchemas()));
      session.compareOperation(
          "getTables",
          connection -> formatRows(connection.getMetaData().getTables(null, null, "%", types)));
      session.compareOperation(
          "getColumns",
          connection ->
              formatRows(connection.getMetaData().getColumns(null, "public", table, "%")));
      session.compareOperation(
          "getColumns of all tables",
          connection -> formatRows(connection.getMetaData().getColumns(null, "public", "%", "%")));
      session.compareOperation(
          "getPrimaryKeys",
          connection -> formatRows(connection.getMetaData().getPrimaryKeys(null, "public", table)));
      session.compareOperation(
          "getIndexInfo",
          connection ->
              formatRows(
                  connection.getMetaData().getIndexInfo(null, "public", table, false, true)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\d",
        "\\dt",
        "\\dt+",
        "\\di",
        "\\dn",
        "\\dT",
        "\\d events",
        "\\d+ public.events",
        "\\d+ counters",
        "\\d+ readings",
        "\\d events_2",
        "\\d \"Events 3\"",
        "\\d events_by_n",
        "\\d events_2_pkey",
        "\\d kinds"
      })
  void answersPsqlCommand(String command) throws Exception {
    PostgresLogin reference = FIXTURE.getReference();
    Map<String, String> referenceEnvironment =
        Map.of(
            "PGHOST", reference.host(),
            "PGPORT", Integer.toString(reference.port()),
            "PGDATABASE", reference.database(),
            "PGUSER", reference.user(),
            "PGPASSWORD", reference.password());
    assertThat(
            runPsql(command, FIXTURE.getGateway().getLibpqEnvironment())
                .replace("operator", reference.user())
                .replace("lockstep_agent", reference.user()))
        .isEqualTo(runPsql(command, referenceEnvironment));
  }

  private static String runPsql(String command, Map<String, String> environment) throws Exception {
    String psql = PostgresInstallation.findInstallation().binDirectory().resolve("psql").toString();
    ProcessBuilder builder =
        new ProcessBuilder(psql, "--no-psqlrc", "--no-align", "--command", command);
    builder.environment().putAll(environment);
    CommandOutput output = CommandOutput.runProcess(builder);
    assertThat(output.exitCode()).as(output.stderr()).isZero();
    return output.stdout();
  }
}
