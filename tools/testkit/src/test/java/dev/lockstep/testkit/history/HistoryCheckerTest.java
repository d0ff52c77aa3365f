package dev.lockstep.testkit.history;

import static dev.lockstep.testkit.history.Operation.Outcome.FAILED;
import static dev.lockstep.testkit.history.Operation.Outcome.OK;
import static dev.lockstep.testkit.history.Operation.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testkit.history.ChangeReply.Scenario;
import dev.lockstep.testkit.history.ChangeReply.State;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsBothSchemasBeforeTheCommitIsReported() {
    history.addRead(12, 10, 0L).addRead(15, 10, 1L).addScan(OK, "", 4);
    assertViolatedPromises();
  }

  @Test
  void acceptsAnUnknownWriteThatIsLost() {
    history.addWrite(5, 6, UNKNOWN, new Row(1, 11), new Row(2, 12));
    assertViolatedPromises();
  }

  @Test
  void acceptsAnUnknownWriteThatTakesEffectLate() {
    history
        .addWrite(5, 6, UNKNOWN, new Row(1, 11))
        .addWrite(7, 8, OK, new Row(1, 12))
        .addRead(9, 12);
    history.finalRows.set(0, new Row(1, 11));
    assertViolatedPromises();
  }

  @Test
  void acceptsUnknownWhileTheQuorumIsLost() {
    history.addQuorumLoss(35, 150).addReply(3, 40, State.UNKNOWN).addReply(3, 200, State.ABORTED);
    assertViolatedPromises();
  }

  @ParameterizedTest
  @CsvSource({
    "10, -1, false",
    "11, 21, false",
    "12, 22, false",
    "11, -1, true",
    "10, 21, true",
    "12, 21, true"
  })
  void detectsAReadOfAPartOfATransaction(long firstValue, long secondValue, boolean partial) {
    history
        .addWrite(5, 8, OK, new Row(1, 11), new Row(2, 21))
        .addWrite(6, 9, OK, new Row(1, 12), new Row(2, 22))
        .addSnapshotRead(new Row(1, firstValue), new Row(2, secondValue));
    history.finalRows.set(0, new Row(1, 12));
    history.finalRows.add(new Row(2, 22));
    assertViolatedPromises(partial ? new String[] {"P9"} : new String[0]);
  }

  @Test
  void detectsAnOldSchemaAfterTheCommit() {
    history.addRead(21, 10, 0L);
    assertViolatedPromises("P1");
  }

  @ParameterizedTest
  @CsvSource({"35, 0, P1", "42, 0, ''", "42, 3, ''", "51, 0, ''", "51, 3, P1", "51, 1, P1"})
  void oldMarkerReturnsOnlyWithARevert(int second, long marker, String violatedPromise) {
    history.replies.removeIf(reply -> reply.number() == 1);
    history.steps.removeIf(step -> step.changeId().equals("chaos-1"));
    history
        .addReply(3, 32, State.COMMITTED, Scenario.RETAINED, true)
        .addReply(4, 41, State.RUNNING, Scenario.REVERT, false)
        .addReply(4, 50, State.COMMITTED, Scenario.REVERT, true)
        .addRead(second, 10, marker)
        .addSteps(3, 2, "Begin", "Prepare", "Commit");
    for (String step : List.of("Begin", "Prepare", "Commit")) {
      history.steps.add(new ShardContents.AppliedStep("chaos-3.revert", step, 2));
    }
    history.storedCommits.set(1, "chaos-3");
    history.storedCommits.add("chaos-3.revert");
    history.finalMarkers.set(0, 0L);
    history.indexes.set(0, "chaos_index_0");

    assertViolatedPromises(
        violatedPromise.isEmpty() ? new String[0] : new String[] {violatedPromise});
  }

  @Test
  void detectsTheSchemaOfAnAbortedChange() {
    history.addRead(25, 10, 2L);
    assertViolatedPromises("P1");
  }

  @Test
  void detectsAPartitionLeftOnTheOldSchema() {
    history.finalMarkers.add(0L);
    assertViolatedPromises("P1");
  }

  @Test
  void detectsAMissingIndex() {
    history.indexes.clear();
    assertViolatedPromises("P1");
  }

  @Test
  void detectsAShardThatCommittedAnAbortedChange() {
    history.addReply(3, 40, State.ABORTED).addSteps(3, 2, "Begin", "Prepare", "Commit");
    assertViolatedPromises("P1");
  }

  @Test
  void detectsMixedSchemasInOneOperation() {
    history.addRead(15, 10, 0L, 1L);
    assertViolatedPromises("P2");
  }

  @Test
  void detectsAConnectionThatReturnsToAnOlderSchema() {
    history.addRead(12, 10, 1L).addRead(15, 10, 0L);
    assertViolatedPromises("P2");
  }

  @Test
  void detectsAReversedDecision() {
    history.addReply(1, 40, State.ABORTED);
    assertViolatedPromises("P3");
  }

  @Test
  void detectsAForgottenDecision() {
    history.addReply(2, 40, State.RUNNING);
    assertViolatedPromises("P3");
  }

  @Test
  void detectsADecisionThatAShardDoesNotStore() {
    history.storedCommits.removeLast();
    assertViolatedPromises("P3");
  }

  @Test
  void detectsALateAnswerAfterTheQuorumReturned() {
    history.addQuorumLoss(35, 150).addReply(3, 40, State.UNKNOWN).addReply(3, 211, State.ABORTED);
    assertViolatedPromises("P4");
  }

  @Test
  void detectsAVoteThatStaysOpen() {
    history
        .addReply(3, 40, State.RUNNING, Scenario.CANCELLED, true)
        .addReply(3, 70, State.RUNNING, Scenario.CANCELLED, true)
        .addReply(3, 101, State.ABORTED);
    assertViolatedPromises("P4");
  }

  @ParameterizedTest
  @CsvSource({"41, 105, P4", "41, 104,", "46, 110, P4", "47, 110,", "71, 113,", "71, 114, P4"})
  void boundsRepeatedVotes(int lossSecond, int endSecond, String promise) {
    history
        .addQuorumLoss(lossSecond, lossSecond + 3)
        .addReply(3, 35, State.RUNNING)
        .addReply(3, 40, State.RUNNING, Scenario.CANCELLED, true)
        .addReply(3, 45, State.RUNNING, Scenario.CANCELLED, true)
        .addReply(3, 70, State.RUNNING)
        .addReply(3, endSecond, State.ABORTED);
    assertViolatedPromises(Stream.ofNullable(promise).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({
    "shard-0, , 130,",
    "shard-0, , 131, P4",
    "shard-0 shard-1, , 165,",
    "shard-0 shard-1, , 166, P4",
    "shard-0, shard-1, 165,",
    "shard-0, shard-1, 166, P4"
  })
  void excusesRepeatedVotesOnceForEachOutageOfAShard(
      String nodeNames, String otherNodeName, int endSecond, String promise) {
    history
        .addShardFault(50, 105, nodeNames.split(" "))
        .addReply(3, 40, State.RUNNING, Scenario.CANCELLED, true)
        .addReply(3, 70, State.RUNNING)
        .addReply(3, endSecond, State.ABORTED);
    if (otherNodeName != null) {
      history.addShardFault(60, 100, otherNodeName);
    }
    assertViolatedPromises(Stream.ofNullable(promise).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"111,", "112, P4"})
  void excusesAShortFaultAndOneRecovery(int endSecond, String promise) {
    history
        .addShardFault(50, 51, "shard-0")
        .addReply(3, 40, State.RUNNING, Scenario.CANCELLED, true)
        .addReply(3, 70, State.RUNNING)
        .addReply(3, endSecond, State.ABORTED);
    assertViolatedPromises(Stream.ofNullable(promise).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({
    "94, shard 0 had no reachable primary for 45000 ms, P9",
    "95, shard 0 had no reachable primary for 45000 ms,",
    "110, shard 0 had no reachable primary for 45000 ms,",
    "111, shard 0 had no reachable primary for 45000 ms, P4",
    "79, no vote succeeded within 40000 ms, P9",
    "80, shard 0 did not vote within 30000 ms, P9",
    "81, shard 0 did not vote within 30000 ms,"
  })
  void boundsTheTimeOfAnAbortAfterTheLossOfAShard(int endSecond, String reason, String promise) {
    history.addShardOutage(endSecond, State.ABORTED, reason).addReply(3, 52, State.RUNNING);
    assertViolatedPromises(Stream.ofNullable(promise).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"41, 78, P9", "41, 79,", "20, 79, P9", "80, 79, P9"})
  void acceptsAnInterruptedVoteOnlyAfterAQuorumLossDuringItsChange(
      int lossSecond, int endSecond, String promise) {
    history
        .addShardOutage(endSecond, State.ABORTED, "no vote succeeded within 40000 ms")
        .addQuorumLoss(lossSecond, lossSecond + 3)
        .addReply(3, 52, State.RUNNING);
    assertViolatedPromises(Stream.ofNullable(promise).toArray(String[]::new));
  }

  @Test
  void acceptsALateTimeoutAfterTheLossOfTheQuorum() {
    history.addShardOutage(200, State.ABORTED, "did not vote within").addQuorumLoss(60, 150);
    assertViolatedPromises();
  }

  @Test
  void detectsALateShardTimeoutWhileAllCoordinatorsAreDown() {
    history.addShardOutage(111, State.ABORTED, "had no reachable primary for");
    history.faults.add(
        new Fault(
            "coordinator", "KILL", List.of(), HistoryBuilder.createInterval(55, 110), false, true));
    assertViolatedPromises("P4");
  }

  @Test
  void detectsACommitWithoutAShard() {
    history.addShardOutage(60, State.COMMITTED, "").addSteps(3, 2, "Begin", "Prepare", "Commit");
    history.storedCommits.add("chaos-3");
    history.finalMarkers.set(0, 3L);
    history.indexes.set(0, "chaos_index_3");
    assertViolatedPromises("P1");
  }

  @Test
  void detectsAChangeWithoutAnOutcome() {
    history.addReply(3, 40, State.RUNNING);
    assertViolatedPromises("P4");
  }

  @Test
  void detectsALostInsert() {
    history.finalRows.clear();
    assertViolatedPromises("P5");
  }

  @Test
  void detectsALostUpdate() {
    history.addWrite(5, 6, OK, new Row(1, 11));
    assertViolatedPromises("P5");
  }

  @Test
  void detectsADeletedRowThatReturns() {
    history.addWrite(5, 6, OK, new Row(1, Row.ABSENT));
    assertViolatedPromises("P5");
  }

  @Test
  void detectsADuplicateRow() {
    history.finalRows.add(new Row(1, 10));
    assertViolatedPromises("P5");
  }

  @Test
  void detectsTheEffectOfAFailedWrite() {
    history.addWrite(5, 6, FAILED, new Row(1, 11)).addRead(7, 11);
    assertViolatedPromises("P5");
  }

  @Test
  void detectsAnUnknownWriteThatIsReadAndThenLost() {
    history.addWrite(5, 6, UNKNOWN, new Row(1, 11)).addRead(7, 11);
    assertViolatedPromises("P5");
  }

  @Test
  void detectsAStaleRead() {
    history.addWrite(5, 6, OK, new Row(1, 11)).addRead(7, 10);
    history.finalRows.set(0, new Row(1, 11));
    assertViolatedPromises("P5");
  }

  @Test
  void detectsAPartialTransaction() {
    history.addWrite(5, 6, UNKNOWN, new Row(2, 11), new Row(3, 12));
    history.finalRows.add(new Row(2, 11));
    assertViolatedPromises("P5");
  }

  @Test
  void detectsAStepFromAFencedEpoch() {
    history.addReply(3, 40, State.ABORTED).addSteps(3, 1, "Abort");
    assertViolatedPromises("P6");
  }

  @Test
  void detectsTwoRunningChanges() {
    history.addReply(2, 5, State.RUNNING);
    assertViolatedPromises("P7");
  }

  @Test
  void detectsALeftoverObject() {
    history.leftovers.add("schema lockstep_t1_v3");
    assertViolatedPromises("P8");
  }

  @Test
  void detectsAStepOfAnUnsubmittedChange() {
    history.addSteps(3, 2, "Begin");
    assertViolatedPromises("P8");
  }

  @Test
  void detectsAStepOfARefusedChange() {
    history.addReply(3, 40, State.REFUSED).addSteps(3, 2, "Begin", "Abort");
    assertViolatedPromises("P8");
  }

  @Test
  void detectsAnIncompleteScan() {
    history.addScan(OK, "", 3);
    assertViolatedPromises("P9");
  }

  @Test
  void detectsAPermanentErrorForValidSql() {
    history.addScan(FAILED, "42P01 relation does not exist", 0);
    assertViolatedPromises("P9");
  }

  @Test
  void detectsAnAbortWithoutACause() {
    history.addReply(3, 40, State.ABORTED, Scenario.REWRITE, false);
    assertViolatedPromises("P9");
  }

  @Test
  void detectsADivergentStandby() {
    history.divergentReplicas.add("shard-1");
    assertViolatedPromises("P9");
  }

  private void assertViolatedPromises(String... expectedPromises) {
    List<Violation> violations = HistoryChecker.findViolations(history.buildHistory());
    assertThat(violations.stream().map(Violation::promise).distinct())
        .as("%s", violations)
        .containsExactly(expectedPromises);
  }
}
