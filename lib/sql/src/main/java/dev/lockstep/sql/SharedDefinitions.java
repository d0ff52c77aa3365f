package dev.lockstep.sql;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Queries for the statements that create the objects of {@link SharedObjectStatement}s, in creation
 * order. The text contains no OID, so it is equal on shards with equal objects and settings.
 */
public final class SharedDefinitions {
  /** OIDs from 16384 belong to objects that users created. An extension stands for its members. */
  private static final String QUERY =
      """
      SELECT statement FROM (
        SELECT tableoid, oid, extnamespace, format('CREATE EXTENSION %I SCHEMA public VERSION %L', extname, extversion)
        FROM pg_extension
        UNION ALL
        SELECT c.tableoid, oid, collnamespace, format('CREATE COLLATION public.%I (%s)', collname, concat_ws(', ',
          'PROVIDER = ' || CASE collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
          'LOCALE = ' || quote_literal(coalesce(fields ->> 'colliculocale', fields ->> 'colllocale')),
          'LC_COLLATE = ' || quote_literal(collcollate), 'LC_CTYPE = ' || quote_literal(collctype),
          'RULES = ' || quote_literal(fields ->> 'collicurules'), 'DETERMINISTIC = ' || collisdeterministic))
        FROM pg_collation c, to_jsonb(c) fields WHERE oid >= 16384
        UNION ALL
        SELECT tableoid, oid, typnamespace, CASE typtype
          WHEN 'e' THEN format('CREATE TYPE public.%I AS ENUM (%s)', typname,
            (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
          WHEN 'd' THEN concat_ws(' ', format('CREATE DOMAIN public.%I AS', typname), format_type(typbasetype, typtypmod),
            'COLLATE ' || nullif(typcollation, 0)::regcollation, 'DEFAULT ' || pg_get_expr(typdefaultbin, 0),
            CASE WHEN typnotnull THEN 'NOT NULL' END,
            (SELECT string_agg(format('CONSTRAINT %I CHECK (%s)', conname, pg_get_expr(conbin, 0)), ' ' ORDER BY conname)
              FROM pg_constraint WHERE contypid = t.oid AND contype = 'c' AND convalidated))
          WHEN 'c' THEN (SELECT format('CREATE TYPE public.%I AS (%s)', typname,
            (SELECT string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
                'COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum)
              FROM pg_attribute WHERE attrelid = typrelid AND NOT attisdropped))
            FROM pg_class WHERE oid = typrelid AND relkind = 'c')
          WHEN 'r' THEN (SELECT format('CREATE TYPE public.%I AS RANGE (%s)', typname, concat_ws(', ',
              'SUBTYPE = ' || rngsubtype::regtype, 'MULTIRANGE_TYPE_NAME = ' || rngmultitypid::regtype,
              'SUBTYPE_OPCLASS = ' || (SELECT quote_ident(opcname) FROM pg_opclass WHERE oid = rngsubopc),
              'COLLATION = ' || nullif(rngcollation, 0)::regcollation, 'SUBTYPE_DIFF = ' || nullif(rngsubdiff::oid, 0)::regproc))
            FROM pg_range WHERE rngtypid = t.oid) END
        FROM pg_type t WHERE oid >= 16384
        UNION ALL
        SELECT tableoid, oid, connamespace, format('ALTER DOMAIN %s ADD CONSTRAINT %I CHECK (%s) NOT VALID',
          contypid::regtype, conname, pg_get_expr(conbin, 0))
        FROM pg_constraint WHERE contypid >= 16384 AND NOT convalidated
        UNION ALL
        SELECT tableoid, oid, pronamespace, CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END
        FROM pg_proc WHERE oid >= 16384 AND {includes routines}
        UNION ALL
        SELECT tableoid, oid, to_regnamespace('public'), format('CREATE CAST (%s AS %s) %s%s', castsource::regtype, casttarget::regtype,
          CASE castmethod WHEN 'f' THEN 'WITH FUNCTION ' || castfunc::regprocedure WHEN 'i' THEN 'WITH INOUT' ELSE 'WITHOUT FUNCTION' END,
          CASE castcontext WHEN 'a' THEN ' AS ASSIGNMENT' WHEN 'i' THEN ' AS IMPLICIT' END)
        FROM pg_cast WHERE oid >= 16384
      ) object(class_oid, oid, namespace_oid, statement)
      WHERE namespace_oid = to_regnamespace('public') AND statement IS NOT NULL AND NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid) = (class_oid, oid) AND deptype IN ('e', 'i'))
      ORDER BY oid
      """;

