package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy keeps each property of a table, or fails. Autovacuum is off, so it repairs nothing. */
class PropertyPreservationTest {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES = new TemporaryPostgres(Map.of("autovacuum", "off"));

  private static final String REWRITE = "ALTER TABLE t ALTER n TYPE bigint";

  /** Partitions of this table are copied in one transaction, with their indexes. */
  private static final int SMALL_ROW_COUNT = 3_000;

  private static final int LARGE_ROW_COUNT = 90_000;

  @BeforeAll
  static void createTablespaceAndRoles() throws SQLException {
    try (Connection admin = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(admin, "SET allow_in_place_tablespaces = on");
      Jdbc.execute(admin, "CREATE TABLESPACE archive OWNER lockstep_agent LOCATION ''");
      Jdbc.execute(
          admin,
          """
          CREATE ROLE manager ROLE lockstep_agent; CREATE ROLE deputy ROLE lockstep_agent;
          CREATE ROLE analyst; CREATE ROLE auditor
          """);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_ROW_COUNT, LARGE_ROW_COUNT})
  void keepsIndexTablespacesTargetsAndInheritedComments(int rowCount) throws Exception {
    try (TableFixture table = TableFixture.createAdoptedTable(POSTGRES, rowCount)) {
      table.executeOnBoth(
          """
          ALTER INDEX p1_pkey SET TABLESPACE archive;
          ALTER TABLE t ADD UNIQUE (id, day) WITH (fillfactor = 80) USING INDEX TABLESPACE archive;
          ALTER TABLE p2 ADD EXCLUDE (id WITH =) USING INDEX TABLESPACE archive WHERE (id < 9) DEFERRABLE;
          CREATE INDEX lowered ON t (lower(v)) TABLESPACE archive WHERE v <> ' WHERE ';
          ALTER INDEX lowered ALTER 1 SET STATISTICS 300;
          ALTER INDEX p0_lower_idx SET TABLESPACE pg_default;
          ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0);
          COMMENT ON CONSTRAINT positive ON p0 IS 'inherited'
          """);
      table.commitAndCompare(
          table.beginChange(REWRITE + "; CREATE INDEX added ON t (v) TABLESPACE archive"));
    }
  }

