package dev.lockstep.cluster.backup;

import static dev.lockstep.postgres.definition.OperatorSchemas.SET_SEARCH_PATH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.postgres.definition.OverloadedBuiltins;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * Copies a script of pg_restore with another search path, the {@link OverloadedBuiltins} qualified
 * and the {@link NewerKeywords} quoted. Rows pass unchanged, in bounded memory. Text is held with
 * one character per byte. Used once.
 */
final class RestoreScriptFilter {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int FLUSH_BYTES = 1 << 20;
  private static final String COPY_SUFFIX = " FROM stdin;\n";
  private static final String END_OF_ROWS = "\\.\n";

  private final OutputStream output;
  private final String searchPath;
  private final OverloadedBuiltins builtins;

  /** The statements that have not been written, or the first bytes of the current row. */
  private final StringBuilder pending = new StringBuilder();

  private boolean isPreambleWritten;
  private boolean isInRows;

  RestoreScriptFilter(OutputStream output, String searchPath, OverloadedBuiltins builtins) {
    this.output = output;
    this.searchPath = searchPath;
    this.builtins = builtins;
  }

  void copyScript(InputStream input) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      int start = 0;
      for (int index = 0; index < count; index++) {
        boolean endsLine = buffer[index] == '\n';
        if (endsLine || index == count - 1) {
          if (isInRows) {
            copyRowPart(buffer, start, index + 1 - start, endsLine);
          } else {
            appendStatementPart(new String(buffer, start, index + 1 - start, ISO_8859_1));
          }
          start = index + 1;
        }
      }
    }
    if (isInRows || !(pending.isEmpty() || isLexicallyComplete(false))) {
      throw new IOException("the script of pg_restore is incomplete");
    }
    writeStatements();
  }

  private void copyRowPart(byte[] buffer, int start, int length, boolean endsLine)
      throws IOException {
    output.write(buffer, start, length);
    if (pending.length() <= END_OF_ROWS.length()) {
      pending.append(
          new String(buffer, start, Math.min(length, END_OF_ROWS.length() + 1), ISO_8859_1));
    }
    if (endsLine) {
      isInRows = !END_OF_ROWS.contentEquals(pending);
      pending.setLength(0);
    }
  }

  private void appendStatementPart(String text) throws IOException {
    pending.append(text);
    boolean isCopy = hasSuffix(COPY_SUFFIX);
    if ((isCopy || (pending.length() > FLUSH_BYTES && hasSuffix(";\n")))
        && isLexicallyComplete(true)) {
      writeStatements();
      isInRows = isCopy;
    }
  }

  private boolean hasSuffix(String suffix) {
    return pending.indexOf(suffix, Math.max(0, pending.length() - suffix.length())) >= 0;
  }

  /** Returns false if the text ends in a quoted token, or in a comment if a token is required. */
  private boolean isLexicallyComplete(boolean requiresFinalToken) {
    try {
      List<Token> tokens = Lexer.tokenize(pending.toString());
      return !requiresFinalToken
          || (!tokens.isEmpty() && tokens.getLast().end() == pending.length() - 1);
    } catch (SqlException unterminated) {
      return false;
    }
  }

  private void writeStatements() throws IOException {
    String emptyPath = SET_SEARCH_PATH.formatted("");
    int offset = isPreambleWritten ? -1 : pending.indexOf(emptyPath);
    if (offset >= 0) {
      pending.replace(offset, offset + emptyPath.length(), SET_SEARCH_PATH.formatted(searchPath));
    }
    isPreambleWritten = true;
    output.write(
        NewerKeywords.quoteNames(builtins.qualifyCalls(pending.toString())).getBytes(ISO_8859_1));
    pending.setLength(0);
  }
}
