package dev.lockstep.simulator.build;

import static dev.lockstep.simulator.build.SimulatedHeap.EXTENT_BLOCK_COUNT;
import static dev.lockstep.simulator.build.SimulatedHeap.INVALID_VALUE;
import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.build.BuildObservation;
import dev.lockstep.core.build.BuildObservation.Rejection;
import dev.lockstep.core.build.BuildOperation;
import dev.lockstep.core.build.BuildPlanner;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.simulator.kernel.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's build from a local or a remote source, with the production planner, under writes,
 * crashes, source restarts that lose commits, invalid rows and corruption. A copy that follows its
 * source must equal it, only corruption may fail the build, a crash may discard a minute of
 * copying, and repeated crashes must not prevent the copy from ending.
 */
public final class BuildSimulation {
  private static final int MAX_EXTENT_COUNT = 800;
  private static final int EXTENT_COPY_MILLIS = 250;
  private static final long MAX_LOST_COPY_MILLIS = 61_000;
  private static final int MAX_FAULT_COUNT = 8;
  private static final long RECOVERY_TIMEOUT_MILLIS = 1_200_000;
  private static final long CRASH_LOOP_INTERVAL_MILLIS = 20_000;
  private static final long CORRUPT_VALUE = -2;

  private final Scheduler scheduler;
  private final boolean remote;
  private final SimulatedHeap source;
  private int restartCount;
  private boolean corrupted;

  // The durable state of the build.
  private final Map<Integer, Long> copy = new HashMap<>();
  private BuildCheckpoint checkpoint = BuildCheckpoint.INITIAL;

  // The state of its executor.
  private final Map<Integer, Long> uncommitted = new HashMap<>();
  private @Nullable BuildOperation previous;
  private int attemptNumber;
  private boolean following;
  private boolean failed;

