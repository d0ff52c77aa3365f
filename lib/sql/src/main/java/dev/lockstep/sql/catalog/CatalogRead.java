package dev.lockstep.sql.catalog;

import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.ParsedQuery;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Relates a catalog query to the DDL that its transaction has queued, which it cannot see. */
public record CatalogRead(ParsedQuery query, List<Parameter> parameters) {
  private static final Set<String> INDEX_RELATIONS =
      Words.parseSet("pg_class pg_index pg_indexes pg_namespace");

  /** Returns its string constants and parameters as unqualified relation names. */
  public List<String> findNames() {
    return query.tokens().asList().stream()
        .flatMap(token -> Stream.ofNullable(NameCondition.readText(token, parameters)))
        .map(NameCondition::removeQualifiers)
        .toList();
  }

  /**
   * Returns whether the query lists indexes and {@code statement} renames a column that no index of
   * {@code table} uses. ActiveRecord sends that pair for each renamed column.
   */
  public boolean isIndependentOf(Statement statement, Table table) {
    if (!(statement instanceof Statement.AlterTable alter)
        || !query.relations().stream()
            .allMatch(reference -> INDEX_RELATIONS.contains(reference.name().name()))) {
      return false;
    }
    TokenCursor action = new TokenCursor(alter.actions().getFirst());
    if (!action.acceptWords("rename")
        || action.acceptWords("constraint")
        || action.acceptWords("to")) {
      return false;
    }
    action.acceptWords("column");
    String column = action.readIdentifier();
    return table.schema().indexes().stream()
        .flatMap(index -> Lexer.tokenize(index.definition()).stream())
        .noneMatch(token -> token.value().equals(column));
  }
}
