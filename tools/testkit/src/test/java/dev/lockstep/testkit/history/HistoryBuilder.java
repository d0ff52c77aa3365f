package dev.lockstep.testkit.history;

import dev.lockstep.testkit.history.ChangeReply.Scenario;
import dev.lockstep.testkit.history.ChangeReply.State;
import dev.lockstep.testkit.history.Operation.Outcome;
import dev.lockstep.testkit.history.ShardContents.AppliedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A valid history to which a test adds events. Times are in seconds. Key 1 is set to 10 by second
 * 1, change 0 commits at 3, change 1 commits at 20, and change 2 aborts at 30.
 */
final class HistoryBuilder {
  final List<Operation> operations = new ArrayList<>();
  final List<ChangeReply> replies = new ArrayList<>();
  final List<Fault> faults = new ArrayList<>();
  final List<ShardOutage> shardOutages = new ArrayList<>();
  final List<Row> finalRows = new ArrayList<>(List.of(new Row(1, 10)));
  final List<Long> finalMarkers = new ArrayList<>(List.of(1L));
  final List<String> indexes = new ArrayList<>(List.of("chaos_index_1"));
  final List<String> leftovers = new ArrayList<>();
  final List<AppliedStep> steps = new ArrayList<>();
  final List<String> storedCommits = new ArrayList<>(List.of("chaos-0", "chaos-1"));
  final List<String> divergentReplicas = new ArrayList<>();

  HistoryBuilder() {
    addWrite(0, 1, Outcome.OK, new Row(1, 10));
    addReply(0, 3, State.COMMITTED);
    addReply(1, 10, State.RUNNING);
    addReply(1, 20, State.COMMITTED);
    addReply(2, 30, State.ABORTED);
    addSteps(0, 1, "Begin", "Prepare", "Commit");
    addSteps(1, 2, "Begin", "Prepare");
    addSteps(1, 0, "Commit");
    addSteps(2, 2, "Begin", "Abort");
  }

  static Interval createInterval(long startSecond, long endSecond) {
    return new Interval(TimeUnit.SECONDS.toNanos(startSecond), TimeUnit.SECONDS.toNanos(endSecond));
  }

  HistoryBuilder addWrite(int startSecond, int endSecond, Outcome outcome, Row... rows) {
    operations.add(
        new Operation(
            1,
            Operation.Kind.TRANSACTION,
            createInterval(startSecond, endSecond),
            outcome,
            "",
            List.of(rows),
            List.of(),
            Set.of(),
            0));
    return this;
  }

  /** Adds a read of key 1 on connection 1 that lasts one second. */
  HistoryBuilder addRead(int startSecond, long value, Long... markers) {
    operations.add(
        new Operation(
            1,
            Operation.Kind.READ,
            createInterval(startSecond, startSecond + 1),
            Outcome.OK,
            "",
            List.of(),
            List.of(new Row(1, value)),
            Set.of(markers),
            0));
    return this;
  }

  void addSnapshotRead(Row... rows) {
    operations.add(
        new Operation(
            1,
            Operation.Kind.SNAPSHOT_READ,
            createInterval(5, 9),
            Outcome.OK,
            "",
            List.of(),
            List.of(rows),
            Set.of(),
            0));
  }

  void addScan(Outcome outcome, String error, int partitionCount) {
    operations.add(
        new Operation(
            1,
            Operation.Kind.SCAN,
            createInterval(5, 6),
            outcome,
            error,
            List.of(),
            List.of(),
            Set.of(),
            partitionCount));
  }

  HistoryBuilder addReply(long number, int endSecond, State state) {
    return addReply(number, endSecond, state, Scenario.CANCELLED, false);
  }

  HistoryBuilder addReply(
      long number, int endSecond, State state, Scenario scenario, boolean voting) {
    replies.add(
        new ChangeReply(
            number,
            scenario,
            createInterval(endSecond - 1, endSecond),
            state,
            voting,
            "COPY",
            "cancelled",
            1));
    return this;
  }

  HistoryBuilder addQuorumLoss(int startSecond, int endSecond) {
    faults.add(
        new Fault(
            "metadata", "KILL", List.of(), createInterval(startSecond, endSecond), true, false));
    return this;
  }

  HistoryBuilder addShardFault(int startSecond, int endSecond, String... nodeNames) {
    Interval interval = createInterval(startSecond, endSecond);
    faults.add(new Fault("shard", "PAUSE", List.of(nodeNames), interval, false, false));
    return this;
  }

  /** Submits change 3 at second 40, and removes a shard from second 50 until {@code endSecond}. */
  HistoryBuilder addShardOutage(int endSecond, State state, String reason) {
    Interval interval = createInterval(50, endSecond);
    addReply(3, 40, State.RUNNING, Scenario.VOTE_LOST, false);
    faults.add(new Fault("shard", "PAUSE", List.of(), interval, false, false));
    shardOutages.add(new ShardOutage(3, interval));
    replies.add(
        new ChangeReply(
            3,
            Scenario.VOTE_LOST,
            createInterval(endSecond - 1, endSecond),
            state,
            true,
            "COPY",
            reason,
            1));
    return this;
  }

  void addSteps(long number, long epoch, String... names) {
    Stream.of(names)
        .forEach(name -> steps.add(new AppliedStep(ChangeReply.formatId(number), name, epoch)));
  }

  History buildHistory() {
    var shard =
        new ShardContents(
            0,
            finalRows,
            finalMarkers,
            indexes,
            leftovers,
            steps,
            storedCommits,
            divergentReplicas);
    return new History(
        History.FORMAT_VERSION,
        createInterval(0, 1_000),
        4,
        operations,
        replies,
        faults,
        shardOutages,
        List.of(shard),
        List.of());
  }
}
