package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Step;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills the lease holder, the metadata leader and a primary together, after each transition of a
 * retained change of two tables with moves, of its revert, and of a repack. Because of its duration
 * it runs only if {@code -Dtest} names it.
 */
@Tag("slow")
class RevertAndRepackCrashMatrix {
  private static final int SHARD_COUNT = 3;
  private static final int PARTITION_COUNT = 6;
  private static final String QUERY_OLD_ROWS =
      """
      SELECT concat_ws(' ', id, amount, note) FROM events WHERE id < 0
      UNION ALL SELECT concat_ws(' ', id, amount, note) FROM ledger ORDER BY 1
      """;
  private static final String QUERY_TYPES =
      "SELECT pg_typeof(amount)::text FROM events UNION SELECT pg_typeof(amount)::text FROM ledger";

  @AutoClose static ProtocolCluster protocol;
  private static List<String> expectedOldRows;
  private static int crashCount;

  @BeforeAll
  static void startCluster() throws Exception {
    protocol = new ProtocolCluster(SHARD_COUNT, PARTITION_COUNT);
    try (Connection connection = protocol.getCluster().connectToGateway()) {
      Jdbc.execute(connection, "ALTER TABLE events ADD note text, ADD amount numeric");
      Jdbc.execute(
          connection,
          "CREATE TABLE ledger (day int, id bigint, note text, amount numeric, PRIMARY KEY (day,"
              + " id)) PARTITION BY RANGE (day)");
      for (int day = 0; day < PARTITION_COUNT; day++) {
        Jdbc.execute(
            connection,
            "CREATE TABLE ledger_%1$d PARTITION OF ledger FOR VALUES FROM (%1$d) TO (%2$d)"
                .formatted(day, day + 1));
      }
      for (String table : List.of("events", "ledger")) {
        Jdbc.execute(
            connection,
            "INSERT INTO %s SELECT i %% %d, -i, md5(i::text), i + 0.25 FROM generate_series(1, 600) i"
                .formatted(table, PARTITION_COUNT));
      }
    }
    expectedOldRows = queryGateway(QUERY_OLD_ROWS);
    assertThat(expectedOldRows).hasSize(1_200);
  }

  static Stream<Arguments> listTransitions(Class<?>... earlierTransitions) {
    return Stream.concat(
            Stream.of(earlierTransitions),
            Stream.of(
                CoordinatorCommand.OpenVote.class,
                Step.Prepare.class,
                CoordinatorCommand.DecideCommit.class,
                Step.Commit.class))
        .map(Arguments::of);
  }

  static Stream<Arguments> listChangeTransitions() {
    return listTransitions(
        CoordinatorCommand.RecordIntents.class, Step.Begin.class, Step.HandOff.class);
  }

  static Stream<Arguments> listRevertTransitions() {
    return listTransitions(Step.HandOff.class);
  }

  static Stream<Arguments> listRepackTransitions() {
    return listTransitions(CoordinatorCommand.RecordIntents.class, Step.Begin.class);
  }

  @ParameterizedTest
  @MethodSource("listChangeTransitions")
  void revertsAChangeThatCrashed(Class<?> transition) throws Exception {
    String changeId = formatChangeId("change", transition);
    runWithCrash(changeId, transition, buildAlterCommand(changeId));
    assertThat(queryGateway(QUERY_TYPES)).containsExactly("integer");
    runCli("revert", changeId);
    assertOldRows(protocol.waitForOutcome(Retention.getReverseId(changeId), ChangeState.COMMITTED));
  }

  @ParameterizedTest
  @MethodSource("listRevertTransitions")
  void revertSurvivesACrash(Class<?> transition) throws Exception {
    String changeId = formatChangeId("revert", transition);
    runCli(buildAlterCommand(changeId));
    protocol.waitForOutcome(changeId, ChangeState.COMMITTED);
    assertOldRows(
        runWithCrash(Retention.getReverseId(changeId), transition, "revert", changeId, "--detach"));
  }

  @ParameterizedTest
  @MethodSource("listRepackTransitions")
  void repackSurvivesACrash(Class<?> transition) throws Exception {
    String changeId = formatChangeId("repack", transition);
    assertOldRows(
        runWithCrash(changeId, transition, "repack", "events", "--id=" + changeId, "--detach"));
  }

  private static String formatChangeId(String operation, Class<?> transition) {
    return operation + "_" + transition.getSimpleName().toLowerCase(Locale.ROOT);
  }

  private static String[] buildAlterCommand(String changeId) {
    return new String[] {
      "alter",
      "--id=" + changeId,
      "--retain=1h",
      "--relocate=always",
      "--detach",
      "-c",
      "ALTER TABLE events ALTER amount TYPE int, DROP note; ALTER TABLE ledger ALTER amount TYPE"
          + " int"
    };
  }

  /** Returns the change, which must commit while the three nodes are dead. */
  private static Change runWithCrash(String changeId, Class<?> transition, String... arguments)
      throws Exception {
    protocol.waitForFullReplication();
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(
                changeId, transition.getSimpleName(), Breakpoint.Mode.AFTER, Breakpoint.ANY_SHARD));
    runCli(arguments);
    List<String> victims =
        List.of(
            hit.get(ProtocolCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS),
            protocol.waitForMetadataLeader(),
            protocol.waitForPrimary(crashCount++ % SHARD_COUNT));
    try {
      Parallel.forEach(victims, protocol::killNode);
      protocol.releaseBreakpoints();
      return protocol.waitForOutcome(changeId, ChangeState.COMMITTED);
    } finally {
      Parallel.forEach(victims, protocol::restartNode);
    }
  }

  private static void assertOldRows(Change change) {
    protocol.assertPromises(change);
    assertThat(queryGateway(QUERY_TYPES)).containsExactly("numeric");
    assertThat(queryGateway(QUERY_OLD_ROWS)).isEqualTo(expectedOldRows);
    ProtocolCluster.awaitCondition().untilAsserted(() -> runCli("verify"));
  }

  /** Repeats the query only after an error. */
  private static List<String> queryGateway(String sql) {
    return ProtocolCluster.awaitCondition()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(
            () -> {
              try (Connection connection = protocol.getCluster().connectToGateway()) {
                return Jdbc.queryList(connection, sql, row -> row.getString(1));
              }
            },
            _ -> true);
  }

  private static void runCli(String... arguments) throws Exception {
    CommandOutput output = protocol.getCluster().runCli(arguments);
    assertThat(output.exitCode()).as("%s", output).isZero();
  }
}
