package dev.lockstep.acceptance.protocol;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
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
  /** What a change adds besides a column and a plain index. Both texts take the change id. */
  private enum Rule {
    NONE("", "pg_attribute WHERE attrelid = relid AND attname = '%s'"),
    CHECK(
        "ALTER TABLE events ADD CONSTRAINT %1$s_rule CHECK (id >= -1)",
        "pg_constraint WHERE conrelid = relid AND conname = '%s_rule' AND convalidated"),
    NOT_NULL(
        "ALTER TABLE events ALTER %1$s SET NOT NULL",
        "pg_attribute WHERE attrelid = relid AND attname = '%s' AND attnotnull"),
    EXPRESSION(
        "CREATE INDEX ON events ((id + %1$s))",
        "pg_index WHERE indrelid = relid AND indisvalid AND pg_get_expr(indexprs, indrelid) = '(id"
            + " + %s)'"),
    UNIQUE(
        "CREATE UNIQUE INDEX %1$s_rule ON events (id, day)",
        "pg_index WHERE indrelid = relid AND indisvalid AND indisunique AND NOT indisprimary");

    final String ddl;

    /** Selects a catalog row if the relation {@code relid} has the rule. */
    final String catalogRows;

    Rule(String ddl, String catalogRows) {
      this.ddl = ddl;
      this.catalogRows = catalogRows;
    }
  }

  private Rule rule = Rule.NONE;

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
        ("ALTER TABLE events ADD %1$s int DEFAULT 1; CREATE INDEX %1$s ON events (%2$s);"
                + rule.ddl)
            .formatted(
                changeId,
                (commits ? "id" : "note") + (changeId.startsWith("masked") ? ", " + changeId : "")),
        Strategy.IN_PLACE,
        RecoveryPolicy.RESUME);
  }

  /** The rule depends only on the case, so a failure is reproducible. */
  @Override
  Change runWithCrash(
      String victimRole,
      Breakpoint.Mode mode,
      Class<?> transition,
      UnaryOperator<String> selectVictim)
      throws Exception {
    int caseHash = (victimRole + mode + transition.getSimpleName()).hashCode();
    rule = Rule.values()[Math.floorMod(caseHash, Rule.values().length)];
    Change change = super.runWithCrash(victimRole, mode, transition, selectVictim);
    String changeId = change.changeId();
    boolean isCommitted = change.state() == ChangeState.COMMITTED;
    for (int shardId = 0; shardId < 3; shardId++) {
      assertThat(
              protocol.queryShard(
                  shardId,
                  "SELECT DISTINCT EXISTS (SELECT FROM %s)::text FROM pg_partition_tree('%s.events')"
                      .formatted(
                          rule.catalogRows.formatted(changeId),
                          Namespaces.getLive(change.tableId()))))
          .as("rule %s on shard %d", rule, shardId)
          .containsExactly(Boolean.toString(isCommitted));
    }
    if (rule == Rule.UNIQUE && isCommitted) {
      // A table with a second unique index cannot receive another one in place.
      protocol.submitDdl(
          changeId + "_drop",
          "DROP INDEX " + changeId + "_rule",
          Strategy.IN_PLACE,
          RecoveryPolicy.RESUME);
      protocol.waitForOutcome(changeId + "_drop", ChangeState.COMMITTED);
    }
    return change;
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

  @Test
  void resultThatWouldStreamInTheVoteIsReadAfterTheSwap() throws Exception {
    runUntilDecision("streamed");
    String query =
        "SELECT to_jsonb(e) ->> 'streamed', repeat('x', 100) FROM events e, generate_series(1,"
            + " 5000) WHERE id = -1 AND ";
    List<FutureTask<List<String>>> reads = new ArrayList<>();
    for (String days : List.of("day = 1", "day >= 0")) {
      for (int fetchSize : List.of(0, 10)) {
        reads.add(new FutureTask<>(() -> readFirstColumn(query + days, fetchSize)));
      }
    }
    reads.forEach(Thread.ofVirtual()::start);

    assertThat(readFirstColumn(query + "day = 1 LIMIT 1", 10)).containsExactly((String) null);
    ProtocolCluster.awaitCondition()
        .during(Duration.ofSeconds(1))
        .until(() -> reads.stream().noneMatch(FutureTask::isDone));
    commitChange("streamed");

    for (FutureTask<List<String>> read : reads) {
      assertThat(read.get()).hasSize(5_000).containsOnly("1");
    }
  }

  private static List<String> readFirstColumn(String sql, int fetchSize) throws SQLException {
    try (Connection connection = protocol.getCluster().connectToGateway();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(fetchSize == 0);
      statement.setFetchSize(fetchSize);
      ResultSet rows = statement.executeQuery(sql);
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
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
