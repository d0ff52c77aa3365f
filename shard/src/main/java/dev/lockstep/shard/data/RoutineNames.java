package dev.lockstep.shard.data;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.Words;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names through which a query runs SQL that no gateway has analyzed: user-defined routines and
 * the relations whose definitions, triggers or foreign keys lead to one. Immutable.
 *
 * @param ddlGeneration the value of {@link DataService#getDdlGeneration} before the names were read
 * @param names the routines and relations, which count in a call or as a relation reference
 * @param implicitNames the names that count in any position: types whose casts or constraints lead
 *     to a routine, and routines that the notation {@code row.routine} can call
 * @param words the lower-case words of the names and of the built-in functions that run SQL
 */
record RoutineNames(
    long ddlGeneration, Set<String> names, Set<String> implicitNames, Set<String> words) {
  static final RoutineNames NONE = new RoutineNames(-1, Set.of(), Set.of(), Set.of());

  /** The built-in functions that read the relations which an argument names. */
  private static final Set<String> QUERY_FUNCTIONS =
      Words.parseSet(
          "query_to_xml query_to_xml_and_xmlschema table_to_xml table_to_xml_and_xmlschema ts_stat"
              + " ts_rewrite");

  private static final Pattern WORD = Pattern.compile("[\\w$\\x{80}-\\x{10FFFF}]++");

  /**
   * Returns each name with the prefix {@code i} if it is implicit, and otherwise {@code n}. Object
   * ids from 16384 belong to objects that users created.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE related(classid, objid, through_type) AS (
        SELECT p.tableoid, p.oid, false FROM pg_catalog.pg_proc p
        JOIN pg_catalog.pg_language l ON l.oid = prolang
        JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
        WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND nspname !~ '^lockstep_'
        UNION
        SELECT neighbor.* FROM related r, LATERAL (
          SELECT classid, objid, r.through_type FROM pg_catalog.pg_depend
          WHERE (refclassid, refobjid) = (r.classid, r.objid)
          UNION ALL
          SELECT refclassid, refobjid, true FROM pg_catalog.pg_depend
          WHERE (classid, objid) = (r.classid, r.objid)
            AND classid IN ('pg_catalog.pg_cast'::regclass, 'pg_catalog.pg_constraint'::regclass)
            AND refclassid = 'pg_catalog.pg_type'::regclass
          UNION ALL
          SELECT refclassid, refobjid, r.through_type FROM pg_catalog.pg_depend
          WHERE (classid, objid) = (r.classid, r.objid)
            AND refclassid = 'pg_catalog.pg_class'::regclass) neighbor)
      SELECT name FROM related r, LATERAL (
        SELECT CASE WHEN t.typtype IN ('c', 'p') THEN 'i' ELSE 'n' END || proname::text
        FROM pg_catalog.pg_proc p LEFT JOIN pg_catalog.pg_type t ON t.oid = proargtypes[0]
        WHERE (p.tableoid, p.oid) = (r.classid, r.objid)
        UNION ALL
        SELECT 'i' || typname::text FROM pg_catalog.pg_type
        WHERE (tableoid, oid) = (r.classid, r.objid) AND r.through_type
        UNION ALL
        SELECT 'n' || relname::text FROM pg_catalog.pg_class WHERE (tableoid, oid) = (r.classid, r.objid)
      ) object(name)
      """;

  static RoutineNames readNames(BackendConnection connection, long ddlGeneration)
      throws IOException {
    List<String> rows = connection.queryValues(QUERY);
    Set<String> names = removePrefixes(rows.stream());
    return new RoutineNames(
        ddlGeneration,
        names,
        removePrefixes(rows.stream().filter(row -> row.startsWith("i"))),
        Stream.concat(names.stream(), QUERY_FUNCTIONS.stream())
            .flatMap(RoutineNames::splitWords)
            .collect(Collectors.toUnmodifiableSet()));
  }

  private static Set<String> removePrefixes(Stream<String> rows) {
    return rows.map(row -> row.substring(1)).collect(Collectors.toUnmodifiableSet());
  }

  private static Stream<String> splitWords(String text) {
    return WORD.matcher(text).results().map(word -> word.group().toLowerCase(Locale.ROOT));
  }

  /** A filter for {@link #isUsedBy} that allocates no tokens. It errs on the side of true. */
  boolean mayOccurIn(String sql) {
    return splitWords(sql).anyMatch(words::contains);
  }

  boolean isUsedBy(ParsedQuery query) {
    return query.tokens().containsIndex(index -> isRoutineCall(query.tokens(), index))
        || query.relations().stream().anyMatch(relation -> names.contains(relation.name().name()));
  }

  private boolean isRoutineCall(TokenRange tokens, int index) {
    String name = tokens.get(index).value();
    if (tokens.get(index).isIdentifier() && implicitNames.contains(name)) {
      return true;
    }
    return Expressions.isCall(tokens, index)
        && (QUERY_FUNCTIONS.contains(name)
            || (names.contains(name) && !tokens.get(index - 2).isWord("pg_catalog")));
  }
}
