package dev.lockstep.cluster.backup;

import dev.lockstep.postgres.definition.RelationDescription;
import java.util.List;

/**
 * The final definition of a sharded table, as statements for a gateway session in UTC.
 *
 * @param createStatement defines the columns and the primary key
 * @param serialSequences the names and types to give the sequences that it generates
 * @param changeStatements add everything else that must exist before the rows are loaded
 * @param finalStatements add the NOT VALID constraints, which loaded rows need not satisfy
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
}