  /** Selects extensions, collations, types and casts. */
  public static final String TYPE_QUERY = QUERY.replace("{includes routines}", "false");

  /** Also selects routines, without their privileges. */
  public static final String OBJECT_QUERY = QUERY.replace("{includes routines}", "true");

  /** Serializes DDL on shared objects. The keys are "lock" and "step" in ASCII. */
  public static final String LOCK_QUERY =
      "SELECT pg_catalog.pg_advisory_xact_lock(1819239275, 1937007984)";

  /** Is "on" during a statement whose effect on shared objects a gateway compares. */
  public static final String COMPARED_SETTING = "lockstep.compares_shared_objects";

  private static final String OVERLOAD_SEPARATOR = " of ";

  /**
   * Selects "A of B" where a shard that has B and lacks A would give a result instead of an error.
   * A is a client's routine, and B a routine that accepts a call with the same name and argument
   * count; or A is a cast, and B one of its types. Each user-defined B is also selected as its own
   * A. A routine or cast on a table's row type is omitted, because no other shard has such a value.
   */
  public static final String OVERLOAD_QUERY =
      """
      WITH routine AS NOT MATERIALIZED (
        SELECT oid, proname, pronamespace, proowner, proargtypes::oid[],
          int4range(pronargs - pronargdefaults, CASE provariadic WHEN 0 THEN pronargs END, '[]') AS argument_counts
        FROM pg_catalog.pg_proc WHERE pronamespace IN (to_regnamespace('public'), to_regnamespace('pg_catalog'))
      ), user_type AS (
        SELECT t.oid, c.relkind IS NOT NULL AND c.relkind <> 'c' AS is_row
        FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_type element ON element.oid = t.typelem
        LEFT JOIN pg_catalog.pg_class c ON c.oid = coalesce(element.typrelid, t.typrelid)
        WHERE t.oid >= 16384 AND t.typnamespace = to_regnamespace('public')
      )
      SELECT concat(a.oid::regprocedure, '{separator}', CASE WHEN b.oid < 16384 THEN 'a built-in function'
        ELSE b.oid::regprocedure::text END)
      FROM routine a JOIN routine b USING (proname)
      WHERE a.oid >= 16384 AND a.pronamespace = to_regnamespace('public') AND a.argument_counts && b.argument_counts
        AND a.proowner = to_regrole('lockstep_routine')
        AND NOT a.proargtypes && ARRAY(SELECT oid FROM user_type WHERE is_row)
      UNION ALL
      SELECT format('CAST (%s AS %s){separator}TYPE (%s)', castsource::regtype, casttarget::regtype, t.oid::regtype)
      FROM pg_catalog.pg_cast JOIN user_type t ON t.oid IN (castsource, casttarget)
      WHERE NOT ARRAY[castsource, casttarget] && ARRAY(SELECT oid FROM user_type WHERE is_row)
        AND (SELECT proowner FROM routine WHERE oid = castfunc) = to_regrole('lockstep_routine')
      UNION ALL
      SELECT format('TYPE (%1$s){separator}TYPE (%1$s)', oid::regtype) FROM user_type WHERE NOT is_row
      """
          .replace("{separator}", OVERLOAD_SEPARATOR);

  private SharedDefinitions() {}

  /**
   * Returns the rows of {@link #OVERLOAD_QUERY} on shard 0 for which another shard would call B
   * because it lacks A.
   */
  public static List<String> findShadowingOverloads(
      Collection<String> homeRows, Collection<String> otherRows) {
    Set<String> commonRows = new HashSet<>(otherRows);
    Set<String> commonRoutines = new HashSet<>(Set.of("a built-in function"));
    otherRows.forEach(row -> commonRoutines.add(getOverloadedRoutine(row)));
    return homeRows.stream()
        .filter(
            row -> !commonRows.contains(row) && commonRoutines.contains(getOverloadedRoutine(row)))
        .toList();
  }

  /** Returns B of a row of {@link #OVERLOAD_QUERY}. */
  public static String getOverloadedRoutine(String row) {
    return row.substring(row.indexOf(")" + OVERLOAD_SEPARATOR) + 1 + OVERLOAD_SEPARATOR.length());
  }

  /** Returns whether {@code sqlState} reports a missing table, type, routine or schema. */
  public static boolean isMissingDependency(String sqlState) {
    return sqlState.matches("42P01|42704|42883|3F000");
  }
}
