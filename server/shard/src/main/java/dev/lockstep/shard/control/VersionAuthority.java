package dev.lockstep.shard.control;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.participant.VersionGate;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.external.PartitionFollower;
import dev.lockstep.shard.primary.Replication;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the data path from the local state and the leases.
 *
 * @param catchUpTrigger starts a metadata read without waiting for it
 */
record VersionAuthority(
    LocalState state,
    ViewReader views,
    Replication replication,
    Runnable catchUpTrigger,
    @Nullable PartitionFollower partitionFollower,
    LossRepairGate repairGate,
    IdleDetector idleDetector)
    implements ServingAuthority {
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  @Override
  public Verdict checkVersions(Versions versions) {
    idleDetector.recordActivity();
    Verdict catalogVerdict = state.getCatalogVersions().checkVersions(versions);
    if (catalogVerdict != Verdict.CURRENT) {
      return catalogVerdict;
    } else if (repairGate.isClosed()
        || (versions.tables().isEmpty() && views.lacksPartitionNames())) {
      return Verdict.BEHIND;
    }
    for (Versions.TableVersion table : versions.tables()) {
      Verdict verdict = checkTable(table);
      if (verdict != Verdict.CURRENT) {
        return verdict;
      }
    }
    return Verdict.CURRENT;
  }

  @Override
  public boolean isRepairPending() {
    return repairGate.isClosed();
  }

  private Verdict checkTable(Versions.TableVersion requested) {
    boolean prepared = false;
    boolean leaseValid = false;
    for (LocalChange change : state.getChanges()) {
      if (change.isPrepared() && change.getIntent().tableId() == requested.tableId()) {
        // The gateway can turn to the targets without waiting for this shard's swap.
        if (change.isHandedOff()
            && change.isCommitted()
            && requested.schemaVersion() < change.getIntent().targetVersion()) {
          return Verdict.STALE;
        }
        prepared = true;
        leaseValid = change.holdsSourceVersionLease();
      }
    }
    StoredTable table = state.getStored().tables().get(requested.tableId());
    if (table == null) {
      return Verdict.STALE;
    }
    if (table.isAdopted()) {
      // An external server can lose its vote, so only the metadata proves that a version is
      // current.
      LeasedView leased = views.findLatest().orElse(null);
      if (leased == null) {
        return Verdict.BEHIND;
      }
      Catalog newerCatalog = leased.view().catalog();
      if (newerCatalog != null
          && newerCatalog
              .findTable(table.tableId())
              .filter(committed -> committed.schemaVersion() > requested.schemaVersion())
              .isPresent()) {
        return Verdict.STALE;
      }
    }
    return switch (VersionGate.checkVersion(
        requested.schemaVersion(), table.schemaVersion(), prepared, leaseValid)) {
      case SERVE -> Verdict.CURRENT;
      case CATCH_UP -> Verdict.BEHIND;
      case STALE -> Verdict.STALE;
    };
  }

  @Override
  public void awaitVersions(Versions versions, Duration timeout) throws InterruptedException {
    idleDetector.recordActivity();
    catchUpTrigger.run();
    state.awaitCondition(() -> checkVersions(versions) != Verdict.BEHIND, timeout);
  }

  @Override
  public boolean confirmPartitions(Versions versions) {
    return partitionFollower == null
        || versions.tables().isEmpty()
        || partitionFollower.confirmPartitions(versions);
  }

  @Override
  public boolean mayNameNewerTable(long catalogVersion, String sql) {
    return state.getCatalogVersions().mayNameNewerTable(catalogVersion, sql)
        || state
            .getCatalogObserver()
            .getPartitionNames()
            .mayNameNewerPartition(catalogVersion, sql);
  }

  @Override
  public boolean isHandingOff(long tableId) {
    return state.getChanges().stream()
        .anyMatch(
            change ->
                change.getIntent().tableId() == tableId
                    && change.isSource()
                    && !change.isCommitted());
  }

  @Override
  public boolean excludesStreamingReads(long tableId) {
    return state.getChanges().stream()
        .anyMatch(
            change -> change.getIntent().tableId() == tableId && change.excludesStreamingReads());
  }

  @Override
  public boolean mayMirrorWrites(long tableId) {
    for (LocalChange change : state.getChanges()) {
      if (change.getIntent().tableId() == tableId && change.mayMirrorWrites()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isChangeCommitted(String changeId) {
    return state.getCatalogVersions().isChangeCommitted(changeId);
  }

  @Override
  public boolean includesChange(Versions.TableVersion table, String changeId) {
    return state.getCatalogVersions().includesChange(table, changeId);
  }

  @Override
  public boolean confirmPrimary() {
    idleDetector.recordActivity();
    return views.holdsServingLease() || replication.confirmReplication(REPLICATION_TIMEOUT);
  }

  @Override
  public Collection<StoredState.StoredTable> getTables() {
    return state.getStored().tables().values();
  }

  @Override
  public List<String> getDependentTableNames() {
    return Stream.concat(
            getTableNames().stream(),
            state.getChanges().stream()
                .map(LocalChange::getIntent)
                .map(
                    intent ->
                        Sql.qualifyName(
                            Namespaces.getDependent(intent.tableId(), intent.targetVersion()),
                            intent.tableName())))
        .toList();
  }

  @Override
  public List<String> getChangingTableNames() {
    List<DropRecord> drops =
        views.findLatest().map(leased -> leased.view().pendingDrops()).orElse(List.of());
    Catalog catalog = state.getCatalogObserver().getNewestCatalog();
    return getTables().stream()
        .filter(
            table ->
                state.getChanges().stream()
                        .anyMatch(change -> change.getIntent().tableId() == table.tableId())
                    || drops.stream().anyMatch(drop -> drop.tableId() == table.tableId())
                    || catalog.findTable(table.tableId()).isEmpty())
        .map(table -> Sql.qualifyName(table.getNamespace(), table.name()))
        .toList();
  }

  @Override
  public List<String> getLiveNamespaces() {
    return state.getLiveNamespaces();
  }

  @Override
  public TableMasks getTableMasks() {
    return state.getTableMasks();
  }
}
