package dev.lockstep.postgres.change.retain;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.AlterAction;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.RowMapping;
import dev.lockstep.postgres.change.plan.ShadowDdl;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Decides whether the retired tables of a copy can follow the writes to the new ones. */
public final class ReversePlanner {
  private static final String CANNOT_COERCE = "42846";

  private ReversePlanner() {}

  /**
   * Returns the plan that swaps the retired tables of {@code plan} back. It has no effect.
   *
   * @throws SQLException with state 0A000 and the reason if they cannot be retained
   */
  public static ChangePlan planReverse(
      ShardEnvironment environment, TableLayout layout, ChangePlan plan) throws SQLException {
    if (layout.sharesNamespace()) {
      throw ReverseMapping.createRefusal(
          "it needs the old rows, and the direct clients of an adopted table cannot be stopped for"
              + " a revert");
    }
    List<DdlStatement> statements = DdlStatement.parseStatements(plan.statements(), layout);
    TableLayout scratch = layout.withScratchNamespace();
    // Closing the connection rolls the transaction back.
    try (Connection connection = environment.openConnection()) {
      Jdbc.execute(connection, new SessionSettings(plan.settings()).buildApplyStatement());
      connection.setAutoCommit(false);
      Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT + "; SET LOCAL jit = off");
      for (DdlStatement statement : statements) {
        checkStatement(connection, statement);
      }
      HierarchyDefinition.readParent(connection, scratch).createShadow(connection);
      RowMapping forward =
          ShadowDdl.applyStatements(
                  connection,
                  scratch,
                  statements,
                  PlanConstants.readFromPlan(plan),
                  ReservedNames.readFrom(plan.constants()))
              .mapping();
      checkCasts(connection, scratch, ReverseMapping.deriveMapping(connection, scratch, forward));
      return new ChangePlan(
              plan.statements().stream().map(statement -> "REVERT " + statement).toList(),
              plan.settings(),
              Strategy.COPY,
              "the old tables are retained",
              Map.of(),
              ChangePlanner.readSchema(connection, layout.getLiveTable()))
          .withWaitOnInvalidRow(true);
    }
  }

  private static void checkStatement(Connection connection, DdlStatement statement)
      throws SQLException {
    switch (statement.kind()) {
      case ALTER_SEQUENCE, SEQUENCE_OWNERSHIP, DROP_SEQUENCE ->
          throw ReverseMapping.createRefusal(
              "both schemas use the same sequences, so run this statement in another change: "
                  + statement.text());
      default -> {}
    }
    for (AlterAction action : statement.actions()) {
      if (action instanceof AlterAction.ChangeType change
          && !change.using().isEmpty()
          && !isCastOf(connection, change.using(), change.column())) {
        throw ReverseMapping.createRefusal(
            "new values of column \"%s\" cannot be cast back, because USING %s is not a plain cast of that column"
                .formatted(change.column(), change.using().getText()));
      }
    }
  }

  /** Returns whether {@code expression} is {@code column} inside any number of casts. */
  private static boolean isCastOf(Connection connection, TokenRange expression, String column)
      throws SQLException {
    TokenRange tokens = expression.stripParentheses();
    int castIndex = tokens.findTopLevel(index -> tokens.get(index).isSymbol("::"));
    if (castIndex > 0 && castIndex < tokens.size()) {
      return isCastOf(connection, tokens.slice(0, castIndex), column)
          && areTypeNames(connection, tokens.sliceFrom(castIndex + 1));
    }
    if (tokens.size() > 1
        && tokens.get(0).isWord("cast")
        && tokens.sliceFrom(1).isParenthesized()) {
      TokenRange content = tokens.getGroupContent(1);
      return isCastOf(connection, content.slice(0, content.findKeywords("as")), column);
    }
    return tokens.size() == 1
        && tokens.get(0).isIdentifier()
        && tokens.get(0).value().equals(column);
  }

  /** An operator can follow the last type name. The transaction is aborted if it returns false. */
  private static boolean areTypeNames(Connection connection, TokenRange tokens)
      throws SQLException {
    try {
      Jdbc.queryOne(
          connection, "SELECT string_to_array(?, '::')::regtype[]", _ -> true, tokens.getText());
      return true;
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      return false;
    }
  }

  private static void checkCasts(Connection connection, TableLayout layout, ReverseMapping mapping)
      throws SQLException {
    Map<String, ColumnDefinition> definitions =
        ColumnDefinition.readColumns(connection, layout.getLiveTable()).stream()
            .collect(Collectors.toMap(ColumnDefinition::name, column -> column));
    for (ReverseMapping.Column column : mapping.selectColumns(kept -> kept.newName() != null)) {
      String cast =
          column.buildCast(
              requireNonNull(definitions.get(column.oldName())), column.quoteNewName());
      try {
        Jdbc.execute(connection, "SELECT " + cast + " FROM " + layout.getShadowTable());
      } catch (SQLException failure) {
        throw CANNOT_COERCE.equals(failure.getSQLState())
            ? ReverseMapping.createRefusal(
                "new values of column \"%s\" cannot be cast back: %s"
                    .formatted(column.oldName(), SqlFailures.describeFailure(failure)))
            : failure;
      }
    }
  }
}
