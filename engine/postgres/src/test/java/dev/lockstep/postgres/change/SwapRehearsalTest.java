package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard votes yes only for a swap that can succeed, and protects what that swap needs. */
class SwapRehearsalTest extends CutoverTestBase {
  private static final String WIDENING = "ALTER TABLE t ALTER id TYPE bigint";

  @Test
  void functionOfAConstraintThatTheSwapAddsCannotBeDropped() throws Exception {
    table.executeIn(
        "public", "CREATE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN $1 > 0");
    ChangeExecution change = table.buildChange(WIDENING + ", ADD CHECK (is_valid(n)) NOT VALID");
    change.prepare(NO_HOOK);
    assertThatThrownBy(() -> table.executeIn("public", "DROP FUNCTION is_valid"))
        .hasFieldOrPropertyWithValue("SQLState", "2BP01");
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD number serial",
        "ALTER id ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME t_number_seq)"
      })
  void sequenceThatIsRenamedDuringTheCopyFailsTheVote(String action) throws Exception {
    table.executeOnBoth("ALTER TABLE t " + action);
    ChangeExecution change = table.buildChange(WIDENING);
    table.executeOnBoth("ALTER SEQUENCE t_number_seq RENAME TO numbers");
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("t_number_seq");
    assertThat(change.getProgress().failure()).isNotNull();
    table.abortAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER audit AFTER INSERT ON p1 FOR EACH ROW EXECUTE FUNCTION %s.audit()",
        "CREATE POLICY visible ON t USING (%s.is_visible(day))",
        "CREATE POLICY visible ON codes USING (%s.is_visible(codes.code) AND code IN (SELECT day"
            + " FROM t))",
        "CREATE VIEW visible AS SELECT %s.is_visible(day) FROM t; ALTER VIEW visible OWNER TO"
            + " lockstep_agent",
        "CREATE STATISTICS visible ON (%s.is_visible(day)) FROM t; ALTER STATISTICS visible OWNER"
            + " TO lockstep_agent",
        "ALTER TABLE t ADD FOREIGN KEY (day) REFERENCES %s.days"
      })
  void dependentObjectThatTheAgentCannotDefineFailsBeginAndTheVote(String definition)
      throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 30));
    adopted.executeOnBoth("CREATE TABLE codes (code int)");
    String namespace = "private_" + adopted.getTableId();
    Connection admin = adopted.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(
        admin,
        """
        SET search_path = %2$s; CREATE SCHEMA %1$s;
        CREATE FUNCTION %1$s.audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE FUNCTION %1$s.is_visible(day int) RETURNS boolean IMMUTABLE RETURN day >= 0;
        CREATE TABLE %1$s.days (day int PRIMARY KEY); INSERT INTO %1$s.days VALUES (0), (1), (2);
        GRANT REFERENCES ON %1$s.days TO lockstep_agent;
        """
                .formatted(namespace, adopted.getLiveNamespace())
            + definition.formatted(namespace));
    assertThatThrownBy(() -> adopted.beginChange(WIDENING))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");

    Jdbc.execute(admin, "GRANT USAGE ON SCHEMA " + namespace + " TO lockstep_agent");
    ChangeExecution change = adopted.buildChange(WIDENING);
    change.prepare(NO_HOOK);
    change.withdrawVote(NO_HOOK);
    Jdbc.execute(admin, "REVOKE USAGE ON SCHEMA " + namespace + " FROM lockstep_agent");
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  @Test
  void rehearsalAcceptsDependentObjectsThatTheSwapCanDefine() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 30));
    Jdbc.execute(
        adopted.openSession(POSTGRES.getAdminLogin()),
        "CREATE EXTENSION IF NOT EXISTS citext SCHEMA public");
    adopted.executeOnBoth(
        """
        ALTER TABLE t ADD email citext; CREATE TABLE customers (id int, region_id int, email citext); CREATE TABLE regions (region_id int);
        CREATE VIEW joined AS SELECT day FROM t JOIN customers USING (email) JOIN regions USING (region_id);
        CREATE VIEW aliased AS SELECT d FROM p1 e (d, i);
        CREATE POLICY known ON customers USING (email IS DISTINCT FROM (SELECT email FROM t LIMIT 1));
        CREATE STATISTICS emails ON (nullif(email, 'a')) FROM t
        """);
    ChangeExecution change = adopted.buildChange(WIDENING + ", DROP v, ADD region_id int");
    change.prepare(NO_HOOK);
    adopted.retrySwap(change, SwapGate.NONE);
    adopted.cleanUpChange(change);
    assertThat(adopted.queryNumber("SELECT sum(d) FROM aliased")).isEqualTo(10);
    assertThat(adopted.queryNumber("SELECT count(*) FROM joined")).isZero();
  }

  @Test
  void viewThatWouldCallAnotherFunctionFailsBegin() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 30));
    Jdbc.execute(
        adopted.openSession(POSTGRES.getAdminLogin()),
        "CREATE EXTENSION IF NOT EXISTS citext SCHEMA public");
    adopted.executeOnBoth(
        "ALTER TABLE t ADD email citext; CREATE VIEW overloaded AS SELECT num_nulls(v),"
            + " nullif(email, 'a') FROM t");
    adopted.executeIn("public", "CREATE FUNCTION num_nulls(text) RETURNS int RETURN 7");
    assertThatThrownBy(() -> adopted.beginChange(WIDENING))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("other functions or operators");
  }

  @Test
  void tableThatUsesAPrefixOperatorIsCopied() throws Exception {
    table.executeIn("public", "CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = int4abs)");
    table.executeOnBoth("ALTER TABLE t ADD CHECK (## n >= 0)");
    table.commitAndCompare(table.buildChange(WIDENING));
  }

  @Test
  void rehearsalWaitsForNoClient() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 30));
    adopted.executeOnBoth(
        """
        ALTER TABLE t ADD number serial; CREATE VIEW days AS SELECT day FROM t; CREATE TABLE codes (code int);
        CREATE POLICY used ON codes USING (code IN (SELECT day FROM t)); GRANT ALL ON days, codes, t_number_seq TO lockstep_app
        """);
    ChangeExecution change = adopted.buildChange(WIDENING + ", ADD CHECK (n >= 0) NOT VALID");
    change.prepare(NO_HOOK);
    change.withdrawVote(NO_HOOK);
    Connection client =
        adopted.openTransaction("TABLE days; TABLE codes; INSERT INTO t VALUES (0, -1)");
    change.prepare(NO_HOOK);
    Jdbc.execute(client, "SELECT 1");
    client.rollback();
    adopted.retrySwapAndCompare(change);
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void openDropOfANewColumnsTypeFailsTheChange(Strategy strategy) throws Exception {
    table.executeIn("public", "CREATE TYPE mood_" + strategy + " AS ENUM ('calm')");
    ChangePlan plan =
        table.setStrategy(strategy).planChange("ALTER TABLE t ADD m mood_" + strategy, Map.of());
    Connection dropper = table.openSession(POSTGRES.getAgentLogin());
    Jdbc.execute(dropper, "BEGIN; DROP TYPE mood_" + strategy);
    FutureTask<String> outcome = new FutureTask<>(() -> buildChange(plan));
    Thread.startVirtualThread(outcome);
    waitUntil(
        () ->
            outcome.isDone()
                || table.queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
    Jdbc.execute(dropper, "COMMIT");
    assertThat(outcome.get()).isEqualTo("42704");
  }

  /** Returns the SQLSTATE of the failure, or "ready". */
  private String buildChange(ChangePlan plan) throws Exception {
    while (true) {
      try {
        ChangeExecution change = table.beginChange(plan);
        change.startBuild();
        BuildProgress.Failure failure = TableFixture.waitForOutcome(change).failure();
        return failure == null ? "ready" : failure.sqlState();
      } catch (SQLException failure) {
        if (!SqlFailures.isLockFailure(failure)) {
          return failure.getSQLState();
        }
      }
    }
  }
}
