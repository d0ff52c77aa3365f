package dev.lockstep.wire.link;

/** The ways in which a shard's part of a transaction ends. None of them can be cancelled. */
public enum TransactionAction {
  COMMIT,
  ROLLBACK,
  /** The argument is the global id. */
  PREPARE,
  /** Commits together with the decision record. The argument is the commit token. */
  COMMIT_WITH_DECISION,
  /** The argument is the global id. Succeeds if the transaction has already ended. */
  COMMIT_PREPARED,
  /** The argument is the global id. Succeeds if the transaction has already ended. */
  ROLLBACK_PREPARED
}
