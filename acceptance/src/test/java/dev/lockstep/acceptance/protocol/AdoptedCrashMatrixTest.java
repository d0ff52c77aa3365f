package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.acceptance.adoption.PlainServer;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The crash matrix for the transitions that occur only in a copy-and-swap of an adopted table. */
@Tag("slow")
class AdoptedCrashMatrixTest {
  static final List<Class<?>> TRANSITIONS = List.of(Step.Drain.class);
  private static final int SHARD_COUNT = 2;
  private static final int SHARD_ID = 0;

  private static final List<PlainServer> servers = new ArrayList<>();
  private static ProtocolCluster protocol;

  private record BreakpointHit(String changeId, String leaseHolder) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      servers.add(new PlainServer(shardId, "public"));
    }
    protocol = new ProtocolCluster(servers, directory.resolve("shards.txt"));
  }

  @AfterEach
  void releaseBreakpoints() {
    protocol.releaseBreakpoints();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (protocol != null) {
      protocol.close();
    }
    for (PlainServer server : servers) {
      server.close();
    }
  }

  static Stream<Arguments> listCrashPoints() {
    return CrashMatrixTest.buildCrashPoints(TRANSITIONS.stream());
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void changeSurvivesTheLossOfTheCoordinator(Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    BreakpointHit hit = runUntilBreakpoint("coordinator", mode, transition);
    assertCommitWithoutNode(hit.changeId(), hit.leaseHolder());
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void changeSurvivesTheLossOfTheMetadataLeader(Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    BreakpointHit hit = runUntilBreakpoint("metadata", mode, transition);
    assertCommitWithoutNode(hit.changeId(), protocol.waitForMetadataLeader());
  }

  /** Each shard has one agent, so the change can commit only after that agent has restarted. */
  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void changeSurvivesTheCrashOfAShardAgent(Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    BreakpointHit hit = runUntilBreakpoint("shard", mode, transition);
    String agentName = protocol.waitForPrimary(SHARD_ID);
    protocol.killNode(agentName);
    protocol.releaseBreakpoints();
    protocol.restartNode(agentName);
    assertCommitWithAllRows(hit.changeId());
  }

  private static BreakpointHit runUntilBreakpoint(
      String victimRole, Breakpoint.Mode mode, Class<?> transition) throws Exception {
    String stepName = transition.getSimpleName();
    String changeId = String.join("_", victimRole, mode.name(), stepName).toLowerCase(Locale.ROOT);
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(), new Breakpoint(changeId, stepName, mode, SHARD_ID));
    protocol.submitChange(changeId, "int DEFAULT 1", RecoveryPolicy.RESUME);
    String leaseHolder = hit.get();
    List<String> appliedSteps =
        protocol.queryShard(
            SHARD_ID,
            "SELECT step FROM lockstep.step_audit WHERE applied AND change_id = '%s'"
                .formatted(changeId));
    assertThat(appliedSteps.contains(stepName))
        .as("%s is among the applied steps %s at the breakpoint", stepName, appliedSteps)
        .isEqualTo(mode == Breakpoint.Mode.AFTER);
    return new BreakpointHit(changeId, leaseHolder);
  }

  private static void assertCommitWithoutNode(String changeId, String nodeName) throws Exception {
    try {
      protocol.killNode(nodeName);
      protocol.releaseBreakpoints();
      assertCommitWithAllRows(changeId);
    } finally {
      protocol.restartNode(nodeName);
    }
  }

  private static void assertCommitWithAllRows(String changeId) {
    protocol.assertPromises(protocol.waitForOutcome(changeId, ChangeState.COMMITTED));
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      assertThat(
              protocol.queryShard(
                  shardId,
                  "SELECT count(*) FROM public.events WHERE note = 'loaded' AND %s = 1"
                      .formatted(changeId)))
          .as("count of the preloaded rows on shard %d", shardId)
          .containsExactly("4000");
    }
  }
}
