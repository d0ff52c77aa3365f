package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.sql.TokenRange;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The DDL of a change for a copy of the table that has no rows.
 *
 * <p>PostgreSQL analyzes a USING expression again for each partition, although its first analysis
 * has overwritten the operands of IS tests and named arguments. That fails with XX000. Such an
 * expression is therefore checked on the parent alone, and then replaced by NULL.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public final class EmptyTableDdl {
  /** PostgreSQL refuses ONLY with 42P16 after it has analyzed the expression. */
  private static final String CHECK_ACTION =
      "BEGIN EXECUTE %s; RAISE invalid_table_definition;"
          + " EXCEPTION WHEN invalid_table_definition THEN NULL; END";

  private EmptyTableDdl() {}

  /** Returns a script that applies {@code statement} to the empty table in {@code namespace}. */
  public static String buildScript(DdlStatement statement, String namespace) {
    return statement.actions().stream().anyMatch(EmptyTableDdl::failsOnPartitions)
        ? buildAlterTable(
            qualifyName(namespace, statement.targets().getFirst().name()), statement.actions())
        : statement.redirectTo(namespace);
  }

  /** Returns a script that applies {@code actions} to the empty, qualified {@code table}. */
  static String buildAlterTable(String table, List<AlterAction> actions) {
    StringBuilder checks = new StringBuilder();
    StringJoiner statement = new StringJoiner(", ", "ALTER TABLE " + table + " ", "");
    for (AlterAction action : actions) {
      if (action instanceof AlterAction.ChangeType change && failsOnPartitions(change)) {
        String check = "ALTER TABLE ONLY " + table + " " + change.tokens().getText();
        checks
            .append("DO ")
            .append(quoteLiteral(CHECK_ACTION.formatted(quoteLiteral(check))))
            .append(";");
        statement.add(change.tokens().sliceBefore(change.using()).getText() + " NULL");
      } else {
        statement.add(action.tokens().getText());
      }
    }
    return checks.append(statement).toString();
  }

  private static boolean failsOnPartitions(AlterAction action) {
    if (!(action instanceof AlterAction.ChangeType change) || change.using().isEmpty()) {
      return false;
    }
    TokenRange using = change.using();
    return using.asList().stream()
            .anyMatch(token -> token.isAnyWord(Set.of("is", "isnull", "notnull")))
        || using.getText().contains("=>")
        || using.getText().contains(":=");
  }
}
