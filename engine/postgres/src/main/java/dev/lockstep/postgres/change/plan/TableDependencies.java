package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.definition.DeparsedSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Describes the user-defined objects that partitioned tables depend on, directly or through other
 * objects: types, domains, routines, collations, operators, operator classes and extensions. The
 * text contains no OID, so it is equal on shards with equal definitions.
 */
public final class TableDependencies {
  /** OIDs from 16384 belong to objects that users created. An extension stands for its members. */
  private static final String QUERY =
      """
      WITH RECURSIVE part(classid, objid) AS (
        SELECT c.tableoid, c.oid FROM unnest(ARRAY[{tables}]::text[]) name, parse_ident(name) identifier, pg_class c
        WHERE relname = identifier[2]::name AND relnamespace = to_regnamespace(quote_ident(identifier[1]))
        UNION SELECT c.tableoid, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE {includes changes} AND nspname ~ '^lockstep_t[0-9]+_[vwd][0-9]+$' AND (relkind = 'p' OR relname = 'in_place_vote')
        UNION SELECT d.* FROM part p, LATERAL (
          SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (p.classid, p.objid) AND deptype IN ('a', 'i')
            AND NOT (classid = 'pg_class'::regclass AND (SELECT relispartition FROM pg_class WHERE oid = objid)) OFFSET 0) d
      ), reachable(classid, objid) AS (
        TABLE part
        UNION SELECT successor.* FROM reachable r, LATERAL (
          SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (r.classid, r.objid) AND refobjid >= 16384
            AND refclassid <> ALL ('{pg_class,pg_namespace,pg_constraint,pg_publication}'::regclass[])
          UNION ALL SELECT c.tableoid, c.oid FROM pg_type t JOIN pg_class c ON c.oid = typrelid
            WHERE (t.tableoid, t.oid) = (r.classid, r.objid)
          UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE r.classid = 'pg_type'::regclass AND contypid = r.objid
        ) successor
      )
      SELECT line FROM (TABLE reachable EXCEPT TABLE part) r, concat(pg_describe_object(classid, objid, 0), ': ', CASE classid
        WHEN 'pg_type'::regclass THEN (
          SELECT concat_ws(' ', format_type(nullif(typbasetype, 0), typtypmod), 'COLLATE ' || nullif(typcollation, 0)::regcollation,
            CASE WHEN typnotnull THEN 'NOT NULL' END, 'DEFAULT ' || pg_get_expr(typdefaultbin, 0),
            (SELECT string_agg(quote_ident(conname) || ' ' || pg_get_constraintdef(oid), ', ' ORDER BY conname)
              FROM pg_constraint WHERE contypid = objid),
            (SELECT 'ENUM ' || string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = objid),
            (SELECT 'RANGE ' || rngsubtype::regtype FROM pg_range WHERE rngtypid = objid),
            (SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
                nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
              FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped))
          FROM pg_type WHERE oid = objid)
        WHEN 'pg_proc'::regclass THEN (SELECT 'hash ' || to_hex(hashtextextended(pg_get_functiondef(oid), 0))
          FROM pg_proc WHERE oid = objid AND prokind <> 'a')
        WHEN 'pg_collation'::regclass THEN (
          SELECT jsonb_strip_nulls(to_jsonb(c) - '{oid,collname,collnamespace,collowner,collversion}'::text[])::text
          FROM pg_collation c WHERE oid = objid)
        WHEN 'pg_operator'::regclass THEN (SELECT oprcode::regprocedure::text FROM pg_operator WHERE oid = objid)
        WHEN 'pg_opfamily'::regclass THEN (SELECT string_agg(member, ', ' ORDER BY member COLLATE "C") FROM (
          SELECT amopstrategy || ' ' || amopopr::regoperator FROM pg_amop WHERE amopfamily = objid
          UNION ALL SELECT amprocnum || ' ' || amproc::regprocedure FROM pg_amproc WHERE amprocfamily = objid) members(member))
        WHEN 'pg_ts_config'::regclass THEN (
          SELECT string_agg(maptokentype || ' ' || mapdict::regdictionary, ', ' ORDER BY maptokentype, mapseqno)
          FROM pg_ts_config_map WHERE mapcfg = objid)
        WHEN 'pg_ts_dict'::regclass THEN (SELECT dictinitoption FROM pg_ts_dict WHERE oid = objid)
        WHEN 'pg_extension'::regclass THEN (SELECT 'version ' || extversion FROM pg_extension WHERE oid = objid)
      END) line
      WHERE classid <> ALL ('{pg_class,pg_constraint}'::regclass[]) AND line !~ '^function lockstep_t[0-9]+_\\w+\\.'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (r.classid, r.objid, 'e') OFFSET 0)
      ORDER BY line COLLATE "C"
      """;

  private TableDependencies() {}

  /**
   * Returns a script for a transaction block that yields one sorted row of text per object. Its
   * work_mem bounds the hash tables, which the executor allocates for the overestimated recursion.
   *
   * @param tables quoted, qualified names
   * @param includesChanges whether to add the objects that the swaps of running changes need
   */
  public static String buildScript(List<String> tables, boolean includesChanges) {
    return """
    SAVEPOINT lockstep_dependencies;
    SET LOCAL search_path = pg_catalog; SET LOCAL TimeZone = 'UTC'; SET LOCAL DateStyle = ISO; SET LOCAL jit = off;
    SET LOCAL IntervalStyle = postgres; SET LOCAL extra_float_digits = 1; SET LOCAL quote_all_identifiers = off;
    SET LOCAL work_mem = '1MB';
    %s; ROLLBACK TO lockstep_dependencies; RELEASE lockstep_dependencies
    """
        .formatted(
            QUERY
                .replace("{includes changes}", String.valueOf(includesChanges))
                .replace(
                    "{tables}",
                    tables.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", "))));
  }

  private static String normalizeLine(String line) {
    return line.startsWith("type ") ? DeparsedSql.normalizeText(line) : line;
  }

  /** Returns the sorted definitions for the quoted, qualified name {@code table}. */
  public static List<String> readDefinitions(Connection connection, String table)
      throws SQLException {
    Jdbc.TransactionBody<List<String>> query =
        transaction ->
            VerbatimSql.queryList(
                transaction,
                buildScript(List.of(table), false),
                row -> normalizeLine(row.getString(1)));
    return connection.unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE
            && connection.getAutoCommit()
        ? Jdbc.callInTransaction(connection, query)
        : query.call(connection);
  }
}
