package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the objects and properties of a table that a swap would lose or leave on the retired copy.
 */
public final class SwapPreconditions {
  private static final String QUERY =
      """
      WITH member AS MATERIALIZED (
        SELECT oid, reltype, relname, relnamespace, relkind, relispartition, relpersistence, relrowsecurity
        FROM pg_class WHERE oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass))))
      SELECT pg_describe_object(d.classid, d.objid, 0)
      FROM member m, LATERAL (
        SELECT * FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = m.oid OFFSET 0) d
      WHERE CASE d.classid
        WHEN 'pg_class'::regclass THEN d.deptype = 'n'
        WHEN 'pg_type'::regclass THEN d.deptype = 'n'
        WHEN 'pg_attrdef'::regclass THEN d.deptype = 'n'
          AND (SELECT adrelid <> m.oid FROM pg_attrdef WHERE oid = d.objid)
        WHEN 'pg_constraint'::regclass
          THEN (SELECT conparentid = 0 AND (contype = 'f' OR conrelid <> m.oid) FROM pg_constraint WHERE oid = d.objid)
        WHEN 'pg_trigger'::regclass THEN (
          SELECT tgname !~ ? AND NOT tgisinternal AND (obj_description(oid, 'pg_trigger') IS NOT NULL
            OR NOT EXISTS (SELECT FROM pg_trigger WHERE oid = t.tgparentid AND tgenabled = t.tgenabled))
          FROM pg_trigger t WHERE oid = d.objid)
        ELSE true END
      UNION
      SELECT pg_describe_object(d.classid, d.objid, d.objsubid)
      FROM member m, LATERAL (
        SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'
          AND refobjid = ANY (ARRAY[m.reltype, (SELECT typarray FROM pg_type WHERE oid = m.reltype)])
        OFFSET 0) d
      UNION
      SELECT concat(pg_describe_object(d.classid, d.objid, 0),
        CASE d.classid WHEN 'pg_attrdef'::regclass THEN ', which uses the identity sequence' END)
      FROM member m, LATERAL (
        SELECT * FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = m.oid
          AND classid = refclassid AND deptype = 'i' OFFSET 0) owned
        JOIN pg_sequence ON seqrelid = owned.objid
        JOIN pg_depend d ON (d.refclassid, d.refobjid, d.deptype) = (owned.classid, owned.objid, 'n')
      WHERE d.classid <> 'pg_attrdef'::regclass
        OR (SELECT adrelid FROM pg_attrdef WHERE oid = d.objid) NOT IN (SELECT oid FROM member)
      UNION
      SELECT format(CASE WHEN relrowsecurity THEN 'row-level security on table %I'
                         WHEN relpersistence <> 'p' THEN 'unlogged table %I'
                         ELSE 'subpartitioned table %I' END, relname)
      FROM member WHERE relrowsecurity OR relpersistence <> 'p' OR relispartition AND relkind <> 'r'
      UNION SELECT format('two partitions named %I', relname) FROM member GROUP BY relname HAVING count(*) > 1
      UNION SELECT format('a partition in schema %s, on which the agent''s role lacks CREATE', relnamespace::regnamespace)
        FROM member WHERE NOT has_schema_privilege(relnamespace, 'CREATE')
      UNION SELECT format('publication %I FOR ALL TABLES', pubname) FROM pg_publication WHERE puballtables
      UNION SELECT 'a subscription' FROM pg_subscription_rel JOIN member ON oid = srrelid
      EXCEPT SELECT unnest(?::text[])
      ORDER BY 1
      """;

  /** The validation of a foreign key reads a referenced table as the agent only if it owns that. */
  private static final String QUERY_FILTERED_ROLE =
      """
      SELECT quote_ident(current_user) FROM pg_partition_tree(?::regclass)
      WHERE row_security_active(relid) OR EXISTS (
        SELECT FROM pg_constraint JOIN pg_class c ON c.oid = confrelid
        WHERE conrelid = relid AND convalidated AND pg_has_role(relowner, 'USAGE') AND row_security_active(confrelid))
      LIMIT 1
      """;

  private static final String QUERY_NAME_CONFLICTS =
      """
      WITH member AS MATERIALIZED (SELECT relid::oid FROM pg_partition_tree(?::regclass))
      SELECT live.relname FROM pg_class shadow JOIN pg_class live USING (relname)
      WHERE shadow.relnamespace = ?::regnamespace AND live.relnamespace = coalesce((
          SELECT relnamespace FROM pg_class WHERE oid IN (TABLE member) AND relname = (SELECT relname FROM pg_class
            WHERE oid = coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = shadow.oid), shadow.oid))
          LIMIT 1), ?::regnamespace)
        AND coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = live.oid),
          (SELECT refobjid FROM pg_depend WHERE live.relkind = 'S' AND classid = live.tableoid
             AND objid = live.oid AND refclassid = live.tableoid), live.oid) NOT IN (TABLE member)
      """;

