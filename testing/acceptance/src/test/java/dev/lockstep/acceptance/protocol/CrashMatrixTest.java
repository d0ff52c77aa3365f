package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Strategy;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills a process before and after each durable transition of a change, under writes. The change
 * must reach its outcome while the process is still dead.
 */
@Tag("slow")
class CrashMatrixTest {
  private static final List<Class<?>> COMMIT_TRANSITIONS =
      List.of(
          CoordinatorCommand.RecordIntents.class,
          Step.Begin.class,
          CoordinatorCommand.OpenVote.class,
          Step.Prepare.class,
          CoordinatorCommand.DecideCommit.class,
          Step.Commit.class,
          ChangeCommand.Finish.class);
  private static final List<Class<?>> ABORT_TRANSITIONS =
      List.of(CoordinatorCommand.DecideAbort.class, Step.Abort.class);
  private static final int SHARD_ID = 0;

  @AutoClose static ProtocolCluster protocol;

  @BeforeAll
  static void startCluster() throws Exception {
    protocol = new ProtocolCluster(3, 6);
  }

  static Stream<Arguments> listCrashPoints() {
    return buildCrashPoints(Stream.concat(COMMIT_TRANSITIONS.stream(), ABORT_TRANSITIONS.stream()));
  }

  static Stream<Arguments> buildCrashPoints(Stream<Class<?>> transitions) {
    return transitions.flatMap(
        transition ->
            Stream.of(Breakpoint.Mode.BEFORE, Breakpoint.Mode.AFTER)
                .map(mode -> Arguments.of(mode, transition)));
  }

  @Test
  void matrixCoversEveryStepAndCoordinatorCommand() {
    assertThat(
            Stream.of(
                    COMMIT_TRANSITIONS,
                    ABORT_TRANSITIONS,
                    AddedMoveCrashMatrixTest.TRANSITIONS,
                    AdoptedCrashMatrixTest.TRANSITIONS,
                    MoveCrashMatrixTest.TRANSITIONS)
                .<Class<?>>flatMap(List::stream))
        .contains(CoordinatorCommand.class.getPermittedSubclasses())
        .contains(Step.ChangeStep.class.getPermittedSubclasses());
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void changeSurvivesTheLossOfTheCoordinator(Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    runWithCrash("coordinator", mode, transition, leaseHolder -> leaseHolder);
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void changeSurvivesTheLossOfTheMetadataLeader(Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    runWithCrash("metadata", mode, transition, _ -> protocol.waitForMetadataLeader());
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void changeSurvivesTheLossOfAShardPrimary(Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    runWithCrash("shard", mode, transition, _ -> protocol.waitForPrimary(SHARD_ID));
  }

  @Test
  void shardsAbortAnOpenVoteWhileAllCoordinatorsAreDown() throws Exception {
    String changeId = "abandoned_vote";
    protocol.waitForFullReplication();
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(
                changeId,
                CoordinatorCommand.OpenVote.class.getSimpleName(),
                Breakpoint.Mode.AFTER,
                Breakpoint.ANY_SHARD));
    submitChange(changeId, true);
    hit.get();
    try {
      Parallel.forEach(protocol.getCoordinators(), node -> protocol.killNode(node.name()));
      Change change = protocol.waitForOutcome(changeId, ChangeState.ABORTED);
      assertThat(change.reason()).contains("no coordinator was running");
      protocol.assertPromises(change);
      assertThat(protocol.getCoordinators())
          .allSatisfy(
              node ->
                  assertThat(protocol.getCluster().getNode(node.name()).findProcess()).isEmpty());
    } finally {
      Parallel.forEach(protocol.getCoordinators(), node -> protocol.restartNode(node.name()));
    }
  }

  /** No failover runs without a coordinator, so the shard stays without a primary. */
  @Test
  void metadataAbortsAChangeThatLostAShardWhileAllCoordinatorsAreDown() throws Exception {
    String changeId = "lost_shard";
    protocol.waitForFullReplication();
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(
                changeId, Step.Begin.class.getSimpleName(), Breakpoint.Mode.AFTER, SHARD_ID));
    protocol.submitDdl(
        changeId,
        "ALTER TABLE events ADD COLUMN lost_shard int",
        new ChangeOptions(
            Strategy.COPY, RecoveryPolicy.RESUME, 15_000, new ChangeControls(false, 0, true)));
    hit.get();
    Parallel.forEach(protocol.getCoordinators(), node -> protocol.killNode(node.name()));
    String primary = protocol.waitForPrimary(SHARD_ID);
    Change change;
    try {
      protocol.killNode(primary);
      change = protocol.waitForOutcome(changeId, ChangeState.ABORTED);
    } finally {
      Parallel.forEach(protocol.getCoordinators(), node -> protocol.restartNode(node.name()));
      protocol.restartNode(primary);
    }
    assertThat(change.reason()).endsWith("had no reachable primary for 15000 ms");
    protocol.assertPromises(change);
  }

  /** Submits a change that adds a column. Unless {@code commits} is set, one shard votes no. */
  void submitChange(String changeId, boolean commits) throws InterruptedException {
    protocol.submitChange(
        changeId, commits ? "int DEFAULT 1" : "int CHECK (day <> 1)", RecoveryPolicy.RESUME);
  }

  Change runWithCrash(
      String victimRole,
      Breakpoint.Mode mode,
      Class<?> transition,
      UnaryOperator<String> selectVictim)
      throws Exception {
    String changeId =
        String.join("_", victimRole, mode.name(), transition.getSimpleName())
            .toLowerCase(Locale.ROOT);
    boolean commits = COMMIT_TRANSITIONS.contains(transition);
    protocol.waitForFullReplication();
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(changeId, transition.getSimpleName(), mode, SHARD_ID));
    submitChange(changeId, commits);
    String leaseHolder = hit.get();
    String victim = selectVictim.apply(leaseHolder);
    Change change;
    try {
      protocol.killNode(victim);
      long killedAtMillis = System.currentTimeMillis();
      protocol.releaseBreakpoints();
      change =
          protocol.waitForOutcome(changeId, commits ? ChangeState.COMMITTED : ChangeState.ABORTED);
      System.out.printf(
          "%s: %s %d ms after the kill%n",
          changeId, change.state(), System.currentTimeMillis() - killedAtMillis);
    } finally {
      protocol.restartNode(victim);
    }
    protocol.assertPromises(change);
    return change;
  }
}
