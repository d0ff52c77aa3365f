package dev.lockstep.core.metadata;

import dev.lockstep.core.SqlState;

/** The cause of a rejected command, with the SQLSTATE that a gateway reports for it. */
public enum RejectionCode {
  STALE_EPOCH(SqlState.NOT_IN_PREREQUISITE_STATE),
  LEASE_HELD(SqlState.NOT_IN_PREREQUISITE_STATE),
  /** The command is not valid in the current state. */
  INVALID_STATE(SqlState.NOT_IN_PREREQUISITE_STATE),
  INVALID_ARGUMENT(SqlState.INVALID_PARAMETER_VALUE),
  UNKNOWN_CHANGE(SqlState.UNDEFINED_OBJECT),
  UNKNOWN_RELATION(SqlState.UNDEFINED_TABLE),
  DUPLICATE_RELATION(SqlState.DUPLICATE_TABLE),
  /** The change id belongs to a different request. */
  DUPLICATE_CHANGE_ID(SqlState.DUPLICATE_OBJECT),
  INVALID_PARTITION_BOUNDS(SqlState.INVALID_OBJECT_DEFINITION),
  UNSUPPORTED(SqlState.FEATURE_NOT_SUPPORTED),
  CHANGE_IN_PROGRESS(SqlState.OBJECT_IN_USE),
  /** A shard may still have a dropped partition with that name or those bounds. */
  DROP_PENDING(SqlState.OBJECT_IN_USE),
  /** The plan was computed against a schema version that is no longer current. */
  STALE_SCHEMA_VERSION(SqlState.SERIALIZATION_FAILURE),
  /** The partition set is frozen until the decision; the sender retries. */
  VOTE_OPEN(SqlState.LOCK_NOT_AVAILABLE);

  private final String sqlState;

  RejectionCode(String sqlState) {
    this.sqlState = sqlState;
  }

  public String getSqlState() {
    return sqlState;
  }
}
