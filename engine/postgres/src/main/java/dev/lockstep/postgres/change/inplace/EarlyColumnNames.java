package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Follows the columns of the empty copy through a change's statements, and knows the name that each
 * has on the live table before the swap. An instance is used by one thread.
 */
final class EarlyColumnNames {
  private final Connection connection;
  private final TableLayout layout;
  private final Map<Integer, String> namesByNumber = new HashMap<>();
  private final Map<Integer, String> valueDefinitionsByNumber = new HashMap<>();
  private final Set<String> alteredNames = new HashSet<>();
  private List<ColumnDefinition> columns = List.of();
  private int newColumnCount;

  EarlyColumnNames(Connection connection, TableLayout layout, List<ColumnDefinition> liveColumns) {
    this.connection = connection;
    this.layout = layout;
    liveColumns.forEach(column -> namesByNumber.put(column.number(), column.name()));
    recordColumns(liveColumns);
  }

  void recordColumns(List<ColumnDefinition> currentColumns) {
    columns = currentColumns;
    for (ColumnDefinition column : columns) {
      String name =
          namesByNumber.computeIfAbsent(
              column.number(), _ -> layout.getEarlyName("column_" + newColumnCount++));
      String definition =
          column.getCollatedType() + (column.isVirtual() ? column.expression() : "");
      if (!valueDefinitionsByNumber
          .computeIfAbsent(column.number(), _ -> definition)
          .equals(definition)) {
        alteredNames.add(name);
      }
    }
  }

  String getEarlyName(ColumnDefinition column) {
    return requireNonNull(namesByNumber.get(column.number()));
  }

  /** Returns those of {@code currentNames} that differ from their early name, by that name. */
  Map<String, String> mapEarlyNames(List<String> currentNames) {
    return listRenamedColumns().stream()
        .filter(column -> currentNames.contains(column.name()))
        .collect(Collectors.toMap(this::getEarlyName, ColumnDefinition::name));
  }

  /** Runs {@code query} while the columns of the copy have their early names. */
  <T> T callWithEarlyNames(Jdbc.TransactionBody<T> query) throws SQLException {
    String rename = "ALTER TABLE " + layout.getShadowTable() + " RENAME ";
    List<String> statements = new ArrayList<>(List.of("SAVEPOINT early_names"));
    // Two columns may have exchanged their names.
    listRenamedColumns()
        .forEach(
            column ->
                statements.add(
                    rename
                        + quoteIdentifier(column.name())
                        + " TO lockstep_renamed_"
                        + column.number()));
    listRenamedColumns()
        .forEach(
            column ->
                statements.add(
                    rename
                        + "lockstep_renamed_"
                        + column.number()
                        + " TO "
                        + quoteIdentifier(getEarlyName(column))));
    VerbatimSql.executeAll(connection, statements);
    T result = query.call(connection);
    Jdbc.execute(connection, "ROLLBACK TO early_names; RELEASE early_names");
    return result;
  }

  /** Throws unless {@code sql}, which uses early names, has the same value before the swap. */
  void checkUnaltered(String sql, String description) throws CopyRequiredException {
    if (EarlyVisibility.usesWholeRow(sql)) {
      throw new CopyRequiredException(description + " uses the whole row");
    }
    for (Token token : Lexer.tokenize(sql)) {
      if (token.isIdentifier() && alteredNames.contains(token.value())) {
        throw new CopyRequiredException(
            "%s uses column \"%s\", which the same change alters"
                .formatted(description, token.value()));
      }
    }
  }

  private List<ColumnDefinition> listRenamedColumns() {
    return columns.stream().filter(column -> !column.name().equals(getEarlyName(column))).toList();
  }
}
