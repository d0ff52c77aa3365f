package dev.lockstep.client;

import dev.lockstep.client.ChangePreview.NodeDisk;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.Topology;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Has one shard plan a change and all shards check it. Nothing is modified. Thread-safe. */
record ChangePreflight(CatalogCache cache, ShardClient shards, RpcClient rpc) {
  private static final Duration PLAN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ESTIMATE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_PLANNING_SHARD_COUNT = 4;

  /** Returns one preview per table. Each has the disk space that all of them need. */
  List<ChangePreview> previewMembers(List<TableStatements.Member> members, ChangeRequest request)
      throws InterruptedException {
    List<ChangePreview> previews = new ArrayList<>();
    Map<String, NodeDisk> disksByNode = new LinkedHashMap<>();
    Map<String, String> timeSettings =
        members.size() == 1 ? Map.of() : ChangePlan.getTimeSettings(Map.of());
    for (TableStatements.Member member : members) {
      ChangePreview preview =
          previewChange(member.table(), request.withStatements(member.statements(), timeSettings));
      previews.add(preview);
      preview.nodes().forEach(disk -> disksByNode.merge(disk.node(), disk, NodeDisk::addDemand));
      // As in one transaction, now() has one value for all tables.
      if (preview.plan().constants().containsKey(ChangePlan.TIME_KEY)) {
        timeSettings = ChangePlan.getTimeSettings(preview.plan().constants());
      }
    }
    return previews.stream()
        .map(preview -> preview.withNodes(List.copyOf(disksByNode.values())))
        .toList();
  }

  private ChangePreview previewChange(Table table, ChangeRequest request)
      throws InterruptedException {
    Topology topology = cache.refreshTopology();
    Thread.startVirtualThread(
        () ->
            new MovePreflight(rpc, shards)
                .startMeasurements(table, topology, request.relocation()));
    return previewOnShards(table, request, topology, topology.listMemberIds());
  }

  /** Has the shards of each script plan and check it, and combines the plans into one change. */
  ChangePreview previewConvergence(Table table, String changeId, List<ShardScript> scripts)
      throws InterruptedException {
    Topology topology = cache.refreshTopology();
    List<ChangePreview> previews = new ArrayList<>();
    List<ChangePlan.ShardPlan> shardPlans = new ArrayList<>();
    // Each plan evaluates now() at another time.
    Map<String, String> sharedLiterals = new HashMap<>();
    for (ShardScript script : scripts) {
      ChangeRequest request =
          new ChangeRequest(
              changeId,
              script.statements(),
              ChangePlan.getTimeSettings(sharedLiterals),
              ChangeOptions.DEFAULT);
      previews.add(previewOnShards(table, request, topology, script.shardIds()));
      shardPlans.add(
          new ChangePlan.ShardPlan(
              script.shardIds(), previews.getLast().plan().shareLiterals(sharedLiterals)));
    }
    ChangePlan first = previews.getFirst().plan();
    boolean copies =
        previews.stream().anyMatch(preview -> preview.plan().strategy() == Strategy.COPY);
    return new ChangePreview(
        table,
        new ChangePlan(
            concatenateLists(scripts, ShardScript::formatStatements),
            first.settings(),
            copies ? Strategy.COPY : Strategy.IN_PLACE,
            "each group of shards selects its own",
            Map.of(),
            first.resultingSchema(),
            List.of(),
            shardPlans,
            false,
            null),
        concatenateLists(previews, ChangePreview::estimates),
        concatenateLists(previews, ChangePreview::unreachableShardIds),
        concatenateLists(previews, ChangePreview::nodes),
        concatenateLists(previews, ChangePreview::writeRatesByLatency));
  }

  private static <S, T> List<T> concatenateLists(List<S> sources, Function<S, List<T>> accessor) {
    return sources.stream().map(accessor).flatMap(List::stream).toList();
  }

