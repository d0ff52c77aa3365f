package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.acceptance.adoption.PlainServer;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Step;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** The change commits if the stale snapshot ends, and aborts if the drain's timeout expires. */
  @ParameterizedTest
  @CsvSource({
    "SHARD, COMMITTED",
    "SHARD, ABORTED",
    "COORDINATOR, COMMITTED",
    "COORDINATOR, ABORTED"
  })
  void waitingDrainSurvivesACrash(NodeRole victimRole, ChangeState expectedState) throws Exception {
    String changeId = ("waiting_" + victimRole + "_" + expectedState).toLowerCase(Locale.ROOT);
    try (Connection reader = servers.get(SHARD_ID).connectAsAdmin()) {
      // The agent cannot terminate a superuser's session.
      Jdbc.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM events");
      int readerPid = Jdbc.queryOne(reader, "SELECT pg_backend_pid()", row -> row.getInt(1));
      protocol.submitChange(changeId, "int DEFAULT 1", RecoveryPolicy.RESUME);
      String startTable = waitForDrainStartTable();
      List<String> startTime = protocol.queryShard(SHARD_ID, "TABLE " + startTable);

      String victim =
          victimRole == NodeRole.SHARD ? protocol.waitForPrimary(SHARD_ID) : waitForLeaseHolder();
      protocol.killNode(victim);
      protocol.restartNode(victim);
      protocol
          .setBreakpoint(
              protocol.getCoordinators(),
              new Breakpoint(changeId, "Drain", Breakpoint.Mode.BEFORE, SHARD_ID))
          .get();
      protocol.releaseBreakpoints();
      ProtocolCluster.awaitCondition()
          .untilAsserted(
              () ->
                  assertThat(protocol.getCluster().runCli("status", changeId).stdout())
                      .contains("RUNNING", "snapshots that predate the copy"));

      assertThat(protocol.queryShard(SHARD_ID, "TABLE " + startTable)).isEqualTo(startTime);
      assertThat(readAppliedSteps(changeId)).doesNotContain("Prepare");
      if (expectedState == ChangeState.COMMITTED) {
        Jdbc.execute(reader, "COMMIT");
        assertCommitWithAllRows(changeId);
      } else {
        servers
            .get(SHARD_ID)
            .executeAsAdmin(
                "UPDATE " + startTable + " SET start_time = start_time - interval '1 hour'");
        Change change = protocol.waitForOutcome(changeId, expectedState);
        assertThat(change.decision().reason())
            .contains(
                "did not end within 60 minutes", "pid " + readerPid + " (user lockstep_admin");
        Jdbc.execute(reader, "COMMIT");
        protocol.assertPromises(change);
      }
    }
  }

  private static String waitForDrainStartTable() {
    String query = "SELECT oid::regclass FROM pg_class WHERE relname = 'drain_start'";
    return ProtocolCluster.awaitCondition()
        .until(() -> protocol.queryShard(SHARD_ID, query), names -> !names.isEmpty())
        .getFirst();
  }

  private static String waitForLeaseHolder() {
    return ProtocolCluster.awaitCondition()
        .until(() -> protocol.getCluster().findLeader(NodeRole.COORDINATOR), Optional::isPresent)
        .orElseThrow();
  }

  private static List<String> readAppliedSteps(String changeId) {
    return protocol.queryShard(
        SHARD_ID,
        "SELECT step FROM lockstep.step_audit WHERE applied AND change_id = '%s'"
            .formatted(changeId));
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
    List<String> appliedSteps = readAppliedSteps(changeId);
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
