package dev.lockstep.shard.control;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.shard.data.DataService;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Creates and drops local tables and partitions until they match the catalog.
 *
 * @param unrefreshedTables the tables with a new partition that some backend may not see
 */
record CatalogReconciler(
    LocalState state,
    StateStore store,
    PrimaryEnvironment environment,
    DataService dataService,
    Set<String> unrefreshedTables) {
  CatalogReconciler(
      LocalState state, StateStore store, PrimaryEnvironment environment, DataService dataService) {
    this(state, store, environment, dataService, new HashSet<>());
  }

  /**
   * Applies {@code catalog}. A drop that waits for a reader, or a relation that PostgreSQL refuses
   * to create, fails the call, but does not keep the shard from serving the other relations of that
   * version. The caller runs exclusively and has applied all decisions.
   */
  void applyCatalog(Catalog catalog) throws SQLException, InterruptedException {
    if (catalog.version() <= state.getStored().catalogVersion()) {
      return;
    }
    SQLException dropFailure = null;
    for (LocalState.Operation drop : planDrops(catalog)) {
      try {
        state.applyWrite(drop);
      } catch (SQLException failure) {
        dropFailure = failure;
        break;
      }
    }
    SQLException creationFailure = null;
    for (LocalState.Operation creation : planCreations(catalog)) {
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
    for (String table : unrefreshedTables) {
      dataService.createCacheRefresh(table).refreshAllBackends();
    }
    unrefreshedTables.clear();
    if (catalog.tables().stream()
        .anyMatch(
            table ->
                LostStateRebuilder.findMissingRevision(table, state.getStored()).isPresent())) {
      return;
    }
    if (catalog.version() > state.getServableCatalogVersion()) {
      // A recovered catalog that omitted a served partition would make the shard drop its rows.
      store.runTransaction(connection -> CatalogRecords.storePendingCatalog(connection, catalog));
    }
    state.setServableCatalogVersion(catalog.version(), creationFailure);
    if (dropFailure != null) {
      throw dropFailure;
    } else if (creationFailure != null) {
      throw creationFailure;
    }
    state.applyWrite(
        () -> store.runTransaction(connection -> CatalogRecords.storeCatalog(connection, catalog)));
  }

  private List<LocalState.Operation> planCreations(Catalog catalog) throws SQLException {
    List<LocalState.Operation> creations = new ArrayList<>();
    for (Table table : catalog.tables()) {
      if (!state.getStored().tables().containsKey(table.tableId())) {
        creations.add(() -> state.applyWrite(() -> createTable(table, catalog.version())));
      }
      Map<Long, String> existing = readPartitions(table.tableId());
      for (Partition partition : table.partitions()) {
        if (!existing.containsKey(partition.partitionId())) {
          creations.add(() -> createPartition(table, partition));
        }
      }
    }
    return creations;
  }

  private List<LocalState.Operation> planDrops(Catalog catalog) throws SQLException {
    List<LocalState.Operation> drops = new ArrayList<>();
    for (StoredTable stored : state.getStored().tables().values()) {
      Table table = catalog.findTable(stored.tableId()).orElse(null);
      if (table == null) {
        drops.add(() -> dropTable(stored, catalog.version()));
        continue;
      }
      Map<Long, String> obsolete = readPartitions(table.tableId());
      table.partitions().forEach(partition -> obsolete.remove(partition.partitionId()));
      obsolete.forEach(
          (id, name) -> drops.add(() -> dropPartition(table, id, name, catalog.version())));
    }
    return drops;
  }

  private void createTable(Table table, long catalogVersion) throws SQLException {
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
            CatalogRecords.raiseMinimumVersion(connection, catalogVersion);
          }
        });
  }

  private void dropTable(StoredTable table, long catalogVersion) throws SQLException {
    store.runTransaction(
        connection -> {
          CatalogRecords.raiseMinimumVersion(connection, catalogVersion);
          CatalogRecords.deleteTable(connection, table.tableId());
          if (!table.isAdopted()) {
            TableDdl.ofManagedTable(table.tableId(), table.name()).dropTable(connection);
          }
        });
  }

  private void createPartition(Table table, Partition partition)
      throws SQLException, InterruptedException {

    TransactionHook creation =
        connection -> {
          CatalogRecords.insertPartition(connection, table.tableId(), partition);
          if (table.isAdopted()) {
            getDdl(table).ensureAdoptedPartition(connection, partition, table.keyType());
          } else {
            getDdl(table).createPartition(connection, partition, table.keyType());
          }
          unrefreshedTables.add(getDdl(table).getTable());
        };
    Optional<ChangeExecution> change = findRunningChange(table);
    if (change.isPresent()) {
      change.get().addPartition(partition.name(), creation);
    } else {
      store.runTransaction(creation);
    }
  }

  private void dropPartition(Table table, long partitionId, String name, long catalogVersion)
      throws SQLException, InterruptedException {
    TransactionHook removal =
        connection -> {
          CatalogRecords.raiseMinimumVersion(connection, catalogVersion);
          CatalogRecords.deletePartition(connection, partitionId);
          // The operator of an external server may have detached or dropped it.
          if (getDdl(table).hasPartition(connection, name)) {
            getDdl(table).dropPartition(connection, name);
          }
        };
    Optional<ChangeExecution> change = findRunningChange(table);
    if (change.isPresent()) {
      change.get().dropPartition(name, removal);
    } else {
      store.runTransaction(removal);
    }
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
