package dev.lockstep.acceptance.sql;

import static dev.lockstep.postgres.change.OpenBug.expectFailure;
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
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Generated DDL leaves the rows, catalog and errors that it does on one PostgreSQL. */
class SchemaDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  private static final int CHANGE_COUNT = Integer.getInteger("lockstep.iterations", 30);

  private static final String DROP_PARCELS = "DROP TABLE parcels; DROP TABLE carriers";

  @BeforeAll
  static void enableBreakpoints() throws Exception {
    FIXTURE.enableBreakpoints();
  }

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
      createParcels(session);
      session.compareSql("SELECT * FROM parcels");

      FIXTURE.startPostponedChange("aborted", "in-place", ddl);
      session.compareSql(
          "CREATE TABLE parcels_2 PARTITION OF parcels FOR VALUES FROM (20) TO (200)");
      session.compareSql("SELECT relname, relnatts FROM pg_class WHERE relname LIKE 'parcels%'");
      compareVisibleColumns(session);
      session.compareSql("INSERT INTO parcels VALUES (20, 'a')");
      session.compareSql("ANALYZE parcels");
      session.compareSql(
          "SELECT DISTINCT attname FROM pg_stats WHERE tablename ~ '^(parcels|lockstep_t)'");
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
      session.compareSql(DROP_PARCELS);
    }
  }

  @Test
  void insertsAShortWildcardIntoAPartitionWhileAColumnIsHidden() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      createParcels(session);
      try {
        FIXTURE.startPostponedChange(
            "wildcard",
            "in-place",
            "ALTER TABLE parcels ADD priority int; CREATE INDEX ON parcels (priority)");
        expectFailure(
            "change-6: a short INSERT ... SELECT * into a partition gets 42601",
            "42601",
            () ->
                session.assertSameResult(
                    "INSERT INTO parcels_1 SELECT * FROM (SELECT 10, 'a' WHERE false) source"));
      } finally {
        FIXTURE.runCommand(0, "cancel", "wildcard");
        FIXTURE.waitForCleanup();
        session.assertSameResult(DROP_PARCELS);
      }
    }
  }

  /** {@code violatingRow} is one that the old schema allows, and that the change may reject. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ADD priority int DEFAULT extract(millennium FROM now()), ADD UNIQUE (id, priority) | 60, 'a', 1
          ADD priority urgency DEFAULT 'low', ADD tags jsonb DEFAULT '[1, 2]', ADD route text DEFAULT repeat('é, ', 30); CREATE INDEX ON parcels (priority) | 60, 'a', 1
          ALTER note SET NOT NULL, ADD CHECK (weight < 1000) | 60, NULL, 1000
          VALIDATE CONSTRAINT short_note; CREATE INDEX ON parcels ((1 / (weight - 9))) WHERE note <> '' | 60, 'a', 9
          """)
  void inPlaceChangeIsInvisibleInEveryPhaseAndAfterAnAbort(String clauses, String violatingRow)
      throws Exception {
    String ddl = "ALTER TABLE parcels " + clauses;
    String abortedId = "aborted" + Integer.toHexString(ddl.hashCode());
    String committedId = "committed" + Integer.toHexString(ddl.hashCode());
    try (DifferentialSession session = FIXTURE.openSession(Map.of("prepareThreshold", "0"))) {
      createParcels(session);
      for (String setup :
          List.of(
              "CREATE TYPE urgency AS ENUM ('low')",
              "CREATE TABLE parcels_2 PARTITION OF parcels FOR VALUES FROM (20) TO (200)",
              "ALTER TABLE parcels ALTER note SET DEFAULT '', ADD CONSTRAINT short_note CHECK"
                  + " (length(note) < 999) NOT VALID")) {
        assertThat(session.compareSql(setup)).isTrue();
      }

      compareUntilDecision(session, abortedId, ddl);
      FIXTURE.runCommand(0, "cancel", abortedId);
      FIXTURE.releaseBreakpoints();
      compareVisibleColumns(session);
      FIXTURE.waitForCleanup();
      compareVisibleColumns(session);
      assertThat(session.compareSql("INSERT INTO parcels VALUES (" + violatingRow + ")")).isTrue();
      session.compareSql("DELETE FROM parcels WHERE id = 60");
      FIXTURE.runCommand(1, "wait", abortedId);

      compareUntilDecision(session, committedId, ddl);
      FIXTURE.releaseBreakpoints();
      FIXTURE.runCommand(0, "wait", committedId);
      try (Connection reference = FIXTURE.getReference().openConnection()) {
        Jdbc.execute(reference, ddl);
      }
      session.compareScript("parcels-state.sql");
      session.compareSql(DROP_PARCELS);
      session.compareSql("DROP TYPE urgency");
    }
  }

  /** Compares repeatedly during the build, and once while every shard is prepared. */
  private static void compareUntilDecision(DifferentialSession session, String changeId, String ddl)
      throws Exception {
    Future<String> decision = FIXTURE.runUntilDecision(changeId, ddl);
    do {
      compareVisibleColumns(session);
    } while (!decision.isDone());
    decision.get();
    compareVisibleColumns(session);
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

  @Test
  void uncommittedIndexHidesItsKeyAndProtectsItsFunction() throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection()) {
      for (String setup :
          List.of(
              "CREATE FUNCTION halve(int) RETURNS int IMMUTABLE RETURN $1 / 2",
              "CREATE TABLE scans (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE"
                  + " (day)",
              "CREATE TABLE scans_0 PARTITION OF scans FOR VALUES FROM (0) TO (1)")) {
        Jdbc.execute(gateway, setup);
      }
      FIXTURE
          .runUntilDecision(
              "halved",
              "ALTER TABLE scans ADD site int DEFAULT 1; CREATE UNIQUE INDEX ON scans (day, site,"
                  + " halve(id))")
          .get();

      ServerErrorMessage duplicate =
          catchThrowableOfType(
                  PSQLException.class,
                  () -> Jdbc.execute(gateway, "INSERT INTO scans VALUES (0, 0), (0, 1)"))
              .getServerErrorMessage();
      assertThat(duplicate.getHint()).contains("uncommitted schema change");
      assertThat(duplicate.getDetail()).isNull();
      for (String ddl :
          List.of("DROP FUNCTION halve CASCADE", "ALTER FUNCTION halve RENAME TO divide")) {
        assertThatThrownBy(() -> Jdbc.execute(gateway, ddl)).hasMessageContaining("depends on");
      }

      FIXTURE.releaseBreakpoints();
      FIXTURE.runCommand(0, "wait", "halved");
      Jdbc.execute(gateway, "DROP TABLE scans");
    }
  }

  private static void createParcels(DifferentialSession session) {
    assertThat(
            session.compareSql(
                """
                CREATE TABLE parcels (id int PRIMARY KEY, note text, weight int DEFAULT 1 CHECK (weight >= 0)) PARTITION BY RANGE (id);
                CREATE TABLE parcels_0 PARTITION OF parcels FOR VALUES FROM (0) TO (10);
                CREATE TABLE parcels_1 PARTITION OF parcels FOR VALUES FROM (10) TO (20);
                CREATE TABLE carriers AS SELECT generate_series(8, 11) AS priority
                """))
        .isTrue();
    session.compareSql("INSERT INTO parcels SELECT id, id, id % 3 FROM generate_series(0, 19) id");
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
    session.compareScript("parcels-state.sql");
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