  private BuildSimulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.remote = scheduler.drawBoolean(0.7);
    this.source = new SimulatedHeap(1 + scheduler.drawInt(MAX_EXTENT_COUNT));
    if (!remote && scheduler.drawBoolean(0.5)) {
      source.values.set(scheduler.drawInt(source.values.size()), INVALID_VALUE);
    }
  }

  /** Runs one seed and throws on the first violation. */
  public static void run(Scheduler scheduler) {
    BuildSimulation simulation = new BuildSimulation(scheduler);
    simulation.writeRepeatedly();
    simulation.runOperation(Rejection.NONE);
    if (scheduler.drawBoolean(0.2)) {
      simulation.crashDuringCopy();
    }
    for (int count = scheduler.drawInt(MAX_FAULT_COUNT); count > 0; count--) {
      scheduler.runFor(scheduler.drawInt(120_000));
      simulation.injectFault();
    }
    checkInvariant(
        scheduler.runUntil(
            () -> simulation.following || simulation.failed, RECOVERY_TIMEOUT_MILLIS),
        "the build did not end after the faults",
        simulation.checkpoint);
  }

  private void writeRepeatedly() {
    if (scheduler.drawBoolean(0.3)) {
      source.insertExtent(getStartExtent());
    } else {
      source.updateExtent(scheduler.drawInt(source.values.size()));
    }
    scheduler.schedule(1 + scheduler.drawInt(3_000), this::writeRepeatedly);
  }

  private void crashDuringCopy() {
    while (!scheduler.runUntil(
        () -> checkpoint.phase().compareTo(PartitionPhase.COPYING) > 0,
        CRASH_LOOP_INTERVAL_MILLIS)) {
      checkInvariant(
          scheduler.getNowMillis() < RECOVERY_TIMEOUT_MILLIS,
          "repeated crashes prevent the copy from ending",
          checkpoint);
      crashExecutor();
    }
  }

  private void injectFault() {
    if (checkpoint.phase() == PartitionPhase.INDEXING && scheduler.drawBoolean(0.3)) {
      scheduler.recordEvent("corruption");
      copy.put(0, CORRUPT_VALUE);
      corrupted = true;
    }
    if (remote && scheduler.drawBoolean(0.6)) {
      scheduler.recordEvent("source restart");
      restartCount++;
      source.loseWrites(scheduler.drawInt(4));
      restartAttempt();
    } else {
      crashExecutor();
    }
  }

  private void crashExecutor() {
    scheduler.recordEvent("crash");
    previous = null;
    restartAttempt();
  }

  private void restartAttempt() {
    checkInvariant(
        (long) uncommitted.size() * EXTENT_COPY_MILLIS <= MAX_LOST_COPY_MILLIS,
        "a fault discarded more than a minute of copying",
        uncommitted.size());
    uncommitted.clear();
    attemptNumber++;
    following = false;
    if (!failed) {
      runOperation(Rejection.NONE);
    }
  }

  private String getIncarnation() {
    return remote ? "run " + restartCount : "";
  }

  private int getStartExtent() {
    return (int) (checkpoint.startBlock() / EXTENT_BLOCK_COUNT);
  }

  private void runOperation(Rejection rejection) {
    BuildOperation operation =
        BuildPlanner.planOperation(
            checkpoint, new BuildObservation(getIncarnation(), previous, rejection));
    scheduler.recordEvent(operation.name(), checkpoint);
    previous = operation;
    switch (operation) {
      case START_CAPTURE ->
          commitAfter(100, new BuildCheckpoint(PartitionPhase.COPYING, 0, getIncarnation()));
      case STREAM_BLOCKS -> {
        checkInvariant(copy.isEmpty(), "a stream truncates copied rows", checkpoint);
        startCopy(Duration.ofSeconds(BuildPlanner.MAX_STREAM_SECONDS));
      }
      case COPY_CHUNKS -> startCopy(Duration.ofSeconds(BuildPlanner.MAX_CHUNK_SECONDS));
      case BUILD_INDEXES -> runAfter(scheduler.drawInt(60_000), this::finishIndexes);
      case VERIFY_COPY -> runAfter(scheduler.drawInt(30_000), this::finishVerification);
      case FOLLOW_SOURCE -> followSource();
      case DISCARD_COPY -> runAfter(100, this::discardCopy);
      case FAIL -> {
        checkInvariant(corrupted, "P9: a restart failed the build", checkpoint);
        failed = true;
      }
    }
  }

  private void startCopy(Duration timeLimit) {
    copyExtents(
        getStartExtent(), source.values.size(), scheduler.getNowMillis() + timeLimit.toMillis());
  }

  private void copyExtents(int index, int endIndex, long deadlineMillis) {
    long block = index * EXTENT_BLOCK_COUNT;
    boolean finished =
        index >= endIndex
            && BuildPlanner.isRemainderSmall(block, source.values.size() * EXTENT_BLOCK_COUNT);
    if (finished || scheduler.getNowMillis() >= deadlineMillis) {
      commitAfter(
          10,
          checkpoint
              .withStartBlock(block)
              .withPhase(finished ? PartitionPhase.INDEXING : PartitionPhase.COPYING));
    } else {
      uncommitted.put(index, source.values.get(index));
      int nextEnd = index < endIndex ? endIndex : source.values.size();
      runAfter(EXTENT_COPY_MILLIS, () -> copyExtents(index + 1, nextEnd, deadlineMillis));
    }
  }

  private void finishIndexes() {
    if (copy.containsValue(INVALID_VALUE)) {
      scheduler.recordEvent("correction");
      source.correctValues();
      runOperation(Rejection.CORRECTED);
    } else {
      commitAfter(10, checkpoint.withPhase(PartitionPhase.CATCHING_UP));
    }
  }

  private void finishVerification() {
    if (replayAndCompare()) {
      commitAfter(
          10, new BuildCheckpoint(PartitionPhase.READY, checkpoint.startBlock(), getIncarnation()));
    } else {
      runOperation(Rejection.UNRESOLVED);
    }
  }

  private void followSource() {
    checkInvariant(replayAndCompare(), "P5: a ready copy differs from its source", checkpoint);
    following = true;
    runAfter(5_000, this::followSource);
  }

  /** Applies the log and the unlogged extents, and returns whether the copy equals the source. */
  private boolean replayAndCompare() {
    int size = source.values.size();
    IntStream.range(getStartExtent(), size).forEach(source.log::add);
    source.log.forEach(index -> copy.put(index, source.values.get(index)));
    source.log.clear();
    checkpoint = checkpoint.withStartBlock(Math.max(getStartExtent(), size) * EXTENT_BLOCK_COUNT);
    return copy.size() == size
        && IntStream.range(0, size)
            .allMatch(index -> source.values.get(index).equals(copy.get(index)));
  }

  private void discardCopy() {
    copy.clear();
    corrupted = false;
    checkpoint =
        BuildCheckpoint.INITIAL.withPhase(remote ? PartitionPhase.PENDING : PartitionPhase.COPYING);
    runOperation(Rejection.NONE);
  }

  private void commitAfter(long delayMillis, BuildCheckpoint next) {
    runAfter(
        delayMillis,
        () -> {
          copy.putAll(uncommitted);
          uncommitted.clear();
          checkpoint = next;
          runOperation(Rejection.NONE);
        });
  }

  /** Runs {@code action} unless a fault ends the attempt first. */
  private void runAfter(long delayMillis, Runnable action) {
    int number = attemptNumber;
    scheduler.schedule(
        delayMillis,
        () -> {
          if (number == attemptNumber) {
            action.run();
          }
        });
  }
}
