package dev.lockstep.sql.query;

import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of an INSERT. A part that is absent is an empty range.
 *
 * @param tokens the whole INSERT
 * @param target the table name and its alias
 * @param columns the content of the column list
 * @param overriding the OVERRIDING clause
 * @param source VALUES, DEFAULT VALUES or a query
 * @param rows the values of each row of a plain VALUES list; one empty row for DEFAULT VALUES; no
 *     rows for any other source
 * @param suffix the ON CONFLICT and RETURNING clauses
 */
public record InsertStatement(
    TokenRange tokens,
    TokenRange target,
    TokenRange columns,
    TokenRange overriding,
    TokenRange source,
    List<List<TokenRange>> rows,
    TokenRange suffix) {

  /** Parses {@code tokens}, which start with INSERT. */
  public static InsertStatement parseInsert(TokenRange tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    cursor.expectWords("insert", "into");
    cursor.readName();
    if (cursor.acceptWords("as")) {
      cursor.readIdentifier();
    }
    int targetEnd = cursor.getIndex();
    boolean hasColumns =
        cursor.peekToken().isSymbol("(")
            && tokens.get(targetEnd + 1).isIdentifier()
            && !Expressions.isQuery(tokens.getGroupContent(targetEnd));
    TokenRange columns = hasColumns ? cursor.readGroup() : tokens.slice(0, 0);
    int overridingLength = cursor.peekToken().isWord("overriding") ? 3 : 0;
    TokenRange remainder = cursor.getRemainder().sliceFrom(overridingLength);
    int suffixIndex = remainder.findTopLevel(index -> startsSuffix(remainder, index));
    TokenRange source = remainder.slice(0, suffixIndex);
    if (source.isEmpty() || source.containsKeywords("into")) {
      throw source.createSyntaxError(source.findKeywords("into"));
    }
    return new InsertStatement(
        tokens,
        tokens.slice(2, targetEnd),
        columns,
        cursor.getRemainder().slice(0, overridingLength),
        source,
        parseRows(source),
        remainder.sliceFrom(suffixIndex));
  }

  private static boolean startsSuffix(TokenRange tokens, int index) {
    return tokens.isKeyword(index, "returning")
        || (tokens.matchesWords(index, "on", "conflict")
            && (tokens.get(index + 2).isSymbol("(")
                || tokens.get(index + 2).isWord("on")
                || tokens.get(index + 2).isWord("do")));
  }

  private static List<List<TokenRange>> parseRows(TokenRange source) {
    if (source.size() == 2 && source.matchesWords(0, "default", "values")) {
      return List.of(List.of());
    } else if (!source.get(0).isWord("values")) {
      return List.of();
    }
    List<List<TokenRange>> rows = new ArrayList<>();
    for (TokenRange row : source.sliceFrom(1).splitAtCommas()) {
      if (!row.isParenthesized()) {
        return List.of();
      } else if (row.size() == 2) {
        throw row.createSyntaxError(1);
      }
      rows.add(row.getGroupContent(0).splitAtCommas());
    }
    return rows;
  }

  public InsertStatement withSuffix(TokenRange newSuffix) {
    return new InsertStatement(tokens, target, columns, overriding, source, rows, newSuffix);
  }

  public boolean hasReturning() {
    return suffix.containsKeywords("returning");
  }
}
