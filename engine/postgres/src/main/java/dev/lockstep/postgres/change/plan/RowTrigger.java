package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.definition.DeparsedSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * A client's row-level trigger on the parent of a table that is not adopted. A shadow has the same
 * triggers, so PostgreSQL applies a change's statements to them. They are disabled there until the
 * swap, so that no copied or mirrored row fires one.
 *
 * @param description the result of pg_describe_object
 */
public record RowTrigger(String name, String description, DdlStatement createStatement) {
  private static final String QUERY =
      """
      SELECT tgname, pg_describe_object(tableoid, oid, 0), pg_get_triggerdef(oid) FROM pg_trigger
      WHERE tgrelid = ?::regclass AND tgtype & 1 = 1 AND tgconstraint = 0 AND tgname !~ ?
        AND (tgenabled = 'O' OR ?) AND obj_description(oid, 'pg_trigger') IS NULL
      ORDER BY tgname
      """;

  /** PostgreSQL checks no EXECUTE privilege when a trigger fires. */
  private static final String QUERY_UNSUITABLE_FUNCTION =
      """
      SELECT format('trigger function %s %s', tgfoid::regprocedure, problem)
      FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid, LATERAL (
        SELECT format('accesses "%s", which exists on shard 0 only: run that statement in the client''s transaction', relname)
        FROM regexp_replace(prosrc, $$'[^']*'|--[^\\n\\r]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/$$, ' ', 'g') code,
          regexp_matches(code, '\\m(?:from|into|join|update)\\s+(?:"?public"?\\.)?(?:"([^"]+)"|(\\w+))', 'gi') name,
          pg_class
        WHERE relname = coalesce(name[1], lower(name[2]))::name AND relnamespace = to_regnamespace('public')
        UNION ALL
        SELECT format('requires: GRANT EXECUTE ON FUNCTION %s TO application', tgfoid::regprocedure)
        WHERE NOT has_function_privilege(to_regrole('application'), tgfoid, 'EXECUTE')) finding(problem)
      WHERE tgrelid = ?::regclass AND tgfoid NOT IN (SELECT tgfoid FROM pg_trigger WHERE tgrelid = ?::regclass)
      LIMIT 1
      """;

  /** Returns nothing for an adopted table, whose triggers are {@link DependentObject}s. */
  public static List<RowTrigger> readLiveTriggers(Connection connection, TableLayout layout)
      throws SQLException {
    return readTriggers(connection, layout, false);
  }

  /** Includes the triggers that {@link #disableShadowTriggers} has disabled. */
  public static List<RowTrigger> readShadowTriggers(Connection connection, TableLayout layout)
      throws SQLException {
    return readTriggers(connection, layout, true);
  }

  private static List<RowTrigger> readTriggers(
      Connection connection, TableLayout layout, boolean isShadow) throws SQLException {
    return layout.sharesNamespace()
        ? List.of()
        : Jdbc.queryList(
            connection,
            QUERY,
            row ->
                new RowTrigger(
                    row.getString(1),
                    row.getString(2),
                    DdlStatement.parseStatement(DeparsedSql.preserveTree(row.getString(3)))),
            isShadow ? layout.getShadowTable() : layout.getLiveTable(),
            TableLayout.TEMPORARY_NAME_PATTERN,
            isShadow);
  }

  /** Partitions that are attached later inherit the disabled state. */
  static void disableShadowTriggers(Connection connection, TableLayout layout) throws SQLException {
    if (!readShadowTriggers(connection, layout).isEmpty()) {
      Jdbc.execute(connection, "ALTER TABLE " + layout.getShadowTable() + " DISABLE TRIGGER USER");
    }
  }

  /** Returns the statement with which the swap enables the shadow's triggers, if it has any. */
  public static Optional<String> buildSwapStatement(Connection connection, TableLayout layout)
      throws SQLException {
    return readShadowTriggers(connection, layout).isEmpty()
        ? Optional.empty()
        : Optional.of("ALTER TABLE " + layout.getShadowTable() + " ENABLE TRIGGER USER");
  }

  /** Throws 0A000 if the shadow has a new trigger function that not every write could run. */
  static void checkNewFunctions(Connection connection, TableLayout layout) throws SQLException {
    Optional<String> problem =
        Jdbc.queryOptional(
            connection,
            QUERY_UNSUITABLE_FUNCTION,
            row -> row.getString(1),
            layout.getShadowTable(),
            layout.getLiveTable());
    if (problem.isPresent()) {
      throw SqlFailures.createRefusal(problem.get());
    }
  }
}
