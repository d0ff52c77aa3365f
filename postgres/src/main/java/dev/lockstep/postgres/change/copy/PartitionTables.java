package dev.lockstep.postgres.change.copy;

import dev.lockstep.postgres.change.TableLayout;

/**
 * The quoted, qualified names of one partition's objects. {@code oid} is that of the live
 * partition.
 */
record PartitionTables(TableLayout layout, long oid, String name) {
  String getLiveTable() {
    return layout.qualifyLive(name);
  }

  String getShadowTable() {
    return layout.qualifyShadow(name);
  }

  /** Returns the change log. A statement without ONLY covers its alternate segment too. */
  String getLogTable() {
    return layout.qualifyWork("log_" + oid);
  }

  String getAlternateLogTable() {
    return layout.qualifyWork("log_" + oid + "_alternate");
  }

  String getTriggerFunction() {
    return layout.qualifyWork("capture_" + oid);
  }
}