  private static final String WORKAROUND =
      ". Use statements that run in place, or drop these objects and create them again after the"
          + " change. A view, statistics object or table publication is preserved if the agent's"
          + " role is a member of its owner, and a foreign key to another table if that role has"
          + " REFERENCES on it and USAGE on its schema";

  private SwapPreconditions() {}

  /**
   * Throws 42P07 if the shadow has a name that another table's relation has in the namespace to
   * which the swap moves it.
   */
  public static void checkNames(Connection connection, TableLayout layout) throws SQLException {
    if (!layout.sharesNamespace()) {
      return;
    }
    Optional<String> name =
        Jdbc.queryOptional(
            connection,
            QUERY_NAME_CONFLICTS,
            row -> row.getString(1),
            layout.getLiveTable(),
            Sql.quoteIdentifier(layout.shadowNamespace()),
            Sql.quoteIdentifier(layout.liveNamespace()));
    if (name.isPresent()) {
      throw ReservedNames.createDuplicateError(name.get());
    }
  }

  private static List<String> findViolations(
      Connection connection, TableLayout layout, List<String> carried) throws SQLException {
    Stream<String> triggers =
        RowTrigger.readLiveTriggers(connection, layout).stream().map(RowTrigger::description);
    return Jdbc.queryList(
        connection,
        QUERY,
        row -> row.getString(1),
        layout.getLiveTable(),
        TableLayout.TEMPORARY_NAME_PATTERN,
        Stream.concat(carried.stream(), triggers).toArray(String[]::new));
  }

  /** Throws 0A000 if the live table has a dependent object other than a {@link RowTrigger}. */
  public static void checkTable(Connection connection, TableLayout layout) throws SQLException {
    refuseViolations(layout, findViolations(connection, layout, List.of()));
  }

  /** Throws 0A000 if dependent objects prevent {@code statements} under either strategy. */
  public static void checkStatements(
      Connection connection, TableLayout layout, List<String> statements) throws SQLException {
    if (layout.sharesNamespace()) {
      DependentConflicts.checkStatements(
          connection, layout, DdlStatement.parseStatements(statements, layout), Strategy.IN_PLACE);
    } else {
      checkTable(connection, layout);
    }
  }

  /** Returns whether {@link #checkStatements} passes. */
  public static boolean permitsStatements(
      Connection connection, TableLayout layout, List<String> statements) throws SQLException {
    try {
      checkStatements(connection, layout, statements);
      return true;
    } catch (SQLException failure) {
      if (SqlFailures.getState(failure).equals(SqlState.FEATURE_NOT_SUPPORTED)) {
        return false;
      }
      throw failure;
    }
  }

  /**
   * Throws 0A000 unless a copy for {@code statements} can read every row, and its swap can carry
   * every dependent object: a {@link DependentObject}, or a {@link ForeignKey} to another table.
   */
  public static void checkBeforeVote(
      Connection connection, TableLayout layout, List<String> statements) throws SQLException {
    DependentConflicts.checkStatements(
        connection, layout, DdlStatement.parseStatements(statements, layout), Strategy.COPY);
    checkCopy(
        connection,
        layout,
        ForeignKey.readKeys(connection, layout).stream().filter(ForeignKey::outgoing).toList());
    Optional<String> role =
        Jdbc.queryOptional(
            connection, QUERY_FILTERED_ROLE, row -> row.getString(1), layout.getLiveTable());
    if (role.isPresent()) {
      throw SqlFailures.createRefusal(
          "FORCE ROW LEVEL SECURITY would hide rows from a copy of table \"%s\", or from the validation of its foreign keys; it requires: ALTER ROLE %s BYPASSRLS"
              .formatted(layout.tableName(), role.get()));
    }
  }

  /**
   * Accepts each {@link DependentObject} and each {@link ForeignKey}, which direct DDL can add
   * after the vote. Whether the new rows satisfy such a key is known only after the swap.
   */
  public static void checkRunningCopy(Connection connection, TableLayout layout)
      throws SQLException {
    checkCopy(connection, layout, ForeignKey.readKeys(connection, layout));
  }

  private static void checkCopy(Connection connection, TableLayout layout, List<ForeignKey> keys)
      throws SQLException {
    List<String> carried = new ArrayList<>();
    DependentObject.readObjects(connection, layout)
        .forEach(dependent -> carried.add(dependent.description()));
    keys.forEach(key -> carried.add(key.description()));
    refuseViolations(layout, findViolations(connection, layout, carried));
  }

  private static void refuseViolations(TableLayout layout, List<String> violations)
      throws SQLException {
    if (!violations.isEmpty()) {
      throw SqlFailures.createRefusal(
          "a copy of table \"%s\" cannot preserve: %s%s"
              .formatted(
                  layout.tableName(),
                  String.join(", ", violations),
                  layout.sharesNamespace()
                      ? WORKAROUND
                      : ". Only an adopted table can have such objects; drop them on the shard's"
                          + " server"));
    }
  }
}
