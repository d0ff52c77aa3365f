package dev.lockstep.acceptance.sql;

import static dev.lockstep.acceptance.sql.DifferentialSession.formatRows;
import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
      session.compareSql("SELECT to_regclass('public.' || ?)::text, ?", "events_2", 7);
    }
  }

  @Test
  void answersTheFurthestPositionOfASequence() throws Exception {
    try (Connection connection = FIXTURE.getGateway().openConnection()) {
      Jdbc.execute(
          connection,
          """
          CREATE TABLE numbered (day int, id int GENERATED ALWAYS AS IDENTITY (RESTART WITH 9000),
            PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
          CREATE TABLE numbered_0 PARTITION OF numbered FOR VALUES FROM (0) TO (1);
          CREATE TABLE numbered_1 PARTITION OF numbered FOR VALUES FROM (1) TO (2)
          """);
      try {
        // Backups and added shards take the position from this view.
        assertThat(
                queryNumber(
                    connection,
                    "SELECT last_value FROM pg_sequences WHERE sequencename = 'numbered_id_seq'"))
            .isEqualTo(8999);
        for (int day = 0; day < 2; day++) {
          Jdbc.execute(
              connection,
              "INSERT INTO numbered SELECT %d FROM generate_series(1, %d)"
                  .formatted(day, 100 * (day + 1)));
          long maximum = queryNumber(connection, "SELECT max(id) FROM numbered");
          for (String query :
              List.of(
                  "SELECT last_value FROM public.numbered_id_seq WHERE is_called",
                  "TABLE numbered_id_seq",
                  "SELECT (SELECT last_value FROM numbered_id_seq), max(id) FROM numbered",
                  "SELECT (SELECT last_value FROM numbered_id_seq) FROM numbered_0 LIMIT 1",
                  "SELECT s.last_value FROM pg_sequences s WHERE sequencename = 'numbered_id_seq'",
                  "SELECT pg_sequence_last_value(oid) FROM pg_class WHERE relname ="
                      + " 'numbered_id_seq'")) {
            assertThat(queryNumber(connection, query)).as(query).isEqualTo(maximum);
          }
        }
        assertThat(queryNumber(connection, "SELECT min(id) FROM numbered")).isBetween(9000L, 9002L);
      } finally {
        Jdbc.execute(connection, "DROP TABLE numbered");
      }
    }
  }

  @Test
  void readsAStandaloneSequenceWithTheNameOfAShardedColumn() throws Exception {
    try (Connection connection = FIXTURE.getGateway().openConnection()) {
      Jdbc.execute(connection, "CREATE SEQUENCE unnumbered_id_seq START 7");
      Jdbc.execute(
          connection, "CREATE TABLE unnumbered (id int PRIMARY KEY) PARTITION BY RANGE (id)");
      try {
        for (String name : List.of("unnumbered_id_seq", "public.unnumbered_id_seq")) {
          assertThat(queryNumber(connection, "SELECT last_value FROM " + name)).isEqualTo(7);
        }
      } finally {
        Jdbc.execute(connection, "DROP TABLE unnumbered");
        Jdbc.execute(connection, "DROP SEQUENCE unnumbered_id_seq");
      }
    }
  }

  @Test
  void printsARelationThatAColumnNames() throws Exception {
    try (Connection connection = FIXTURE.getGateway().openConnection()) {
      String query =
          "SELECT count(to_regclass('tickets_' || id)::text) FROM generate_series(0, 2) id";
      assertThatThrownBy(() -> queryNumber(connection, query))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("to_regclass");
    }
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      String names =
          " FROM unnest(ARRAY['public.events', 'events', 'public.events_by_n', 'kinds', 'absent',"
              + " NULL]) name";
      session.assertSameResult("SELECT name, to_regclass(name)" + names);
      session.assertSameResult(
          "SELECT table_name, obj_description(to_regclass(table_name)),"
              + " col_description(to_regclass('public.' || quote_ident(table_name)), 1) FROM"
              + " information_schema.tables WHERE table_schema = 'public' AND table_name ~"
              + " '^(tickets|kinds)'");
      session.assertSameResult(
          "SELECT to_regclass(name)::text, count(*)" + names + " GROUP BY to_regclass(name)");
      session.assertSameResult(
          "SELECT name, found::text" + names + ", LATERAL to_regclass(name) found");
      session.assertSameResult(
          "SELECT to_regclass(unnest(names)) FROM (SELECT ARRAY['kinds']) source (names)");
      session.assertSameResult(
          "SELECT id, pg_total_relation_size(to_regclass('public.tickets_' || id)) > 0 FROM"
              + " generate_series(0, 3) id");
    }
  }

  @Test
  void groupsByARelationWhoseCommentItReads() throws Exception {
    assertSameResult(
        "SELECT to_regclass(tablename), obj_description(to_regclass(tablename)) FROM pg_tables"
            + " WHERE tablename = 'events' GROUP BY to_regclass(tablename)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT relname, relid::regclass::text, pg_relation_size(relid),"
            + " pg_total_relation_size(relid) FROM pg_stat_user_tables WHERE relname ~"
            + " '^tickets_[0-9]'",
        "SELECT s.relname, c.relname FROM pg_statio_user_tables s JOIN pg_class c ON c.oid = relid"
            + " WHERE s.relname ~ '^events_'",
        "SELECT indexrelname, indexrelid::regclass::text FROM pg_stat_user_indexes WHERE relname ~"
            + " '^events_'",
        "SELECT pg_get_indexdef(indexrelid), pg_relation_size(indexrelid) FROM pg_stat_all_indexes"
            + " WHERE relname ~ '^events_'",
        "SELECT indexrelname, indisunique FROM pg_stat_user_indexes JOIN pg_index USING"
            + " (indexrelid) WHERE relname = 'events_2'",
        "SELECT indexrelname FROM pg_stat_user_indexes WHERE relname ~ '^events_' AND NOT EXISTS"
            + " (SELECT FROM pg_constraint WHERE conindid = indexrelid)",
        "SELECT t.relname, indexrelname FROM pg_stat_user_tables t JOIN pg_statio_user_indexes"
            + " USING (relid) WHERE t.relname ~ '^events_'"
      })
  void resolvesTheOidsOfStatisticsViews(String query) throws Exception {
    assertSameResult(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT relname, relid::regclass::oid = relid FROM pg_stat_user_tables WHERE relname ~"
            + " '^events_'",
        "SELECT relid::regclass FROM pg_stat_all_tables WHERE relname = 'pg_am' UNION SELECT"
            + " 'pg_am'::regclass",
        "SELECT pg_stat_get_xact_numscans(relid) >= 0 FROM pg_stat_all_tables WHERE relid ="
            + " 'pg_am'::regclass"
      })
  void keepsTheTypeOfARelationOfAStatisticsView(String query) throws Exception {
    assertSameResult(query);
  }

  @Test
  void joinsByTheRegclassOfAStatisticsView() {
    expectFailure(
        "sql7-2: the output column relid::regclass has type text",
        "42883",
        () ->
            assertSameResult(
                "SELECT relname FROM (SELECT relid::regclass AS relation FROM pg_stat_user_tables"
                    + " WHERE relname ~ '^events_') s JOIN pg_class ON oid = relation"));
  }

  @Test
  void findsTheRootOfEachPartition() throws Exception {
    assertSameResult(
        "SELECT relname, pg_partition_root(oid)::text FROM pg_class WHERE relname ~"
            + " '^events_[0-9]$'");
  }

  @Test
  void groupsByAComputedNameInAComparedSubquery() throws Exception {
    assertSameResult(
        """
        SELECT relname FROM pg_class WHERE oid = (SELECT (schemaname || '.' || tablename)::regclass
          FROM pg_tables WHERE tablename = 'pg_am' GROUP BY (schemaname || '.' || tablename)::regclass)
        """);
  }

  @Test
  void resolvesAComputedNameInAComparedSubquery() throws Exception {
    // MikroORM reads comments in this form.
    assertSameResult(
        """
        SELECT table_name, column_name, (SELECT ARRAY[c.relname::text, obj_description(c.oid),
            col_description(c.oid, ordinal_position::int)] FROM pg_class c
          WHERE c.oid = (SELECT ('"' || table_schema || '"."' || table_name || '"')::regclass::oid)
            AND c.relname = table_name)
        FROM information_schema.columns WHERE table_schema = 'public'
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // Before version 18, the name of a NOT NULL constraint contains OIDs.
        "SELECT constraint_schema, regexp_replace(constraint_name, '^[0-9]+_[0-9]+_', ''),"
            + " check_clause FROM information_schema.check_constraints WHERE constraint_schema ="
            + " 'public'",
        "SELECT table_name, check_clause FROM information_schema.table_constraints JOIN"
            + " information_schema.check_constraints USING (constraint_schema, constraint_name)"
            + " WHERE table_schema = 'public'",
        "SELECT check_clause FROM information_schema.table_constraints JOIN"
            + " information_schema.check_constraints USING (constraint_schema, constraint_name)"
            + " WHERE table_name = 'events_2'"
      })
  void listsTheCheckAndNotNullConstraintsOfAllShards(String query) throws Exception {
    assertSameRows(query);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "column_column_usage, table_schema = 'public'",
        "column_domain_usage, table_schema = 'public'",
        "column_udt_usage, udt_schema = 'public' AND table_schema = 'public'",
        "constraint_table_usage, table_schema = 'public'",
        "triggers, event_object_schema = 'public'",
        "triggered_update_columns, event_object_schema = 'public'",
        "element_types, object_schema = 'public' AND object_type = 'TABLE'",
        "data_type_privileges, object_schema = 'public' AND object_name ~ '^measures'"
      })
  void listsThePartitionsOfAllShards(String view, String condition) throws Exception {
    assertSameRows("SELECT * FROM information_schema." + view + " WHERE " + condition);
  }

  @Test
  void listsTheRoutinesOfAConstraint() throws Exception {
    assertSameRows(
        "SELECT constraint_schema, constraint_name, routine_name FROM"
            + " information_schema.check_constraint_routine_usage JOIN information_schema.routines"
            + " USING (specific_schema, specific_name) WHERE specific_schema = 'public'");
  }

  @Test
  void answersEveryViewOfTheInformationSchema() throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection()) {
      List<String> views =
          Jdbc.queryList(
              gateway,
              "SELECT table_name FROM information_schema.tables WHERE table_schema ="
                  + " 'information_schema'",
              row -> row.getString(1));
      assertThat(views).contains("column_options", "routine_table_usage");
      for (String view : views) {
        String query =
            "SELECT count(*) FROM information_schema.%s v WHERE v::text ~ 'lockstep_t[0-9]'"
                .formatted(view);
        assertThat(queryNumber(gateway, query)).as(view).isZero();
      }
    }
  }

  /** Also fails if {@code query} has no rows. */
  private static void assertSameRows(String query) throws Exception {
    assertSameResult(query);
    try (Connection gateway = FIXTURE.getGateway().openConnection()) {
      assertThat(queryNumber(gateway, "SELECT count(*) FROM (" + query + ") result")).isPositive();
    }
  }

  @Test
  void givesEachConstraintItsOwnOid() throws Exception {
    assertSameResult(
        "SELECT k.conname, pg_get_constraintdef(k.oid), p.conname FROM pg_constraint k JOIN"
            + " pg_constraint p ON p.oid = k.conparentid");
    assertSameResult("SELECT count(*) - count(DISTINCT oid) FROM pg_constraint");
    assertSameResult(
        "SELECT conname FROM pg_constraint WHERE oid = (SELECT oid FROM pg_constraint WHERE"
            + " conname = 'events_pkey')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"has_table_privilege(%s, 'select')", "pg_get_serial_sequence(%s, 'id') IS NULL"})
  void resolvesAComputedNameInAFunctionArgument(String call) {
    expectFailure(
        "clients7-6: the function does not find a sharded table by a computed name with its schema",
        "42P01",
        () ->
            assertSameResult(
                "SELECT "
                    + call.formatted("schemaname || '.' || tablename")
                    + " FROM pg_tables WHERE tablename = 'counters'"));
  }

  private static void assertSameResult(String query) throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.assertSameResult(query);
    }
  }

  private static long queryNumber(Connection connection, String query) throws SQLException {
    return Jdbc.queryOne(connection, query, row -> row.getLong(1));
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
