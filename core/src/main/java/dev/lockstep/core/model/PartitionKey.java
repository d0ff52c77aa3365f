package dev.lockstep.core.model;

import dev.lockstep.core.Sql;

/** A column by which rows are routed. HASH and LIST keys are called discrete. */
public record PartitionKey(PartitionMethod method, String column, KeyType type) {
  public boolean isDiscrete() {
    return method != PartitionMethod.RANGE;
  }

  /** Returns the text that follows PARTITION BY. */
  public String formatClause() {
    return method + " (" + Sql.quoteIdentifier(column) + ")";
  }
}
