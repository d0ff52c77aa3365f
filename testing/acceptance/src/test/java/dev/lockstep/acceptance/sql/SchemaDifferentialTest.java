package dev.lockstep.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;

/** Generated DDL leaves the rows, catalog and errors that it does on one PostgreSQL. */
class SchemaDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  private static final int CHANGE_COUNT = Integer.getInteger("lockstep.iterations", 30);

  @Test
  void appliesGeneratedChanges() throws Exception {
    StatementGenerator generator = new StatementGenerator(DifferentialFixture.SEED);
    try (DifferentialSession session = FIXTURE.openSession(Map.of("prepareThreshold", "0"))) {
      session.compareScript("schema.sql");
      int committedCount = 0;
      for (int change = 0; change < CHANGE_COUNT; change++) {
        for (int write = 0; write < 4; write++) {
          session.compareSql(generator.generateInsert());
          session.compareSql(generator.generateWrite());
        }
        committedCount += session.compareSql(generator.generateSchemaChange()) ? 1 : 0;
        session.compareSql(generator.generateQuery());
        session.compareScript("table-state.sql");
      }
      assertThat(committedCount).isBetween(CHANGE_COUNT / 4, CHANGE_COUNT - 1);
    }
  }

  @Test
  void hidesTheObjectsOfAnInPlaceChangeUntilItCommits(@TempDir Path directory) throws Exception {
    String ddl =
        """
        ALTER TABLE parcels ADD priority int NOT NULL DEFAULT 7 CHECK (priority > 0), ADD label text;
        CREATE INDEX ON parcels (priority, lower(note))
        """;
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      assertThat(
              session.compareSql(
                  """
                  CREATE TABLE parcels (id int PRIMARY KEY, note text, weight int DEFAULT 1 CHECK (weight >= 0)) PARTITION BY RANGE (id);
                  CREATE TABLE parcels_0 PARTITION OF parcels FOR VALUES FROM (0) TO (10);
                  CREATE TABLE parcels_1 PARTITION OF parcels FOR VALUES FROM (10) TO (20);
                  CREATE TABLE carriers AS SELECT generate_series(8, 11) AS priority
                  """))
          .isTrue();
      session.compareSql(
          "INSERT INTO parcels SELECT id, id, id % 3 FROM generate_series(0, 19) id");
      session.compareSql("SELECT * FROM parcels");

      FIXTURE.startPostponedChange("aborted", "in-place", ddl);
      session.compareSql(
          "CREATE TABLE parcels_2 PARTITION OF parcels FOR VALUES FROM (20) TO (200)");
      session.compareSql("SELECT relname, relnatts FROM pg_class WHERE relname LIKE 'parcels%'");
      compareVisibleColumns(session);
      FIXTURE.runCommand(0, "backup", directory.resolve("backup").toString());
      assertThat(directory.resolve("backup/manifest.json"))
          .content()
          .contains("parcels")
          .doesNotContain("_early_");
      FIXTURE.runCommand(0, "cancel", "aborted");
      compareVisibleColumns(session);
      FIXTURE.waitForCleanup();
      compareVisibleColumns(session);

      FutureTask<Boolean> build =
          new FutureTask<>(
              () -> {
                FIXTURE.startPostponedChange("committed", "in-place", ddl);
                return true;
              });
      Thread.startVirtualThread(build);
      do {
        compareVisibleColumns(session);
      } while (!build.isDone());
      build.get();
      FIXTURE.restartShards();
      compareVisibleColumns(session);
      FIXTURE.runCommand(0, "cutover", "committed");
      FIXTURE.runCommand(0, "wait", "committed");

      try (Connection reference = FIXTURE.getReference().openConnection()) {
        Jdbc.execute(reference, ddl);
      }
      session.compareSql("SELECT *, p::text FROM parcels p");
      session.compareSql("SELECT * FROM pg_indexes WHERE tablename LIKE 'parcels%'");
      session.compareSql("DROP TABLE parcels");
    }
  }

  @Test
  void skipsNoRowBecauseOfAnUncommittedUniqueIndex() throws Exception {
    String insert = "INSERT INTO labels VALUES (0, %d, 'a') ON CONFLICT %s DO NOTHING";
    try (Connection gateway = FIXTURE.getGateway().openConnection()) {
      Jdbc.execute(
          gateway,
          """
          CREATE TABLE labels (day int, id int, code text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
          CREATE TABLE labels_0 PARTITION OF labels FOR VALUES FROM (0) TO (1)
          """);
      Jdbc.execute(gateway, insert.formatted(1, ""));
      FIXTURE.startPostponedChange(
          "unique", "in-place", "CREATE UNIQUE INDEX ON labels (day, code)");

      assertThat(Jdbc.update(gateway, insert.formatted(1, ""))).isZero();
      assertThatThrownBy(() -> Jdbc.execute(gateway, insert.formatted(2, "")))
          .hasFieldOrPropertyWithValue("SQLState", "23505");
      assertThatThrownBy(() -> Jdbc.execute(gateway, insert.formatted(2, "(day, code)")))
          .hasFieldOrPropertyWithValue("SQLState", "42P10");
      FIXTURE.runCommand(0, "cancel", "unique");
      FIXTURE.waitForCleanup();

      assertThat(Jdbc.update(gateway, insert.formatted(2, ""))).isOne();
      Jdbc.execute(gateway, "DROP TABLE labels");
    }
  }

  private static void compareVisibleColumns(DifferentialSession session) throws IOException {
    session.compareOperation("COPY", SchemaDifferentialTest::copyRows);
    for (String sql :
        List.of(
            "INSERT INTO parcels VALUES (50, 'a, b', -1)",
            "UPDATE parcels SET weight = -1 WHERE note = '12'")) {
      session.compareOperation(
          sql,
          connection ->
              List.of(
                  catchThrowableOfType(PSQLException.class, () -> Jdbc.execute(connection, sql))
                      .getServerErrorMessage()
                      .getDetail()));
    }
    session.compareScript("hidden-columns.sql");
  }

  private static List<String> copyRows(Connection connection) throws SQLException {
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    StringWriter output = new StringWriter();
    try {
      copies.copyIn("COPY parcels FROM STDIN CSV", new StringReader("110,a,1\n"));
      copies.copyIn("COPY parcels_2 FROM STDIN CSV", new StringReader("111,b,2\n"));
      copies.copyOut("COPY parcels_2 TO STDOUT", output);
      copies.copyOut("COPY (SELECT * FROM parcels) TO STDOUT", output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toString().lines().sorted().toList();
  }
}
