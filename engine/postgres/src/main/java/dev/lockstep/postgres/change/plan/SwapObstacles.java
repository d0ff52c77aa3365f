package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the objects and properties of a table that a swap would lose or leave on the retired copy.
 */
public final class SwapObstacles {
  private static final String QUERY =
      """
      WITH member AS MATERIALIZED (
        SELECT oid, reltype, relname, relkind, relispartition, relpersistence, relrowsecurity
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
          THEN (SELECT contype = 'f' OR conrelid <> m.oid FROM pg_constraint WHERE oid = d.objid)
        WHEN 'pg_trigger'::regclass THEN (SELECT tgname !~ ? FROM pg_trigger WHERE oid = d.objid)
        ELSE true END
      UNION
      SELECT pg_describe_object(d.classid, d.objid, d.objsubid)
      FROM member m, LATERAL (
        SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'
          AND refobjid = ANY (ARRAY[m.reltype, (SELECT typarray FROM pg_type WHERE oid = m.reltype)])
        OFFSET 0) d
      UNION
      SELECT format(CASE WHEN relrowsecurity THEN 'row-level security on table %I'
                         WHEN relpersistence <> 'p' THEN 'unlogged table %I'
                         ELSE 'subpartitioned table %I' END, relname)
      FROM member WHERE relrowsecurity OR relpersistence <> 'p' OR relispartition AND relkind <> 'r'
      EXCEPT SELECT unnest(?::text[])
      ORDER BY 1 LIMIT 10
      """;

  private static final String QUERY_NAME_CONFLICTS =
      """
      WITH member AS MATERIALIZED (SELECT relid::oid FROM pg_partition_tree(?::regclass))
      SELECT live.relname FROM pg_class shadow JOIN pg_class live USING (relname)
      WHERE shadow.relnamespace = ?::regnamespace AND live.relnamespace = ?::regnamespace
        AND coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = live.oid),
          (SELECT refobjid FROM pg_depend WHERE live.relkind = 'S' AND classid = live.tableoid
             AND objid = live.oid AND refclassid = live.tableoid), live.oid) NOT IN (TABLE member)
      """;

  private SwapObstacles() {}

  /**
   * Throws 42P07 if the shadow has a name that another table's relation has in the live namespace.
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

  /** Describes up to ten obstacles, such as views, foreign keys, triggers and publications. */
  public static List<String> findObstacles(Connection connection, TableLayout layout)
      throws SQLException {
    return findObstacles(connection, layout, List.of());
  }

  private static List<String> findObstacles(
      Connection connection, TableLayout layout, List<String> carried) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row -> row.getString(1),
        layout.getLiveTable(),
        TableLayout.TEMPORARY_NAME_PATTERN,
        carried.toArray(String[]::new));
  }

  /** Throws an exception with state 0A000 if the live table has an obstacle. */
  public static void checkTable(Connection connection, TableLayout layout) throws SQLException {
    refuseObstacles(layout, findObstacles(connection, layout));
  }

  /** Like {@link #checkTable}, but accepts each {@link DependentObject}, which the swap carries. */
  public static void checkBeforeVote(Connection connection, TableLayout layout)
      throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    checkCopy(connection, layout, List.of());
  }

  /**
   * Like {@link #checkBeforeVote}, but also accepts each {@link ForeignKey}. Whether the new rows
   * satisfy such a key is known only after the swap.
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
    keys.forEach(key -> carried.addAll(key.descriptions()));
    refuseObstacles(layout, findObstacles(connection, layout, carried));
  }

  private static void refuseObstacles(TableLayout layout, List<String> obstacles)
      throws SQLException {
    if (!obstacles.isEmpty()) {
      throw SqlFailures.createRefusal(
          "a copy of table \"%s\" cannot preserve: %s"
              .formatted(layout.tableName(), String.join(", ", obstacles)));
    }
  }
}
