package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Json;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that a release has begun commits. The fixtures are its schemas' dumps. */
class ReleasedChangeTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final Path FIXTURES = Path.of("src/test/resources/formats");

  /** Each copy has an unreplayed insert, update and delete. The in-place change has voted. */
  @ParameterizedTest
  @ValueSource(strings = {"v1/copy", "v1/in-place", "0.3.0/copy"})
  void commitsAChangeInProgress(String name) throws Exception {
    Path directory = FIXTURES.resolve(name);
    Intent intent =
        Json.fromBytes(Files.readAllBytes(directory.resolve("intent.json")), Intent.class);
    String namespace = Namespaces.getLive(intent.tableId());
    ChangeEngine engine = new ChangeEngine(new LocalShardEnvironment(POSTGRES.getAgentLogin()));
    try (Connection connection = POSTGRES.getAgentLogin().openConnection()) {
      loadFixture(connection, directory, namespace);
      try (ChangeExecution change = engine.openChange(intent, null)) {
        if (intent.plan().strategy() == Strategy.COPY) {
          change.startBuild();
          TableFixture.waitUntilReady(change);
          change.prepare(TableFixture.NO_HOOK);
        }
        change.swap(TableFixture.NO_HOOK, SwapGate.NONE);
        change.cleanUp();
      }
      assertThat(
              Jdbc.queryList(
                  connection,
                  "SELECT id || ':' || n || ':' || weight FROM " + namespace + ".t ORDER BY id",
                  row -> row.getString(1)))
          .containsExactly(
              "1:5:7", "3:0:7", "4:0:7", "5:0:7", "6:0:7", "7:0:7", "8:0:7", "9:0:7", "12:0:7");
      assertThat(
              Jdbc.queryList(
                  connection,
                  "SELECT nspname FROM pg_namespace WHERE starts_with(nspname, ?)",
                  row -> row.getString(1),
                  namespace))
          .containsExactly(namespace);
    }
  }

  /** The placeholders of change.sql are the oids of the live partitions and their indexes. */
  private static void loadFixture(Connection connection, Path directory, String namespace)
      throws IOException, SQLException {
    Jdbc.execute(connection, Files.readString(directory.resolve("table.sql")));
    String script = Files.readString(directory.resolve("change.sql"));
    for (String relation : List.of("p0", "p1", "p2", "p0_pkey", "p1_pkey", "p2_pkey")) {
      String oid =
          Jdbc.queryOne(
              connection,
              "SELECT ?::regclass::oid",
              row -> row.getString(1),
              namespace + "." + relation);
      script = script.replace("${" + relation + "}", oid);
    }
    Jdbc.execute(connection, script);
  }
}
