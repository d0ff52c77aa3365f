package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The effect of a change on one row, as a sequence of projections. Each stage computes its columns
 * from those of the previous stage, and the first reads the live row. Not thread-safe.
 */
final class RowPipeline {
  /** How much is known of a value, from most to least. */
  enum Kind {
    /** A column or its cast, which is NULL only if the column is. */
    COLUMN,
    /** It depends only on the row and the settings of the change. */
    IMMUTABLE,
    /** It can also depend on the contents of the database. */
    STABLE,
    VOLATILE
  }

  /** The value of one column in one stage. */
  record Term(String expression, Set<String> inputs, Kind kind) {
    static Term ofColumn(String name) {
      return new Term(quoteIdentifier(name), Set.of(name), Kind.COLUMN);
    }

    /** Treats every identifier that equals a column name as an input, which may overestimate. */
    static Term ofExpression(String expression, List<ColumnDefinition> columns, Kind kind) {
      Set<String> inputs =
          Lexer.tokenize(expression).stream()
              .filter(Token::isIdentifier)
              .map(Token::value)
              .collect(Collectors.toCollection(TreeSet::new));
      inputs.retainAll(ColumnDefinition.selectNames(columns, _ -> true));
      return new Term(expression, inputs, kind);
    }

    Term assignTo(ColumnDefinition column) {
      return new Term(column.buildAssignmentCast(expression), inputs, kind);
    }
  }

  private final String tableName;
  private final List<Map<String, Term>> stages = new ArrayList<>();

  RowPipeline(String tableName) {
    this.tableName = tableName;
  }

  /** Appends a stage. A column without a term keeps its value. */
  void addStage(Map<String, Term> terms) {
    if (!terms.isEmpty()) {
      stages.add(terms);
    }
  }

  int getStageCount() {
    return stages.size();
  }

  /** Inserts a stage after the first {@code stageCount} stages. */
  void insertStage(int stageCount, Map<String, Term> terms) {
    stages.add(stageCount, terms);
  }

  /**
   * Returns whether no term that {@code column} is computed from has a kind after {@code limit}.
   */
  boolean hasKind(String column, Kind limit) {
    Collection<String> required = List.of(column);
    for (Map<String, Term> stage : stages.reversed()) {
      if (!required.stream().allMatch(name -> getTerm(stage, name).kind().compareTo(limit) <= 0)) {
        return false;
      }
      required = getInputs(stage, required);
    }
    return true;
  }

  /** Returns the live columns that {@code outputs} are computed from. */
  Collection<String> getSourceColumns(List<String> outputs) {
    Collection<String> required = outputs;
    for (Map<String, Term> stage : stages.reversed()) {
      required = getInputs(stage, required);
    }
    return required;
  }

  /**
   * Returns a query that computes {@code outputs}, and evaluates {@code assertions} on the source.
   */
  Projection buildProjection(List<String> outputs, List<String> assertions) {
    String filter = assertions.isEmpty() ? "" : " WHERE " + String.join(" AND ", assertions);
    return new Projection(outputs, buildQuery(stages.size(), outputs, filter));
  }

  private String buildQuery(int stageCount, Collection<String> outputs, String filter) {
    if (stageCount == 0) {
      return "SELECT " + Sql.joinIdentifiers(outputs) + " FROM " + Projection.SOURCE + filter;
    }
    Map<String, Term> stage = stages.get(stageCount - 1);
    return "SELECT %s FROM (%s) AS %s"
        .formatted(
            outputs.stream()
                .map(name -> getTerm(stage, name).expression() + " AS " + quoteIdentifier(name))
                .collect(joining(", ")),
            buildQuery(stageCount - 1, getInputs(stage, outputs), filter),
            quoteIdentifier(tableName));
  }

  private static Term getTerm(Map<String, Term> stage, String column) {
    return stage.getOrDefault(column, Term.ofColumn(column));
  }

  private static Set<String> getInputs(Map<String, Term> stage, Collection<String> outputs) {
    return outputs.stream()
        .flatMap(name -> getTerm(stage, name).inputs().stream())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
