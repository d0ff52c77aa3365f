package dev.lockstep.cluster.backup;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.postgres.table.TableDdl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The final definition of a sharded table, as statements for a gateway session in UTC.
 *
 * @param createStatement defines the columns and the primary key
 * @param serialSequences the names and types to give the sequences that it generates
 * @param changeStatements add everything else that must exist before the rows are loaded
 * @param finalStatements add the triggers and NOT VALID constraints, which do not apply to loaded
 *     rows
 * @param description what the statements must reproduce on every shard
 */
public record TableScript(
    String createStatement,
    List<SerialSequence> serialSequences,
    List<String> changeStatements,
    List<String> finalStatements,
    RelationDescription description) {
  /** A sequence that keeps its name and type when its serial column is renamed or converted. */
  public record SerialSequence(String column, String name, String type) {}

  /** Runs all statements in a scratch namespace, in a transaction that the caller rolls back. */
  void validateStatements(Connection shard, String tableName) throws SQLException {
    String namespace = "lockstep_plan_" + UUID.randomUUID().toString().replace("-", "");
    TableDdl table = new TableDdl(namespace, tableName);
    Jdbc.execute(shard, "SET LOCAL search_path = pg_catalog, " + namespace);
    table.createTable(shard, createStatement, new SequenceStride(0, 1), ReservedNames.NONE);
    renameSequences(shard, table);
    TableLayout layout = TableLayout.ofManagedTable(0, tableName, 0);
    for (String sql : Stream.concat(changeStatements.stream(), finalStatements.stream()).toList()) {
      for (DdlStatement statement : DdlStatement.parseStatements(List.of(sql), layout)) {
        Jdbc.execute(shard, statement.redirectTo(namespace));
      }
    }
  }

  /** Uses temporary names first, because two sequences may have to exchange theirs. */
  void renameSequences(Connection shard, TableDdl table) throws SQLException {
    List<String> statements = new ArrayList<>();
    List<String> finalRenames = new ArrayList<>();
    for (SerialSequence sequence : serialSequences) {
      String generatedName =
          Jdbc.queryOne(
              shard,
              "SELECT pg_get_serial_sequence(?, ?)",
              row -> row.getString(1),
              table.getTable(),
              sequence.column());
      String temporaryName = "lockstep_restored_" + statements.size();
      statements.add(
          "ALTER SEQUENCE %1$s AS %2$s; ALTER SEQUENCE %1$s RENAME TO %3$s"
              .formatted(generatedName, sequence.type(), temporaryName));
      finalRenames.add(
          "ALTER SEQUENCE %s RENAME TO %s"
              .formatted(
                  Sql.qualifyName(table.namespace(), temporaryName),
                  Sql.quoteIdentifier(sequence.name())));
    }
    statements.addAll(finalRenames);
    VerbatimSql.executeAll(shard, statements);
  }
}
