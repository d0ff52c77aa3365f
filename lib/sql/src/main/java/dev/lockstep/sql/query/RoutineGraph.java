package dev.lockstep.sql.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A superset of what code with given names can execute on one server: through routines, views,
 * triggers, defaults, constraints, indexes, policies, operators, casts and types. Immutable.
 *
 * @param names the initial names, and those in the reached bodies
 * @param namesUserObject whether an initial name has an unsharded relation, a routine or an
 *     operator
 */
public record RoutineGraph(ReferencedNames names, List<Vertex> vertices, boolean namesUserObject) {
  /** One object can have several kinds. */
  public enum Kind {
    /** A sharded table or partition that a routine, view, rule or policy references. */
    SHARDED_RELATION,
    /** A sharded table or its sequence, which a call of setval can name. */
    SHARDED_SEQUENCE,
    /** Code whose table access the catalog does not show. */
    OPAQUE_CODE,
    /** A routine in SQL or PL/pgSQL whose body is a string. */
    STRING_BODY,
    /** A stored expression that calls setval. */
    SETVAL_CALL,
    USER_TRIGGER,
    /** An unsharded relation, a routine or an operator that has one of the names. */
    NAMED_OBJECT,
    /** The description is the name, and the body is the OID. Only in a graph with definitions. */
    ROUTINE,
    /** A SQL-standard body. Only in a graph with definitions. */
    STORED_BODY,
    /** A type or collation; the description is its name. Only in a graph with definitions. */
    OTHER_OBJECT
  }

  /** {@code body} is empty unless the kind has one. */
  public record Vertex(Kind kind, String description, String body) {}

  /** Runs a query with text parameters, and returns its only column. */
  public interface CatalogReader<E extends Exception> {
    List<? extends @Nullable String> queryValues(String sql, List<String> parameters) throws E;
  }

  /** SQL constants for the built-in functions that read the relations which an argument names. */
  public static final String QUERY_FUNCTION_NAMES =
      """
      'query_to_xml', 'query_to_xml_and_xmlschema', 'table_to_xml', 'table_to_xml_and_xmlschema',
      'schema_to_xml', 'schema_to_xml_and_xmlschema', 'database_to_xml',
      'database_to_xml_and_xmlschema', 'ts_stat', 'ts_rewrite'
      """;

  /** Selects those functions from pg_proc by their C symbols, which also finds aliases. */
  public static final String IS_QUERY_FUNCTION =
      "prosrc IN ('ts_stat1', 'ts_stat2', 'tsquery_rewrite_query', " + QUERY_FUNCTION_NAMES + ")";

  /** Matches the extension libraries whose C functions read no table that an argument names. */
  public static final String TABLE_FREE_LIBRARIES =
      "btree_gi(n|st)|citext|cube|hstore|_int|isn|ltree|moddatetime|pg_stat_statements|pg_trgm|pgcrypto|postgis-\\d+|unaccent|uuid-ossp|vector";

  /** The settings under which the query is fastest. */
  public static final Map<String, String> SETTINGS =
      Map.of(
          "search_path",
          "pg_catalog",
          "plan_cache_mode",
          "force_generic_plan",
          "jit",
          "off",
          "enable_seqscan",
          "off",
          // Bounds the hash tables, which the executor allocates for the overestimated recursion.
          "work_mem",
          "64kB");

