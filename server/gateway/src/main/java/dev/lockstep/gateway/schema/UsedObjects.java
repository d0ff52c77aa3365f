package dev.lockstep.gateway.schema;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of the types and routines that a statement may use, also through other objects. Any
 * identifier of a statement or a routine's body counts as a reference.
 */
final class UsedObjects {
  /**
   * A trigger, default, constraint, index or rule belongs to its owner, and a cast to its types.
   */
  private static final String QUERY_REFERENCES =
      """
      WITH RECURSIVE object(oid, name) AS (
        SELECT oid, proname FROM pg_catalog.pg_proc WHERE oid >= 16384
        UNION ALL SELECT t.oid, typname FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_class c ON c.oid = typrelid
          WHERE t.oid >= 16384 AND coalesce(relkind, 'c') = 'c'
        UNION ALL SELECT oid, oprname FROM pg_catalog.pg_operator WHERE oid >= 16384
        UNION ALL SELECT oid, collname FROM pg_catalog.pg_collation WHERE oid >= 16384
        UNION ALL SELECT oid, relname FROM pg_catalog.pg_class WHERE oid >= 16384 AND {includes relations}
      ), dependency(oid, target_oid) AS MATERIALIZED (
        SELECT objid, refobjid FROM pg_catalog.pg_depend WHERE refobjid >= 16384
        UNION ALL
        SELECT refobjid, objid FROM pg_catalog.pg_depend WHERE refobjid >= 16384 AND (deptype IN ('a', 'i')
          OR (classid, refclassid) IN (('pg_cast'::regclass, 'pg_type'::regclass),
            ('pg_constraint'::regclass, 'pg_class'::regclass)))
      ), reached(oid) AS (
        SELECT oid FROM object WHERE name = ANY ({names}::name[])
        UNION SELECT refobjid FROM pg_catalog.pg_class c JOIN LATERAL (
            SELECT oid FROM pg_catalog.pg_constraint WHERE conrelid = c.oid AND {checks constraints}
            UNION ALL SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid = c.oid) rule(oid) ON true
          JOIN pg_catalog.pg_depend ON objid = rule.oid
          WHERE relname = ANY ({checked tables}::name[]) AND refobjid >= 16384
            AND ({checks constraints} OR {computes column} OR EXISTS (
              SELECT FROM pg_catalog.pg_type WHERE typtype = 'd' AND oid >= 16384 AND typname = ANY ({names}::name[])))
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        UNION SELECT target_oid FROM reached JOIN dependency USING (oid)
      )
      SELECT string_agg(concat(quote_ident(name), ';', prosrc, CASE WHEN prosqlbody IS NOT NULL THEN pg_get_function_sqlbody(oid) END), chr(10) || ';')
      FROM reached JOIN object USING (oid) LEFT JOIN pg_catalog.pg_proc USING (oid)
      """;

  private static final Pattern PARAMETER = Pattern.compile("[{][a-z ]+[}]");

  /** In DDL, these precede the name of a table, column, constraint or index. */
  private static final Set<String> NAME_PREFIXES =
      Words.parseSet("add alter column constraint drop exists index on rename table to trigger");

  /** With these, ALTER TABLE can evaluate the table's constraints and indexes on its rows. */
  private static final Set<String> ROW_CHECK_WORDS = Words.parseSet("validate type expression");

  /** With these, a volatile default or a domain, a new column rewrites the table's indexes. */
  private static final Set<String> COMPUTED_COLUMN_WORDS =
      Words.parseSet("bigserial generated serial serial2 serial4 serial8 smallserial");

  private final Session session;
  private final List<TokenRange> bodies = new ArrayList<>();
  private final boolean checksConstraints;
  private final boolean computesColumn;
  private final Set<String> names = new HashSet<>();
  private final Set<String> checkedTables = new HashSet<>();
  private boolean hasDynamicSql;

