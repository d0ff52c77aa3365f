package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Transfers the flags of {@link RoutineGrants} between agent connections with equal search paths. A
 * dumped routine is declared SECURITY DEFINER and its default grant looks explicit, so without the
 * original flags no later REVOKE on a table would suspend that grant.
 */
public final class RoutineFlags {
  /** One flag of the routine with the qualified {@code signature}. */
  public record Flag(String signature, String name) {}

  private static final String SIGNATURE =
      "format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes))";

  static final String IS_INACCESSIBLE =
      "NOT has_table_privilege('lockstep_agent', 'lockstep_isolation.privileged_object_v2',"
          + " 'SELECT')";

  static final String GRANT_SCRIPT =
      """
      SET LOCAL session_replication_role = replica;
      GRANT USAGE ON SCHEMA lockstep_isolation TO lockstep_agent;
      GRANT SELECT, INSERT, DELETE ON lockstep_isolation.routine_flag_v1 TO lockstep_agent;
      GRANT SELECT ON lockstep_isolation.privileged_object_v2 TO lockstep_agent;
      SET LOCAL session_replication_role = DEFAULT
      """;

  /** The flags of an extension's routines stay, because its installation sets them. */
  private static final String DELETE_FLAGS =
      """
      DELETE FROM lockstep_isolation.routine_flag_v1
      WHERE routine_oid IN (SELECT oid FROM pg_proc WHERE proowner = 'lockstep_routine'::regrole);
      """;

  private static final String INFER_FLAGS =
      """
      SET LOCAL jit = off; SET LOCAL enable_nestloop = off;
      WITH privileged AS MATERIALIZED (SELECT oid FROM lockstep_isolation.privileged_object_v2 WHERE login = 'application')
      INSERT INTO lockstep_isolation.routine_flag_v1
      SELECT oid, 'explicit' FROM pg_proc
      WHERE proowner = 'lockstep_routine'::regrole AND (has_function_privilege('public', oid, 'EXECUTE')
        OR (oid IN (TABLE privileged)
          AND (has_function_privilege('application', oid, 'EXECUTE') OR oid IN (SELECT tgfoid FROM pg_trigger))))
      """;

  private RoutineFlags() {}

  /** Returns empty if {@code shard} runs a release whose agent cannot read the flags. */
  public static Optional<List<Flag>> readFlags(Connection shard) throws SQLException {
    if (!Jdbc.queryOne(
        shard,
        "SELECT has_schema_privilege(to_regnamespace('lockstep_isolation'), 'USAGE')",
        row -> row.getBoolean(1))) {
      return Optional.empty();
    }
    return Optional.of(
        Jdbc.queryList(
            shard,
            "SELECT "
                + SIGNATURE
                + ", flag FROM lockstep_isolation.routine_flag_v1 JOIN pg_proc ON oid = routine_oid"
                + " ORDER BY 1, 2",
            row -> new Flag(row.getString(1), row.getString(2))));
  }

  /**
   * Returns the flags of {@code source}, and those of the routines that only {@code target} has.
   */
  static List<Flag> mergeFlags(Connection source, Connection target) throws SQLException {
    Set<String> signatures =
        Set.copyOf(
            Jdbc.queryList(
                source,
                "SELECT " + SIGNATURE + " FROM pg_proc WHERE oid >= 16384",
                row -> row.getString(1)));
    return Stream.concat(
            readFlags(source)
                .orElseThrow(() -> new IllegalStateException("the source shard must be upgraded"))
                .stream(),
            readFlags(target).orElseThrow().stream()
                .filter(flag -> !signatures.contains(flag.signature())))
        .toList();
  }

  /**
   * Replaces the flags of the clients' routines in the caller's transaction, after their privileges
   * have been set. Skips the routines that the shard lacks.
   */
  public static void replaceFlags(Connection transaction, List<Flag> flags) throws SQLException {
    Jdbc.execute(transaction, DELETE_FLAGS);
    // to_regprocedure would fail for a missing argument type.
    Jdbc.update(
        transaction,
        """
        INSERT INTO lockstep_isolation.routine_flag_v1
        SELECT oid, flag FROM unnest(?::text[], ?::text[]) source(signature, flag) JOIN pg_proc
          ON oid >= 16384 AND translate(signature, '"', '') = translate(
            format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)), '"', '')
        ON CONFLICT DO NOTHING
        """,
        flags.stream().map(Flag::signature).toArray(String[]::new),
        flags.stream().map(Flag::name).toArray(String[]::new));
  }

  /**
   * Replaces flags that are unknown, in the caller's transaction. A grant counts as explicit only
   * if it could not be a default one, so the present privileges stay.
   */
  public static void inferFlags(Connection transaction) throws SQLException {
    Jdbc.execute(transaction, DELETE_FLAGS + INFER_FLAGS);
  }
}
