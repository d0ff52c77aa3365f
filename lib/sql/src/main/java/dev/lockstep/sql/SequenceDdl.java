package dev.lockstep.sql;

import dev.lockstep.core.model.Table;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An ALTER SEQUENCE or DROP SEQUENCE statement.
 *
 * @param clauses the tokens that follow the names
 */
public record SequenceDdl(boolean drops, List<QualifiedName> sequences, TokenRange clauses) {
  private static final Pattern WIDENING_CLAUSES =
      Pattern.compile("as (bigint|int8)( no maxvalue| maxvalue 9223372036854775807)?");

  /** Returns empty for any other statement. */
  public static Optional<SequenceDdl> parseStatement(TokenRange tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    boolean drops = cursor.acceptWords("drop", "sequence");
    if (!drops && !cursor.acceptWords("alter", "sequence")) {
      return Optional.empty();
    }
    cursor.acceptWords("if", "exists");
    return Optional.of(new SequenceDdl(drops, cursor.readNames(), cursor.getRemainder()));
  }

  /** Throws 0A000 unless the statement succeeds at any position of a sharded sequence. */
  public void checkSupported() {
    String text = clauses.asList().stream().map(Token::value).collect(Collectors.joining(" "));
    if (drops
        ? !text.matches("|restrict")
        : !WIDENING_CLAUSES.matcher(text).matches() && findOwningTable().isEmpty()) {
      throw SqlException.createUnsupported(
          "the sequence of a sharded table supports only ALTER SEQUENCE ... AS bigint or OWNED BY a"
              + " column, DROP SEQUENCE without CASCADE, and RESTART WITH outside a change",
          "Each shard generates its own subset of values.");
    }
  }

  /** Returns the table of the clause {@code OWNED BY table.column}, if that is the only clause. */
  public Optional<QualifiedName> findOwningTable() {
    int dotIndex = clauses.size() - 2;
    if (dotIndex < 3
        || !clauses.matchesWords(0, "owned", "by")
        || !clauses.get(dotIndex).isSymbol(".")) {
      return Optional.empty();
    }
    TokenCursor cursor = new TokenCursor(clauses.slice(2, dotIndex));
    QualifiedName table = cursor.readName();
    return cursor.getRemainder().size() == 0 ? Optional.of(table) : Optional.empty();
  }

  public boolean belongsTo(Table table) {
    return isSequenceOf(sequences.getFirst(), table);
  }

  /** Returns whether a default of {@code table} uses {@code sequence}, or a column names it. */
  public static boolean isSequenceOf(QualifiedName sequence, Table table) {
    Pattern call = Pattern.compile("['.]\"?" + Pattern.quote(sequence.name()) + "\"?'::regclass");
    return sequence.isInSchemaOf(table)
        && table.schema().columns().stream()
            .anyMatch(
                column ->
                    column.defaultExpression() == null
                        ? sequence.name().equals(table.name() + "_" + column.name() + "_seq")
                        : call.matcher(column.defaultExpression()).find());
  }
}
