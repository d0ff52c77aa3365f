package dev.lockstep.postgres.change;

import static dev.lockstep.core.Sql.qualifyName;

import dev.lockstep.core.Namespaces;
import java.util.UUID;

/**
 * The location of a partitioned table and of the objects that one change creates for it.
 *
 * @param shadowNamespace holds the new hierarchy until the swap
 * @param retiredNamespace holds the old hierarchy from the swap to the cleanup
 * @param workNamespace holds checkpoints, logs and trigger functions
 */
public record TableLayout(
    String liveNamespace,
    String tableName,
    String shadowNamespace,
    String retiredNamespace,
    String workNamespace) {
  /** Matches the names that {@link #getTemporaryName} returns, for any change. */
  public static final String TEMPORARY_NAME_PATTERN = "^lockstep_t[0-9]+_w[0-9]+_";

  /** Matches the names that {@link #getEarlyName} returns, for any change. */
  public static final String EARLY_NAME_PATTERN = TEMPORARY_NAME_PATTERN + "early_";

  /** Returns the layout of a table that is alone in its namespace. */
  public static TableLayout ofManagedTable(long tableId, String tableName, long targetVersion) {
    return new TableLayout(
        Namespaces.getLive(tableId),
        tableName,
        Namespaces.getShadow(tableId, targetVersion),
        Namespaces.getRetired(tableId, targetVersion),
        Namespaces.getWork(tableId, targetVersion));
  }

  /** Returns a layout for planning, whose namespaces other than the live one have a unique name. */
  public TableLayout withScratchNamespace() {
    String scratch =
        "lockstep_plan_" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    return new TableLayout(liveNamespace, tableName, scratch, scratch, scratch);
  }

  public TableLayout withShadowNamespace(String namespace) {
    return new TableLayout(liveNamespace, tableName, namespace, retiredNamespace, workNamespace);
  }

  public TableLayout withLiveNamespace(String namespace) {
    return new TableLayout(namespace, tableName, shadowNamespace, retiredNamespace, workNamespace);
  }

  /** Returns whether the table is adopted, so that its namespace can hold other relations. */
  public boolean sharesNamespace() {
    return !liveNamespace.matches("lockstep_t[0-9]+");
  }

  public String qualifyLive(String name) {
    return qualifyName(liveNamespace, name);
  }

  public String qualifyShadow(String name) {
    return qualifyName(shadowNamespace, name);
  }

  public String qualifyWork(String name) {
    return qualifyName(workNamespace, name);
  }

  /** Returns the quoted, qualified name of the live parent table. */
  public String getLiveTable() {
    return qualifyLive(tableName);
  }

  /** Returns the quoted, qualified name of the shadow parent table. */
  public String getShadowTable() {
    return qualifyShadow(tableName);
  }

  /**
   * Returns the name of a trigger or index that the change keeps on a client's table until its
   * cleanup.
   */
  public String getTemporaryName(String suffix) {
    return workNamespace + "_" + suffix;
  }

  /** Returns the name of a column or constraint that is added to the live table before the swap. */
  public String getEarlyName(String suffix) {
    return getTemporaryName("early_" + suffix);
  }
}
