package dev.lockstep.cluster.policy;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.policy.CalendarGrid;
import dev.lockstep.client.policy.CurrentKeyReader;
import dev.lockstep.client.policy.HostSurvey;
import dev.lockstep.client.policy.PolicyMethods;
import dev.lockstep.client.policy.PolicyOptions;
import dev.lockstep.client.repository.PartitionArchive;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.PolicyCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.DropBudget;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.NewRange;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.sql.key.KeyCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operator's actions on the partition policy of one table. */
public final class PolicyControl {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterConnection cluster;
  private final Catalog catalog;
  private final Table table;

  /** Reads the catalog, by which all methods plan. */
  public PolicyControl(ClusterConnection cluster, String tableName) {
    this.cluster = cluster;
    var _ = cluster.metadata().refreshMembership();
    catalog = cluster.metadata().query(new Query.GetCatalog());
    table =
        catalog
            .findTable(tableName)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "there is no sharded table \"%s\"".formatted(tableName)));
  }

  /** Describes the stored policy, with the lease holder's reasons for its due steps. */
  public PolicyReport describeStoredPolicy() throws IOException, InterruptedException {
    PolicyState state = table.policy();
    if (state == null) {
      return describePolicy(null);
    }
    List<PolicyMethods.Waits> replies =
        cluster
            .rpcClient()
            .collectReplies(
                cluster.config().getNodes(NodeRole.COORDINATOR),
                PolicyMethods.GET_WAITS,
                table.tableId(),
                CALL_TIMEOUT);
    if (replies.isEmpty()) {
      return buildReport(state, _ -> "no coordinator holds the lease");
    }
    Map<String, String> reasons = replies.getFirst().reasons();
    return buildReport(state, name -> reasons.getOrDefault(name, reasons.get("")));
  }

  /** Describes what a policy would do. {@code state} is null for none. */
  public PolicyReport describePolicy(@Nullable PolicyState state)
      throws IOException, InterruptedException {
    return state == null
        ? new PolicyReport(table.name(), null, null, List.of())
        : buildReport(state, _ -> null);
  }

  /** Returns the state that {@code options} would give the table. It modifies nothing. */
  public PolicyState applyOptions(PolicyOptions options) {
    PolicyState stored = table.policy();
    return new PolicyState(
        options.buildPolicy(table),
        stored == null ? DropBudget.FULL : stored.budget(),
        stored == null ? null : stored.expiry(),
        stored != null && stored.dropsSuspended() && options.keptCount() == null);
  }

  /** Creates any archive, and stores the policy once every node has shown that it can run it. */
  public void storePolicy(PolicyState state) throws IOException, InterruptedException {
    Map<String, NodeHealth> health =
        cluster
            .rpcClient()
            .collectRepliesByNode(cluster.config().nodes(), NodeHealth.METHOD, "", CALL_TIMEOUT);
    if (!health.values().stream().allMatch(NodeHealth::supportsGroups)) {
      throw new IOException("a partition policy requires that every node runs this release");
    }
    String location = state.policy().archiveLocation();
    if (location != null && !state.dropsSuspended()) {
      PartitionArchive.initialize(location, cluster.config().clusterId());
      checkArchiveAccess(
          location,
          cluster.config().getNodes(NodeRole.SHARD).stream()
              .filter(node -> health.containsKey(node.name()))
              .toList());
    }
    executeCommand(
        new PolicyCommand.SetPolicy(table.tableId(), state.policy(), state.dropsSuspended()));
  }

  public void removePolicy() {
    // A replica of an earlier release could not apply the command.
    if (table.policy() != null) {
      executeCommand(new PolicyCommand.SetPolicy(table.tableId(), null, false));
    }
  }

  /** Gives a restored table the policy of its backup, with its drops suspended. */
  public void restorePolicy(PartitionPolicy policy) {
    executeCommand(new PolicyCommand.SetPolicy(table.tableId(), policy, true));
  }

  private void checkArchiveAccess(String location, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    try {
      Parallel.forEach(
          nodes,
          node ->
              cluster
                  .rpcClient()
                  .call(node.name(), PolicyMethods.CHECK_ARCHIVE, location, CALL_TIMEOUT));
    } catch (IOException failure) {
      throw new IOException(
          "every shard node must reach %s: %s".formatted(location, failure.getMessage()), failure);
    }
  }

  private void executeCommand(PolicyCommand command) {
    if (cluster.metadata().execute(command) instanceof CommandResult.Rejected rejection) {
      throw new IllegalStateException(rejection.message());
    }
  }

  private PolicyReport buildReport(PolicyState state, Function<String, @Nullable String> reasons)
      throws IOException, InterruptedException {
    PartitionPolicy policy = state.policy();
    ShardClient shards =
        new ShardClient(cluster.rpcClient(), CatalogCache.createForCommand(cluster.metadata()));
    long currentKey =
        new CurrentKeyReader(shards, CALL_TIMEOUT)
            .readCurrentKey(
                table,
                policy,
                HostSurvey.surveyHosts(cluster.rpcClient(), CALL_TIMEOUT).getCurrentTime());
    List<PolicyReport.Step> steps = new ArrayList<>();
    CalendarGrid grid = new CalendarGrid(table.name(), table.keyType(), policy.interval());
    // Ranges that fill a gap count among the kept ones.
    List<Partition> partitions = new ArrayList<>(table.partitions());
    for (NewRange range : PolicyPlanner.planCreations(catalog, table, policy, grid, currentKey)) {
      partitions.add(new Partition(0, range.name(), range.lowerBound(), range.upperBound(), 0));
      steps.add(
          new PolicyReport.Step(
              "create",
              range.name(),
              formatBound(range.lowerBound()),
              formatBound(range.upperBound()),
              reasons.apply(range.name())));
    }
    partitions.sort(Comparator.comparingLong(Partition::lowerBound));
    steps.addAll(
        describeDrops(
            state,
            PolicyPlanner.listExpiredRanges(table.withPartitions(partitions), policy, currentKey),
            reasons));
    return new PolicyReport(
        table.name(),
        new PolicyReport.Policy(
            policy.premakeCount(),
            policy.keptCount(),
            policy.archiveLocation(),
            policy.maxDropsPerDay(),
            formatInterval(policy.interval()),
            policy.interval().timeZone(),
            Math.max(1, policy.leafBounds().size()),
            state.dropsSuspended()),
        formatBound(currentKey),
        steps);
  }

  /** Lets each expired range spend its token, to show which ones the limit delays. */
  private List<PolicyReport.Step> describeDrops(
      PolicyState state, List<TableRange> expired, Function<String, @Nullable String> reasons) {
    CoordinatorLease lease = cluster.metadata().query(new Query.GetSummary()).lease();
    PartitionPolicy policy = state.policy();
    DropBudget budget = state.budget();
    List<PolicyReport.Step> steps = new ArrayList<>();
    for (TableRange range : expired) {
      String reason = null;
      if (state.expiry() == null || !range.matchesExpiry(state.expiry())) {
        reason =
            PolicyPlanner.findDropObstacle(
                    new PolicyState(policy, budget, null, state.dropsSuspended()), lease)
                .orElse(null);
        budget = budget.withDrop(lease, policy.maxDropsPerDay());
      }
      steps.add(
          new PolicyReport.Step(
              policy.archiveLocation() == null ? "drop" : "archive and drop",
              range.name(),
              formatBound(range.lowerBound()),
              formatBound(range.upperBound()),
              reason == null ? reasons.apply(range.name()) : reason));
    }
    return steps;
  }

  private String formatBound(long key) {
    if (key == Long.MIN_VALUE || key == Long.MAX_VALUE) {
      return key < 0 ? "MINVALUE" : "MAXVALUE";
    }
    return KeyCodec.formatText(table.keyType(), key);
  }

  private static String formatInterval(PartitionPolicy.Interval interval) {
    String unit = interval.unit().name().toLowerCase(Locale.ROOT);
    return interval.length() + " " + (interval.length() == 1 ? unit.replaceFirst("s$", "") : unit);
  }
}
