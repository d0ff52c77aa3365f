package dev.lockstep.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs three candidates against the state machine, on a virtual clock. */
class LeaseTest {
  private static final long STEP_MILLIS = 10;

  private final MetadataStateMachine machine = new MetadataStateMachine();
  private final List<Candidate> candidates =
      List.of(new Candidate("0"), new Candidate("1"), new Candidate("2"));
  private long logIndex;
  private long nowMillis;

  /** Whoever holds the lease is descheduled for this long after each 500 ms that it runs. */
  private long holderDelayMillis;

  private boolean commandsTimeOut;

  @BeforeEach
  void electHolder() {
    runFor(5_000);
    assertThat(getLease().epoch()).isEqualTo(1);
  }

  @Test
  void takeoversEndAlthoughEveryHolderIsOverloaded() {
    holderDelayMillis = 7_000;
    runFor(600_000);

    assertThat(getLease().epoch()).isLessThanOrEqualTo(3);
  }

  @Test
  void graduallyIncreasingLoadCausesNoTakeover() {
    for (holderDelayMillis = 1_000; holderDelayMillis <= 8_000; holderDelayMillis *= 2) {
      runFor(20_000);
    }

    assertThat(getLease().epoch()).isEqualTo(1);
  }

  @Test
  void holderThatAnswersOutlastsSlowMetadataWrites() {
    commandsTimeOut = true;
    runFor(12_000);
    commandsTimeOut = false;
    runFor(5_000);

    assertThat(getLease().epoch()).isEqualTo(1);
  }

  @Test
  void crashedHolderIsReplacedAtOnceAfterAnOverload() {
    holderDelayMillis = 7_000;
    runFor(60_000);
    Candidate holder = getCandidate(getLease().holder());
    holder.crashed = true;
    runFor(1_500);

    assertThat(getLease().holder()).isNotEqualTo(holder.name);
  }

  @Test
  void timeoutReturnsToItsMinimumAfterAnOverload() {
    holderDelayMillis = 7_000;
    runFor(60_000);
    holderDelayMillis = 0;
    runFor(130_000);
    Candidate holder = getCandidate(getLease().holder());
    holder.resumeAtMillis = Long.MAX_VALUE;
    runFor(3_000);

    assertThat(getLease().holder()).isNotEqualTo(holder.name);
  }

  @Test
  void resignedHolderCampaignsOnlyWhenNoOtherCandidateRuns() {
    Candidate resigned = getCandidate(getLease().holder());
    resigned.coordinator.resignLease();
    for (int successorCount = 0; successorCount < 2; successorCount++) {
      runFor(2_000);
      assertThat(getLease().holder()).isNotEqualTo(resigned.name);
      getCandidate(getLease().holder()).crashed = true;
    }
    runFor(7_000);

    assertThat(getLease().holder()).isEqualTo(resigned.name);
  }

  @Test
  void holderThatDelaysItsRenewalsIsReplacedByARunningCandidate() {
    Candidate holder = getCandidate(getLease().holder());
    holder.coordinator.setRenewalsDelayed(true);
    runFor(17_000);

    assertThat(getLease().holder()).isNotEqualTo(holder.name);
  }

  @Test
  void holderThatDelaysItsRenewalsKeepsItsEpochWithoutAnotherCandidate() {
    Candidate holder = getCandidate(getLease().holder());
    candidates.forEach(candidate -> candidate.crashed = !candidate.equals(holder));
    holder.coordinator.setRenewalsDelayed(true);
    runFor(100_000);
    holder.coordinator.setRenewalsDelayed(false);
    candidates.forEach(candidate -> candidate.crashed = false);
    runFor(20_000);

    assertThat(holder.coordinator.getHeldEpoch()).isOne();
  }

  private CoordinatorLease getLease() {
    return machine.query(new Query.GetSummary()).lease();
  }

  private Candidate getCandidate(String name) {
    return candidates.get(Integer.parseInt(name));
  }

  private void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += STEP_MILLIS) {
      candidates.forEach(Candidate::runIteration);
    }
  }

  private final class Candidate implements CoordinatorEnvironment {
    final String name;
    final Coordinator coordinator;
    final Queue<Runnable> callbacks = new ArrayDeque<>();
    long resumeAtMillis;
    long runningMillis;
    boolean crashed;

    Candidate(String name) {
      this.name = name;
      coordinator = new Coordinator(name, 1, this);
    }

    void runIteration() {
      if (crashed || nowMillis < resumeAtMillis) {
        return;
      }
      while (!callbacks.isEmpty()) {
        callbacks.remove().run();
      }
      coordinator.sendDueRequests();
      runningMillis = coordinator.getHeldEpoch() == 0 ? 0 : runningMillis + STEP_MILLIS;
      if (runningMillis >= 500) {
        runningMillis = 0;
        resumeAtMillis = nowMillis + holderDelayMillis;
      }
    }

    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public void readView(Consumer<Optional<CoordinatorView>> callback) {
      queueReply(callback, Optional.of(machine.query(new Query.GetCoordinatorView())));
    }

    @Override
    public void probeHolder(String nodeName, Consumer<Optional<HolderStatus>> callback) {
      Candidate holder = getCandidate(nodeName);
      HolderStatus status =
          holder.crashed || holder.coordinator.getHeldEpoch() == 0
              ? HolderStatus.STOPPED
              : HolderStatus.ACTIVE;
      queueReply(
          callback,
          Optional.of(status).filter(_ -> holder.crashed || nowMillis >= holder.resumeAtMillis));
    }

    @Override
    public void executeCommand(Command command, Consumer<Optional<CommandResult>> callback) {
      queueReply(
          callback,
          commandsTimeOut ? Optional.empty() : Optional.of(machine.apply(++logIndex, command)));
    }

    @Override
    public void sendStep(int shardId, Step step, Consumer<Optional<StepResult>> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void requestOffers(
        int shardId,
        String changeId,
        List<Long> partitionIds,
        Consumer<Optional<List<PartitionLoad>>> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void requestReport(
        int shardId,
        String changeId,
        int buildingShardCount,
        Consumer<Optional<ShardReport>> callback) {
      throw new UnsupportedOperationException();
    }

    private <R> void queueReply(Consumer<Optional<R>> callback, Optional<R> reply) {
      callbacks.add(() -> callback.accept(reply));
    }
  }
}
