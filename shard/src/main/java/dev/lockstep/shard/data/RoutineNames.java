package dev.lockstep.shard.data;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.Words;
import java.io.IOException;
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
 * @param words the lower-case words of the names and of the built-in functions that run SQL
 */
record RoutineNames(long ddlGeneration, Set<String> names, Set<String> words) {
  static final RoutineNames NONE = new RoutineNames(-1, Set.of(), Set.of());

  /** The built-in functions that read the relations which an argument names. */
  private static final Set<String> QUERY_FUNCTIONS =
      Words.parseSet(
          "query_to_xml query_to_xml_and_xmlschema table_to_xml table_to_xml_and_xmlschema ts_stat"
              + " ts_rewrite");

  private static final Pattern WORD = Pattern.compile("[\\w$\\x{80}-\\x{10FFFF}]++");

  /** Object ids from 16384 belong to objects that users created. */
  private static final String QUERY =
      """
      WITH RECURSIVE related(classid, objid) AS (
        SELECT p.tableoid, p.oid FROM pg_catalog.pg_proc p
        JOIN pg_catalog.pg_language l ON l.oid = prolang
        JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
        WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND nspname !~ '^lockstep_'
        UNION
        SELECT neighbor.* FROM related r, LATERAL (
          SELECT classid, objid FROM pg_catalog.pg_depend
          WHERE (refclassid, refobjid) = (r.classid, r.objid)
          UNION ALL
          SELECT refclassid, refobjid FROM pg_catalog.pg_depend
          WHERE (classid, objid) = (r.classid, r.objid)
            AND refclassid = 'pg_catalog.pg_class'::regclass) neighbor)
      SELECT name FROM related r, LATERAL (
        SELECT proname FROM pg_catalog.pg_proc WHERE (tableoid, oid) = (r.classid, r.objid)
        UNION ALL
        SELECT relname FROM pg_catalog.pg_class WHERE (tableoid, oid) = (r.classid, r.objid)
      ) object(name)
      """;

  static RoutineNames readNames(BackendConnection connection, long ddlGeneration)
      throws IOException {
    Set<String> names = Set.copyOf(connection.queryValues(QUERY));
    return new RoutineNames(
        ddlGeneration,
        names,
        Stream.concat(names.stream(), QUERY_FUNCTIONS.stream())
            .flatMap(RoutineNames::splitWords)
            .collect(Collectors.toUnmodifiableSet()));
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
    return Expressions.isCall(tokens, index)
        && (QUERY_FUNCTIONS.contains(name)
            || (names.contains(name) && !tokens.get(index - 2).isWord("pg_catalog")));
  }
}