  private ChangePreview previewOnShards(
      Table table, ChangeRequest request, Topology topology, List<Integer> shardIds)
      throws InterruptedException {
    // The reverse of a retained change depends on the strategy, which is therefore final.
    boolean requiresCopy =
        request.waitsOnInvalidRow() && Retention.findSetting(request.settings()).isPresent();
    ChangePlan plan =
        planChange(
            table, request, requiresCopy ? Strategy.COPY : request.options().strategy(), shardIds);
    try {
      return estimateChange(table, plan, topology, shardIds, request.relocation());
    } catch (SqlException refusal) {
      // The partitions of any shard can require a copy, and all shards run the same strategy.
      if (request.options().strategy() != Strategy.AUTO
          || plan.strategy() != Strategy.IN_PLACE
          || !refusal.getSqlState().equals(SqlState.FEATURE_NOT_SUPPORTED)) {
        throw refusal;
      }
      ChangePlan copyPlan =
          plan.retention() == null ? plan : planChange(table, request, Strategy.COPY, shardIds);
      return estimateChange(
          table,
          copyPlan.withStrategy(Strategy.COPY, String.valueOf(refusal.getMessage())),
          topology,
          shardIds,
          request.relocation());
    }
  }

  ChangePreview previewRepack(Table table, ChangePlan plan) throws InterruptedException {
    Topology topology = cache.refreshTopology();
    return estimateChange(table, plan, topology, topology.listMemberIds(), Relocation.NEVER);
  }

  /** Plans a change that only moves {@code partition}, with the space that its target needs. */
  ChangePreview previewMove(Table table, Partition partition, int targetShardId)
      throws InterruptedException {
    MovePreflight moves = new MovePreflight(rpc, shards);
    List<PartitionLoad> loads = moves.measureSource(table, partition);
    ChangePlan plan = moves.planPlainMove(table, partition, targetShardId, loads);
    Topology topology = cache.refreshTopology();
    ChangePreview target =
        estimateChange(table, plan, topology, List.of(targetShardId), Relocation.NEVER);

    long bytes = MovePreflight.sumMovedBytes(plan, targetShardId, loads);
    List<ShardEstimate> estimates =
        target.estimates().stream().map(estimate -> estimate.withIncomingBytes(bytes)).toList();
    return new ChangePreview(
        table,
        plan,
        estimates,
        target.unreachableShardIds(),
        sumDiskByNode(
            topology,
            estimates,
            target.nodes().stream().collect(Collectors.toMap(NodeDisk::node, NodeDisk::freeBytes))),
        List.of());
  }

