package dev.lockstep.gateway.schema;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Selects the settings of a change, whose statements the client can have sent under several. */
record DdlSettings(Session session) {
  /** Dates, intervals and amounts have digits; the other settings concern arrays and XML. */
  private static final Pattern PLAIN_STRING = Pattern.compile("[^\\d{<]*|\\{}");

  /** No setting affects a cast between these types. */
  private static final Pattern PLAIN_TYPE =
      Pattern.compile(
          "(?i)(smallint|integer|bigint|int[248]?|numeric|decimal|text|varchar|character varying)"
              + "\\s*(\\([\\d,\\s]*\\))?");

  private static final Set<String> CONSTANT_WORDS = Set.of("true", "false", "null");

  /** Throws 0A000 if two of {@code statements} depend on the settings and have different ones. */
  SessionSettings selectSettings(List<QueuedStatement> statements) {
    SessionSettings first = statements.getFirst().settings();
    if (statements.stream().allMatch(queued -> queued.settings().hasSameDdlValues(first))) {
      return first;
    }
    SessionSettings selected = null;
    for (int index = 0; index < statements.size(); index++) {
      QueuedStatement queued = statements.get(index);
      if (!dependsOnSettings(queued.statement(), statements.subList(0, index))) {
        continue;
      } else if (selected != null && !selected.hasSameDdlValues(queued.settings())) {
        throw SqlException.createUnsupported(
            "the statements of one change cannot compute values under different settings: %s and %s"
                .formatted(selected.getDdlValues(), queued.settings().getDdlValues()),
            "Use separate transactions, or put SET and RESET before or after all of them.");
      }
      selected = queued.settings();
    }
    return selected == null ? first : selected;
  }

  private boolean dependsOnSettings(Statement statement, List<QueuedStatement> predecessors) {
    TokenRange tokens = TokenRange.tokenize(statement.sql());
    return !(statement instanceof Statement.Comment)
        && (tokens.containsIndex(index -> isSensitiveConstant(tokens, index))
            || (statement instanceof Statement.AlterTable alter
                && alter.actions().stream()
                    .anyMatch(action -> computesValues(alter, action, predecessors))));
  }

  /** transform_null_equals rewrites a comparison with NULL. */
  private static boolean isSensitiveConstant(TokenRange tokens, int index) {
    Token token = tokens.get(index);
    return token.kind() == Token.Kind.STRING
        ? !PLAIN_STRING.matcher(token.value()).matches()
        : token.isSymbol("=")
            && (tokens.get(index - 1).isWord("null") || tokens.get(index + 1).isWord("null"));
  }

  private boolean computesValues(
      Statement.AlterTable alter, TokenRange action, List<QueuedStatement> predecessors) {
    TokenCursor cursor = new TokenCursor(action);
    if (cursor.acceptWords("add")) {
      TokenRange value = action.sliceFrom(action.findKeywords("default") + 1);
      Token token = value.get(0);
      boolean isConstant = !token.isIdentifier() || token.isAnyWord(CONSTANT_WORDS);
      return !isConstant || value.containsIndex(index -> value.get(index).isSymbol("("));
    }
    if (!cursor.acceptWords("alter")) {
      return false;
    }
    cursor.acceptWords("column");
    String column = cursor.readIdentifier();
    if (!cursor.acceptWords("type") && !cursor.acceptWords("set", "data", "type")) {
      return false;
    }
    return !PLAIN_TYPE.matcher(cursor.getRemainder().getText()).matches()
        || !hasPlainType(alter, column)
        || predecessors.stream()
            .flatMap(queued -> TokenRange.tokenize(queued.statement().sql()).asList().stream())
            .anyMatch(token -> token.value().equals(column));
  }

  private boolean hasPlainType(Statement.AlterTable alter, String columnName) {
    return session
        .getServices()
        .statements()
        .getRouter()
        .getCatalog()
        .findTable(alter.table().name())
        .map(Table::schema)
        .map(TableSchema::columns)
        .orElse(List.of())
        .stream()
        .anyMatch(
            column ->
                column.name().equals(columnName) && PLAIN_TYPE.matcher(column.type()).matches());
  }
}
