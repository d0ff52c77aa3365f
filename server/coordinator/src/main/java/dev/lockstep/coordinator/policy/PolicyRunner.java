package dev.lockstep.coordinator.policy;

import dev.lockstep.client.DropVote;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.client.policy.CalendarGrid;
import dev.lockstep.client.policy.CurrentKeyReader;
import dev.lockstep.client.policy.PolicyMethods;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.PolicyCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.HostRanking;
import dev.lockstep.core.policy.NewRange;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.key.KeyTypes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps that {@link PolicyPlanner} plans for one table in one epoch. Creations and drops
 * have separate threads, so that a blocked drop never delays the next day. Thread-safe.
 */
final class PolicyRunner implements AutoCloseable {
  static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOG = LoggerFactory.getLogger(PolicyRunner.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_CLOCK_AGE = Duration.ofMinutes(1);
  private static final Duration MAX_CAPACITY_AGE = Duration.ofSeconds(10);
  private static final Duration MAX_KEY_AGE = Duration.ofSeconds(3);
  private static final String CREATE = "create";
  private static final String DROP = "drop";

  /** Receives a value with its labels. */
  @FunctionalInterface
  interface Gauge {
    void setValue(double value, String... labels);
  }

  /** {@code rangeName} is empty if the current range is unknown. */
  private record Wait(String tableName, String rangeName, String reason, long startNanos) {}

  /** The inputs of the planner. */
  private record Round(Catalog catalog, Table table, PolicyState state, long currentKey) {}

  private record KeyReading(long key, long timeNanos) {}

  private final PolicyServices services;
  private final long epoch;
  private final long tableId;
  private final PeriodicTask creations;
  private final PeriodicTask drops;
  private final Map<String, Wait> waitsByStep = new ConcurrentHashMap<>();
  private @Nullable KeyReading reading;

  PolicyRunner(PolicyServices services, long epoch, long tableId) {
    this.services = services;
    this.epoch = epoch;
    this.tableId = tableId;
    String name = "epoch=%d table=%d partition policy".formatted(epoch, tableId);
    creations = new PeriodicTask(name, INTERVAL, this::createRanges);
    drops = new PeriodicTask(name, INTERVAL, this::dropRanges);
    creations.start();
    drops.start();
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns the reasons by range name. */
  Map<String, String> collectWaits() {
    return waitsByStep.values().stream()
        .collect(Collectors.toMap(Wait::rangeName, Wait::reason, (first, _) -> first));
  }

  void reportDelays(Gauge gauge) {
    waitsByStep.forEach(
        (step, wait) ->
            gauge.setValue((System.nanoTime() - wait.startNanos()) / 1e9, wait.tableName(), step));
  }

  private Optional<Round> startRound(String step) throws InterruptedException {
    Catalog catalog = services.cache().getCatalog();
    Table table = catalog.findTable(tableId).orElse(null);
    PolicyState state = table == null ? null : table.policy();
    if (table == null || state == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(new Round(catalog, table, state, readCurrentKey(table, state)));
    } catch (IOException failure) {
      recordWait(step, table, "", "the current range is unknown: " + failure.getMessage());
      return Optional.empty();
    }
  }

  /** An integer key costs a connection on several shards, so its reading serves several rounds. */
  private synchronized long readCurrentKey(Table table, PolicyState state)
      throws IOException, InterruptedException {
    if (reading == null
        || !KeyTypes.isInteger(table.keyType())
        || System.nanoTime() - reading.timeNanos() > MAX_KEY_AGE.toNanos()) {
      Instant time = services.surveys().apply(MAX_CLOCK_AGE).getCurrentTime();
      long key =
          new CurrentKeyReader(services.shards(), CALL_TIMEOUT)
              .readCurrentKey(table, state.policy(), time);
      reading = new KeyReading(key, System.nanoTime());
    }
    return reading.key();
  }

  private void createRanges() throws InterruptedException {
    Round round = startRound(CREATE).orElse(null);
    if (round == null) {
      return;
    }
    Table table = round.table();
    for (NewRange range :
        PolicyPlanner.planCreations(
            round.catalog(),
            table,
            round.state().policy(),
            new CalendarGrid(table.name(), table.keyType(), round.state().policy().interval()),
            round.currentKey())) {
      Optional<String> obstacle = runStep(() -> createRange(table, range));
      if (obstacle.isPresent()) {
        recordWait(CREATE, table, range.name(), obstacle.get());
        return;
      }
      LOG.info("epoch={} created {} by the policy of {}", epoch, range.name(), table.name());
    }
    waitsByStep.remove(CREATE);
  }

  private Optional<String> createRange(Table table, NewRange range) {
    if (!table.listDefaultPartitions().isEmpty()) {
      return Optional.of("the table has a DEFAULT partition, which can have rows of the range");
    }
    List<List<Integer>> shardGroups =
        HostRanking.rankShards(
            services.cache().refreshTopology().listRunningShards(),
            services.surveys().apply(MAX_CAPACITY_AGE).hosts());
    return executeCommand(new PolicyCommand.CreateRange(epoch, tableId, range, shardGroups));
  }

  private void dropRanges() throws InterruptedException {
    Round round = startRound(DROP).orElse(null);
    if (round == null) {
      return;
    }
    switch (PolicyPlanner.planExpiry(
        round.table(),
        round.state(),
        services.metadata().query(new Query.GetSummary()).lease(),
        round.currentKey())) {
      case PolicyPlanner.Idle _ -> waitsByStep.remove(DROP);
      case PolicyPlanner.Wait(TableRange range, String reason) ->
          recordWait(DROP, round.table(), range.name(), reason);
      case PolicyPlanner.Cancel(long expiryId) ->
          runDropStep(
              round,
              "",
              () -> executeCommand(new PolicyCommand.CancelExpiry(epoch, tableId, expiryId)));
      case PolicyPlanner.Start(TableRange range) ->
          runDropStep(
              round,
              range.name(),
              () ->
                  executeCommand(
                      new PolicyCommand.StartExpiry(
                          epoch, tableId, range.partitionId(), round.currentKey())));
      case PolicyPlanner.Finish(TableRange range, long expiryId) ->
          runDropStep(round, range.name(), () -> finishExpiry(round, range, expiryId));
    }
  }

  private void runDropStep(Round round, String rangeName, Step step) throws InterruptedException {
    Optional<String> obstacle = runStep(step);
    if (obstacle.isPresent()) {
      recordWait(DROP, round.table(), rangeName, obstacle.get());
    } else {
      waitsByStep.remove(DROP);
      drops.trigger();
    }
  }

  private Optional<String> finishExpiry(Round round, TableRange range, long expiryId)
      throws IOException, InterruptedException {
    long schemaVersion = round.table().schemaVersion();
    if (round.state().policy().archiveLocation() != null) {
      Optional<String> unfinished =
          Parallel.map(range.leaves(), leaf -> pollExport(leaf, range, expiryId, schemaVersion))
              .stream()
              .flatMap(Optional::stream)
              .findFirst();
      if (unfinished.isPresent()) {
        return unfinished;
      }
    }
    List<DropVote.Blocker> blockers =
        new DropVote.Builder()
            .addPartitions(tableId, range.leaves())
            .build()
            .collectVotes(services.shards(), null, CALL_TIMEOUT)
            .blockers();
    if (!blockers.isEmpty()) {
      return Optional.of("a transaction has locked the table: " + blockers.getFirst());
    }
    Optional<String> rejection =
        executeCommand(
            new PolicyCommand.FinishExpiry(
                epoch, tableId, expiryId, schemaVersion, range.listLeafIds()));
    if (rejection.isEmpty()) {
      LOG.info(
          "epoch={} dropped {} by the policy of {}", epoch, range.name(), round.table().name());
      announceDrop(range);
    }
    return rejection;
  }

  /** Statements that can match the range wait until its shards have read and applied the drop. */
  private void announceDrop(TableRange range) throws InterruptedException {
    long catalogVersion = services.cache().getCatalog().version();
    try {
      Parallel.forEach(
          range.leaves(),
          leaf ->
              services
                  .shards()
                  .call(
                      leaf.shardId(),
                      ShardMethods.SYNC_CATALOG,
                      new ShardMethods.SyncRequest(leaf.shardId(), catalogVersion, false, tableId),
                      CALL_TIMEOUT));
    } catch (IOException failure) {
      LOG.warn("epoch={} the drop of {} is pending: {}", epoch, range.name(), failure.getMessage());
    }
  }

  private Optional<String> pollExport(
      Partition leaf, TableRange range, long expiryId, long schemaVersion) {
    var request =
        new PolicyMethods.ArchiveRequest(
            leaf.shardId(), tableId, expiryId, schemaVersion, range.listLeafIds());
    return Optional.ofNullable(
            services
                .shards()
                .call(leaf.shardId(), PolicyMethods.ARCHIVE_LEAF, request, CALL_TIMEOUT)
                .waitingFor())
        .map(activity -> "shard %d: %s".formatted(leaf.shardId(), activity));
  }

  /** Returns the reason of a rejection. Afterwards the cache has the command's effect. */
  private Optional<String> executeCommand(PolicyCommand command) {
    CommandResult result = services.metadata().execute(command, CALL_TIMEOUT);
    var _ = services.cache().refreshCatalog();
    return result instanceof CommandResult.Rejected rejection
        ? Optional.of(rejection.message())
        : Optional.empty();
  }

  @FunctionalInterface
  private interface Step {
    /** Returns what it waits for, or nothing if it has taken effect. */
    Optional<String> run() throws IOException, InterruptedException;
  }

  private static Optional<String> runStep(Step step) throws InterruptedException {
    try {
      return step.run();
    } catch (IOException | RpcException | MetadataUnavailableException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  private void recordWait(String step, Table table, String rangeName, String reason) {
    waitsByStep.compute(
        step,
        (_, previous) ->
            new Wait(
                table.name(),
                rangeName,
                reason,
                previous == null ? System.nanoTime() : previous.startNanos()));
  }

  @Override
  public void close() {
    creations.close();
    drops.close();
  }
}
