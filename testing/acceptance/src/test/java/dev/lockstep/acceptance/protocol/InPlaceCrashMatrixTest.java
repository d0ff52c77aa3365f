package dev.lockstep.acceptance.protocol;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The crash matrix for the in-place strategy, and what clients see between its vote and its swap.
 */
class InPlaceCrashMatrixTest extends CrashMatrixTest {
  @BeforeAll
  static void insertValueThatExceedsTheIndexEntryLimit() throws Exception {
    try (Connection connection = protocol.getCluster().connectToGateway()) {
      Jdbc.execute(connection, "ALTER TABLE events ADD note text");
      Jdbc.update(
          connection,
          "INSERT INTO events VALUES (1, -1, ?)",
          new Random(1).longs(1_000).mapToObj(Long::toHexString).collect(joining()));
    }
  }

  @Override
  void submitChange(String changeId, boolean commits) throws InterruptedException {
    protocol.submitDdl(
        changeId,
        "ALTER TABLE events ADD %1$s int DEFAULT 1; CREATE INDEX %1$s ON events (%2$s)"
            .formatted(
                changeId,
                (commits ? "id" : "note") + (changeId.startsWith("masked") ? ", " + changeId : "")),
        Strategy.IN_PLACE,
        RecoveryPolicy.RESUME);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Step.Begin.class,
        Step.Prepare.class,
        CoordinatorCommand.DecideCommit.class,
        CoordinatorCommand.DecideAbort.class
      })
  void indexOnAHiddenColumnSurvivesTheLossOfAShardPrimary(Class<?> transition) throws Exception {
    runWithCrash("masked", Breakpoint.Mode.AFTER, transition, _ -> protocol.waitForPrimary(0));
  }

  @Test
  void catalogHidesTheIndexesUntilTheCommit() throws Exception {
    String query = "SELECT count(*) FROM pg_indexes WHERE tablename LIKE 'events%'";
    long indexCount = queryGateway(query);
    runUntilDecision("hidden");
    assertThat(queryGateway(query)).isEqualTo(indexCount);
    commitChange("hidden");
    assertThat(queryGateway(query))
        .isEqualTo(indexCount + 1 + protocol.getTable().partitions().size());
  }

  @Test
  void gatewayRestartsAQueryThatTheSwapTerminates() throws Exception {
    runUntilDecision("restarted");
    List<FutureTask<Long>> queries =
        Stream.of("day = 1", "day >= 0")
            .map(
                days ->
                    new FutureTask<>(
                        () ->
                            queryGateway(
                                "SELECT sum((to_jsonb(e) ->> 'restarted')::int +"
                                    + " length(pg_sleep(10)::text)) FROM events e WHERE id = -1 AND"
                                    + " "
                                    + days)))
            .toList();
    queries.forEach(Thread.ofVirtual()::start);
    ProtocolCluster.awaitCondition()
        .until(
            () ->
                IntStream.range(0, 3)
                        .map(
                            shardId ->
                                protocol
                                    .queryShard(
                                        shardId,
                                        "SELECT pid FROM pg_stat_activity WHERE wait_event ="
                                            + " 'PgSleep'")
                                    .size())
                        .sum()
                    == queries.size());
    commitChange("restarted");
    for (FutureTask<Long> query : queries) {
      assertThat(query.get()).as("the value of the new column").isEqualTo(1);
    }
  }

  private void runUntilDecision(String changeId) throws Exception {
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(
                changeId,
                CoordinatorCommand.DecideCommit.class.getSimpleName(),
                Breakpoint.Mode.BEFORE,
                0));
    submitChange(changeId, true);
    hit.get();
  }

  private static void commitChange(String changeId) {
    protocol.releaseBreakpoints();
    protocol.assertPromises(protocol.waitForOutcome(changeId, ChangeState.COMMITTED));
  }

  private static long queryGateway(String sql) throws SQLException {
    try (Connection connection = protocol.getCluster().connectToGateway()) {
      return Jdbc.queryOne(connection, sql, row -> row.getLong(1));
    }
  }
}
