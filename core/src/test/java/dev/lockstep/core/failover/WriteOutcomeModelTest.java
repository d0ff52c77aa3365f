package dev.lockstep.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Explores every interleaving of one delayed write with its resolution, replication, the deletion
 * of its receipt, and any number of failovers that lose the unreplicated log.
 */
class WriteOutcomeModelTest {
  private static final long TIMESTAMP = 1;

  enum Step {
    FENCE,
    AWAIT_WRITERS,
    READ_RECEIPT,
    READ_HORIZON,
    CONFIRM_REPLICATION
  }

  private enum Entry {
    COMMIT,
    FENCE,
    DELETION
  }

  /** {@code CHECKED} has stored its receipt and passed the fence. */
  private enum Writer {
    IN_FLIGHT,
    CHECKED,
    ENDED
  }

  /** {@code answer} is empty, or has the outcome that the client has received. */
  private record State(
      List<Entry> log,
      int replicatedCount,
      Writer writer,
      int stepIndex,
      boolean hasReceipt,
      long horizon,
      List<WriteOutcome> answer) {

    State withShard(List<Entry> newLog, int newReplicatedCount, Writer newWriter) {
      return new State(
          newLog, newReplicatedCount, newWriter, stepIndex, hasReceipt, horizon, answer);
    }

    State appendEntry(Entry entry, Writer newWriter) {
      List<Entry> newLog = new ArrayList<>(log);
      if (!log.contains(entry)) {
        newLog.add(entry);
      }
      return withShard(newLog, replicatedCount, newWriter);
    }

    State completeStep(boolean receiptRead, long horizonRead) {
      return new State(
          log, replicatedCount, writer, stepIndex + 1, receiptRead, horizonRead, answer);
    }

    boolean isWrong() {
      return answer.contains(
          log.contains(Entry.COMMIT) ? WriteOutcome.NOT_COMMITTED : WriteOutcome.COMMITTED);
    }
  }

  @Test
  void neverContradictsTheSurvivingLog() {
    Set<State> states = exploreStates(List.of(Step.values()));
    assertThat(states).noneMatch(State::isWrong);
    assertThat(states.stream().flatMap(state -> state.answer().stream()))
        .contains(WriteOutcome.values());
    assertThat(states)
        .filteredOn(state -> state.answer().contains(WriteOutcome.UNKNOWN))
        .allMatch(state -> state.log().contains(Entry.DELETION));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "READ_RECEIPT")
  void failsWithoutAStep(Step omitted) {
    assertThat(exploreStates(List.copyOf(EnumSet.complementOf(EnumSet.of(omitted)))))
        .anyMatch(State::isWrong);
  }

  private static Set<State> exploreStates(List<Step> steps) {
    Set<State> states = new HashSet<>();
    Queue<State> queue = new ArrayDeque<>();
    queue.add(new State(List.of(), 0, Writer.IN_FLIGHT, 0, false, 0, List.of()));
    while (!queue.isEmpty()) {
      State state = queue.remove();
      if (states.add(state)) {
        addShardEvents(state, queue);
        if (state.answer().isEmpty()) {
          addResolutionStep(state, steps, queue);
        }
      }
    }
    return states;
  }

  private static void addShardEvents(State state, Queue<State> queue) {
    List<Entry> log = state.log();
    if (state.writer() == Writer.IN_FLIGHT) {
      Writer next = log.contains(Entry.FENCE) ? Writer.ENDED : Writer.CHECKED;
      queue.add(state.withShard(log, state.replicatedCount(), next));
    } else if (state.writer() == Writer.CHECKED) {
      queue.add(state.appendEntry(Entry.COMMIT, Writer.ENDED));
    }
    if (log.contains(Entry.COMMIT)) {
      queue.add(state.appendEntry(Entry.DELETION, state.writer()));
    }
    if (state.replicatedCount() < log.size()) {
      queue.add(state.withShard(log, state.replicatedCount() + 1, state.writer()));
    }
    // Behind the address of an adopted server, a request in flight can reach the successor.
    queue.add(
        new State(
            log.subList(0, state.replicatedCount()),
            state.replicatedCount(),
            state.writer() == Writer.IN_FLIGHT ? Writer.IN_FLIGHT : Writer.ENDED,
            0,
            false,
            0,
            state.answer()));
  }

  private static void addResolutionStep(State state, List<Step> steps, Queue<State> queue) {
    if (state.stepIndex() == steps.size()) {
      WriteOutcome outcome =
          WriteOutcome.fromReceipt(state.hasReceipt(), TIMESTAMP, state.horizon());
      queue.add(
          new State(
              state.log(), state.replicatedCount(), state.writer(), 0, false, 0, List.of(outcome)));
      return;
    }
    boolean deleted = state.log().contains(Entry.DELETION);
    State next = state.completeStep(state.hasReceipt(), state.horizon());
    queue.add(
        switch (steps.get(state.stepIndex())) {
          case FENCE -> next.appendEntry(Entry.FENCE, state.writer());
          case AWAIT_WRITERS -> state.writer() == Writer.CHECKED ? state : next;
          case READ_RECEIPT ->
              state.completeStep(state.log().contains(Entry.COMMIT) && !deleted, 0);
          case READ_HORIZON -> state.completeStep(state.hasReceipt(), deleted ? TIMESTAMP : 0);
          case CONFIRM_REPLICATION -> state.replicatedCount() < state.log().size() ? state : next;
        });
  }
}
