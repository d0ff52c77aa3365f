package dev.lockstep.sql.route;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The kinds of object that a gateway cannot define on a sharded table, each with its alternative.
 */
enum DependentKind {
  VIEW("Put its query in a subquery or a WITH clause of the statement."),
  TRIGGER("Use FOR EACH ROW instead of a statement-level or constraint trigger."),
  POLICY("Add its condition to the statements, or use the login reader to prevent writes."),
  PUBLICATION("Export the rows with COPY ... TO."),
  STATISTICS("Use ALTER TABLE ... ALTER COLUMN ... SET STATISTICS, or an index on the expression.");

  private static final Set<String> MODIFIERS =
      Set.of("or", "replace", "recursive", "materialized", "constraint");

  private final String alternative;

  DependentKind(String alternative) {
    this.alternative = alternative;
  }

  /** Returns the kind of object that {@code statement} creates. */
  static Optional<DependentKind> findKind(TokenRange statement) {
    int index = 1;
    while (statement.get(index).isAnyWord(MODIFIERS)) {
      index++;
    }
    int kindIndex = index;
    return Stream.of(values())
        .filter(
            kind ->
                statement.get(0).isWord("create")
                    && statement.get(kindIndex).isWord(kind.name().toLowerCase(Locale.ROOT)))
        .findFirst();
  }

  SqlException createRefusal(String relationName, boolean isAdopted) {
    return SqlException.createUnsupported(
        "CREATE %s cannot reference sharded relation \"%s\"".formatted(this, relationName),
        isAdopted
            ? "Create it directly on every server."
            : alternative + " Only a table on adopted servers can have such an object.");
  }
}
