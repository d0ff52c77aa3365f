package dev.lockstep.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Collects replacements in the text of a {@link TokenRange} and preserves all other text. Where two
 * replacements overlap, the one that starts first applies. Not thread-safe.
 */
public final class SqlEditor {
  private record Edit(int start, int end, String text) {}

  private final TokenRange tokens;
  private final List<Edit> edits = new ArrayList<>();

  public SqlEditor(TokenRange tokens) {
    this.tokens = tokens;
  }

  /** Replaces the source text from offset {@code start} to offset {@code end}, exclusive. */
  public void replaceText(int start, int end, String text) {
    edits.add(new Edit(start, end, text));
  }

  public void replaceTokens(TokenRange range, String text) {
    replaceText(range.getStartOffset(), range.getEndOffset(), text);
  }

  public void replaceToken(Token token, String text) {
    replaceText(token.start(), token.end(), text);
  }

  public void insertAfter(TokenRange range, String text) {
    replaceText(range.getEndOffset(), range.getEndOffset(), text);
  }

  public boolean hasEdits() {
    return !edits.isEmpty();
  }

  /** Returns the edited text. */
  public String renderText() {
    edits.sort(Comparator.comparingInt(Edit::start));
    StringBuilder text = new StringBuilder();
    int offset = tokens.getStartOffset();
    for (Edit edit : edits) {
      if (edit.start() >= offset) {
        text.append(tokens.getSource(), offset, edit.start()).append(edit.text());
        offset = edit.end();
      }
    }
    return text.append(tokens.getSource(), offset, tokens.getEndOffset()).toString();
  }

  /** Returns the tokens of the edited text, or the original range if there is no edit. */
  public TokenRange renderTokens() {
    return edits.isEmpty() ? tokens : TokenRange.tokenize(renderText());
  }
}
