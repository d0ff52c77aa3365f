package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Polling;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.NameResolver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Submits, observes and controls schema changes for the command line and the gateways. A refusal is
 * a {@link SqlException} and has no effect. After a {@link MetadataUnavailableException} the
 * outcome is UNKNOWN, and {@link #getStatus} resolves it. Thread-safe.
 */
public final class ChangeClient {
  /** How long a waiting client tolerates the absence of a metadata quorum. */
  public static final Duration DEFAULT_QUORUM_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_POLL_MILLIS = 20;
  private static final long MAX_POLL_MILLIS = 250;

  private final MetadataClient metadata;
  private final RpcClient rpc;
  private final CatalogCache cache;
  private final ChangePreflight preflight;

  public ChangeClient(MetadataClient metadata, RpcClient rpc, CatalogCache cache) {
    this.metadata = metadata;
    this.rpc = rpc;
    this.cache = cache;
    this.preflight = new ChangePreflight(cache, new ShardClient(rpc, cache), rpc);
  }

  /** Validates a change and runs the preflight checks of each table, without submitting it. */
  public List<ChangePreview> previewChange(ChangeRequest request) throws InterruptedException {
    List<TableStatements.Member> members =
        TableStatements.assignStatements(cache.refreshCatalog(), request.statements());
    for (TableStatements.Member member : members) {
      checkNoRunningChange(member.table());
      NameResolver.checkConverged(member.table());
    }
    if (members.size() > 1 && preflight.shards().hasOutdatedNode(NodeHealth::supportsGroups)) {
      throw SqlException.createUnsupported(
          "a change cannot modify several tables while a node runs an earlier release",
          "Upgrade every node first, or submit one change per table.");
    }
    if (Retention.findSetting(request.settings()).isPresent()
        && preflight.shards().hasOutdatedNode(NodeHealth::supportsRetention)) {
      throw SqlException.createUnsupported(
          "a change cannot be retained while a node runs an earlier release",
          "Upgrade every node first.");
    }
    checkOptions(request.options());
    List<ChangePreview> previews = preflight.previewMembers(members, request);
    checkDistinctIndexNames(previews);
    return previews;
  }

  /** The submission checks this too, but a dry run submits nothing. */
  private static void checkDistinctIndexNames(List<ChangePreview> previews) {
    Set<String> names = new HashSet<>();
    for (ChangePreview preview : previews) {
      for (TableSchema.Index index : preview.plan().resultingSchema().indexes()) {
        if (!names.add(index.name())) {
          throw new SqlException(
              SqlState.DUPLICATE_TABLE, "relation \"" + index.name() + "\" already exists", null);
        }
      }
    }
  }

  public DryRunClient createDryRun(ChangePreview preview, Duration shardTimeout) {
    return new DryRunClient(preflight.shards(), preview, shardTimeout);
  }

  private void checkNoRunningChange(Table table) {
    checkNoRunningChange(change -> change.tableId() == table.tableId());
  }

  private void checkNoRunningChange(Predicate<Change> isConflicting) {
    for (Change change : listRunningChanges().reversed()) {
      if (isConflicting.test(change)) {
        throw new SqlException(
            RejectionCode.CHANGE_IN_PROGRESS.getSqlState(),
            change.describeConflict(),
            "Wait for it to end, or cancel it.");
      }
    }
  }

  /**
   * Submits a change, or returns the existing one if the same request was submitted before.
   *
   * @param beforeSubmit runs after validation. Announce a generated id here and not earlier,
   *     because a status request for an id that is not submitted yet aborts that id.
   */
  public Change submitChange(ChangeRequest request, Runnable beforeSubmit)
      throws InterruptedException {
    ChangeCommand submission = prepareChange(request, null);
    beforeSubmit.run();
    return submitPreparedChange(submission);
  }

  /**
   * Validates and plans {@code request} without an effect, so a caller may abandon this call.
   *
   * @param edit what the COMMIT also creates and drops
   */
  public ChangeCommand prepareChange(ChangeRequest request, @Nullable CatalogEdit edit)
      throws InterruptedException {
    Optional<ChangeCommand> repeated = findRepeatedSubmission(request);
    try {
      return repeated.isPresent()
          ? repeated.get()
          : prepareSubmission(
              request.changeId(),
              request.statements(),
              request.options(),
              previewChange(request),
              edit);
    } catch (SqlException refusal) {
      // A concurrent request with the same id can be the cause of the refusal.
      return findRepeatedSubmission(request).orElseThrow(() -> refusal);
    }
  }

  /** Submits a result of {@link #prepareChange}. */
  public Change submitPreparedChange(ChangeCommand submission) throws InterruptedException {
    return executeCommand(submission, DEFAULT_QUORUM_TIMEOUT);
  }

  /** Submits the change that commits the first schema of a table that awaits convergence. */
  public void submitConvergence(
      String changeId, String tableName, List<ShardScript> scripts, Runnable beforeSubmit)
      throws InterruptedException {
    Table table =
        cache
            .refreshCatalog()
            .findTable(tableName)
            .filter(Table::awaitsConvergence)
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "another command has converged or released table \"" + tableName + "\""));
    checkNoRunningChange(table);
    ChangePreview preview = preflight.previewConvergence(table, changeId, scripts);
    ChangeCommand submission =
        prepareSubmission(
            changeId, preview.plan().statements(), ChangeOptions.DEFAULT, List.of(preview), null);
    beforeSubmit.run();
    executeCommand(submission, DEFAULT_QUORUM_TIMEOUT);
  }

  /** Like {@link #submitChange}, for a change that only moves one partition. */
  public Change submitMove(
      String changeId,
      String partitionName,
      int targetShardId,
      ChangeOptions options,
      Runnable beforeSubmit)
      throws InterruptedException {
    Change existing =
        metadata
            .query(new Query.GetChange(changeId), DEFAULT_QUORUM_TIMEOUT)
            .findFirst()
            .orElse(null);
    if (existing != null) {
      if (existing.tableId() != 0
          && (!existing.plan().statements().isEmpty()
              || existing.plan().moves().stream()
                  .noneMatch(
                      move ->
                          move.partition().name().equals(partitionName)
                              && move.targetShardId() == targetShardId))) {
        throw new SqlException(
            RejectionCode.DUPLICATE_CHANGE_ID.getSqlState(),
            "change id " + changeId + " was already used for another request",
            null);
      }
      beforeSubmit.run();
      return existing;
    }
    Table table =
        cache
            .refreshCatalog()
            .findTableByPartition(partitionName)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "partition \"" + partitionName + "\" does not exist",
                        null));
    Partition partition = table.findPartitionByName(partitionName).orElseThrow();
    List<Integer> activeIds =
        cache.refreshTopology().membership().listShardIds(ShardState.ACTIVE::equals);
    if (!activeIds.contains(targetShardId) || targetShardId == partition.shardId()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the target must be an active shard other than the owner %d, not %d"
              .formatted(partition.shardId(), targetShardId),
          null);
    }
    checkNoRunningChange(table);
    checkOptions(options);
    ChangePreview preview = preflight.previewMove(table, partition, targetShardId);
    checkDiskSpace(preview);
    ChangePlan plan = preview.plan();
    beforeSubmit.run();
    return executeCommand(
        new ChangeCommand.Submit(
            changeId,
            table.tableId(),
            table.schemaVersion(),
            plan,
            options,
            System.currentTimeMillis()),
        DEFAULT_QUORUM_TIMEOUT);
  }

  /** Like {@link #submitChange}, for a change that only rebuilds partitions. */
  public Change submitRepack(RepackRequest request, Runnable beforeSubmit)
      throws InterruptedException {
    List<String> statements = List.of(request.describeRequest());
    ChangeCommand submission =
        findRepeatedSubmission(
                new ChangeRequest(request.changeId(), statements, Map.of(), request.options()))
            .orElse(null);
    if (submission == null) {
      checkReleases("a repack");
      Table table = request.resolveTable(cache.refreshCatalog());
      checkNoRunningChange(table);
      ChangePreview preview = preflight.previewRepack(table, request.createPlan(table));
      submission =
          prepareSubmission(
              request.changeId(), statements, request.options(), List.of(preview), null);
    }
    beforeSubmit.run();
    return submitPreparedChange(submission);
  }

  private void checkOptions(ChangeOptions options) throws InterruptedException {
    if (options.requiresCurrentRelease()) {
      checkReleases("a window or a notification");
    }
  }

  private void checkReleases(String feature) throws InterruptedException {
    if (preflight.shards().hasOutdatedNode(NodeHealth::supportsGroups)) {
      throw SqlException.createUnsupported(
          feature + " is not supported while a node runs an earlier release",
          "Upgrade every node first.");
    }
  }

  private List<Change> listRunningChanges() {
    return metadata.query(new Query.GetCoordinatorView()).changes().stream()
        .map(active -> active.change())
        .filter(change -> change.state() == ChangeState.RUNNING)
        .toList();
  }

  /** Returns the ids of the running changes that only move a partition. */
  public List<String> listRunningMoveIds() {
    return listRunningChanges().stream()
        .filter(change -> change.plan().statements().isEmpty() && !change.plan().moves().isEmpty())
        .map(Change::changeId)
        .toList();
  }

  /**
   * Modifies nothing. It is refused during a change, which alters sizes and owners.
   *
   * @param evacuatedShardIds unless empty, only their partitions move, and all of them must
   */
  public RebalancePlan planRebalance(List<Integer> evacuatedShardIds)
      throws IOException, InterruptedException {
    checkNoRunningChange(_ -> true);
    return new RebalancePreflight(
            new MovePreflight(rpc, preflight.shards()), cache.refreshCatalog())
        .planRebalance(cache.refreshTopology().membership(), evacuatedShardIds);
  }

  private Optional<ChangeCommand> findRepeatedSubmission(ChangeRequest request) {
    return metadata
        .query(new Query.GetChange(request.changeId()), DEFAULT_QUORUM_TIMEOUT)
        .findFirst()
        .map(
            change -> {
              if (change.tableId() != 0
                  && !change.listSubmittedStatements().equals(request.statements())) {
                throw new SqlException(
                    RejectionCode.DUPLICATE_CHANGE_ID.getSqlState(),
                    "change id " + request.changeId() + " was already used for other statements",
                    null);
              }
              return new ChangeCommand.ResolveStatus(
                  request.changeId(), System.currentTimeMillis());
            });
  }

  private static void checkDiskSpace(ChangePreview preview) {
    for (ChangePreview.NodeDisk node : preview.nodes()) {
      if (!node.isSufficient()) {
        throw new SqlException(SqlState.DISK_FULL, node.describeShortage(), null);
      }
    }
  }

  private static ChangeCommand prepareSubmission(
      String changeId,
      List<String> statements,
      ChangeOptions requested,
      List<ChangePreview> previews,
      @Nullable CatalogEdit edit) {
    ChangePreview first = previews.getFirst();
    checkDiskSpace(first);
    // A shard measures the writes of all its tables together.
    ChangeOptions options =
        requested.withLatencyBudget(
            LatencyBudget.deriveBudget(
                requested.controls().latencyBudget(), first.writeRatesByLatency()));
    long timestampMillis = System.currentTimeMillis();
    if (previews.size() == 1 && edit == null) {
      Table table = first.table();
      return new ChangeCommand.Submit(
          changeId, table.tableId(), table.schemaVersion(), first.plan(), options, timestampMillis);
    }
    return new ChangeCommand.SubmitGroup(
        changeId,
        statements,
        previews.stream()
            .map(
                preview ->
                    new ChangeCommand.SubmitGroup.Member(
                        preview.table().tableId(), preview.table().schemaVersion(), preview.plan()))
            .toList(),
        options,
        timestampMillis,
        edit);
  }

  /**
   * Returns the status of the running or committed change that reverts {@code changeId}, which may
   * also be that reverse change. Modifies nothing, and throws 55000 if there is none.
   */
  public ChangeStatus readReverseStatus(String changeId) {
    List<Change> members = readMembers(changeId, DEFAULT_QUORUM_TIMEOUT);
    String obstacle;
    if (members.isEmpty()) {
      obstacle = "it does not exist";
    } else if (members.getFirst().plan().reversal() != null) {
      if (!members.getFirst().hasOutcome(Outcome.ABORT)) {
        return describeGroup(members);
      }
      obstacle = "the retention has ended: " + members.getFirst().reason();
    } else if (!members.getFirst().hasOutcome(Outcome.COMMIT)) {
      obstacle = "it has not committed";
    } else if (members.getFirst().plan().retention() == null) {
      obstacle = "it was submitted without --retain";
    } else {
      return readReverseStatus(Retention.getReverseId(members.getFirst().changeId()));
    }
    throw new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "cannot revert with change " + changeId + ": " + obstacle,
        null);
  }

  /** Applies a control command and returns the resulting status. */
  public ChangeStatus applyControl(ChangeCommand command) {
    return describeChange(executeCommand(command, DEFAULT_QUORUM_TIMEOUT));
  }

  /**
   * Returns the status, which is UNKNOWN without a quorum and final for every decided change. An id
   * that was never submitted is recorded as ABORTED.
   */
  public ChangeStatus getStatus(String changeId) throws InterruptedException {
    return readStatus(changeId, MetadataClient.DEFAULT_TIMEOUT);
  }

  /**
   * Like {@link #getStatus}, for an id whose submission may be in progress in another process: an
   * unknown id is recorded as ABORTED only after {@code submissionTimeout}.
   *
   * @param onUnknownId runs once before that wait
   */
  public ChangeStatus awaitSubmission(
      String changeId, Duration submissionTimeout, Duration quorumTimeout, Runnable onUnknownId)
      throws InterruptedException {
    Polling.Condition<RuntimeException> exists =
        () -> metadata.query(new Query.GetChange(changeId), quorumTimeout).findFirst().isPresent();
    try {
      if (!exists.isSatisfied()) {
        onUnknownId.run();
        var _ = Polling.waitUntil(submissionTimeout, Duration.ofMillis(MAX_POLL_MILLIS), exists);
      }
    } catch (MetadataUnavailableException failure) {
      return ChangeStatus.ofUnknown(changeId, failure);
    }
    return readStatus(changeId, quorumTimeout);
  }

  /**
   * Adds to the status of a decided change the shards that answer and cannot apply the decision.
   */
  public ChangeStatus addBlockedOperations(ChangeStatus status) {
    if (!status.isFinal()) {
      return status;
    }
    return status.withObservations(
        status.percent(),
        rpc
            .collectReplies(
                rpc.getCluster().getNodes(NodeRole.SHARD), NodeHealth.METHOD, "", PROGRESS_TIMEOUT)
            .stream()
            .flatMap(health -> health.blocked().stream())
            .filter(blocked -> status.listMemberIds().contains(blocked.changeId()))
            .toList());
  }

  /** Returns the newest {@code limit} changes, newest first. */
  public List<ChangeStatus> listChanges(int limit) throws InterruptedException {
    List<ChangeStatus> statuses = new ArrayList<>();
    for (List<Change> members : metadata.query(new Query.ListChanges(limit)).listGroups()) {
      statuses.add(describeGroup(finishCommit(members, MetadataClient.DEFAULT_TIMEOUT)));
    }
    return statuses;
  }

  /**
   * Waits until a change is COMMITTED or ABORTED, or until no quorum has answered for {@code
   * quorumTimeout}, which gives UNKNOWN.
   *
   * @param observer receives each RUNNING status; an exception from it ends the wait
   */
  public ChangeStatus awaitOutcome(
      String changeId, Duration quorumTimeout, Consumer<ChangeStatus> observer)
      throws InterruptedException {
    double percent = 0;
    long startNanos = System.nanoTime();
    for (long pollMillis = MIN_POLL_MILLIS;
        ;
        pollMillis =
            Math.clamp(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 100,
                MIN_POLL_MILLIS,
                MAX_POLL_MILLIS)) {
      ChangeStatus status = readStatus(changeId, quorumTimeout);
      if (status.state() != ChangeState.RUNNING) {
        return status;
      }
      // A new coordinator reports no progress until the shards have answered it.
      percent = Math.max(percent, status.percent());
      observer.accept(status.withPercent(percent));
      Thread.sleep(pollMillis);
    }
  }

  private ChangeStatus readStatus(String changeId, Duration timeout) throws InterruptedException {
    try {
      List<Change> members = readMembers(changeId, timeout);
      if (members.isEmpty()) {
        executeCommand(
            new ChangeCommand.ResolveStatus(changeId, System.currentTimeMillis()), timeout);
        members = readMembers(changeId, timeout);
      }
      return describeGroup(finishCommit(members, timeout));
    } catch (MetadataUnavailableException failure) {
      return ChangeStatus.ofUnknown(changeId, failure);
    }
  }

  /**
   * Waits for a coordinator to finish a change whose decision is COMMIT. Once every serving lease
   * from before the decision has expired, the client finishes it.
   */
  private List<Change> finishCommit(List<Change> decided, Duration timeout)
      throws InterruptedException {
    long deadline =
        System.nanoTime()
            + Duration.ofMillis(ProtocolTimeouts.SERVING_LEASE_EXPIRY_MILLIS).toNanos();
    String changeId = decided.getFirst().changeId();
    List<Change> members = decided;
    while (members.getFirst().state() == ChangeState.RUNNING
        && members.getFirst().hasOutcome(Outcome.COMMIT)) {
      if (System.nanoTime() - deadline >= 0) {
        executeCommand(new ChangeCommand.Finish(changeId, System.currentTimeMillis()), timeout);
      } else {
        Thread.sleep(MIN_POLL_MILLIS);
      }
      members = readMembers(changeId, timeout);
    }
    return members;
  }

  private List<Change> readMembers(String changeId, Duration timeout) {
    return metadata.query(new Query.GetChange(changeId), timeout).changes();
  }

  /** Returns the status of the whole group of {@code change}. */
  public ChangeStatus describeChange(Change change) {
    return describeGroup(
        change.plan().group() == null
            ? List.of(change)
            : readMembers(change.changeId(), DEFAULT_QUORUM_TIMEOUT));
  }

  private ChangeStatus describeGroup(List<Change> members) {
    Change first = members.getFirst();
    return ChangeStatus.of(
        members,
        first.state() == ChangeState.RUNNING ? readProgress(first.changeId(), false) : null);
  }

  /** Returns the progress of a running change, or null if no coordinator reports it. */
  public @Nullable ChangeProgress readProgress(String changeId, boolean includeShards) {
    try {
      String holder = metadata.query(new Query.GetSummary(), PROGRESS_TIMEOUT).lease().holder();
      var request = new CoordinatorMethods.ProgressRequest(changeId, includeShards);
      return holder == null
          ? null
          : rpc.call(holder, CoordinatorMethods.GET_PROGRESS, request, PROGRESS_TIMEOUT);
    } catch (RpcException | MetadataUnavailableException _) {
      return null;
    }
  }

  private Change executeCommand(ChangeCommand command, Duration timeout) {
    CommandResult result = metadata.execute(command, timeout);
    return switch (result) {
      case CommandResult.ChangeResult(Change change) -> change;
      case CommandResult.Rejected(RejectionCode code, String message) ->
          throw new SqlException(code.getSqlState(), message, null);
      default -> throw new IllegalStateException("unexpected result " + result + " of " + command);
    };
  }
}