  @Test
  void newSequenceHasTheDefaultPrivilegesOfItsNamespace() throws Exception {
    try (TableFixture table = TableFixture.createAdoptedTable(POSTGRES, 0)) {
      for (String namespace : List.of(table.getLiveNamespace(), table.getControlNamespace())) {
        table.executeIn(
            namespace,
            "ALTER DEFAULT PRIVILEGES IN SCHEMA %s GRANT USAGE ON SEQUENCES TO lockstep_app"
                .formatted(namespace));
      }
      table.commitAndCompare(table.beginChange("ALTER TABLE t ADD number bigserial"));
      Jdbc.execute(table.openClient(), "INSERT INTO t VALUES (0, 0)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        GRANT SELECT, UPDATE ON t, p1 TO manager WITH GRANT OPTION;
        SET ROLE manager; GRANT SELECT, UPDATE ON t, p1 TO deputy WITH GRANT OPTION;
        SET ROLE deputy; GRANT SELECT, UPDATE (v) ON t, p1 TO analyst; RESET ROLE
        """,
        "REVOKE TRUNCATE, DELETE ON t, p0 FROM lockstep_agent",
        """
        REVOKE USAGE ON TYPE t, p2 FROM PUBLIC; GRANT USAGE ON TYPE t TO analyst;
        COMMENT ON TYPE t IS 'the row type'
        """
      })
  void keepsAccessListsThatAreSetBeforeOrDuringTheCopy(String script) throws Exception {
    for (boolean duringCopy : List.of(false, true)) {
      try (TableFixture table = createTableInPublicNamespace()) {
        table.executeOnBoth(duringCopy ? "" : script);
        ChangeExecution change = table.buildChange(REWRITE);
        table.executeOnBoth(duringCopy ? script : "");
        change.drainSnapshots(TableFixture.NO_HOOK);
        table.prepareChange(change);
        table.retrySwapAndCompare(change);
        String queryRowTypes =
            """
            SELECT concat_ws(' ', typname, typacl, obj_description(oid, 'pg_type')) FROM pg_type
            WHERE typnamespace = '%s'::regnamespace AND typrelid <> 0 ORDER BY typname
            """;
        assertThat(table.queryValues(queryRowTypes.formatted(table.getLiveNamespace())))
            .isEqualTo(table.queryValues(queryRowTypes.formatted(table.getControlNamespace())));
      }
    }
  }

  @Test
  void copyOmitsLaterDefaultPrivileges() throws Exception {
    try (TableFixture table = TableFixture.createAdoptedTable(POSTGRES, 3)) {
      table.executeOnBoth(
          """
          ALTER TABLE t ALTER id ADD GENERATED BY DEFAULT AS IDENTITY;
          GRANT INSERT ON p0 TO auditor
          """);
      String alterDefaults =
          "ALTER DEFAULT PRIVILEGES %1$s ALL ON TABLES %2$s auditor;"
              + "ALTER DEFAULT PRIVILEGES %1$s ALL ON SEQUENCES %2$s auditor";
      table.executeOnBoth(alterDefaults.formatted("GRANT", "TO"));
      try {
        table.commitAndCompare(table.beginChange(REWRITE));
      } finally {
        table.executeOnBoth(alterDefaults.formatted("REVOKE", "FROM"));
      }
    }
  }

  @Test
  void preservesGrantsThatDifferBetweenPartitions() throws Exception {
    try (TableFixture table = createTableInPublicNamespace()) {
      table.executeOnBoth(
          """
          GRANT SELECT, INSERT ON t, p0, p1 TO auditor;
          GRANT UPDATE ON p1, p2 TO auditor WITH GRANT OPTION;
          GRANT DELETE ON p2 TO analyst, PUBLIC;
          ALTER TABLE p2 RENAME TO "p ""2"" TO auditor"
          """);
      table.commitAndCompare(table.beginChange(REWRITE));
    }
  }

  @Test
  void refusesACopyIfTheAgentCannotActAsAGrantor() throws Exception {
    try (TableFixture table = createTableInPublicNamespace()) {
      table.executeOnBoth("GRANT SELECT ON t TO auditor WITH GRANT OPTION");
      Jdbc.execute(
          table.openSession(POSTGRES.getAdminLogin()),
          table.duplicateStatement("SET ROLE auditor; GRANT SELECT ON t TO analyst"));
      table.commitAndCompare(
          table.setStrategy(Strategy.IN_PLACE).beginChange("CREATE INDEX ON t (v)"));
      ChangePlan plan = table.setStrategy(Strategy.COPY).planChange(REWRITE, Map.of());
      assertThatThrownBy(() -> table.getEngine().estimateChange(0, table.getLayout(), plan))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("GRANT auditor TO lockstep_agent");
      assertThatThrownBy(() -> table.beginChange(plan))
          .hasMessageContaining("GRANT auditor TO lockstep_agent");
    }
  }

  /** Creates an adopted table in a namespace on which PUBLIC has USAGE. */
  private static TableFixture createTableInPublicNamespace() throws SQLException {
    TableFixture table = TableFixture.createAdoptedTable(POSTGRES, 3);
    table.executeOnBoth(
        "GRANT USAGE ON SCHEMA %s, %s TO PUBLIC"
            .formatted(table.getLiveNamespace(), table.getControlNamespace()));
    return table;
  }

  @Test
  void failsIfTheCloneLacksAProperty() throws Exception {
    try (TableFixture table =
        new TableFixture(
            POSTGRES,
            "t",
            """
            CREATE TYPE event AS (day int, n int);
            CREATE TABLE t (day int PRIMARY KEY, n int) PARTITION BY RANGE (day);
            CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);
            ALTER TABLE t OF event
            """,
            true)) {
      assertThatThrownBy(() -> table.beginChange("CREATE INDEX ON t (n)"))
          .hasMessageContaining("in the copy of \"t\", table has reloftype (default) instead of");
      table.assertEqualToControl();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_ROW_COUNT, LARGE_ROW_COUNT})
  void hasStatisticsAndAVisibilityMapDespiteACrash(int rowCount) throws Exception {
    try (TableFixture table = TableFixture.createStandardTable(POSTGRES, rowCount)) {
      table.executeOnBoth("CREATE INDEX ON t (lower(v)); ANALYZE t");
      table.commitAndCompare(table.beginChange(REWRITE));
      POSTGRES.crashAndRestart();
      Connection session = table.openSession(POSTGRES.getAdminLogin());
      assertThat(
              Jdbc.queryList(
                  session,
                  """
                  SELECT tablename FROM pg_stats WHERE schemaname = ? AND attname IN ('v', 'lower')
                    AND array_length(histogram_bounds, 1) = 101
                  """,
                  row -> row.getString(1),
                  table.getLiveNamespace()))
          .containsExactlyInAnyOrder(
              "t", "p0", "p1", "p2", "p0_lower_idx", "p1_lower_idx", "p2_lower_idx");
      assertThat(
              Jdbc.queryList(
                  session,
                  """
                  -- Concurrent streams can extend a heap by pages that remain uninitialized.
                  SELECT relallvisible::float
                    / (SELECT count(DISTINCT (ctid::text::point)[0]) FROM t WHERE t.tableoid = relid)
                  FROM pg_partition_tree('t') JOIN pg_class ON oid = relid WHERE isleaf
                  """,
                  row -> row.getDouble(1)))
          .containsExactly(1.0, 1.0, 1.0);
    }
  }

  @Test
  void failsIfAPropertyThatTheCloneLacksIsSetDuringTheCopy() throws Exception {
    try (TableFixture table = TableFixture.createAdoptedTable(POSTGRES, 3)) {
      ChangeExecution change = table.buildChange("CREATE INDEX ON t (n)");
      table.executeOnBoth(
          "CREATE TYPE event AS (day int, id int, v text, n int); ALTER TABLE t OF event");
      assertThatThrownBy(() -> table.prepareChange(change))
          .hasMessageContaining("modified these tables during the change: t");
      table.abortAndCompare(change);
    }
  }

  @Test
  void repeatsAVacuumThatTheBuildOfAnotherPartitionMadeIneffective() throws Exception {
    try (TableFixture table = TableFixture.createStandardTable(POSTGRES, LARGE_ROW_COUNT)) {
      table.executeIn(
          "public",
          """
          CREATE FUNCTION wait_for_lock(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(n); RETURN n; END'
          """);
      table.executeOnBoth("TRUNCATE p1, p2; INSERT INTO t VALUES (2, 2, '2', 1)");
      // Its transaction id stands for that of p2's copy, which may start after p0's has ended.
      Connection blocker =
          table.openTransaction("SELECT pg_current_xact_id(), pg_advisory_xact_lock(1)");
      ChangeExecution change = table.beginChange(REWRITE + " USING wait_for_lock(n)");
      change.startBuild();
      String phaseQuery =
          "SELECT phase FROM " + table.getLayout().qualifyWork("partitions") + " WHERE name = 'p0'";
      TableFixture.waitUntil(() -> table.queryValues(phaseQuery).contains("READY"));
      blocker.close();
      table.commitAndCompare(change);
      assertThat(table.queryNumber("SELECT relallvisible FROM pg_class WHERE oid = 'p0'::regclass"))
          .isEqualTo(table.queryNumber("SELECT count(DISTINCT (ctid::text::point)[0]) FROM p0"));
    }
  }

  @Test
  void vacuumsASmallPartitionWhoseBuildStoppedAfterItsCheckpoint() throws Exception {
    try (TableFixture table = TableFixture.createStandardTable(POSTGRES, SMALL_ROW_COUNT)) {
      table.buildChange(REWRITE).close();
      // This is the catalog row that the checkpoint's transaction leaves.
      Jdbc.execute(
          table.openSession(POSTGRES.getAdminLogin()),
          "UPDATE pg_class SET relallvisible = 0 WHERE oid = '%s.p1'::regclass"
              .formatted(table.getLayout().shadowNamespace()));
      table.commitAndCompare(table.reopenChange());
      assertThat(
              table.queryNumber(
                  "SELECT relallvisible / relpages FROM pg_class WHERE oid = 'p1'::regclass"))
          .isOne();
    }
  }

  @Test
  void aPartitionThatIsNewerThanAnUnvalidatedConstraintHasTheSameStructure() throws Exception {
    try (TableFixture table = TableFixture.createAdoptedTable(POSTGRES, 3)) {
      table.executeOnBoth(
          """
          ALTER TABLE t ADD CHECK (n > 0) NOT VALID, DROP v;
          CREATE TABLE "p USING 3" PARTITION OF t FOR VALUES FROM (3) TO (4)
          """);
      var relations =
          TableInspector.readDescriptions(
              table.openSession(POSTGRES.getAgentLogin()),
              new TableDdl(table.getLiveNamespace(), "t"));
      assertThat(relations)
          .hasSize(5)
          .allSatisfy(
              relation ->
                  assertThat(relation.listStructure())
                      .containsExactly(
                          "column day integer NOT NULL",
                          "column id integer NOT NULL",
                          "column n integer DEFAULT 0",
                          "constraint CHECK ((n > 0)) NOT VALID",
                          "constraint PRIMARY KEY (day, id)",
                          "unique index USING btree (day, id)"));
      table.commitChange(table.beginChange(REWRITE));
    }
  }
}
