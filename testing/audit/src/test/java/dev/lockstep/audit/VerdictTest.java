package dev.lockstep.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.ChangeRequest;
import dev.lockstep.audit.History.Completion;
import dev.lockstep.audit.History.FinalRow;
import dev.lockstep.audit.History.FinalShard;
import dev.lockstep.audit.History.FinalTable;
import dev.lockstep.audit.History.Operation;
import dev.lockstep.audit.History.OperationKind;
import dev.lockstep.audit.History.Outcome;
import dev.lockstep.audit.History.QuorumSample;
import dev.lockstep.audit.History.Row;
import dev.lockstep.audit.History.RowKey;
import dev.lockstep.audit.History.ScanCount;
import dev.lockstep.audit.History.Step;
import dev.lockstep.audit.History.StoredPartition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Corrupts one valid history in a different way for each {@link Check}. */
class VerdictTest {
  private static final RowKey FIRST = new RowKey("t", 0, "p0");
  private static final RowKey SECOND = new RowKey("t", 1, "p0");
  private static final RowKey ABSENT = new RowKey("t", 0, "n0");
  private static final long MINUTE_MICROS = 60_000_000;

  private final History history = History.createEmpty();
  private final List<Long> firstTokens = new ArrayList<>(List.of(1L));
  private final Map<String, Integer> partitionOwners = new HashMap<>(Map.of("t_0", 0));
  private final List<Step> steps =
      new ArrayList<>(
          List.of(new Step("a", "Begin", 2, 2, true), new Step("a", "Prepare", 1, 2, false)));
  private final Map<String, String> changePhases = new HashMap<>(Map.of("a", "COMMITTED"));
  private final List<String> leftovers = new ArrayList<>();
  private StoredPartition partition = new StoredPartition("t", "t_0", 2, List.of(1), 1);

  /**
   * Token 1 is written to both rows from time 10 to 15. Marker 1 is reported as committed at 35.
   */
  VerdictTest() {
    addWrite(Outcome.ACKNOWLEDGED, "", FIRST, SECOND);
    addWrite(Outcome.FAILED, "40001 failover", FIRST);
    addWrite(Outcome.UNKNOWN, "40003 unknown", FIRST, SECOND);
    addRead(40, createRow(FIRST, 1, 1), createRow(SECOND, 1, 1));
    addScan(2, 50, Tables.COLUMN_LIST);
    history.requests().add(new ChangeRequest("a", "t", 1, "COPY PLAIN"));
    history.requests().add(new ChangeRequest("b", "t", 2, "COPY CANCEL"));
    history.finalChangeStates().putAll(Map.of("a", "COMMITTED", "b", "ABORTED"));
    addReply("a", 0, "RUNNING", "");
    addReply("a", 20, "RUNNING", "");
    addReply("a", 30, "COMMITTED", "");
    addReply("b", 40, "ABORTED", "cancelled");
    addReply("c", 10, "REFUSED", "SQLSTATE 55006");
    history.completions().add(new Completion("verify", true, ""));
  }

  @Test
  void validHistoryPassesEveryCheck() {
    Verdict verdict = Verdict.checkHistory(finishHistory());
    assertThat(verdict.getViolatedChecks()).isEmpty();
    assertThat(verdict.getEvaluatedChecks()).containsExactly(Check.values());
  }

  @ParameterizedTest
  @EnumSource
  void corruptionViolatesOnlyItsCheck(Check check) {
    createCorruption(check).run();
    Verdict verdict = Verdict.checkHistory(finishHistory());
    assertThat(verdict.getViolatedChecks()).containsExactly(check);
    assertThat(verdict.formatReport()).contains(check.promise + " VIOLATED");
  }

  @Test
  void unknownIsAllowedWithinAMinuteOfAQuorumLoss() {
    history.quorumSamples().add(new QuorumSample(0, false));
    addReply("d", MINUTE_MICROS, "UNKNOWN", "");
    assertThat(Verdict.checkHistory(finishHistory()).getViolatedChecks()).isEmpty();
    addReply("d", MINUTE_MICROS + 1, "UNKNOWN", "");
    assertThat(Verdict.checkHistory(history).getViolatedChecks())
        .containsExactly(Check.STATUS_AVAILABLE);
  }

  @Test
  void rowThatOutlivesItsDeleteIsALostWrite() {
    history
        .operations()
        .add(
            new Operation(
                99,
                99,
                OperationKind.DELETE,
                List.of(FIRST),
                60,
                65,
                Outcome.ACKNOWLEDGED,
                "",
                List.of(),
                List.of(),
                Set.of()));
    assertThat(Verdict.checkHistory(finishHistory()).getViolatedChecks())
        .containsExactly(Check.ACKNOWLEDGED_WRITE);
  }

  @Test
  void unreadShardsAreReportedAsNotChecked() {
    finishHistory().shards().clear();
    assertThat(Verdict.checkHistory(history).formatReport())
        .contains("P6 NOT CHECKED", "P1 HELD, PARTLY CHECKED");
  }

  @Test
  void historyFileGivesTheSameVerdict(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.json.gz");
    createCorruption(Check.ATOMIC_READ).run();
    finishHistory().writeFile(file);
    assertThat(Verdict.checkHistory(History.readFile(file)).formatReport())
        .isEqualTo(Verdict.checkHistory(history).formatReport());
  }

