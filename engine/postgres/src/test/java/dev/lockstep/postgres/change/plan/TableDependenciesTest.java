package dev.lockstep.postgres.change.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The definitions change with every object that a table depends on, and with no other. */
class TableDependenciesTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String OBJECTS =
      """
      BEGIN; CREATE SCHEMA s; SET LOCAL search_path = s;
      CREATE TYPE kind AS ENUM ('a');
      CREATE TYPE unused AS ENUM ('a');
      CREATE TYPE pair AS (kinds kind[]);
      CREATE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN $1 > 0;
      CREATE FUNCTION get_default() RETURNS int RETURN 1;
      CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE RETURN $1;
      CREATE DOMAIN weight AS int CHECK (is_valid(VALUE));
      CREATE COLLATION bytewise FROM "C";
      CREATE TABLE t (k int DEFAULT get_default(), p pair, w weight, v text COLLATE bytewise) PARTITION BY RANGE (k);
      CREATE INDEX ON t (get_key(k));
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE kind ADD VALUE 'b'",
        "ALTER TYPE kind RENAME VALUE 'a' TO 'b'",
        "ALTER TYPE pair ADD ATTRIBUTE n int",
        "ALTER DOMAIN weight SET DEFAULT 1",
        "ALTER DOMAIN weight ADD CHECK (VALUE < 9)",
        "CREATE OR REPLACE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN true",
        "ALTER FUNCTION get_default STABLE",
        "DROP FUNCTION get_key CASCADE",
        "ALTER COLLATION bytewise RENAME TO renamed"
      })
  void detectsAModifiedDependency(String ddl) throws SQLException {
    assertThat(readDefinitionsAfter(ddl)).isNotEqualTo(readDefinitionsAfter(""));
  }

  @Test
  void ignoresOidsPartitionsAndOtherObjects() throws SQLException {
    assertThat(
            readDefinitionsAfter(
                "ALTER TYPE unused ADD VALUE 'b'; CREATE TABLE p PARTITION OF t FOR VALUES FROM (0)"
                    + " TO (1)"))
        .contains("type s.kind: ENUM 'a'")
        .isEqualTo(readDefinitionsAfter(""));
  }

  private static List<String> readDefinitionsAfter(String ddl) throws SQLException {
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(connection, OBJECTS + ddl);
      return TableDependencies.readDefinitions(connection, "s.t");
    }
  }
}
