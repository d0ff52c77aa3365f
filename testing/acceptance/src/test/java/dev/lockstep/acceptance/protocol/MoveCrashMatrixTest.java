package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Kills a process around each transition of a change that moves partitions, under writes. */
@Tag("slow")
class MoveCrashMatrixTest {
  static final List<Class<?>> TRANSITIONS =
      List.of(Step.Begin.class, CoordinatorCommand.OpenVote.class, Step.HandOff.class);

  enum Victim {
    COORDINATOR,
    METADATA,
    SOURCE,
    TARGET
  }

  @AutoClose static ProtocolCluster protocol;

  @BeforeAll
  static void startCluster() throws Exception {
    protocol = new ProtocolCluster(3, 6);
  }

  static Stream<Arguments> listCrashPoints() {
    return Stream.of(Victim.values())
        .flatMap(
            victim ->
                Stream.concat(
                    TRANSITIONS.stream()
                        .map(transition -> Arguments.of(victim, Breakpoint.Mode.AFTER, transition)),
                    Stream.of(Arguments.of(victim, Breakpoint.Mode.BEFORE, Step.HandOff.class))));
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void moveCommitsWhileAProcessIsDead(Victim victim, Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    String changeId =
        String.join("_", victim.name(), mode.name(), transition.getSimpleName())
            .toLowerCase(Locale.ROOT);
    CompletableFuture<String> hit = setBreakpoint(changeId, mode, transition);
    Move move = submitChange(changeId);
    String leaseHolder = hit.get();
    String nodeName =
        switch (victim) {
          case COORDINATOR -> leaseHolder;
          case METADATA -> protocol.waitForMetadataLeader();
          case SOURCE -> protocol.waitForPrimary(move.getSourceShardId());
          case TARGET -> protocol.waitForPrimary(move.targetShardId());
        };
    try {
      protocol.killNode(nodeName);
      protocol.releaseBreakpoints();
      protocol.waitForOutcome(changeId, ChangeState.COMMITTED);
    } finally {
      protocol.restartNode(nodeName);
    }
    assertMoved(changeId, move);
  }

  @Test
  void recoveryOfTheMetadataKeepsTheOwnersOfCommittedAndUndecidedMoves() throws Exception {
    assertMoved("recovered", submitChange("recovered"));
    Table expectedTable = protocol.getTable();
    CompletableFuture<String> hit =
        setBreakpoint("undecided", Breakpoint.Mode.BEFORE, Step.HandOff.class);
    submitChange("undecided");
    hit.get();

    MetadataRecoveryTest.replaceMetadataDisks(protocol.getCluster(), 5);
    MetadataRecoveryTest.recoverMetadata(protocol.getCluster(), "--abort", "undecided");
    protocol.releaseBreakpoints();

    assertThat(protocol.getTable()).isEqualTo(expectedTable);
    protocol.assertPromises(protocol.waitForOutcome("undecided", ChangeState.ABORTED));
  }

  private static CompletableFuture<String> setBreakpoint(
      String changeId, Breakpoint.Mode mode, Class<?> transition) {
    protocol.waitForFullReplication();
    return protocol.setBreakpoint(
        protocol.getCoordinators(),
        new Breakpoint(changeId, transition.getSimpleName(), mode, Breakpoint.ANY_SHARD));
  }

  private static Move submitChange(String changeId) throws InterruptedException {
    return protocol
        .submitDdl(
            changeId,
            "ALTER TABLE events ADD " + changeId + " int DEFAULT 1",
            ChangeOptions.ofStrategy(Strategy.COPY, 0),
            Relocation.ALWAYS)
        .plan()
        .moves()
        .getFirst();
  }

  private static void assertMoved(String changeId, Move move) {
    protocol.assertPromises(protocol.waitForOutcome(changeId, ChangeState.COMMITTED));
    assertThat(protocol.getTable().partitions()).contains(move.getMovedPartition());
  }
}
