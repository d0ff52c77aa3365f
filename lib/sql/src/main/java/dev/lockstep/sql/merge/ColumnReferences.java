package dev.lockstep.sql.merge;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.query.Words;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds a superset of the columns of a source that an expression or a statement references. */
final class ColumnReferences {
  static final Set<String> SYSTEM_COLUMNS = Words.parseSet("tableoid ctid xmin xmax cmin cmax");

  private ColumnReferences() {}

  /** Returns the referenced columns in table order. */
  static List<String> findColumns(TokenRange tokens, Source source) {
    List<String> columns = source.relation().getColumnNames();
    Set<String> names = new HashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (isWildcard(tokens, index)
          || tokens.isKeyword(index, "natural")
          || isRowFunction(tokens, index, source)) {
        return columns;
      } else if (isColumnName(tokens, index) && !isDeclaration(tokens, index, source)) {
        names.add(tokens.get(index).value());
      }
    }
    boolean usesWholeRow = names.contains(source.reference().getExposedName());
    return usesWholeRow ? columns : columns.stream().filter(names::contains).toList();
  }

  /** PostgreSQL reads {@code relation.name} as {@code name(relation)} unless it is a column. */
  static boolean isRowFunction(TokenRange tokens, int index, Source source) {
    return tokens.get(index - 1).isSymbol(".")
        && tokens.get(index - 2).value().equals(source.reference().getExposedName())
        && !source.relation().getColumnNames().contains(tokens.get(index).value());
  }

  private static boolean isWildcard(TokenRange tokens, int index) {
    Token next = tokens.get(index + 1);
    return tokens.get(index).isSymbol("*")
        && (tokens.get(index - 1).isSymbol(".") || next.isSymbol(",") || next.isWord("from"));
  }

  private static boolean isColumnName(TokenRange tokens, int index) {
    return tokens.get(index).isIdentifier()
        && !Expressions.isCall(tokens, index)
        && !tokens.get(index + 1).isSymbol(".")
        && !tokens.get(index - 1).isSymbol("::")
        && !tokens.get(index - 1).isWord("as")
        && !(tokens.get(index - 2).isWord("extract") && tokens.get(index - 1).isSymbol("("));
  }

  /** Returns whether the token is the source's name or alias in the FROM clause. */
  private static boolean isDeclaration(TokenRange tokens, int index, Source source) {
    TokenRange name = source.reference().tokens();
    return (name.containsToken(tokens.get(index)) || name.containsToken(tokens.get(index - 1)))
        && tokens.getSource().equals(name.getSource());
  }
}
