package dev.lockstep.shard.control;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MoveMethods;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.core.participant.OperationScheduler;
import dev.lockstep.postgres.change.AutovacuumCanceller;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.data.DataServer;
import dev.lockstep.shard.data.DataService;
import dev.lockstep.shard.external.PartitionFollower;
import dev.lockstep.shard.policy.PolicyAgent;
import dev.lockstep.shard.policy.PolicyHost;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import dev.lockstep.shard.primary.StateExporter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The services that run while a replica is the primary of its shard in one term. */
final class ShardPrimary implements AutoCloseable {
  private static final Duration TIMELINE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  /** An idle primary renews at every third interval, so its lease is valid for the next client. */
  private static final Duration IDLE_RENEWAL_AGE = Duration.ofMillis(1_250);

  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);

  private final IdleDetector idleDetector = new IdleDetector(System::nanoTime);
  private final StateStore store;
  private final StateStore catalogStore;
  private final LocalState state;
  private final @Nullable PartitionFollower partitionFollower;
  private final ViewReader views;
  private final LossRepairGate repairGate;
  private final VersionAuthority authority;
  private final DataService dataService;
  private final StepHandler steps;
  private final PreflightHandler preflight;
  private final MaintenanceRunner maintenance;
  private final DropVoter dropVoter;
  private final PolicyAgent policyAgent;
  private final PeriodicTask leaseRenewal;
  private final PeriodicTask dropConfirmation;
  private final UnrecordedRelations unrecordedRelations;
  private final OperationScheduler scheduler;
  private final DecisionWatcher watcher;
  private final SourceHandoff handoff;
  private final OperationDispatcher dispatcher;
  private final @Nullable AutovacuumCanceller canceller;

  ShardPrimary(
      String clusterId,
      PrimaryEnvironment environment,
      StateStore store,
      MetadataClient metadata,
      MovePeers peers,
      DataServer dataServer)
      throws SQLException, IOException {
    PrimaryContext primary = environment.primary();
    String name = "shard=" + primary.shardId();
    repairGate =
        new LossRepairGate(
            () -> metadata.query(new Query.GetTimeline(), TIMELINE_TIMEOUT),
            primary.shardId(),
            primary.isExternal());
    ChangeEngine engine = new ChangeEngine(environment);
    this.store = store;
    state =
        new LocalState(
            primary.shardId(),
            store,
            engine,
            peers,
            new BuildLoadMonitor.Factory(environment, store, peers::listOwnHosts));
    views = new ViewReader(metadata, primary, state);
    leaseRenewal =
        new PeriodicTask(name + " lease renewal", RENEWAL_INTERVAL, this::renewLeaseIfDue);
    partitionFollower = primary.isExternal() ? new PartitionFollower(primary, metadata) : null;
    authority =
        new VersionAuthority(
            state,
            views,
            primary.replication(),
            leaseRenewal::trigger,
            partitionFollower,
            repairGate,
            idleDetector);
    dataService = dataServer.startService(primary, authority, environment.latencyMonitor());
    scheduler = new OperationScheduler(primary.shardId());
    catalogStore = store.openSibling();
    unrecordedRelations = new UnrecordedRelations(primary.shardId());
    dropConfirmation =
        new PeriodicTask(
            name + " drop confirmation",
            RENEWAL_INTERVAL,
            new DropConfirmer(state.getCatalogVersions(), views, primary.replication(), metadata)
                ::confirmDrops);
    watcher = new DecisionWatcher(views, this::startOperations);
    handoff = new SourceHandoff(primary.shardId(), peers, views, watcher, state, store);
    dispatcher =
        new OperationDispatcher(
            new OperationExecutor(
                primary.shardId(), state, store, scheduler, dataService::getSwapGate, handoff),
            views,
            new CatalogReconciler(
                state, catalogStore, environment, dataService, scheduler, unrecordedRelations));
    steps = new StepHandler(primary, state, store, views, scheduler, dispatcher);
    preflight =
        new PreflightHandler(
            environment, engine, state, views, dispatcher, new PartitionMeter(environment));
    dropVoter = new DropVoter(state, store, environment);
    maintenance =
        new MaintenanceRunner(
            primary.agentLogin(),
            tableId ->
                Optional.ofNullable(state.getStored().tables().get(tableId))
                    .map(StoredState.StoredTable::getNamespace));
    PostgresLogin superuser = primary.superuserLogin();
    canceller =
        superuser == null
            ? null
            : new AutovacuumCanceller(
                superuser,
                primary.agentLogin().user(),
                () ->
                    !state.getChanges().isEmpty()
                        || dataService.isTruncating()
                        || views
                            .findLatest()
                            .filter(leased -> leased.view().catalog() != null)
                            .isPresent());
    policyAgent =
        new PolicyAgent(
            new PolicyHost(
                clusterId, primary, environment.hostScheduler(), environment.backendIsolation()),
            store,
            state.getCatalogObserver()::getNewestCatalog);
    dispatcher.startDispatching();
    leaseRenewal.start();
    dropConfirmation.start();
    if (partitionFollower != null) {
      partitionFollower.startPolling();
    }
  }

  StepHandler getSteps() {
    return steps;
  }

  MaintenanceRunner getMaintenance() {
    return maintenance;
  }

  PolicyAgent getPolicyAgent() {
    return policyAgent;
  }

  DropVoter getDropVoter() {
    return dropVoter;
  }

  PreflightHandler getPreflight() {
    return preflight;
  }

  /** See {@link ShardMethods#SYNC_CATALOG}. */
  ShardMethods.SyncResult syncCatalog(ShardMethods.SyncRequest request)
      throws SQLException, InterruptedException {
    idleDetector.recordActivity();
    leaseRenewal.trigger();
    CatalogVersions versions = state.getCatalogVersions();
    // Only the stored version proves that the schema changes of all tables are applied too.
    boolean awaitsAll = request.tableId() == null && !request.ignoresDrops();
    if (!state.awaitCondition(
            () ->
                state.getStored().catalogVersion() >= request.catalogVersion()
                    || (versions.isSynchronized(request, state.getStored().tables().keySet())
                        && (!awaitsAll || versions.findCreationFailure(request).isPresent())),
            SYNC_TIMEOUT)
        || !authority.confirmPrimary()) {
      throw new RequestDeclinedException(
          "the shard does not serve catalog " + request.catalogVersion());
    }
    if (state.getStored().catalogVersion() < request.catalogVersion()) {
      storeLatestCatalog();
    }
    dropConfirmation.trigger();
    SQLException failure = versions.findCreationFailure(request).orElse(null);
    return new ShardMethods.SyncResult(
        failure == null ? null : PreflightHandler.convertToRefusal(failure),
        state.getCatalogObserver().getNewestCatalog().version());
  }

  ShardMethods.FollowResult followPartitions() {
    return new ShardMethods.FollowResult(
        partitionFollower == null ? List.of() : partitionFollower.followPartitions());
  }

  List<BlockedOperation> listBlockedOperations() {
    long nowMillis = OperationDispatcher.getMonotonicMillis();
    return Stream.concat(
            scheduler.listBlockedOperations(nowMillis).stream(),
            unrecordedRelations.listBlockedOperations(nowMillis).stream())
        .toList();
  }

  /** A COMMIT that the primary has read must be in the export, because its swap may still run. */
  ShardMethods.ExportedState exportState() throws SQLException, InterruptedException {
    storeLatestCatalog();
    return StateExporter.exportState(store);
  }

  /** Stores the newest catalog that the shard has read, for a recovery of the metadata. */
  private void storeLatestCatalog() throws SQLException {
    Catalog catalog = state.getCatalogObserver().getNewestCatalog();
    store.runTransaction(connection -> CatalogRecords.storePendingCatalog(connection, catalog));
  }

  /**
   * See {@link MoveMethods#DRAIN_SOURCE}. The yes vote keeps the target from emptying a partition,
   * and a round replicates its rows before it removes their log entries.
   */
  boolean drainSource(MoveMethods.DrainRequest request) throws SQLException, InterruptedException {
    LocalChange change = state.findChange(request.changeId()).orElse(null);
    if (change == null
        || !change.hasVoted(request.voteAttempt())
        || change.findTarget().isEmpty()) {
      throw new RequestDeclinedException(
          "shard %d has not voted as a target".formatted(request.shardId()));
    }
    watcher.startWatching(request.changeId());
    change
        .findTarget()
        .get()
        .drainSource(request.sourceShardId(), request.serverRun(), request.last());
    return true;
  }

  /** See {@link MoveMethods#JOIN_HANDOFF}. */
  boolean joinHandoff(MoveMethods.JoinRequest request) throws InterruptedException {
    return handoff
        .getBarrier(request.leader().changeId(), request.voteAttempt())
        .arriveAndAwait(request.stage(), request.source());
  }

  private void startOperations() {
    dispatcher.triggerRound();
  }

  /** See {@link PrimaryLifecycle#isIdle}. An adopted server can have direct clients. */
  boolean isIdle() {
    LeasedView leased = views.findLatest().orElse(null);
    if (leased == null
        || !leased.isValid()
        || leased.view().hasWork()
        || !state.getChanges().isEmpty()
        || partitionFollower != null
        || repairGate.isClosed()
        || dataService.hasSessions()) {
      idleDetector.recordActivity();
    }
    return idleDetector.pollIdle();
  }

  private void renewLeaseIfDue() {
    if (!isIdle()
        || views.findLatest().filter(leased -> leased.isYoungerThan(IDLE_RENEWAL_AGE)).isEmpty()) {
      renewLease();
    }
  }

  void renewLease() {
    views.refreshView();
    dispatcher.triggerRound();
    state.getChanges().forEach(this::warmUpTarget);
    repairGate.refreshState();
  }

  private void warmUpTarget(LocalChange change) {
    StoredTable table = state.getStored().tables().get(change.getIntent().tableId());
    if (table != null
        && change.findTarget().isPresent()
        && !change.isPrepared()
        && !change.isCommitted()) {
      var _ = dataService.startWarmUp(Sql.qualifyName(table.getNamespace(), table.name()));
    }
  }

  @Override
  public void close() throws SQLException {
    try (catalogStore;
        store;
        partitionFollower) {
      dataService.close();
      if (canceller != null) {
        canceller.close();
      }
      maintenance.close();
      policyAgent.close();
      leaseRenewal.close();
      dropConfirmation.close();
      dispatcher.close();
    } finally {
      state.getChanges().forEach(LocalChange::close);
    }
  }
}
