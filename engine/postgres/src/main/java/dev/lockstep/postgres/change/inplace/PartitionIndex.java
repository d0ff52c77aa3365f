package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.change.TableLayout;

/**
 * An index that is built on a live partition before the swap.
 *
 * @param temporaryName its name until the swap; unique to the change, statement and partition oid
 * @param method the text of CREATE INDEX from the USING keyword on
 */
record PartitionIndex(
    long partitionOid, String partitionName, String temporaryName, String method) {
  String buildCreateStatement(TableLayout layout, boolean concurrently) {
    return "CREATE INDEX %s%s ON %s %s"
        .formatted(
            concurrently ? "CONCURRENTLY " : "",
            quoteIdentifier(temporaryName),
            layout.qualifyLive(partitionName),
            method);
  }
}
