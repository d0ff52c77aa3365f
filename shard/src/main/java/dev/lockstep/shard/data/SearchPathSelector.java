package dev.lockstep.shard.data;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.Words;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Decides whether the live namespaces are on the search path of a session's statement. They are off
 * for routines, which would silently read only this shard's partitions, and for pass-through DDL,
 * which could create a dependency that makes a swap fail. Other statements keep them, so that
 * PostgreSQL resolves and prints names as it does for schema public. Not thread-safe.
 */
final class SearchPathSelector {
  private static final Set<String> QUERY_COMMANDS =
      Words.parseSet("select values table with insert update delete merge explain");

  private static final Set<String> SEQUENCE_FUNCTIONS =
      Words.parseSet("nextval currval setval pg_get_serial_sequence");
  private static final Pattern INTERNAL_NAMESPACE =
      Pattern.compile("\\blockstep_t[0-9]\\w*+\"?\\s*+\\.", Pattern.CASE_INSENSITIVE);

  private final DataService service;
  private boolean ranRoutine;

  SearchPathSelector(DataService service) {
    this.service = service;
  }

  /**
   * Applies {@code settings} and the search path, and returns the statement to run under them.
   *
   * @throws SqlException 0A000 if the statement requires both search paths
   */
  StatementTemplate applySearchPath(
      BackendConnection connection,
      StatementTemplate template,
      Map<String, String> settings,
      RoutineNames routines)
      throws IOException {
    List<String> namespaces = service.getAdmission().getLiveNamespaces();
    boolean usesManagedTables = !template.versions().tables().isEmpty();
    String isolatedSql = null;
    if (!isQuery(template)) {
      if (!usesManagedTables || Lexer.readFirstToken(template.sql()).isWord("truncate")) {
        isolatedSql = template.sql();
      }
    } else if (routines.mayOccurIn(template.sql())) {
      ParsedQuery query = ParsedQuery.parseQuery(tokenizeStatement(template));
      if (routines.isUsedBy(query)) {
        checkNoInternalNamespace(query.tokens());
        isolatedSql =
            usesManagedTables ? qualifyNames(connection, query, settings) : template.sql();
      }
    }
    connection.applySettings(
        settings, isolatedSql == null ? namespaces : List.of(), service.getGate().getSwapCount());
    ranRoutine |= isolatedSql != null;
    return isolatedSql == null
        ? template
        : new StatementTemplate(
            isolatedSql,
            template.parameterTypes(),
            template.versions(),
            template.access(),
            template.reusable());
  }

  /** Must precede a fetch or a commit, which can resume a routine or fire a deferred trigger. */
  void restoreIsolation(BackendConnection connection, Map<String, String> settings)
      throws IOException {
    if (ranRoutine) {
      connection.applySettings(settings, List.of(), service.getGate().getSwapCount());
    }
  }

  void endTransaction() {
    ranRoutine = false;
  }

  /** Returns whether the open transaction can have run a routine. */
  boolean hasRunRoutine() {
    return ranRoutine;
  }

  private static TokenRange tokenizeStatement(StatementTemplate template) {
    TokenRange tokens = TokenRange.tokenize(template.sql());
    return tokens.sliceFrom(tokens.findTopLevel(index -> !tokens.get(index).isSymbol(";")));
  }

  static boolean isQuery(StatementTemplate template) {
    Token first = Lexer.readFirstToken(template.sql());
    return first.isAnyWord(QUERY_COMMANDS) || first.isSymbol("(");
  }

  /** A routine could resolve a qualified name in its arguments without the search path. */
  private static void checkNoInternalNamespace(TokenRange tokens) {
    if (tokens.containsIndex(
        index ->
            tokens.get(index).kind() == Token.Kind.STRING
                && !tokens.get(index - 2).isAnyWord(SEQUENCE_FUNCTIONS)
                && INTERNAL_NAMESPACE.matcher(tokens.get(index).value()).find())) {
      throw SqlException.createUnsupported(
          "a query that runs a user-defined routine cannot name the internal namespace of a sharded"
              + " table",
          "A routine sees only one shard. Query the table in a separate statement.");
    }
  }

  private String qualifyNames(
      BackendConnection connection, ParsedQuery query, Map<String, String> settings)
      throws IOException {
    TokenRange tokens = query.tokens();
    if (tokens.containsIndex(index -> dependsOnSearchPath(tokens, index))) {
      throw SqlException.createUnsupported(
          "a query on a sharded table or the catalog cannot combine a user-defined routine with"
              + " regclass or pg_table_is_visible",
          "A routine sees only one shard. Call it in a separate statement.");
    }
    List<String> namespaces = service.getAdmission().getLiveNamespaces();
    connection.applySettings(settings, namespaces, service.getGate().getSwapCount());
    SqlEditor editor = new SqlEditor(tokens);
    for (RelationReference relation : query.relations()) {
      QualifiedName name = relation.name();
      if (name.schema() == null) {
        String lookup =
            "SELECT coalesce(schema, '') FROM pg_catalog.pg_identify_object('pg_catalog.pg_class'::regclass, pg_catalog.to_regclass(%s), 0)"
                .formatted(Sql.quoteLiteral(Sql.quoteIdentifier(name.name())));
        String namespace = connection.queryValues(lookup).getFirst();
        if (namespaces.contains(namespace)) {
          editor.replaceText(name.start(), name.end(), Sql.qualifyName(namespace, name.name()));
        }
      }
    }
    return editor.renderText();
  }

  /** A gateway writes the internal name of a managed relation into a regclass constant. */
  private static boolean dependsOnSearchPath(TokenRange tokens, int index) {
    Token token = tokens.get(index);
    return token.isWord("pg_table_is_visible")
        || (token.isWord("regclass") && tokens.get(index - 2).kind() != Token.Kind.STRING)
        || (token.kind() == Token.Kind.STRING && token.value().startsWith("\"lockstep_t"));
  }
}