  private ChangePreview estimateChange(
      Table table,
      ChangePlan plan,
      Topology topology,
      List<Integer> shardIds,
      Relocation relocation)
      throws InterruptedException {
    List<Optional<ShardMethods.EstimateResult>> results;
    try {
      results = Parallel.map(shardIds, shardId -> requestEstimate(shardId, table, plan));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    List<ShardEstimate> estimates = new ArrayList<>();
    List<Map<Long, Double>> writeRates = new ArrayList<>();
    Map<Integer, Double> totalRates = new HashMap<>();
    List<Integer> unreachableShardIds = new ArrayList<>();
    Map<String, Long> freeBytes = new HashMap<>();
    for (int shardId : shardIds) {
      switch (results.get(shardIds.indexOf(shardId)).orElse(null)) {
        case ShardMethods.Estimated(
                ShardEstimate estimate,
                Map<String, Long> standbyFreeBytes,
                Map<Long, Double> rates) -> {
          writeRates.add(rates);
          totalRates.put(shardId, rates.values().stream().mapToDouble(Double::doubleValue).sum());
          estimates.add(estimate);
          Optional.ofNullable(topology.getShard(shardId).primary())
              .ifPresent(primary -> freeBytes.merge(primary, estimate.freeDiskBytes(), Math::min));
          standbyFreeBytes.forEach((node, bytes) -> freeBytes.merge(node, bytes, Math::min));
        }
        case ShardMethods.Refusal refusal -> throw createException(refusal);
        case null -> unreachableShardIds.add(shardId);
      }
    }
    MovePreflight.Result moved =
        new MovePreflight(rpc, shards)
            .planMoves(
                table,
                new MovePreflight.Result(plan, estimates),
                totalRates,
                sumDiskByNode(topology, estimates, freeBytes),
                limitRelocation(plan, relocation));
    return new ChangePreview(
        table,
        moved.plan(),
        moved.estimates(),
        unreachableShardIds,
        sumDiskByNode(topology, moved.estimates(), freeBytes),
        writeRates);
  }

  /** The target of a move would not receive the hidden objects. */
  private static Relocation limitRelocation(ChangePlan plan, Relocation requested) {
    Retention retention = plan.retention();
    if (retention == null || retention.hiddenObjects().isEmpty()) {
      return requested;
    } else if (requested == Relocation.ALWAYS) {
      throw SqlException.createUnsupported(
          "a change that hides dropped columns or indexes cannot move partitions",
          "Use --relocate auto, or --strategy copy.");
    }
    return Relocation.NEVER;
  }

  /** The candidates are spread over the shard ids, because adjacent shards share their nodes. */
  private ChangePlan planChange(
      Table table, ChangeRequest request, Strategy strategy, List<Integer> shardIds) {
    String lastFailure = "the cluster is not initialized";
    int stride = Math.ceilDiv(shardIds.size(), MAX_PLANNING_SHARD_COUNT);
    for (int index = 0; index < shardIds.size(); index += stride) {
      int shardId = shardIds.get(index);
      var planRequest =
          new ShardMethods.PlanRequest(
              shardId,
              table.tableId(),
              table.schemaVersion(),
              request.statements(),
              request.settings(),
              strategy,
              table.findSubpartitionKey());
      try {
        return switch (shards.call(shardId, ShardMethods.PLAN_CHANGE, planRequest, PLAN_TIMEOUT)) {
          case ShardMethods.Planned(ChangePlan plan) -> request.applyInvalidRowPolicy(plan);
          case ShardMethods.Refusal refusal -> throw createException(refusal);
        };
      } catch (RpcException failure) {
        lastFailure = String.valueOf(failure.getMessage());
      }
    }
    throw new SqlException(
        SqlState.CANNOT_CONNECT_NOW, "no shard could validate the change: " + lastFailure, null);
  }

  private Optional<ShardMethods.EstimateResult> requestEstimate(
      int shardId, Table table, ChangePlan plan) {
    var request = new ShardMethods.EstimateRequest(shardId, table.tableId(), plan);
    try {
      return Optional.of(
          shards.call(shardId, ShardMethods.ESTIMATE_CHANGE, request, ESTIMATE_TIMEOUT));
    } catch (RpcException _) {
      return Optional.empty();
    }
  }

  private static List<NodeDisk> sumDiskByNode(
      Topology topology, List<ShardEstimate> estimates, Map<String, Long> freeBytes) {
    Map<String, Long> extraBytes = new LinkedHashMap<>();
    long reserveBytes = estimates.stream().mapToLong(ShardEstimate::reserveBytes).max().orElse(0);
    for (ShardEstimate estimate : estimates) {
      for (String node : topology.getShard(estimate.shardId()).replicas()) {
        extraBytes.merge(node, estimate.extraBytes() + estimate.transientBytes(), Long::sum);
      }
    }
    return extraBytes.entrySet().stream()
        .flatMap(
            extra ->
                Optional.ofNullable(freeBytes.get(extra.getKey()))
                    .map(free -> new NodeDisk(extra.getKey(), extra.getValue(), reserveBytes, free))
                    .stream())
        .toList();
  }

  private static SqlException createException(ShardMethods.Refusal refusal) {
    return new SqlException(refusal.sqlState(), refusal.message(), null);
  }
}
