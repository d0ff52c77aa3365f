package dev.lockstep.coordinator.policy;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.policy.HostSurvey;
import dev.lockstep.client.policy.PolicyMethods;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.Table;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link PolicyRunner} for each table with a policy, while this node holds the lease. */
public final class PolicyDriver implements AutoCloseable {
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext context;
  private final LongSupplier heldEpoch;
  private final PolicyServices services;
  private final Map<Long, PolicyRunner> runnersByTableId = new ConcurrentHashMap<>();
  private final PeriodicTask task =
      new PeriodicTask("partition policies", PolicyRunner.INTERVAL, this::updateRunners);
  private @Nullable HostSurvey survey;

  /** {@code heldEpoch} returns 0 while another node holds the lease. */
  public PolicyDriver(NodeContext context, LongSupplier heldEpoch) {
    this.context = context;
    this.heldEpoch = heldEpoch;
    MetadataClient metadata = new MetadataClient(context.cluster(), context.rpcClient());
    CatalogCache cache = new CatalogCache(metadata);
    services =
        new PolicyServices(
            metadata, cache, new ShardClient(context.rpcClient(), cache), this::getSurvey);
  }

  public void start() {
    context.rpcServer().register(PolicyMethods.GET_WAITS, this::getWaits);
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_partition_policy_overdue_seconds",
        "How long the oldest due step of a table's partition policy has waited",
        List.of("table", "step"),
        gauge -> runnersByTableId.values().forEach(runner -> runner.reportDelays(gauge::call)));
    task.start();
  }

  private PolicyMethods.Waits getWaits(long tableId) {
    if (heldEpoch.getAsLong() == 0) {
      throw new RequestDeclinedException("this coordinator does not hold the lease");
    }
    PolicyRunner runner = runnersByTableId.get(tableId);
    return new PolicyMethods.Waits(runner == null ? Map.of() : runner.collectWaits());
  }

  private void updateRunners() {
    long epoch = heldEpoch.getAsLong();
    List<Long> tableIds =
        epoch == 0
            ? List.of()
            : services.cache().refreshCatalog().tables().stream()
                .filter(table -> table.policy() != null)
                .map(Table::tableId)
                .toList();
    for (long tableId : List.copyOf(runnersByTableId.keySet())) {
      runnersByTableId.computeIfPresent(
          tableId,
          (_, runner) -> {
            if (runner.getEpoch() == epoch && tableIds.contains(tableId)) {
              return runner;
            }
            runner.close();
            return null;
          });
    }
    for (long tableId : tableIds) {
      runnersByTableId.computeIfAbsent(tableId, _ -> new PolicyRunner(services, epoch, tableId));
    }
  }

  private synchronized HostSurvey getSurvey(Duration maxAge) {
    if (survey == null || survey.getAge().compareTo(maxAge) > 0) {
      survey = HostSurvey.surveyHosts(context.rpcClient(), SURVEY_TIMEOUT);
    }
    return survey;
  }

  @Override
  public void close() {
    task.close();
    runnersByTableId.values().forEach(PolicyRunner::close);
  }
}
