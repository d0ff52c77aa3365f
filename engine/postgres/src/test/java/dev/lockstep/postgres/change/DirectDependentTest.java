package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys and policies that direct clients add to an adopted table during a change. */
class DirectDependentTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String DDL = "ALTER TABLE t ALTER n TYPE bigint";
  private static final String OUTGOING_KEY =
      """
      ALTER TABLE t ADD CONSTRAINT "Code?" FOREIGN KEY (n) REFERENCES codes ON DELETE CASCADE DEFERRABLE;
      COMMENT ON CONSTRAINT "Code?" ON t IS 'it''s';
      """;
  private static final String INCOMING_KEY =
      """
      CREATE TABLE notes (day int, id int, FOREIGN KEY (day, id) REFERENCES t MATCH FULL);
      INSERT INTO notes VALUES (1, 1);
      """;
  private static final String POLICIES =
      """
      ALTER TABLE t ENABLE ROW LEVEL SECURITY;
      CREATE POLICY "Low ids" ON t TO lockstep_app, lockstep_agent USING (id <= 10) WITH CHECK (v <> '?');
      COMMENT ON POLICY "Low ids" ON t IS 'it''s';
      CREATE POLICY known ON p0 AS RESTRICTIVE FOR INSERT WITH CHECK (id IN (TABLE codes));
      CREATE POLICY used ON codes FOR SELECT USING (code::text IN (SELECT v FROM t));
      """;

  private TableFixture table;

  @BeforeEach
  void createTables() throws SQLException {
    table = TableFixture.createAdoptedTable(POSTGRES, 300);
    table.executeOnBoth(
        "CREATE TABLE codes (code int PRIMARY KEY); INSERT INTO codes VALUES (0), (1)");
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OUTGOING_KEY + INCOMING_KEY + "CREATE TABLE p3 PARTITION OF t FOR VALUES FROM (3) TO (4)",
        "ALTER TABLE p1 ADD FOREIGN KEY (id) REFERENCES codes NOT VALID",
        "ALTER TABLE t ADD FOREIGN KEY (day, id) REFERENCES t",
        """
        CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day); CREATE TABLE days_0 PARTITION OF days DEFAULT;
        INSERT INTO days VALUES (0), (1), (2); ALTER TABLE t ADD FOREIGN KEY (day) REFERENCES days
        """,
        "ALTER TABLE t ADD code int DEFAULT 1 REFERENCES codes; CREATE POLICY coded ON t USING"
            + " (code = 1)",
        """
        CREATE TABLE notes (day int, id int, FOREIGN KEY (day, id) REFERENCES t) PARTITION BY LIST (day);
        CREATE TABLE notes_1 PARTITION OF notes DEFAULT PARTITION BY LIST (id);
        CREATE TABLE notes_1_1 PARTITION OF notes_1 (FOREIGN KEY (day, id) REFERENCES p1) DEFAULT;
        INSERT INTO notes VALUES (1, 1)
        """
      })
  void carriesForeignKeysThatAreAddedAfterTheVote(String directDdl) throws Exception {
    table.retrySwapAndCompare(executeAfterVote(DDL, directDdl));
  }

  @Test
  void carriesPoliciesThatAreAddedAfterTheVote() throws Exception {
    table.swapAndCompare(
        executeAfterVote(
            DDL, POLICIES + "ALTER TABLE p0 ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"));

    int rowCount =
        Jdbc.queryOne(table.openClient(), "SELECT count(*) FROM t", row -> row.getInt(1));
    assertThat(rowCount).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME v TO w; ALTER TABLE t DROP n; ALTER TABLE t ADD n int",
        "ALTER TABLE t RENAME n TO m; ALTER TABLE t RENAME id TO n; ALTER TABLE t RENAME m TO id"
      })
  void dependentObjectsFollowRenamedAndDroppedColumns(String ddl) throws Exception {
    table.executeOnBoth("ALTER TABLE t DROP v, ADD v text");

    table.swapAndCompare(
        executeAfterVote(
            ddl, OUTGOING_KEY + INCOMING_KEY + POLICIES + "CREATE VIEW ids AS SELECT id FROM t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE INDEX requires_a_copy ON t (v)"})
  void inPlaceChangeKeepsForeignKeysAndPolicies(String directDdl) throws Exception {
    table.setStrategy(Strategy.IN_PLACE);

    table.retrySwapAndCompare(
        executeAfterVote(
            "ALTER TABLE t ALTER v TYPE varchar",
            OUTGOING_KEY
                + INCOMING_KEY
                + "CREATE POLICY positive ON t USING (id > 0);"
                + directDdl));
  }

  @Test
  void enforcesForeignKeysFromTheSwapAndValidatesThemAfterARestart() throws Exception {
    table.executeOnBoth("UPDATE t SET n = 1 WHERE id > 100");
    ChangeExecution change = executeAfterVote(DDL, OUTGOING_KEY + INCOMING_KEY);
    change.swap(NO_HOOK, SwapGate.NONE);
    change.close();

    assertViolatesForeignKey("INSERT INTO t VALUES (0, 0, '', 2)");
    assertViolatesForeignKey("INSERT INTO notes VALUES (0, 0)");
    assertViolatesForeignKey("DELETE FROM t WHERE id = 1");
    table.executeOnBoth(
        "DELETE FROM codes WHERE code = 1; INSERT INTO t VALUES (0, 0); INSERT INTO notes VALUES"
            + " (0, 0)");

    table.compareSwappedChange(table.reopenChange());
  }

  @ParameterizedTest
  @CsvSource({
    "n + 2, NO FORCE, INSERT INTO codes VALUES (2)",
    "n, FORCE, ALTER TABLE p0 NO FORCE ROW LEVEL SECURITY"
  })
  void cleanupWaitsUntilAForeignKeyCanBeValidated(
      String conversion, String forceClause, String correction) throws Exception {
    String rowSecurity =
        "ALTER TABLE p0 ENABLE ROW LEVEL SECURITY, " + forceClause + " ROW LEVEL SECURITY";
    ChangeExecution change =
        executeAfterVote(DDL + " USING " + conversion, OUTGOING_KEY + rowSecurity);
    change.swap(NO_HOOK, SwapGate.NONE);

    assertThatThrownBy(change::cleanUp)
        .hasFieldOrPropertyWithValue("SQLState", "55000")
        .hasMessageContaining("cannot validate a foreign key");
    assertViolatesForeignKey("INSERT INTO t VALUES (0, 0, '', 2)");

    table.executeOnBoth(correction);
    table.compareSwappedChange(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE codes RENAME code TO id; ALTER TABLE codes RENAME TO renamed; ALTER TABLE t"
            + " RENAME n TO m",
        "DROP TABLE p0; CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1); ALTER TABLE p1"
            + " RENAME TO renamed",
        "DROP TABLE p0, p1, p2",
        "DROP TABLE codes CASCADE"
      })
  void cleanupCompletesAForeignKeyAfterDirectDdl(String directDdl) throws Exception {
    table.executeOnBoth(OUTGOING_KEY);
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER v TYPE int USING v::int");
    change.prepare(NO_HOOK);
    change.swap(NO_HOOK, SwapGate.NONE);

    table.executeOnBoth(directDdl);

    table.compareSwappedChange(change);
  }

  @Test
  void foreignKeyToATableWhoseRowsAreHiddenFromTheAgentFailsTheChange() throws Exception {
    table.executeOnBoth(
        OUTGOING_KEY + "ALTER TABLE codes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");

    assertThatThrownBy(() -> table.beginChange("ALTER TABLE t ALTER id TYPE bigint"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("BYPASSRLS");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foreignKeyBeforeTheVoteAbortsTheChange(boolean drained) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    if (drained) {
      change.drainSnapshots(NO_HOOK);
    }
    table.executeOnBoth(INCOMING_KEY);

    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");

    assertThat(TableFixture.waitForFailure(change).message()).contains("notes_day_id_fkey");
    table.abortAndCompare(change);
  }

  private ChangeExecution executeAfterVote(String ddl, String directDdl) throws Exception {
    ChangeExecution change = table.buildChange(ddl);
    change.prepare(NO_HOOK);
    table.executeOnBoth(directDdl);
    return change;
  }

  private void assertViolatesForeignKey(String write) {
    assertThatThrownBy(() -> table.executeIn(table.getLiveNamespace(), write))
        .hasFieldOrPropertyWithValue("SQLState", "23503");
  }
}
