package dev.lockstep.core.metadata;

/** The cause of a rejected command, with the SQLSTATE that a gateway reports for it. */
public enum RejectionCode {
  STALE_EPOCH("55000"),
  LEASE_HELD("55000"),
  /** The command is not valid in the current state. */
  INVALID_STATE("55000"),
  INVALID_ARGUMENT("22023"),
  UNKNOWN_CHANGE("42704"),
  UNKNOWN_RELATION("42P01"),
  DUPLICATE_RELATION("42P07"),
  /** The change id belongs to a different request. */
  DUPLICATE_CHANGE_ID("42710"),
  INVALID_PARTITION_BOUNDS("42P17"),
  CHANGE_IN_PROGRESS("55006"),
  /** The plan was computed against a schema version that is no longer current. */
  STALE_SCHEMA_VERSION("40001"),
  /** The partition set is frozen until the decision; the sender retries. */
  VOTE_OPEN("55P03");

  private final String sqlState;

  RejectionCode(String sqlState) {
    this.sqlState = sqlState;
  }

  public String getSqlState() {
    return sqlState;
  }
}
