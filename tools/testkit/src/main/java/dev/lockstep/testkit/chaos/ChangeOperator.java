package dev.lockstep.testkit.chaos;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.MoveSummary;
import dev.lockstep.client.RepackRequest;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.testkit.history.ChangeReply;
import dev.lockstep.testkit.history.ChangeReply.Scenario;
import dev.lockstep.testkit.history.ChangeReply.State;
import dev.lockstep.testkit.history.Interval;
import dev.lockstep.testkit.history.ShardOutage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Runs changes one after another and records every reply. Not thread-safe. */
final class ChangeOperator {
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(10);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final int MAX_CANCEL_DELAY_MILLIS = 2_000;
  private static final int MAX_RETENTION_MILLIS = 5_000;

  /** One in this many changes builds the busiest shard's partitions on other shards. */
  private static final int RELOCATION_PERIOD = 3;

  /** One in this many changes is retained. */
  private static final int RETENTION_PERIOD = 7;

  private static final List<Scenario> SCENARIOS =
      List.of(
          Scenario.REWRITE,
          Scenario.REWRITE,
          Scenario.REWRITE,
          Scenario.NO_REWRITE,
          Scenario.NO_REWRITE,
          Scenario.NO_REWRITE,
          Scenario.MOVE,
          Scenario.MOVE,
          Scenario.REPACK,
          Scenario.POSTPONED,
          Scenario.CANCELLED,
          Scenario.INVALID);

  private final ChangeClient client;
  private final CatalogCache catalog;
  private final int shardCount;
  private final HistoryRecorder recorder;
  private final Random random;
  private final LongSupplier rewriteRowsPerSecond;
  private final Consumer<String> log;
  private final List<Submission> accepted = new ArrayList<>();
  private final Map<Long, List<MoveSummary>> committedMoves = new TreeMap<>();
  private long nextNumber;
  private long committedNumber;
  private boolean timedOut;
  private Scenario outageScenario = Scenario.VOTE_LOST;

  private record Submission(long number, Scenario scenario) {
    String getId() {
      return scenario.isReverse()
          ? Retention.getReverseId(ChangeReply.formatId(number - 1))
          : ChangeReply.formatId(number);
    }
  }

  private interface Request {
    ChangeStatus sendRequest() throws InterruptedException;
  }

  ChangeOperator(
      ClusterConnection cluster,
      HistoryRecorder recorder,
      Random random,
      LongSupplier rewriteRowsPerSecond,
      Consumer<String> log) {
    this.catalog = new CatalogCache(cluster.metadata());
    this.client = new ChangeClient(cluster.metadata(), cluster.rpcClient(), catalog);
    this.shardCount = cluster.config().shardCount();
    this.recorder = recorder;
    this.random = random;
    this.rewriteRowsPerSecond = rewriteRowsPerSecond;
    this.log = log;
  }

  int getAcceptedCount() {
    return accepted.size();
  }

  /** Returns, by partition name, the target of its last committed move. */
  Map<String, Integer> getMovedOwners() {
    return committedMoves.values().stream()
        .flatMap(List::stream)
        .collect(
            Collectors.toMap(
                MoveSummary::partition, MoveSummary::targetShardId, (_, last) -> last));
  }

  /** Runs a random change, and then asks again for the outcome of a random earlier one. */
  void runRandomChange() throws InterruptedException {
    Scenario scenario = SCENARIOS.get(random.nextInt(SCENARIOS.size()));
    if (nextNumber % RETENTION_PERIOD == RETENTION_PERIOD - 1) {
      scenario = Scenario.RETAINED;
    }
    runChange(scenario == Scenario.MOVE && shardCount == 1 ? Scenario.REWRITE : scenario);
    waitForOutcome(accepted.get((int) (random.nextDouble() * accepted.size())));
  }

  void rereadOutcomes() throws InterruptedException {
    for (Submission change : accepted) {
      waitForOutcome(change);
    }
  }