  private Runnable createCorruption(Check check) {
    return switch (check) {
      case COMMITTED_SCHEMA -> () -> addRead(60, createRow(FIRST, 1, 2));
      case CURRENT_SCHEMA -> () -> addRead(36, createRow(FIRST, 1, 0));
      case VISIBLE_COLUMNS -> () -> addScan(2, 50, Tables.COLUMN_LIST + ",hidden");
      case FINAL_SCHEMA -> () -> partition = new StoredPartition("t", "t_0", 2, List.of(0), 1);
      case SINGLE_SCHEMA -> () -> addRead(20, createRow(FIRST, 1, 0), createRow(SECOND, 1, 1));
      case MONOTONIC_SCHEMA ->
          () -> {
            addReadOnConnection(99, 20, createRow(FIRST, 1, 1));
            addReadOnConnection(99, 26, createRow(FIRST, 1, 0));
          };
      case STABLE_DECISION -> () -> addReply("a", 60, "ABORTED", "never submitted");
      case STORED_DECISION -> changePhases::clear;
      case STATUS_AVAILABLE -> () -> addReply("a", 60, "UNKNOWN", "");
      case VOTE_ENDS ->
          () -> {
            addReply("d", 100, "RUNNING", "");
            addReply("d", 106 + MINUTE_MICROS, "RUNNING", "");
          };
      case ACKNOWLEDGED_WRITE -> () -> addWrite(Outcome.ACKNOWLEDGED, "", ABSENT);
      case FAILED_WRITE -> () -> firstTokens.add(2L);
      case ATOMIC_WRITE -> () -> firstTokens.add(3L);
      case NO_EXTRA_WRITE -> () -> firstTokens.add(99L);
      case STORED_ROW_COUNT -> () -> partition = new StoredPartition("t", "t_0", 3, List.of(1), 1);
      case FENCED_EPOCH -> () -> steps.add(new Step("a", "Prepare", 1, 1, true));
      case EXCLUSIVE_CHANGE -> () -> addReply("b", 10, "RUNNING", "");
      case REFUSED_CHANGE -> () -> history.finalChangeStates().put("c", "ABORTED");
      case RECORDED_CHANGE -> () -> changePhases.put("d", "COPYING");
      case NO_LEFTOVERS -> () -> leftovers.add("trigger capture");
      case SINGLE_OWNER -> () -> partitionOwners.put("t_0", 1);
      case FRESH_READ -> () -> addRead(16, createRow(FIRST, 0, 0));
      case COMMITTED_READ -> () -> addRead(20, createRow(FIRST, 2, 0));
      case ATOMIC_READ -> () -> addRead(10, createRow(FIRST, 1, 0), createRow(SECOND, 0, 0));
      case COMPLETE_SCAN -> () -> addScan(1, 50, Tables.COLUMN_LIST);
      case GENERATED_ID -> () -> addRead(20, new Row(FIRST, SECOND.bucket(), 1, 1, 0));
      case TRANSIENT_ERROR -> () -> addWrite(Outcome.FAILED, "42P01 no relation", FIRST);
      case BOUNDED_WAIT -> () -> addScan(2, 2 * MINUTE_MICROS, Tables.COLUMN_LIST);
      case ABORT_CAUSE -> () -> addReply("b", 60, "ABORTED", "shard 0: checksums differ");
      case REFUSAL_CAUSE -> () -> addReply("c", 60, "REFUSED", "SQLSTATE XX000");
      case COMPLETION -> () -> history.completions().add(new Completion("verify", false, ""));
    };
  }

  /** Returns a row whose id is its bucket, and whose last token is {@code tokenCount}. */
  private static Row createRow(RowKey key, int tokenCount, int marker) {
    return new Row(key, key.bucket(), tokenCount, tokenCount, marker);
  }

  private long getNextToken() {
    return history.operations().size() + 1L;
  }

  private void addWrite(Outcome outcome, String error, RowKey... keys) {
    history
        .operations()
        .add(
            new Operation(
                getNextToken(),
                0,
                OperationKind.UPDATE,
                List.of(keys),
                10,
                15,
                outcome,
                error,
                List.of(),
                List.of(),
                Set.of()));
  }

  private void addRead(long startMicros, Row... rows) {
    addReadOnConnection(getNextToken(), startMicros, rows);
  }

  private void addReadOnConnection(long connectionId, long startMicros, Row... rows) {
    history
        .operations()
        .add(
            new Operation(
                getNextToken(),
                connectionId,
                OperationKind.SELECT,
                Stream.of(rows).map(Row::key).toList(),
                startMicros,
                startMicros + 5,
                Outcome.ACKNOWLEDGED,
                "",
                List.of(rows),
                List.of(),
                Set.of()));
  }

  private void addScan(long rowCount, long endMicros, String columnList) {
    history
        .operations()
        .add(
            new Operation(
                getNextToken(),
                0,
                OperationKind.SCAN,
                List.of(FIRST),
                40,
                endMicros,
                Outcome.ACKNOWLEDGED,
                "",
                List.of(),
                List.of(new ScanCount("t", 1, rowCount)),
                Set.of(columnList)));
  }

  private void addReply(String changeId, long startMicros, String state, String reason) {
    history
        .replies()
        .add(new ChangeReply(changeId, "t", startMicros, startMicros + 5, state, "VOTING", reason));
  }

  private History finishHistory() {
    history
        .tables()
        .add(
            new FinalTable(
                "t",
                2,
                List.of(new FinalRow(FIRST, 0, firstTokens), new FinalRow(SECOND, 1, List.of(1L))),
                partitionOwners));
    history
        .shards()
        .add(new FinalShard(0, false, List.of(partition), steps, changePhases, leftovers));
    return history;
  }
}
