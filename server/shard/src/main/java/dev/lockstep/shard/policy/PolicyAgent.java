package dev.lockstep.shard.policy;

import dev.lockstep.client.policy.PolicyMethods;
import dev.lockstep.client.policy.PolicyMethods.ArchiveProgress;
import dev.lockstep.client.policy.PolicyMethods.ArchiveRequest;
import dev.lockstep.client.repository.PartitionArchive;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.HostRanking;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.table.ClosedPartition;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import java.io.File;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A primary's part of the partition policies. It exports a leaf at the lease holder's request, and
 * reopens one whose expiry the catalog has cancelled. Thread-safe.
 */
public final class PolicyAgent implements AutoCloseable {
  private static final Duration REOPENING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  /** {@code previousFailure} is that of the attempt before {@code export}. */
  private record Attempt(LeafExport export, @Nullable String previousFailure) {}

  private final PolicyHost host;
  private final StateStore store;
  private final Supplier<Catalog> catalogSource;
  private final PeriodicTask reopening;
  private final Map<Long, Attempt> attemptsByTableId = new HashMap<>();
  private final AtomicBoolean mayHaveClosedPartitions = new AtomicBoolean(true);

  /** {@code catalogSource} returns the newest catalog that the shard has read. */
  public PolicyAgent(PolicyHost host, StateStore store, Supplier<Catalog> catalogSource) {
    this.host = host;
    this.store = store;
    this.catalogSource = catalogSource;
    reopening =
        new PeriodicTask(
            "shard=" + host.primary().shardId() + " reopening of partitions",
            REOPENING_INTERVAL,
            this::reopenPartitions);
    reopening.start();
  }

  /** {@code agents} returns the agent of a shard id, or declines the request. */
  public static void registerMethods(NodeContext context, IntFunction<PolicyAgent> agents) {
    context.rpcServer().register(PolicyMethods.DESCRIBE_HOST, _ -> describeHost(context));
    context
        .rpcServer()
        .register(
            PolicyMethods.CHECK_ARCHIVE,
            location -> {
              var _ = PartitionArchive.openOwned(location, context.cluster().clusterId());
              return true;
            });
    context
        .rpcServer()
        .register(
            PolicyMethods.FIND_ROWS, request -> agents.apply(request.shardId()).findRows(request));
    context
        .rpcServer()
        .register(
            PolicyMethods.ARCHIVE_LEAF,
            request -> agents.apply(request.shardId()).archiveLeaf(request));
  }

  /** An adopted server has a host of its own, whose size is unknown. */
  private static HostRanking.Host describeHost(NodeContext context) {
    File directory = context.dataDirectory().toFile();
    return context.cluster().externalShards()
        ? new HostRanking.Host(1, 1, System.currentTimeMillis())
        : new HostRanking.Host(
            Runtime.getRuntime().availableProcessors(),
            (double) directory.getUsableSpace() / Math.max(1, directory.getTotalSpace()),
            System.currentTimeMillis());
  }

  /** A partition that the shard has yet to create has no rows. */
  private int findRows(PolicyMethods.RowSearch request) throws SQLException {
    String namespace = getTable(request.tableId()).getNamespace();
    try (Connection connection = host.primary().agentLogin().openConnection()) {
      Jdbc.execute(connection, "SET statement_timeout = '2s'; SET row_security = off");
      for (int index = 0; index < request.partitionNames().size(); index++) {
        String relation = Sql.qualifyName(namespace, request.partitionNames().get(index));
        if (Jdbc.queryOne(
                connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), relation)
            && Jdbc.queryOne(
                connection,
                "SELECT EXISTS (SELECT FROM ONLY " + relation + ")",
                row -> row.getBoolean(1))) {
          return index;
        }
      }
    }
    return -1;
  }

  private ArchiveProgress archiveLeaf(ArchiveRequest request) throws InterruptedException {
    Attempt attempt = startAttempt(request);
    Optional<String> activity = attempt.export().pollActivity(POLL_TIMEOUT);
    if (activity.isEmpty()) {
      return new ArchiveProgress(null);
    }
    return new ArchiveProgress(
        attempt
            .export()
            .findFailure()
            .orElse(
                attempt.previousFailure() == null
                    ? activity.get()
                    : activity.get() + ", after a failure in " + attempt.previousFailure()));
  }

  /** Returns the running or successful attempt for {@code request}, or else starts one. */
  private synchronized Attempt startAttempt(ArchiveRequest request) {
    Table table = getTable(request.tableId());
    PolicyState state = table.policy();
    String location = state == null ? null : state.policy().archiveLocation();
    Partition leaf =
        table.partitions().stream()
            .filter(partition -> request.leafIds().contains(partition.partitionId()))
            .findFirst()
            .orElse(null);
    if (location == null || leaf == null || !isCurrent(request)) {
      throw new RequestDeclinedException("the shard has read another catalog than the coordinator");
    }
    Attempt previous = attemptsByTableId.get(request.tableId());
    String previousFailure = null;
    if (previous != null && previous.export().getRequest().equals(request)) {
      previousFailure = previous.export().findFailure().orElse(null);
      if (previousFailure == null) {
        return previous;
      }
    } else if (previous != null) {
      previous.export().cancelExport();
    }
    Attempt attempt =
        new Attempt(
            new LeafExport(
                host, request, table, leaf, location, () -> mayHaveClosedPartitions.set(true)),
            previousFailure);
    attemptsByTableId.put(request.tableId(), attempt);
    attempt.export().startExport();
    return attempt;
  }

  private boolean isCurrent(ArchiveRequest request) {
    return catalogSource
        .get()
        .findTable(request.tableId())
        .filter(table -> table.schemaVersion() == request.schemaVersion())
        .map(Table::policy)
        .filter(state -> state.hasExpiry(request.expiryId()))
        .isPresent();
  }

  private Table getTable(long tableId) {
    return catalogSource
        .get()
        .findTable(tableId)
        .orElseThrow(() -> new RequestDeclinedException("the shard lacks table " + tableId));
  }

  private synchronized void cancelObsoleteExports() {
    for (Attempt attempt : List.copyOf(attemptsByTableId.values())) {
      if (!isCurrent(attempt.export().getRequest())) {
        attempt.export().cancelExport();
        attemptsByTableId.remove(attempt.export().getRequest().tableId());
      }
    }
  }

  private void reopenPartitions() throws SQLException {
    cancelObsoleteExports();
    if (!mayHaveClosedPartitions.getAndSet(false)) {
      return;
    }
    boolean hasNone = false;
    try {
      List<ClosedPartition> partitions = store.callWithConnection(ClosedPartition::listAll);
      hasNone = partitions.isEmpty();
      SQLException lastFailure = null;
      for (ClosedPartition partition : partitions) {
        try {
          reopenIfCancelled(partition);
        } catch (SQLException failure) {
          lastFailure = failure;
        }
      }
      if (lastFailure != null) {
        throw lastFailure;
      }
    } finally {
      mayHaveClosedPartitions.compareAndSet(false, !hasNone);
    }
  }

  private void reopenIfCancelled(ClosedPartition partition) throws SQLException {
    if (!partition.isRetired()
        && PolicyPlanner.requiresReopening(
            catalogSource.get(), partition.tableId(), partition.name(), partition.expiryId())) {
      try (Connection connection = host.primary().agentLogin().openConnection()) {
        partition.allowWrites(connection);
      }
    }
  }

  @Override
  public synchronized void close() {
    reopening.close();
    attemptsByTableId.values().forEach(attempt -> attempt.export().cancelExport());
  }
}
