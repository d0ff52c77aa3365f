package dev.lockstep.core;

import org.jspecify.annotations.Nullable;

/**
 * Names of the PostgreSQL schemas that Lockstep owns on a shard. Table ids and schema versions are
 * never reused, so neither are these names.
 */
public final class Namespaces {
  /** Holds the agent's own state. Client SQL has no access to it. */
  public static final String STATE = "lockstep";

  private Namespaces() {}

  /** Returns the namespace that holds the committed hierarchy of a table. */
  public static String getLive(long tableId) {
    return "lockstep_t" + tableId;
  }

  /**
   * Returns the live namespace of a table; {@code adoptedNamespace} is null unless it is adopted.
   */
  public static String getLive(long tableId, @Nullable String adoptedNamespace) {
    return adoptedNamespace == null ? getLive(tableId) : adoptedNamespace;
  }

  /** Returns the namespace in which a change builds the new hierarchy. */
  public static String getShadow(long tableId, long targetVersion) {
    return getLive(tableId) + "_v" + targetVersion;
  }

  /** Returns the namespace that holds the old hierarchy between the swap and the cleanup. */
  public static String getRetired(long tableId, long targetVersion) {
    return getLive(tableId) + "_r" + targetVersion;
  }

  /** Returns the namespace of a change's logs, checkpoints and trigger functions. */
  public static String getWork(long tableId, long targetVersion) {
    return getLive(tableId) + "_w" + targetVersion;
  }

  /** Returns the namespace of the empty table that holds an in-place change's new dependencies. */
  public static String getDependent(long tableId, long targetVersion) {
    return getLive(tableId) + "_d" + targetVersion;
  }

  /** Returns the namespace that lists the partitions of a repack. */
  public static String getRepackQueue(long tableId, long targetVersion) {
    return getLive(tableId) + "_q" + targetVersion;
  }

  /** Returns the namespace in which a change builds the partitions that move to the shard. */
  public static String getIncoming(long tableId, long targetVersion) {
    return getLive(tableId) + "_i" + targetVersion;
  }

  /** Returns the namespace of a partition whose move was added to a running change. */
  public static String getIncoming(long tableId, long targetVersion, long newPartitionId) {
    return getIncoming(tableId, targetVersion) + "_" + newPartitionId;
  }
}