  State runChange(Scenario scenario) throws InterruptedException {
    Submission change = new Submission(nextNumber++, scenario);
    if (!submitChange(change)) {
      return State.REFUSED;
    }
    if (scenario == Scenario.CANCELLED) {
      Thread.sleep(random.nextInt(MAX_CANCEL_DELAY_MILLIS));
      sendControl(
          change,
          new ChangeCommand.Cancel(change.getId(), "cancelled", System.currentTimeMillis()));
    } else if (scenario == Scenario.POSTPONED) {
      Submission competitor = new Submission(nextNumber++, Scenario.COMPETING);
      // The competitor is accepted legitimately only if a fault has aborted the postponed change.
      if (submitChange(competitor)) {
        var _ = recordReply(change, () -> client.getStatus(change.getId()));
        finishChange(competitor);
      }
      sendControl(change, new ChangeCommand.Cutover(change.getId(), System.currentTimeMillis()));
    }
    long previousNumber = committedNumber;
    State state = finishChange(change).state();
    if (scenario == Scenario.RETAINED && state == State.COMMITTED) {
      endRetention(previousNumber);
    }
    return state;
  }

  /** Reverts the last change after further writes, or cancels its retention. */
  private void endRetention(long previousNumber) throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_RETENTION_MILLIS));
    boolean reverts = random.nextInt(4) > 0;
    var reverse =
        new Submission(nextNumber++, reverts ? Scenario.REVERT : Scenario.RETENTION_CANCELLED);
    accepted.add(reverse);
    long nowMillis = System.currentTimeMillis();
    sendControl(
        reverse,
        reverts
            ? new ChangeCommand.Cutover(reverse.getId(), nowMillis)
            : new ChangeCommand.Cancel(reverse.getId(), "cancelled", nowMillis));
    if (finishChange(reverse).state() == State.COMMITTED) {
      committedNumber = previousNumber;
    }
  }

  /**
   * Runs a change that loses a shard. The scenarios alternate, each until it reaches its timeout.
   */
  void runChangeWithOutage(FaultSchedule schedule) throws IOException, InterruptedException {
    Submission change = new Submission(nextNumber++, outageScenario);
    if (!submitChange(change)) {
      return;
    }
    boolean opensVote = change.scenario() == Scenario.VOTE_LOST;
    if (opensVote && waitUntilReadyForCutover(change).isFinal()) {
      finishChange(change);
      return;
    }
    // A coordinator notices a refused connection at once, and then opens no vote.
    schedule.injectShardOutage(
        opensVote
            ? List.of(FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.ISOLATE_EXCEPT_GATEWAYS)
            : List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE_WITH_ONE_GATEWAY),
        () -> {
          long startNanos = System.nanoTime();
          if (opensVote) {
            sendControl(
                change, new ChangeCommand.Cutover(change.getId(), System.currentTimeMillis()));
          }
          waitForOutcome(change);
          recorder
              .shardOutages()
              .add(new ShardOutage(change.number(), Interval.ofElapsed(startNanos)));
        });
    ChangeReply outcome = finishChange(change);
    if (opensVote ? outcome.isVoteTimeout() : outcome.isShardTimeout()) {
      outageScenario = opensVote ? Scenario.SHARD_LOST : Scenario.VOTE_LOST;
    }
  }

  private ChangeReply waitUntilReadyForCutover(Submission change) throws InterruptedException {
    AtomicBoolean ready = new AtomicBoolean();
    return repeatRequest(
        change,
        () -> {
          ChangeStatus status = client.getStatus(change.getId());
          ready.set("the cutover command".equals(status.waitingFor()));
          return status;
        },
        reply -> reply.isFinal() || ready.get());
  }

  /** Returns false if the change was refused. */
  private boolean submitChange(Submission change) throws InterruptedException {
    Scenario scenario = change.scenario();
    var controls =
        new ChangeControls(
            false,
            scenario == Scenario.REWRITE ? rewriteRowsPerSecond.getAsLong() : 0,
            scenario == Scenario.POSTPONED || scenario.losesShard());
    // A unique index is built in place only on request, and only if the table has no other.
    boolean requestsInPlace =
        scenario == Scenario.NO_REWRITE
            && ChaosTable.createsUniqueIndex(change.number())
            && !ChaosTable.createsUniqueIndex(committedNumber);
    var options =
        new ChangeOptions(
            requestsInPlace ? Strategy.IN_PLACE : Strategy.AUTO,
            RecoveryPolicy.RESUME,
            ChangeOptions.DEFAULT.shardTimeoutMillis(),
            controls);
    long startNanos = System.nanoTime();
    try {
      recordReply(
          change,
          () ->
              client.describeChange(
                  switch (scenario) {
                    case MOVE -> submitMove(change, options);
                    case REPACK -> submitRepack(change, options);
                    default -> submitDdl(change, options);
                  }));
      accepted.add(change);
      return true;
    } catch (SqlException refusal) {
      String reason = refusal.getSqlState() + " " + refusal.getMessage();
      recorder
          .replies()
          .add(
              new ChangeReply(
                  change.number(),
                  scenario,
                  Interval.ofElapsed(startNanos),
                  State.REFUSED,
                  false,
                  "",
                  reason,
                  0));
      log.accept("%s %s: REFUSED %s".formatted(change.getId(), scenario, reason));
      return false;
    }
  }

  private Change submitDdl(Submission change, ChangeOptions options) throws InterruptedException {
    return client.submitChange(
        new ChangeRequest(
            change.getId(),
            ChaosTable.formatChangeSql(change.number(), committedNumber, change.scenario()),
            change.scenario() == Scenario.RETAINED ? Map.of(Retention.SETTING, "1 day") : Map.of(),
            options,
            shardCount > 1
                    && random.nextInt(RELOCATION_PERIOD) == 0
                    && options.strategy() != Strategy.IN_PLACE
                    && change.scenario() != Scenario.RETAINED
                ? Relocation.ALWAYS
                : Relocation.AUTO),
        () -> {});
  }

  /** Every other move takes the newest partition, which receives most inserts. */
  private Change submitMove(Submission change, ChangeOptions options) throws InterruptedException {
    List<Partition> partitions = catalog.refreshCatalog().tables().getFirst().partitions();
    Partition partition =
        random.nextBoolean()
            ? partitions.getLast()
            : partitions.get(random.nextInt(partitions.size()));
    int targetShardId = (partition.shardId() + random.nextInt(1, shardCount)) % shardCount;
    return client.submitMove(change.getId(), partition.name(), targetShardId, options, () -> {});
  }

  /** Every other repack takes only the newest partition. */
  private Change submitRepack(Submission change, ChangeOptions options)
      throws InterruptedException {
    Table table = catalog.refreshCatalog().tables().getFirst();
    String partitionName = random.nextBoolean() ? table.partitions().getLast().name() : null;
    return client.submitRepack(
        new RepackRequest(change.getId(), table.name(), partitionName, options), () -> {});
  }

  private void sendControl(Submission change, ChangeCommand command) throws InterruptedException {
    try {
      repeatRequest(
          change, () -> client.applyControl(command), reply -> reply.state() != State.UNKNOWN);
    } catch (SqlException refusal) {
      log.accept(change.getId() + ": " + refusal.getMessage());
    }
  }

  private ChangeReply finishChange(Submission change) throws InterruptedException {
    ChangeReply outcome = waitForOutcome(change);
    if (outcome.state() == State.COMMITTED && change.scenario().altersSchema()) {
      committedNumber = change.number();
    }
    log.accept(
        "%s %s: %s %s %s"
            .formatted(
                change.getId(),
                change.scenario(),
                outcome.state(),
                outcome.strategy(),
                outcome.reason()));
    return outcome;
  }

  private ChangeReply waitForOutcome(Submission change) throws InterruptedException {
    return repeatRequest(change, () -> client.getStatus(change.getId()), ChangeReply::isFinal);
  }

  private ChangeReply repeatRequest(
      Submission change, Request request, Predicate<ChangeReply> isExpected)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ChangeReply reply = recordReply(change, request);
    while (!isExpected.test(reply) && !timedOut) {
      timedOut = System.nanoTime() - startNanos > CHANGE_TIMEOUT.toNanos();
      if (timedOut) {
        recorder
            .livenessFailures()
            .add("no outcome after " + CHANGE_TIMEOUT + ": " + client.getStatus(change.getId()));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      reply = recordReply(change, request);
    }
    return reply;
  }

  private ChangeReply recordReply(Submission change, Request request) throws InterruptedException {
    long startNanos = System.nanoTime();
    ChangeStatus status;
    try {
      status = request.sendRequest();
    } catch (MetadataUnavailableException failure) {
      status = ChangeStatus.ofUnknown(change.getId(), failure);
    }
    var reply =
        new ChangeReply(
            change.number(),
            change.scenario(),
            Interval.ofElapsed(startNanos),
            State.valueOf(status.state().name()),
            Set.of("VOTING", "APPLYING").contains(status.phase()),
            Objects.toString(status.strategy(), "")
                + (status.moves().isEmpty() ? "" : " with moves")
                + (status.tables().size() > 1 ? " on two tables" : ""),
            Objects.toString(status.reason(), ""),
            status.tables().size());
    recorder.replies().add(reply);
    if (reply.state() == State.COMMITTED) {
      committedMoves.put(change.number(), status.moves());
    }
    return reply;
  }
}