  /**
   * OIDs from 16384 belong to objects that users created. pg_depend omits built-in functions, so
   * calls of those are searched in the stored expression trees. Three rows describe one vertex.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE sharded_table AS (
        SELECT c.oid FROM unnest($8::text[]) name, parse_ident(name) part, pg_class c
        WHERE relname = part[2]::name AND relnamespace = to_regnamespace(quote_ident(part[1]))
      ), query_function AS (
        SELECT oid FROM pg_proc WHERE proname IN ({query function names}) AND {is query function}
      ), routine AS NOT MATERIALIZED (
        SELECT p.tableoid, p.*, lanname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE CASE WHEN p.oid < 16384 OR lanname = 'internal' THEN {is query function}
          WHEN lanname = 'c' THEN provolatile <> 'i' AND probin !~ '/({libraries})$'
          ELSE pronamespace::regnamespace::text !~ '^lockstep(_|$)' END
      ), named(classid, objid, nested) AS (
        SELECT tableoid, oid, relname = ANY ($2::name[]) FROM pg_class
        WHERE relname = ANY ($1::name[] || $2::name[]) AND oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')
          AND relnamespace::regnamespace::text !~ '^lockstep_t[0-9]+_'
        UNION ALL
        SELECT tableoid, oid, false FROM routine WHERE proname = ANY ($4::name[] || $5::name[])
          AND (proname = ANY ($4::name[]) OR (pronargs > 0 AND pronargs - pronargdefaults <= 1))
        UNION ALL
        -- Compiled code can reach a routine through support functions and parameter defaults.
        SELECT tableoid, oid, false FROM pg_proc WHERE proname = ANY ($4::name[] || $5::name[])
          AND oid >= 16384 AND (prokind = 'a' OR (pronargdefaults > 0 AND proname = ANY ($4::name[])))
        UNION ALL
        SELECT o.tableoid, o.oid, false FROM pg_operator o
        WHERE o.oid >= 16384 AND oprname = ANY ($6::name[] || $7::name[])
          AND EXISTS (SELECT FROM routine WHERE oid = oprcode OFFSET 0)
          -- Another overload of a built-in operator is reached through its operand's type.
          AND (greatest(oprleft, oprright) < 16384
            OR NOT EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid < 16384 OFFSET 0)
            OR EXISTS (SELECT FROM pg_type WHERE oid IN (oprleft, oprright) AND typtype = 'd')
            OR EXISTS (SELECT FROM pg_cast WHERE oid >= 16384 AND castcontext = 'i' AND casttarget IN (oprleft, oprright)))
      ), reachable(classid, objid, nested) AS (
        (TABLE named
          UNION ALL SELECT tableoid, oid, false FROM pg_type WHERE typname = ANY ($3::name[]) AND oid >= 16384
          UNION ALL SELECT tableoid, oid, false FROM pg_cast WHERE oid >= 16384 AND greatest(castsource, casttarget) < 16384)
        UNION
        SELECT successor.* FROM reachable r, LATERAL (
          SELECT refclassid, refobjid, bool_and(deptype = 'n' AND refclassid = 'pg_class'::regclass
            AND classid IN ('pg_proc'::regclass, 'pg_rewrite'::regclass, 'pg_policy'::regclass))
          FROM pg_depend WHERE (classid, objid) = (r.classid, r.objid) AND refobjid >= 16384
            AND (refclassid IN ('pg_proc'::regclass, 'pg_type'::regclass, 'pg_operator'::regclass, 'pg_collation'::regclass)
              OR (refclassid = 'pg_class'::regclass AND classid <> 'pg_type'::regclass))
          GROUP BY 1, 2
          UNION ALL
          SELECT *, false FROM (
            SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (r.classid, r.objid)
              AND (classid IN ('pg_cast'::regclass, 'pg_constraint'::regclass) OR (classid = 'pg_operator'::regclass
                AND (SELECT oprname FROM pg_operator WHERE oid = objid) = ANY ($6::name[] || $7::name[])))
            UNION ALL SELECT t.tableoid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid
              WHERE t.oid = r.objid AND atttypid >= 16384
            UNION ALL SELECT 'pg_proc'::regclass, amproc FROM pg_amproc
              WHERE oid >= 16384 AND amproclefttype = r.objid AND amprocfamily IN (SELECT f.oid
                FROM pg_opfamily f JOIN pg_am m ON m.oid = opfmethod WHERE amname IN ('btree', 'hash'))
          ) type_part WHERE r.classid = 'pg_type'::regclass
          UNION ALL
          SELECT *, false FROM (
            SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = r.objid
            UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = r.objid
          ) read_part WHERE r.classid = 'pg_class'::regclass
          UNION ALL
          SELECT *, false FROM (
            SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = r.objid AND NOT tgisinternal
            UNION ALL SELECT r.classid, tgconstrrelid FROM pg_trigger
              WHERE tgrelid = r.objid AND tgfoid::regproc::text ~ 'RI_FKey_(cascade|set)'
            UNION ALL SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = r.objid
            UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = r.objid AND contype = 'c'
            UNION ALL SELECT r.classid, indexrelid FROM pg_index
              WHERE indrelid = r.objid AND coalesce(indexprs, indpred) IS NOT NULL
            -- Only its own triggers and CHECK constraints let a partition run other code than its parent.
            UNION ALL SELECT r.classid, inhrelid FROM pg_inherits WHERE inhparent = r.objid
              AND (r.objid NOT IN (TABLE sharded_table)
                OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = inhrelid AND contype = 'c' AND coninhcount = 0 OFFSET 0)
                OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = inhrelid AND tgname !~ '^lockstep_' OFFSET 0))
          ) write_part WHERE r.classid = 'pg_class'::regclass AND $9::boolean
        ) successor
      ), finding(kind, classid, objid, body) AS (
        SELECT 'SHARDED_RELATION', classid, objid, '' FROM reachable
        WHERE nested AND pg_partition_root(objid)::oid IN (TABLE sharded_table)
        UNION ALL
        SELECT CASE WHEN lanname IN ('sql', 'plpgsql') AND length(prosrc) <= 65536 THEN 'STRING_BODY'
          ELSE 'OPAQUE_CODE' END, classid, objid, left(prosrc, 65536)
        FROM reachable, LATERAL (SELECT lanname, prosrc FROM routine WHERE oid = objid AND prosqlbody IS NULL OFFSET 0) code
        WHERE classid = 'pg_proc'::regclass
        UNION ALL
        SELECT call.kind, classid, objid, CASE WHEN call.kind = 'OPAQUE_CODE' THEN ''
            WHEN classid = 'pg_proc'::regclass THEN coalesce(pg_get_function_sqlbody(objid), 'setval()') ELSE 'setval()' END
        FROM reachable, (SELECT 'OPAQUE_CODE', string_agg(oid::text, '|') FROM query_function
          UNION ALL SELECT 'SETVAL_CALL', string_agg(oid::text, '|') FROM pg_proc WHERE proname = 'setval') call(kind, oids)
        WHERE CASE classid
            WHEN 'pg_proc'::regclass THEN (SELECT concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid = objid)
            WHEN 'pg_rewrite'::regclass THEN (SELECT concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid = objid)
            WHEN 'pg_policy'::regclass THEN (SELECT concat(polqual, polwithcheck) FROM pg_policy WHERE oid = objid)
            WHEN 'pg_trigger'::regclass THEN (SELECT tgqual::text FROM pg_trigger WHERE oid = objid)
            WHEN 'pg_attrdef'::regclass THEN (SELECT adbin::text FROM pg_attrdef WHERE oid = objid)
            WHEN 'pg_constraint'::regclass THEN (SELECT conbin::text FROM pg_constraint WHERE oid = objid)
          END ~ (':funcid (' || oids || ') ')
        UNION ALL
        SELECT 'SHARDED_SEQUENCE', c.tableoid, c.oid, '' FROM pg_class c WHERE relname = ANY ($10::name[])
          AND (c.oid IN (TABLE sharded_table) OR relkind = 'S' AND EXISTS (SELECT FROM pg_depend
            WHERE (classid, objid, refclassid) = (c.tableoid, c.oid, c.tableoid) AND refobjid IN (TABLE sharded_table)))
        UNION ALL
        SELECT 'USER_TRIGGER', classid, objid, '' FROM reachable
        WHERE classid = 'pg_trigger'::regclass AND (SELECT tgname !~ '^lockstep_' FROM pg_trigger WHERE oid = objid)
        UNION ALL
        SELECT 'NAMED_OBJECT', classid, objid, '' FROM named WHERE CASE classid
          WHEN 'pg_class'::regclass THEN (SELECT relname NOT IN (SELECT (parse_ident(unnest($8::text[])))[2])
              FROM pg_class WHERE oid = objid)
            AND coalesce(pg_partition_root(objid)::oid, objid) NOT IN (TABLE sharded_table)
          WHEN 'pg_operator'::regclass THEN (SELECT oprname <> ALL ($7::name[]) FROM pg_operator WHERE oid = objid)
          ELSE true END
      )
      SELECT unnest(ARRAY[kind, coalesce(pg_describe_object(classid, objid, 0), 'a dropped object'), body]) FROM finding
      UNION ALL
      SELECT unnest(ARRAY[kind, name, body]) FROM reachable, LATERAL (
        SELECT 'ROUTINE', proname::text, oid::text FROM pg_proc WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT 'STORED_BODY', proname, pg_get_function_sqlbody(oid) FROM pg_proc
          WHERE (tableoid, oid) = (classid, objid) AND prosqlbody IS NOT NULL
        UNION ALL SELECT 'OTHER_OBJECT', typname, '' FROM pg_type WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT 'OTHER_OBJECT', collname, '' FROM pg_collation WHERE (tableoid, oid) = (classid, objid)
      ) object(kind, name, body) WHERE $11::boolean
      """
          .replace("{query function names}", QUERY_FUNCTION_NAMES)
          .replace("{is query function}", IS_QUERY_FUNCTION)
          .replace("{libraries}", TABLE_FREE_LIBRARIES);

  /**
   * PostgreSQL records no dependency of a string body, so the query is repeated with its names.
   *
   * @param shardedTables quoted, qualified names
   * @param includesDefinitions whether to list every routine and type. Printing a SQL-standard body
   *     locks its tables.
   */
  public static <E extends Exception> RoutineGraph readGraph(
      ReferencedNames initialNames,
      List<String> shardedTables,
      boolean includesDefinitions,
      CatalogReader<E> reader)
      throws E {
    boolean namesUserObject = false;
    ReferencedNames names = initialNames;
    while (true) {
      ReferencedNames queriedNames = names;
      var values =
          reader.queryValues(QUERY, listParameters(names, shardedTables, includesDefinitions));
      List<Vertex> vertices = new ArrayList<>();
      for (int index = 0; index < values.size(); index += 3) {
        Vertex vertex =
            new Vertex(
                Kind.valueOf(requireNonNull(values.get(index))),
                requireNonNull(values.get(index + 1)),
                requireNonNull(values.get(index + 2)));
        vertices.add(vertex);
        namesUserObject |= vertex.kind() == Kind.NAMED_OBJECT && queriedNames.equals(initialNames);
        if (vertex.kind() == Kind.STRING_BODY || vertex.kind() == Kind.SETVAL_CALL) {
          names = names.addRoutineBody(TokenRange.tokenize(vertex.body()));
        }
      }
      if (names.equals(queriedNames)) {
        return new RoutineGraph(names, vertices, namesUserObject);
      }
    }
  }

  private static List<String> listParameters(
      ReferencedNames names, List<String> shardedTables, boolean includesDefinitions) {
    return List.of(
        Sql.formatArray(names.getNames(ReferencedNames.Kind.RELATION)),
        Sql.formatArray(names.getNames(ReferencedNames.Kind.NESTED_RELATION)),
        Sql.formatArray(names.getNames(ReferencedNames.Kind.TYPE)),
        Sql.formatArray(names.getNames(ReferencedNames.Kind.ROUTINE)),
        Sql.formatArray(names.getNames(ReferencedNames.Kind.FIELD)),
        Sql.formatArray(names.getNames(ReferencedNames.Kind.OPERATOR)),
        Sql.formatArray(ReferencedNames.IMPLIED_OPERATORS),
        Sql.formatArray(shardedTables),
        Boolean.toString(names.mayWrite()),
        Sql.formatArray(names.getNames(ReferencedNames.Kind.SET_SEQUENCE)),
        Boolean.toString(includesDefinitions));
  }

  public Stream<Vertex> streamVertices(Kind... kinds) {
    return vertices.stream().filter(vertex -> List.of(kinds).contains(vertex.kind()));
  }
}
