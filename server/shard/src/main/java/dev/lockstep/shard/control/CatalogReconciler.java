package dev.lockstep.shard.control;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.CatalogPlanner;
import dev.lockstep.core.participant.OperationScheduler;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.external.PartitionIdentities;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.postgres.table.PartitionIndexNames;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.shard.data.DataService;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Creates and drops local tables and partitions until they match the catalog. Each table proceeds
 * by itself. Only a {@link DropRecord} deletes rows.
 *
 * @param store has its own connection, because these transactions wait for table locks
 * @param unrefreshedTables the tables with a new partition that some backend may not see
 * @param indexedVersions by table id, the schema version whose index names are known to be unique
 * @param stateInDoubt whether {@code state} can lack a modification
 */
record CatalogReconciler(
    LocalState state,
    StateStore store,
    PrimaryEnvironment environment,
    DataService dataService,
    OperationScheduler scheduler,
    UnrecordedRelations unrecordedRelations,
    Set<String> unrefreshedTables,
    Map<Long, Long> indexedVersions,
    AtomicBoolean stateInDoubt) {
  @FunctionalInterface
  private interface Modification {
    void run() throws SQLException, InterruptedException;
  }

  CatalogReconciler(
      LocalState state,
      StateStore store,
      PrimaryEnvironment environment,
      DataService dataService,
      OperationScheduler scheduler,
      UnrecordedRelations unrecordedRelations) {
    this(
        state,
        store,
        environment,
        dataService,
        scheduler,
        unrecordedRelations,
        new HashSet<>(),
        new HashMap<>(),
        new AtomicBoolean());
  }

  /**
   * Applies {@code catalog} to every table, and then throws the last failure. One thread repeats
   * the call until the catalog is stored.
   */
  void applyCatalog(Catalog catalog) throws SQLException, InterruptedException {
    if (catalog.version() <= state.getStored().catalogVersion()) {
      return;
    }
    // The previous call may have lost the reply to a commit.
    if (stateInDoubt.get()) {
      reloadState();
    }
    boolean hasAllRevisions = CatalogPlanner.hasAllRevisions(catalog, this::getLocalVersion);
    List<Modification> operations = new ArrayList<>();
    for (StoredTable stored : state.getStored().tables().values()) {
      if (catalog.findTable(stored.tableId()).isEmpty()) {
        operations.add(() -> modifyTable(stored.tableId(), () -> dropTable(stored, catalog)));
      }
    }
    catalog.tables().forEach(table -> operations.add(() -> applyTable(table, catalog)));
    SQLException failure = runAll(operations);
    if (failure != null) {
      throw failure;
    } else if (hasAllRevisions) {
      store.runTransaction(connection -> CatalogRecords.storeCatalog(connection, catalog));
      state.reloadState();
    }
  }

  /** Runs {@code modification}, or throws 55P03 while an operation of a change has the table. */
  private void modifyTable(long tableId, Modification modification)
      throws SQLException, InterruptedException {
    if (!scheduler.tryAcquireTable(tableId)) {
      throw new SQLException(
          "an operation of a change is running or due on table " + tableId,
          SqlState.LOCK_NOT_AVAILABLE);
    }
    try {
      stateInDoubt.set(true);
      modification.run();
      reloadState();
    } finally {
      scheduler.releaseTable(tableId);
    }
  }

  private void reloadState() throws SQLException {
    state.reloadState();
    stateInDoubt.set(false);
  }

  private static @Nullable SQLException runAll(List<Modification> operations)
      throws InterruptedException {
    SQLException lastFailure = null;
    for (Modification operation : operations) {
      try {
        operation.run();
      } catch (SQLException failure) {
        lastFailure = failure;
      }
    }
    return lastFailure;
  }

  private void applyTable(Table table, Catalog catalog) throws SQLException, InterruptedException {
    if (!state.getCatalogVersions().isApplied(table.tableId(), catalog.version())) {
      modifyTable(table.tableId(), () -> applyPartitions(table, catalog));
    }
    StoredTable stored = state.getStored().tables().get(table.tableId());
    if (stored != null
        && !table.isAdopted()
        && findRunningChange(table).isEmpty()
        && indexedVersions.getOrDefault(table.tableId(), Table.INITIAL_VERSION)
            != stored.schemaVersion()) {
      modifyTable(
          table.tableId(),
          () ->
              store.runTransaction(
                  connection ->
                      new PartitionIndexNames(getDdl(table), environment.stride())
                          .renameIndexes(connection, null)));
      indexedVersions.put(table.tableId(), stored.schemaVersion());
    }
  }

  /**
   * A drop that cannot get its lock, or a relation that PostgreSQL refuses to create, fails the
   * call, but does not keep the shard from serving the other partitions.
   */
  private void applyPartitions(Table table, Catalog catalog)
      throws SQLException, InterruptedException {
    Map<Long, String> namesById = readPartitions(table.tableId());
    CatalogPlanner.PartitionPlan plan =
        CatalogPlanner.planPartitions(
                environment.primary().shardId(), table, getLocalVersion(table), namesById.keySet())
            .orElseThrow(
                () ->
                    new SQLException(
                        "a swap separates table %d from catalog version %d"
                            .formatted(table.tableId(), catalog.version()),
                        SqlState.LOCK_NOT_AVAILABLE));
    List<Modification> creations = new ArrayList<>();
    if (!state.getStored().tables().containsKey(table.tableId())) {
      checkNameFree(table);
      creations.add(
          () -> {
            createTable(table, catalog.version());
            state.reloadState();
          });
    }
    plan.created().forEach(partition -> creations.add(() -> createPartition(table, partition)));
    namesById.keySet().retainAll(plan.droppedIds());
    checkUnrecordedPartitions(table, namesById, catalog);
    SQLException dropFailure = dropPartitions(table, namesById, catalog);
    SQLException creationFailure = null;
    for (Modification creation : creations) {
      try {
        creation.run();
      } catch (SQLException failure) {
        // On an adopted server a new partition can wait for as long as a direct client's query.
        boolean awaitsClient =
            environment.primary().isExternal() && SqlFailures.isLockFailure(failure);
        // A partition that awaits its drop would accept the rows of its successor.
        if (dropFailure != null || (SqlFailures.isTransient(failure) && !awaitsClient)) {
          throw failure;
        }
        creationFailure = failure;
      }
    }
    SQLException failure = dropFailure == null ? creationFailure : dropFailure;
    if (unrefreshedTables.contains(getDdl(table).getTable())) {
      dataService.createCacheRefresh(getDdl(table).getTable()).refreshAllBackends();
      unrefreshedTables.remove(getDdl(table).getTable());
    }

    // A recovered catalog that omitted a served partition would make the shard drop its rows.
    // The commit of the first such row flushes this one.
    store.runTransaction(
        connection -> {
          Jdbc.execute(connection, "SET LOCAL synchronous_commit = off");
          CatalogRecords.storePendingCatalog(connection, catalog);
        });
    state
        .getCatalogVersions()
        .markServable(table.tableId(), catalog.version(), failure == null, creationFailure);
    state.signalProgress();
    if (failure != null) {
      throw failure;
    }
  }

  /** A table that the shard has yet to create lacks no revision. */
  private long getLocalVersion(Table table) {
    StoredTable stored = state.getStored().tables().get(table.tableId());
    return stored == null ? table.schemaVersion() : stored.schemaVersion();
  }

  /** Statements would resolve the name to a predecessor that still awaits its drop. */
  private void checkNameFree(Table table) throws SQLException {
    if (state.getStored().tables().values().stream()
        .anyMatch(stored -> stored.name().equals(table.name()))) {
      throw new SQLException(
          "an earlier table \"%s\" is not dropped yet".formatted(table.name()),
          SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  /** The table is not served by a catalog that lacks some of its rows. */
  private void checkUnrecordedPartitions(Table table, Map<Long, String> namesById, Catalog catalog)
      throws SQLException {
    for (Map.Entry<Long, String> partition : namesById.entrySet()) {
      String name = partition.getValue();
      if (!table.isAdopted() && !hasDropRecord(catalog, partition.getKey(), name)) {
        store.runTransaction(
            connection -> {
              if (getDdl(table).hasPartition(connection, name)) {
                unrecordedRelations.checkEmpty(
                    connection, table.tableId(), Sql.qualifyName(table.getNamespace(), name));
              }
            });
      }
    }
    unrecordedRelations.clearTable(table.tableId());
  }

  private static boolean hasDropRecord(Catalog catalog, long partitionId, String name) {
    return catalog.drops().stream().anyMatch(drop -> drop.matchesPartition(partitionId, name));
  }

  /** Returns the first failure; each further attempt would delay the table's clients again. */
  private @Nullable SQLException dropPartitions(
      Table table, Map<Long, String> namesById, Catalog catalog) throws InterruptedException {
    try {
      Set<Long> recordedIds = new HashSet<>();
      for (Map.Entry<Long, String> partition : namesById.entrySet()) {
        long partitionId = partition.getKey();
        String name = partition.getValue();
        if (hasDropRecord(catalog, partitionId, name)
            && (!table.isAdopted() || isSameRelation(table, partitionId, name))) {
          recordedIds.add(partitionId);
        }
      }
      for (Map.Entry<Long, String> partition : namesById.entrySet()) {
        long partitionId = partition.getKey();
        dropPartition(
            table,
            partitionId,
            partition.getValue(),
            recordedIds.contains(partitionId),
            catalog.version());
      }
      return null;
    } catch (SQLException failure) {
      return failure;
    }
  }

  private boolean isSameRelation(Table table, long partitionId, String name) throws SQLException {
    return store.callWithConnection(
        connection -> {
          PartitionIdentities.recordNewPartitions(connection);
          return PartitionIdentities.isSameRelation(
              connection, partitionId, Sql.qualifyName(table.getNamespace(), name));
        });
  }

  private void createTable(Table table, long catalogVersion) throws SQLException {
    if (table.isAdopted() && table.schemaVersion() > Table.INITIAL_VERSION) {
      // A new record would start at the first version, and so repeat every committed change.
      throw SqlFailures.createRefusal(
          "the server has no record of the changes of table \"%s\": release it and adopt it again"
              .formatted(table.name()));
    }
    store.runTransaction(
        connection -> {
          if (!table.isAdopted()) {
            Jdbc.execute(
                connection,
                new SessionSettings(table.definition().settings()).buildApplyStatement());
            getDdl(table)
                .createTable(
                    connection,
                    table.definition().createStatement(),
                    environment.stride(),
                    ReservedNames.readFrom(table.definition().settings()));
          }
          CatalogRecords.insertTable(connection, table);
          if (environment.primary().shardId() == 0) {
            // A gateway that does not know the table routes it here, as an unpartitioned one.
            state.getCatalogVersions().recordCreation(table, catalogVersion);
            CatalogRecords.raiseMinimumVersion(connection, catalogVersion);
          }
        });
  }

  private void dropTable(StoredTable table, Catalog catalog) throws SQLException {
    boolean recorded =
        catalog.drops().stream()
            .anyMatch(drop -> drop.tableId() == table.tableId() && drop.partition() == null);
    store.runTransaction(
        connection -> {
          TableDdl ddl = TableDdl.ofManagedTable(table.tableId(), table.name());
          if (!table.isAdopted() && !recorded) {
            unrecordedRelations.lockEmpty(connection, table.tableId(), ddl.getTable());
          }
          unrecordedRelations.clearTable(table.tableId());
          CatalogRecords.raiseMinimumVersion(connection, catalog.version());
          CatalogRecords.deleteTable(connection, table.tableId());
          indexedVersions.remove(table.tableId());
          if (!table.isAdopted()) {
            ddl.dropTable(connection, environment);
          }
        });
  }

  private void createPartition(Table table, Partition partition)
      throws SQLException, InterruptedException {

    if (partition.foundOnServer()
        && !store.callWithConnection(
            connection -> getDdl(table).hasPartitionInAnyNamespace(connection, partition.name()))) {
      // A direct client has removed or renamed it since, which the agent then follows.
      store.runTransaction(
          connection -> {
            CatalogRecords.insertPartition(connection, table.tableId(), partition);
            CatalogRecords.unlinkPartition(connection, partition.partitionId());
          });
      return;
    }
    TransactionHook creation =
        connection -> {
          CatalogRecords.insertPartition(connection, table.tableId(), partition);
          if (table.isAdopted()) {
            getDdl(table).ensureAdoptedPartition(connection, partition, table.keyType());
          } else {
            getDdl(table).createPartition(connection, partition, table.keyType());
            new PartitionIndexNames(getDdl(table), environment.stride())
                .renameIndexes(connection, partition.name());
          }
          unrefreshedTables.add(getDdl(table).getTable());
        };
    setPartitionMasked(table, partition.name(), true);
    Optional<ChangeExecution> change = findRunningChange(table);
    if (change.isPresent()) {
      change.get().addPartition(partition.name(), creation);
    } else {
      store.runTransaction(creation);
    }
  }

  private void dropPartition(
      Table table, long partitionId, String storedName, boolean recorded, long catalogVersion)
      throws SQLException, InterruptedException {
    // The relation stays on an adopted server, whose agent adds it to the catalog if it is
    // attached.
    String name =
        table.isAdopted() && !recorded ? CatalogRecords.getUnlinkedName(partitionId) : storedName;
    TransactionHook removal =
        connection -> {
          CatalogRecords.raiseMinimumVersion(connection, catalogVersion);
          CatalogRecords.deletePartition(connection, partitionId);
          // The operator of an external server may have detached or dropped it.
          if (getDdl(table).hasPartition(connection, name)) {
            if (!recorded) {
              unrecordedRelations.lockEmpty(
                  connection, table.tableId(), Sql.qualifyName(table.getNamespace(), name));
            } else if (table.isAdopted()) {
              PartitionIdentities.lockSameRelation(
                  connection,
                  getDdl(table).getTable(),
                  partitionId,
                  Sql.qualifyName(table.getNamespace(), name));
            }
            getDdl(table).dropPartition(connection, name, environment);
          }
          state.getCatalogVersions().raiseMinimumVersion(table.tableId(), catalogVersion);
        };
    Optional<ChangeExecution> change = findRunningChange(table);
    if (change.isPresent()) {
      change.get().dropPartition(name, removal);
    } else {
      store.runTransaction(removal);
    }
    setPartitionMasked(table, name, false);
  }

  /** Informs the changes that await their cleanup; a running one takes part in the DDL. */
  private void setPartitionMasked(Table table, String name, boolean masked) {
    state.getChanges().stream()
        .filter(change -> !change.isRunning() && change.getIntent().tableId() == table.tableId())
        .forEach(change -> change.getExecution().setPartitionMasked(name, masked));
  }

  private Optional<ChangeExecution> findRunningChange(Table table) {
    return state.getChanges().stream()
        .filter(change -> change.isRunning() && change.getIntent().tableId() == table.tableId())
        .map(LocalChange::getExecution)
        .findFirst();
  }

  private Map<Long, String> readPartitions(long tableId) throws SQLException {
    return store.callWithConnection(
        connection -> CatalogRecords.readPartitions(connection, tableId));
  }

  private static TableDdl getDdl(Table table) {
    return new TableDdl(table.getNamespace(), table.name());
  }
}
