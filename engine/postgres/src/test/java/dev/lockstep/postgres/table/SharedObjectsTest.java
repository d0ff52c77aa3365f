package dev.lockstep.postgres.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedObjectsTest {
  private static final String SOURCE_SCRIPT =
      """
      SELECT lockstep_roles.edit_roles('create', '{auditor}', NULL, false);
      SELECT lockstep_roles.edit_roles('grant', '{auditor}', '{reader}', false);
      SET ROLE lockstep_routine;
      CREATE EXTENSION citext;
      CREATE COLLATION binary_order (LOCALE = 'C');
      CREATE TYPE stage AS ENUM ('new', 'done');
      ALTER TYPE stage ADD VALUE 'open' BEFORE 'done';
      CREATE DOMAIN quantity AS int NOT NULL DEFAULT 1;
      CREATE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN $1 > 0;
      ALTER DOMAIN quantity ADD CHECK (is_valid(VALUE));
      CREATE DOMAIN weight AS int;
      ALTER DOMAIN weight ADD CHECK (VALUE > 0) NOT VALID;
      CREATE TYPE parcel AS (label citext, units quantity, code text COLLATE binary_order);
      CREATE TYPE stage_range AS RANGE (SUBTYPE = stage);
      CREATE CAST (text AS stage) WITH INOUT AS ASSIGNMENT;
      GRANT EXECUTE ON FUNCTION is_valid TO auditor;
      CREATE FUNCTION get_secret() RETURNS int RETURN 7;
      REVOKE EXECUTE ON FUNCTION get_secret FROM application;
      GRANT EXECUTE ON FUNCTION get_secret TO auditor WITH GRANT OPTION;
      REVOKE USAGE ON TYPE parcel FROM PUBLIC;
      CREATE TABLE rate (value int);
      CREATE FUNCTION get_rate() RETURNS int RETURN (SELECT value FROM rate);
      RESET ROLE
      """;

  private static final String QUERY_OBJECTS =
      """
      SELECT unnest(ARRAY[enum_range(NULL::stage)::text, ((ROW('A', 2, 'x')::parcel).label = 'a')::text,
        stage_range('new', 'open')::text,
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = 'quantity'::regtype AND contype = 'c'),
        (SELECT castcontext::text FROM pg_cast WHERE casttarget = 'stage'::regtype),
        has_function_privilege('reader', 'is_valid(int)', 'EXECUTE')::text,
        has_function_privilege('application', 'get_secret()', 'EXECUTE')::text,
        has_function_privilege('auditor', 'get_secret()', 'EXECUTE WITH GRANT OPTION')::text,
        has_type_privilege('application', 'parcel', 'USAGE')::text,
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = 'weight'::regtype)])
      """;

  @Test
  void copiesTheObjectsThatNeedNoUnpartitionedRelation() throws Exception {
    try (TemporaryPostgres sourceServer = new TemporaryPostgres().start();
        TemporaryPostgres targetServer = new TemporaryPostgres().start();
        Connection source = openAgentConnection(sourceServer);
        Connection target = openAgentConnection(targetServer)) {
      Jdbc.execute(source, SOURCE_SCRIPT);

      SharedObjects.copyObjects(source, target);
      SharedObjects.copyObjects(source, target);

      assertThat(queryValues(target, QUERY_OBJECTS))
          .containsExactly(
              "{new,open,done}",
              "true",
              "[new,open)",
              "CHECK (is_valid(VALUE))",
              "a",
              "true",
              "false",
              "true",
              "false",
              "CHECK ((VALUE > 0)) NOT VALID");
      assertThat(RoutineFlags.readFlags(target)).isEqualTo(RoutineFlags.readFlags(source));
      assertThat(queryValues(target, "SELECT proname FROM pg_proc WHERE proname = 'get_rate'"))
          .isEmpty();
    }
  }

  @Test
  void keepsTheSuspendedGrantsOfShardZero() throws Exception {
    String function =
        "CREATE FUNCTION get_salary() RETURNS int LANGUAGE plpgsql"
            + " AS 'BEGIN RETURN (SELECT amount FROM salaries); END'";
    try (TemporaryPostgres sourceServer = new TemporaryPostgres().start();
        TemporaryPostgres targetServer = new TemporaryPostgres().start();
        Connection source = openAgentConnection(sourceServer);
        Connection target = openAgentConnection(targetServer)) {
      for (Connection shard : List.of(source, target)) {
        Jdbc.execute(shard, "SET ROLE lockstep_routine");
        Jdbc.execute(shard, function);
      }
      Jdbc.execute(
          target,
          """
          CREATE TABLE salaries (amount int); REVOKE ALL ON salaries FROM application;
          CREATE FUNCTION get_total() RETURNS int SECURITY DEFINER RETURN (SELECT sum(amount) FROM salaries)
          """);
      Jdbc.execute(source, "RESET ROLE");
      Jdbc.execute(target, "RESET ROLE");

      SharedObjects.copyObjects(source, target);

      assertThat(
              queryValues(
                  target,
                  "SELECT has_function_privilege('application', name, 'EXECUTE')::text"
                      + " FROM unnest('{get_salary(),get_total()}'::text[]) name"))
          .containsExactly("false", "true");
    }
  }

  private static Connection openAgentConnection(TemporaryPostgres server) throws SQLException {
    ClientRoles.installRoles(server.getAdminLogin());
    return server.getAgentLogin().openConnection();
  }

  private static List<String> queryValues(Connection connection, String sql) throws SQLException {
    return Jdbc.queryList(connection, sql, row -> row.getString(1));
  }
}
