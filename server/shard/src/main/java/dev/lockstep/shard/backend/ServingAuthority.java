package dev.lockstep.shard.backend;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Decides whether a primary may serve a statement. Thread-safe. */
public interface ServingAuthority {
  /** The relation of a statement's versions to the shard's. */
  enum Verdict {
    CURRENT,
    /** The gateway must refresh its catalog. */
    STALE,
    /** The shard must first apply a newer catalog, swap, or renew its serving lease. */
    BEHIND
  }

  /**
   * Does not block; called for every statement, inside the gate. The result must reflect a swap
   * before the gate reopens.
   */
  Verdict checkVersions(Versions versions);

  /** Returns whether the verdict is BEHIND because accept-data-loss has not finished. */
  default boolean isRepairPending() {
    return false;
  }

  /** Waits, outside the gate, until the verdict is not BEHIND or {@code timeout} has elapsed. */
  void awaitVersions(Versions versions, Duration timeout) throws InterruptedException;

  /**
   * Returns whether this replica was the primary at some instant during the call. Does not block
   * while the serving lease is valid.
   */
  boolean confirmPrimary();

  /**
   * Returns false if a direct client of an external server has removed a partition that {@code
   * versions} expects here. Called while the statement holds its table locks.
   */
  default boolean confirmPartitions(Versions versions) {
    return true;
  }

  /**
   * Returns whether {@code sql} may name a sharded table that {@code catalogVersion} lacks, which
   * its gateway has taken for an unsharded one.
   */
  default boolean mayNameNewerTable(long catalogVersion, String sql) {
    return false;
  }

  /** Returns whether the table's gate can be closed for a change that is not yet decided. */
  default boolean isHandingOff(long tableId) {
    return false;
  }

  /** Returns whether the table is in the vote of a change whose swap terminates running queries. */
  default boolean excludesStreamingReads(long tableId) {
    return false;
  }

  /** Returns whether a write of the table can also run the conversions of a change's copy. */
  default boolean mayMirrorWrites(long tableId) {
    return false;
  }

  /** Returns whether the newest catalog that the shard has read contains the change. */
  default boolean isChangeCommitted(String changeId) {
    return false;
  }

  /** Returns whether the change is known to have created that schema version or an earlier one. */
  default boolean includesChange(Versions.TableVersion table, String changeId) {
    return false;
  }

  /** Returns the live namespaces of all tables. Called for every statement. */
  List<String> getLiveNamespaces();

  Collection<StoredState.StoredTable> getTables();

  /** Returns the quoted, qualified names of all tables. */
  default List<String> getTableNames() {
    return getTables().stream()
        .map(table -> Sql.qualifyName(table.getNamespace(), table.name()))
        .toList();
  }

  /** Returns the tables whose user-defined objects no client may modify; some may not exist. */
  default List<String> getDependentTableNames() {
    return getTableNames();
  }

  /** Returns the quoted, qualified names of the tables that have an open change or await a drop. */
  default List<String> getChangingTableNames() {
    return List.of();
  }

  /** Returns the masks of the changes that have hidden objects. */
  default TableMasks getTableMasks() {
    return new TableMasks();
  }
}
