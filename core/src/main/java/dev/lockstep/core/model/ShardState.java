package dev.lockstep.core.model;

/**
 * The states of a shard, in their usual order. Only members take part in changes and statements.
 */
public enum ShardState {
  /** Its replicas start, without any table. */
  PROVISIONING,
  /** It receives the schema and its subset of the sequence values. */
  JOINING,
  ACTIVE,
  /** It receives no further partition. */
  LEAVING,
  /** It has no partition, and finishes its transactions. */
  DETACHED,
  /** Its replicas stop. Its id is never reused. */
  REMOVED;

  public boolean isMember() {
    return this == ACTIVE || this == LEAVING;
  }

  /** Returns whether a shard in this state excludes changes and new tables. */
  public boolean freezesSchema() {
    return this == JOINING || this == DETACHED;
  }

  public boolean followsCatalog() {
    return this != PROVISIONING && this != JOINING;
  }

  public boolean canBecome(ShardState next) {
    return next == this
        || switch (this) {
          case PROVISIONING -> next == JOINING || next == REMOVED;
          case JOINING -> next == ACTIVE || next == REMOVED;
          case ACTIVE -> next == LEAVING;
          case LEAVING -> next == DETACHED || next == ACTIVE;
          case DETACHED -> next == REMOVED;
          case REMOVED -> false;
        };
  }
}