  /** Also follows the definitions of {@code queuedDdl}, which no catalog shows yet. */
  UsedObjects(Session session, Statement statement, List<Statement.Utility> queuedDdl) {
    this.session = session;
    boolean usesRows =
        statement instanceof Statement.Query
            || statement instanceof Statement.CopyFrom
            || statement instanceof Statement.CopyTo
            || statement instanceof Statement.Truncate
            || statement instanceof Statement.Utility;
    List<TokenRange> code = ObjectModification.listCode(TokenRange.tokenize(statement.sql()));
    TokenRange tokens = code.getFirst();
    for (int index = 0; index < tokens.size(); index++) {
      if (usesRows || index == 0 || !tokens.get(index - 1).isAnyWord(NAME_PREFIXES)) {
        addName(tokens.get(index));
      }
    }
    checksConstraints =
        tokens.asList().stream().anyMatch(token -> token.isAnyWord(ROW_CHECK_WORDS));
    computesColumn = mayComputeColumn(tokens);
    if (!usesRows
        && tokens.matchesWords(0, "alter", "table")
        && (checksConstraints || tokens.containsKeywords("add"))) {
      tokens.asList().stream()
          .filter(Token::isIdentifier)
          .map(Token::value)
          .forEach(checkedTables::add);
    }
    code.stream().skip(1).forEach(this::addBody);
    // Creating a trigger calls nothing.
    for (int count = 0; count < names.size() && !(statement instanceof Statement.TriggerDdl); ) {
      count = names.size();
      addBody(TokenRange.tokenize(readReferences(usesRows)));
      for (Statement.Utility ddl : queuedDdl) {
        if (ObjectModification.listModifications(ddl.tokens()).stream()
            .anyMatch(modification -> names.contains(modification.name()))) {
          ObjectModification.listCode(ddl.tokens()).forEach(this::addBody);
        }
      }
    }
  }

  boolean containsName(String name) {
    return hasDynamicSql || names.contains(name);
  }

  /** Returns the code that the statement may run. */
  List<TokenRange> listBodies() {
    return bodies;
  }

  /** Returns whether a table or view of a user has one of {@code relationNames}. */
  boolean containsRelation(List<String> relationNames) {
    return !queryCatalog(
            "SELECT min(relname::text) FROM pg_catalog.pg_class WHERE oid >= 16384 AND relname = ANY (%s::name[])"
                .formatted(Sql.quoteLiteral(Sql.formatArray(relationNames))))
        .isEmpty();
  }

  private static boolean mayComputeColumn(TokenRange tokens) {
    boolean isAfterDefault = false;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isAnyWord(COMPUTED_COLUMN_WORDS)
          || (isAfterDefault
              && token.isIdentifier()
              && tokens.get(index + 1).isSymbol("(")
              && BuiltInFunctions.getVolatility(token.value()) == Volatility.VOLATILE)) {
        return true;
      }
      isAfterDefault |= token.isWord("default");
    }
    return false;
  }

  private void addBody(TokenRange body) {
    bodies.add(body);
    body.asList().forEach(this::addName);
    hasDynamicSql |= body.asList().stream().anyMatch(token -> token.isWord("execute"));
  }

  private void addName(Token token) {
    if (token.isIdentifier() || token.kind() == Token.Kind.SYMBOL) {
      names.add(token.value());
    }
  }

  private String readReferences(boolean includesRelations) {
    Map<String, String> values =
        Map.of(
            "{includes relations}", String.valueOf(includesRelations),
            "{checks constraints}", String.valueOf(checksConstraints),
            "{computes column}", String.valueOf(computesColumn),
            "{names}", Sql.quoteLiteral(Sql.formatArray(List.copyOf(names))),
            "{checked tables}", Sql.quoteLiteral(Sql.formatArray(List.copyOf(checkedTables))));
    return queryCatalog(
        PARAMETER
            .matcher(QUERY_REFERENCES)
            .replaceAll(
                parameter ->
                    Matcher.quoteReplacement(
                        Objects.requireNonNull(values.get(parameter.group())))));
  }

  /** Reads shard 0's catalog, with the client's uncommitted DDL if there is any. */
  private String queryCatalog(String query) {
    for (ShardSession shard : session.getTransaction().getParticipants().getWrittenSessions()) {
      if (shard.getShardId() == Session.HOME_SHARD_ID) {
        Response response = shard.executeSql(query);
        String text = DataRows.decodeText(Objects.requireNonNull(response.readRow()), 0);
        response.awaitCompletion();
        return Objects.requireNonNullElse(text, "");
      }
    }
    return Objects.requireNonNullElse(session.evaluateQuery(query, List.of(), true).getFirst(), "");
  }
}
