package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.RowPipeline.Term;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks rows against the schemas between a change's statements, as PostgreSQL does. A requirement
 * that neither the first nor the last schema has gets auxiliary columns on the shadow, which store
 * its expressions and carry its constraint until the swap drops them. Used once, by one thread.
 */
final class IntermediateSchemas {
  /** A requirement on particular values: the version of each column that it reads, by number. */
  private record Identity(RowRequirement.Kind kind, long id, Map<Integer, Integer> versions) {}

  /** A requirement whose terms read the first {@code stageCount} stages of the pipeline. */
  private record Occurrence(RowRequirement requirement, List<Term> terms, int stageCount) {}

  private final Connection connection;
  private final String table;
  private final RowPipeline pipeline;

  /** How often the statements have computed each column, by attribute number. */
  private final Map<Integer, Integer> versions = new HashMap<>();

  private final List<Map<Identity, Occurrence>> schemas = new ArrayList<>();
  private final List<String> auxiliaryColumns = new ArrayList<>();

  IntermediateSchemas(Connection connection, String table, RowPipeline pipeline) {
    this.connection = connection;
    this.table = table;
    this.pipeline = pipeline;
  }

  /** Records that the current statement computes {@code column} from each row. */
  void recordComputation(ColumnDefinition column) {
    versions.merge(column.number(), 1, Integer::sum);
  }

  /** Records the schema before the first statement, or after a statement. */
  void recordSchema(List<ColumnDefinition> columns) throws SQLException {
    List<RowRequirement> requirements =
        new ArrayList<>(RowRequirement.readRequirements(connection, table));
    columns.stream()
        .filter(column -> versions.containsKey(column.number()) && !column.isVirtual())
        .forEach(column -> requirements.add(RowRequirement.ofValue(column)));
    recordRequirements(requirements, columns);
  }

  /** Records {@code requirements} on the values that the pipeline has computed so far. */
  void recordRequirements(List<RowRequirement> requirements, List<ColumnDefinition> columns) {
    Map<Identity, Occurrence> schema = new LinkedHashMap<>();
    for (RowRequirement requirement : requirements) {
      List<Term> terms =
          requirement.expressions().stream()
              .map(expression -> Term.ofExpression(expression, columns, RowPipeline.Kind.IMMUTABLE))
              .toList();
      Map<Integer, Integer> inputVersions =
          columns.stream()
              .filter(
                  column -> terms.stream().anyMatch(term -> term.inputs().contains(column.name())))
              .collect(
                  Collectors.toMap(
                      ColumnDefinition::number,
                      column -> versions.getOrDefault(column.number(), 0)));
      schema.put(
          new Identity(requirement.kind(), requirement.id(), inputVersions),
          new Occurrence(requirement, terms, pipeline.getStageCount()));
    }
    schemas.add(schema);
  }

  /** Adds the auxiliary columns to the shadow and the pipeline, and returns their names. */
  List<String> addAuxiliaryColumns(String partitionKey) throws SQLException {
    Map<Identity, Occurrence> intermediate = new LinkedHashMap<>();
    schemas.forEach(schema -> schema.forEach(intermediate::putIfAbsent));
    intermediate.keySet().removeAll(schemas.getFirst().keySet());
    intermediate.keySet().removeAll(schemas.getLast().keySet());
    // Inserting a stage shifts only the later ones.
    for (Occurrence occurrence : List.copyOf(intermediate.values()).reversed()) {
      enforceRequirement(occurrence, partitionKey);
    }
    return auxiliaryColumns;
  }

  private void enforceRequirement(Occurrence occurrence, String partitionKey) throws SQLException {
    RowRequirement requirement = occurrence.requirement();
    List<String> names = new ArrayList<>();
    Map<String, Term> stage = new HashMap<>();
    for (Term term : occurrence.terms()) {
      // A unique index must contain the partition key itself, which no statement can alter.
      if (term.inputs().contains(partitionKey)
          && TokenRange.tokenize(term.expression()).size() == 1) {
        names.add(partitionKey);
      } else {
        ColumnDefinition column =
            addColumn(requirement.name(), requirement.types().get(names.size()));
        names.add(column.name());
        stage.put(column.name(), term.assignTo(column));
      }
    }
    pipeline.insertStage(occurrence.stageCount(), stage);
    VerbatimSql.executeAll(connection, requirement.buildEnforcement(table, names));
  }

  /** The name appears in the error for a rejected row. PostgreSQL may truncate it. */
  private ColumnDefinition addColumn(String requirementName, String type) throws SQLException {
    String name = "lockstep_" + auxiliaryColumns.size() + "_" + requirementName;
    Jdbc.execute(
        connection, "ALTER TABLE %s ADD %s %s".formatted(table, Sql.quoteIdentifier(name), type));
    ColumnDefinition column = ColumnDefinition.readColumns(connection, table).getLast();
    auxiliaryColumns.add(column.name());
    return column;
  }
}
