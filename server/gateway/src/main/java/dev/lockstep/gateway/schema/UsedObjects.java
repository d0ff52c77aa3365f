package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.session.EvaluationQuery;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.query.ReferencedNames;
import dev.lockstep.sql.query.ReferencedNames.Kind;
import dev.lockstep.sql.query.ReferencedNames.Name;
import dev.lockstep.sql.query.RoutineGraph;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of the types and routines that a statement may use, also through other objects. Any
 * identifier of a statement or a routine's body counts as a reference.
 */
final class UsedObjects {
  /**
   * Lists the routines of the indexes of the tables $1, and of their constraints if $2. Unless $3,
   * only a column of one of the domains $4 makes ALTER TABLE evaluate them.
   */
  private static final String QUERY_ROW_CHECKS =
      """
      SELECT proname FROM pg_catalog.pg_class c JOIN LATERAL (
          SELECT tableoid, oid FROM pg_catalog.pg_constraint WHERE conrelid = c.oid AND $2::boolean
          UNION ALL SELECT c.tableoid, indexrelid FROM pg_catalog.pg_index WHERE indrelid = c.oid) rule(class, oid) ON true
        JOIN pg_catalog.pg_depend ON (classid, objid) = (rule.class, rule.oid)
        LEFT JOIN pg_catalog.pg_operator o ON (refclassid, refobjid) = (o.tableoid, o.oid)
        JOIN pg_catalog.pg_proc p ON p.oid = coalesce(oprcode::oid, CASE refclassid WHEN p.tableoid THEN refobjid END)
      WHERE relname = ANY ($1::name[]) AND ($3::boolean OR EXISTS (
        SELECT FROM pg_catalog.pg_type WHERE typtype = 'd' AND oid >= 16384 AND typname = ANY ($4::name[])))
      """;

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
  private final Set<String> names = new HashSet<>();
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
    boolean checksConstraints =
        tokens.asList().stream().anyMatch(token -> token.isAnyWord(ROW_CHECK_WORDS));
    if (!usesRows
        && tokens.matchesWords(0, "alter", "table")
        && (checksConstraints || tokens.containsKeywords("add"))) {
      List<String> parameters =
          List.of(
              Sql.formatArray(tokens.asList().stream().map(Token::value).toList()),
              String.valueOf(checksConstraints),
              String.valueOf(checksConstraints || mayComputeColumn(tokens)),
              Sql.formatArray(names));
      queryCatalog(QUERY_ROW_CHECKS, parameters).forEach(name -> names.add(requireNonNull(name)));
    }
    code.stream().skip(1).forEach(this::addBody);
    // Creating a trigger calls nothing.
    for (int count = 0; count < names.size() && !(statement instanceof Statement.TriggerDdl); ) {
      addReachedObjects(usesRows);
      count = names.size();
      for (Statement.Utility ddl : queuedDdl) {
        if (ObjectModification.listModifications(ddl.tokens()).stream()
            .anyMatch(modification -> names.contains(modification.name()))) {
          ObjectModification.listCode(ddl.tokens()).forEach(this::addBody);
        }
      }
    }
  }

  private void addReachedObjects(boolean usesRows) {
    Set<Name> roots = new HashSet<>();
    for (String name : names) {
      Stream.of(Kind.TYPE, Kind.ROUTINE, Kind.OPERATOR, usesRows ? Kind.RELATION : Kind.TYPE)
          .forEach(kind -> roots.add(new Name(kind, name)));
    }
    RoutineGraph graph =
        RoutineGraph.readGraph(
            new ReferencedNames(roots, usesRows), List.of(), true, this::queryCatalog);
    for (RoutineGraph.Vertex vertex : graph.vertices()) {
      switch (vertex.kind()) {
        case STRING_BODY, STORED_BODY -> addBody(TokenRange.tokenize(vertex.body()));
        case ROUTINE, OTHER_OBJECT -> names.add(vertex.description());
        case OPAQUE_CODE -> hasDynamicSql = true;
        default -> {}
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
            "SELECT relname FROM pg_catalog.pg_class WHERE oid >= 16384 AND relname = ANY"
                + " ($1::name[])",
            List.of(Sql.formatArray(relationNames)))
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

  /** Reads shard 0's catalog, with the client's uncommitted DDL if there is any. */
  private List<@Nullable String> queryCatalog(String query, List<String> values) {
    List<Parameter> parameters = values.stream().map(Parameter::ofText).toList();
    for (ShardSession shard : session.getTransaction().getParticipants().getWrittenSessions()) {
      if (shard.getShardId() == Session.HOME_SHARD_ID) {
        // An adopted server would compile the overestimated query.
        shard.executeSql("SAVEPOINT lockstep_used_objects");
        shard.executeSql("SET LOCAL jit = off");
        var rows =
            new EvaluationQuery(shard, BoundStatement.ofSql(query, parameters, Formats.TEXT))
                .readValues();
        shard.executeSql("ROLLBACK TO lockstep_used_objects");
        shard.executeSql("RELEASE lockstep_used_objects").awaitCompletion();
        return rows;
      }
    }
    return session.evaluateQuery(query, parameters, true);
  }
}
