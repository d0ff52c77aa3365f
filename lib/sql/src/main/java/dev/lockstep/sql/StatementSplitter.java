package dev.lockstep.sql;

import java.util.ArrayList;
import java.util.List;

/** Splits a script at the semicolons that terminate statements. */
public final class StatementSplitter {
  private StatementSplitter() {}

  /**
   * Returns the non-empty statements of {@code script}, without terminators and without leading or
   * trailing comments. A semicolon in parentheses or in a {@code BEGIN ATOMIC} body does not split.
   *
   * @throws SqlException if a string, identifier or comment is unterminated
   */
  public static List<String> splitStatements(String script) {
    List<Token> tokens = Lexer.tokenize(script);
    List<String> statements = new ArrayList<>();
    int first = 0;
    while (first < tokens.size()) {
      int end = findTerminator(tokens, first);
      if (end > first) {
        statements.add(script.substring(tokens.get(first).start(), tokens.get(end - 1).end()));
      }
      first = end + 1;
    }
    return statements;
  }

  private static int findTerminator(List<Token> tokens, int first) {
    boolean isCreate = tokens.get(first).isWord("create");
    int parenthesisDepth = 0;
    int blockDepth = 0;
    for (int index = first; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isSymbol("(")) {
        parenthesisDepth++;
      } else if (parenthesisDepth > 0) {
        parenthesisDepth -= token.isSymbol(")") ? 1 : 0;
      } else if (blockDepth > 0) {
        blockDepth += token.isWord("case") ? 1 : token.isWord("end") ? -1 : 0;
      } else if (token.isSymbol(";")) {
        return index;
      } else if (isCreate && token.isWord("atomic") && tokens.get(index - 1).isWord("begin")) {
        blockDepth = isRoutineDefinition(tokens.subList(first, index)) ? 1 : 0;
      }
    }
    return tokens.size();
  }

  private static boolean isRoutineDefinition(List<Token> tokens) {
    Token objectType = tokens.get(tokens.size() > 3 && tokens.get(1).isWord("or") ? 3 : 1);
    return objectType.isWord("function") || objectType.isWord("procedure");
  }
}
