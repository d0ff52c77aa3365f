package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.DryRunMethods;
import dev.lockstep.client.MoveMethods;
import dev.lockstep.client.OfferMethods;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.client.ShardMethods.EstimateRequest;
import dev.lockstep.client.ShardMethods.EstimateResult;
import dev.lockstep.client.ShardMethods.Estimated;
import dev.lockstep.client.ShardMethods.PlanRequest;
import dev.lockstep.client.ShardMethods.PlanResult;
import dev.lockstep.client.ShardMethods.Planned;
import dev.lockstep.client.ShardMethods.Refusal;
import dev.lockstep.client.ShardMethods.ValidateRequest;
import dev.lockstep.client.ShardMethods.ValidateResult;
import dev.lockstep.client.ShardMethods.Validated;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.check.SubpartitionCheck;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.postgres.table.TableValidator;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.sql.SqlException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Answers the requests that validate DDL without effect. Thread-safe. */
record PreflightHandler(
    PrimaryEnvironment environment,
    ChangeEngine engine,
    LocalState state,
    ViewReader views,
    OperationDispatcher dispatcher,
    PartitionMeter meter) {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(4);

  PlanResult planChange(PlanRequest request) throws SQLException, InterruptedException {
    StoredTable table = resolveTable(request.tableId(), request.sourceVersion());
    if (table.schemaVersion() != request.sourceVersion()) {
      return new Refusal(
          SqlState.SERIALIZATION_FAILURE,
          "table \"%s\" is at version %d, not %d"
              .formatted(table.name(), table.schemaVersion(), request.sourceVersion()));
    }
    try {
      ChangePlan plan =
          engine.planChange(
              getLayout(table), request.statements(), request.settings(), request.strategy());
      PartitionKey key = request.subpartitionKey();
      return new Planned(
          key == null
              ? plan
              : SubpartitionCheck.checkPlan(environment, getLayout(table), plan, key));
    } catch (SqlException failure) {
      return new Refusal(failure.getSqlState(), String.valueOf(failure.getMessage()));
    } catch (SQLException failure) {
      return convertToRefusal(failure);
    }
  }

  EstimateResult estimateChange(EstimateRequest request) throws SQLException, InterruptedException {
    try {
      TableLayout layout = getLayout(resolveTable(request.tableId(), 0));
      return new Estimated(
          engine
              .estimateChange(request.shardId(), layout, request.plan())
              .withFreeDiskBytes(environment.getLocalFreeBytes()),
          environment.primary().replication().readStandbyFreeBytes(),
          environment.latencyMonitor().getBaselineRates());
    } catch (SQLException failure) {
      return convertToRefusal(failure);
    }
  }

  DryRunMethods.Differences compareSchemas(EstimateRequest request)
      throws SQLException, InterruptedException {
    return new DryRunMethods.Differences(
        engine.listDifferences(getLayout(resolveTable(request.tableId(), 0)), request.plan()));
  }

  DryRunMethods.CheckResult pollDataCheck(DryRunMethods.CheckRequest request)
      throws SQLException, InterruptedException {
    try {
      TableLayout layout = getLayout(resolveTable(request.tableId(), 0));
      return new DryRunMethods.CheckResult(
          engine
              .getDataChecks()
              .pollCheck(request.checkId(), layout, request.plan(), request.controls()),
          null);
    } catch (SQLException failure) {
      return new DryRunMethods.CheckResult(null, convertToRefusal(failure));
    }
  }

  MoveMethods.PartitionLoads measurePartitions() throws SQLException, InterruptedException {
    return new MoveMethods.PartitionLoads(meter.measurePartitions());
  }

  MoveMethods.MoveCheck checkMoves(EstimateRequest request)
      throws SQLException, InterruptedException {
    return checkMoves(
        request.tableId(), request.plan(), request.plan().listOutgoingMoves(request.shardId()));
  }

  private MoveMethods.MoveCheck checkMoves(long tableId, ChangePlan plan, List<Move> moves)
      throws SQLException, InterruptedException {
    try {
      engine.checkMoves(getLayout(resolveTable(tableId, 0)), plan, moves);
      return new MoveMethods.MoveCheck(null);
    } catch (SQLException failure) {
      return new MoveMethods.MoveCheck(convertToRefusal(failure));
    }
  }

  /** See {@link OfferMethods#OFFER_PARTITIONS}. */
  MoveMethods.PartitionLoads offerPartitions(OfferMethods.OfferRequest request)
      throws SQLException, InterruptedException {
    Intent intent =
        state
            .findChange(request.changeId())
            .orElseThrow(
                () ->
                    new RequestDeclinedException("change " + request.changeId() + " has not begun"))
            .getIntent();
    Table table =
        state.getCatalogObserver().getNewestCatalog().findTable(intent.tableId()).orElseThrow();
    Map<PartitionLoad, Move> offers = new LinkedHashMap<>();
    for (PartitionLoad load : meter.describePartitions()) {
      table.partitions().stream()
          .filter(partition -> partition.partitionId() == load.partitionId())
          .filter(partition -> request.partitionIds().contains(partition.partitionId()))
          .forEach(
              partition ->
                  offers.put(load, load.createMove(partition, table.keyType(), request.shardId())));
    }
    if (!areMovable(intent, List.copyOf(offers.values()))) {
      for (PartitionLoad load : List.copyOf(offers.keySet())) {
        if (!areMovable(intent, List.of(requireNonNull(offers.get(load))))) {
          offers.remove(load);
        }
      }
    }
    return new MoveMethods.PartitionLoads(List.copyOf(offers.keySet()));
  }

  private boolean areMovable(Intent intent, List<Move> moves)
      throws SQLException, InterruptedException {
    return checkMoves(intent.tableId(), intent.plan(), moves).refusal() == null;
  }

  ValidateResult validateTable(ValidateRequest request) throws SQLException {
    if (environment.primary().isExternal()) {
      return new Refusal(
          SqlState.FEATURE_NOT_SUPPORTED,
          "on external servers, create a partitioned table on each server and then adopt it");
    }
    try {
      TableValidator.ValidTable table =
          TableValidator.validateTable(
              environment,
              request.createStatement(),
              request.settings(),
              environment.stride().shardCount());
      return new Validated(table.definition(), table.schema(), table.dependencies());
    } catch (SQLException failure) {
      return convertToRefusal(failure);
    }
  }

  ShardMethods.KeyResult validateKey(ShardMethods.KeyRequest request)
      throws SQLException, InterruptedException {
    TableLayout layout = getLayout(resolveTable(request.tableId(), request.schemaVersion()));
    try {
      return new ShardMethods.ValidKey(
          SubpartitionCheck.checkKey(environment, layout, request.method(), request.column()));
    } catch (SQLException failure) {
      return convertToRefusal(failure);
    }
  }

  /** Returns the local table, after catching up if it is missing or below {@code minVersion}. */
  private StoredTable resolveTable(long tableId, long minVersion)
      throws SQLException, InterruptedException {
    BooleanSupplier isCurrent =
        () ->
            state.observeTable(tableId).schemaVersion()
                >= Math.max(minVersion, Table.INITIAL_VERSION);
    if (!isCurrent.getAsBoolean()) {
      views.refreshView();
      dispatcher.triggerRound();
      state.awaitCondition(isCurrent, CATCH_UP_TIMEOUT);
    }
    StoredTable table = state.getStored().tables().get(tableId);
    if (table == null) {
      throw new SQLException(
          "the table with id " + tableId + " does not exist", SqlState.UNDEFINED_TABLE);
    }
    return table;
  }

  private static TableLayout getLayout(StoredTable table) {
    return TableLayout.ofManagedTable(table.tableId(), table.name(), table.schemaVersion())
        .withLiveNamespace(table.getNamespace());
  }

  static Refusal convertToRefusal(SQLException failure) throws SQLException {
    if (SqlFailures.isTransient(failure)) {
      throw failure;
    }
    return new Refusal(SqlFailures.getState(failure), SqlFailures.describeFailure(failure));
  }
}
