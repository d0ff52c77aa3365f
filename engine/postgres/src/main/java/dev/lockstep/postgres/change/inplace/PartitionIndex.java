package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.plan.RelationDefinition;

/**
 * An index that is built on a live partition before the swap.
 *
 * @param temporaryName its name until the swap; unique to the change, statement and partition oid
 * @param method the text of CREATE INDEX from the USING keyword on
 */
record PartitionIndex(
    long partitionOid, String partitionName, String temporaryName, boolean unique, String method) {
  PartitionIndex withPartition(RelationDefinition partition) {
    String prefix = temporaryName.substring(0, temporaryName.lastIndexOf('_') + 1);
    return new PartitionIndex(
        partition.oid(), partition.name(), prefix + partition.oid(), unique, method);
  }

  String qualifyTemporaryName(PartitionNamespaces namespaces) {
    return qualifyName(namespaces.getNamespace(partitionName), temporaryName);
  }

  String buildCreateStatement(PartitionNamespaces namespaces, boolean concurrently) {
    return "CREATE %sINDEX %s%s ON %s %s"
        .formatted(
            unique ? "UNIQUE " : "",
            concurrently ? "CONCURRENTLY " : "",
            quoteIdentifier(temporaryName),
            namespaces.qualifyRelation(partitionName),
            method);
  }
}
