package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.table.TableDdl;
import java.sql.Connection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retained rows follow every later write, on the same shard and after a move. */
class RetentionReplayTest {
  @RegisterExtension static final TemporaryPostgres FIRST = new TemporaryPostgres();
  @RegisterExtension static final TemporaryPostgres SECOND = new TemporaryPostgres();

  private static final String COLUMNS =
      "day int, id int, price numeric(6, 2), note text DEFAULT 'none', n int CHECK (n >= 0), code"
          + " int, PRIMARY KEY (day, id), UNIQUE (day, code)";

  private static final String DDL =
      """
      ALTER TABLE t ALTER price TYPE integer, ALTER id TYPE bigint, DROP note, ADD extra int DEFAULT 7,
        DROP CONSTRAINT t_n_check, DROP CONSTRAINT t_day_code_key
      """;

  private static RetentionFixture createFixture(boolean moves, int rowCount) throws Exception {
    RetentionFixture fixture =
        new RetentionFixture(
            moves ? List.of(FIRST, SECOND) : List.of(FIRST),
            COLUMNS,
            """
            INSERT INTO t SELECT 0, i, i %% 100 + 0.25, 'note ' || i, 0, i FROM generate_series(1, %d) i;
            INSERT INTO t VALUES (1, 1, 1.75, 'other', 0, 1)
            """
                .formatted(rowCount));
    fixture.commitChange(DDL);
    return fixture;
  }

  private static List<InvalidRow> waitForRejectedRows(RetentionFixture fixture, int rowCount) {
    ChangeExecution change = fixture.getChange(0);
    return await()
        .atMost(TableFixture.TIMEOUT)
        .until(() -> change.getProgress().listInvalidRows(), rows -> rows.size() == rowCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresExactlyTheValuesThatWereNotWritten(boolean moves) throws Exception {
    try (RetentionFixture fixture = createFixture(moves, 10)) {
      fixture.executeWrite(
          """
          UPDATE t SET n = 5 WHERE day = 0 AND id = 1;
          UPDATE t SET price = 50 WHERE id = 2;
          UPDATE t SET price = 3 WHERE id = 3;
          UPDATE t SET id = 104 WHERE id = 4;
          DELETE FROM t WHERE id IN (5, 6);
          INSERT INTO t (day, id, price) VALUES (0, 5, 5), (0, 4, 44)
          """);
      fixture.prepareRevert();
      fixture.executeWrite("UPDATE t SET n = 9 WHERE id IN (3, 4, 104)");
      fixture.handOffAllShards();
      fixture.finishRevertAndCompare();

      assertThat(
              fixture.queryValues(
                  0,
                  "SELECT concat_ws(' ', id, price, note, n) FROM p0 WHERE id NOT BETWEEN 8 AND 10"
                      + " ORDER BY id"))
          .containsExactly(
              "1 1.25 note 1 5",
              "2 50.00 note 2 0",
              "3 3.00 note 3 9",
              "4 44.00 none 9",
              "5 5.00 none",
              "7 7.25 note 7 0",
              "104 4.25 note 4 9");
    }
  }

  /** The statements exceed one batch, so each row has a later key when its first entry is read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsKeyUpdatesAcrossBatches(boolean moves) throws Exception {
    try (RetentionFixture fixture = createFixture(moves, 6_000)) {
      fixture.executeWrite(
          """
          UPDATE t SET price = 77 WHERE id % 2 = 0;
          UPDATE t SET id = -id WHERE day = 0;
          INSERT INTO t (day, id, price) SELECT 0, i, 1 FROM generate_series(1, 3000) i;
          UPDATE t SET id = 10000 - id, code = -code WHERE id < 0;
          UPDATE t SET code = 6001 + code WHERE code < 0
          """);
      fixture.revertAndCompare();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesRejectedRowsUntilTheyAreCorrected(boolean moves) throws Exception {
    try (RetentionFixture fixture = createFixture(moves, 10)) {
      int ownerId = fixture.getOwnerOfFirstPartition();
      fixture.startReplay();
      fixture.execute(
          ownerId,
          """
          UPDATE t SET n = -1 WHERE id = 2;
          UPDATE t SET price = 100000 WHERE id = 3;
          UPDATE t SET code = 5 WHERE id = 4;
          UPDATE t SET id = 5000000000 WHERE id = 6
          """);

      assertThat(waitForRejectedRows(fixture, 4))
          .extracting(row -> row.partition() + " " + row.key() + " " + row.sqlState())
          .containsExactlyInAnyOrder(
              "p0 (day, id)=(0, 2) 23514",
              "p0 (day, id)=(0, 3) 22003",
              "p0 (day, id)=(0, 4) 23505",
              "p0 (day, id)=(0, 5000000000) 22003");
      assertThat(fixture.getChange(0).getProgress().ready()).isFalse();
      assertThat(fixture.getChange(0).getProgress().failure()).isNull();
      assertThatThrownBy(() -> fixture.getChange(0).prepare(NO_HOOK))
          .hasMessageContaining("the old schema rejects a row");

      fixture.reopenReverseChange();
      fixture.executeWrite(
          """
          UPDATE t SET n = 1 WHERE id = 2; UPDATE t SET price = 30 WHERE id = 3;
          DELETE FROM t WHERE id = 5; UPDATE t SET id = 60 WHERE id = 5000000000
          """,
          """
          UPDATE t SET n = 1 WHERE id = 2; UPDATE t SET price = 30 WHERE id = 3;
          DELETE FROM t WHERE id = 5; UPDATE t SET code = 5 WHERE id = 4; UPDATE t SET id = 60 WHERE id = 6
          """);
      fixture.revertAndCompare();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsARejectedRowAfterTheVoteAndFailsTheHandoff(boolean moves) throws Exception {
    try (RetentionFixture fixture = createFixture(moves, 10)) {
      int ownerId = fixture.getOwnerOfFirstPartition();
      fixture.prepareRevert();
      fixture.execute(ownerId, "UPDATE t SET n = -1 WHERE id = 2");

      assertThatThrownBy(fixture::handOffAllShards).hasMessageContaining("(day, id)=(0, 2)");
      assertThatThrownBy(() -> fixture.execute(ownerId, "DELETE FROM t"))
          .hasFieldOrPropertyWithValue("SQLState", "55006");

      for (int shardId = 0; shardId <= ownerId; shardId++) {
        fixture.getChange(shardId).withdrawVote(NO_HOOK);
      }
      fixture.executeWrite("UPDATE t SET n = 2 WHERE id = 2");
      fixture.revertAndCompare();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsTheControlTableAfterRandomWritesAndCrashes(boolean moves) throws Exception {
    Random random = new Random(40);
    try (RetentionFixture fixture = createFixture(moves, 300)) {
      for (int phase = 0; phase < 4; phase++) {
        fixture.startReplay();
        for (int index = 0; index < 40; index++) {
          fixture.executeWrite(
              Stream.generate(() -> createRandomWrite(random)).limit(8).collect(joining(";")));
        }
        fixture.crashServer(moves ? phase % 2 : 0);
        if (phase > 1) {
          fixture.reopenReverseChange();
        }
      }
      fixture.prepareRevert();
      fixture.handOffAllShards();
      // This step stands for the record of the handoff, which flushes the last round.
      fixture.getChange(0).prepare(NO_HOOK);
      fixture.crashServer(0);
      fixture.reopenReverseChange();
      fixture.finishRevertAndCompare();
    }
  }

  private static String createRandomWrite(Random random) {
    int id = random.nextInt(400);
    int other = random.nextInt(400);
    String row = " WHERE day = 0 AND id = " + id;
    return switch (random.nextInt(7)) {
      case 0 -> "DELETE FROM t" + row;
      case 1 -> "UPDATE t SET n = n + 1 WHERE day = 0 AND id % 50 = " + id % 50;
      case 2 -> "UPDATE t SET price = " + (random.nextBoolean() ? id : other) % 100 + row;
      case 3 ->
          "INSERT INTO t (day, id, price, n) VALUES (0, %d, %d, 0) ON CONFLICT (day, id) DO UPDATE SET n = 3"
              .formatted(id, other);
      case 4 ->
          "UPDATE t SET code = NULL WHERE day = 0 AND code = %1$d; UPDATE t SET code = %1$d%2$s"
              .formatted(other, row);
      default ->
          "UPDATE t SET id = %1$d%2$s AND NOT EXISTS (SELECT FROM p0 WHERE id = %1$d)"
              .formatted(other, row);
    };
  }

  @Test
  void keepsRemoteEntriesUntilTheirRowsHaveReplicated() throws Exception {
    try (RetentionFixture fixture = createFixture(true, 10)) {
      AtomicInteger refusalCount = new AtomicInteger();
      fixture.setReplicationConfirmation(() -> refusalCount.incrementAndGet() < 0);
      fixture.executeWrite("UPDATE t SET id = 102 WHERE id = 2");
      fixture.startReplay();

      TableFixture.waitUntil(() -> refusalCount.get() > 1);
      String queryEntries = "SELECT kind FROM " + fixture.getWorkNamespace() + ".log";
      assertThat(fixture.queryValues(1, queryEntries)).containsExactly("o", "n");

      fixture.reopenReverseChange();
      fixture.setReplicationConfirmation(() -> true);
      fixture.revertAndCompare();
      assertThat(
              fixture.queryValues(
                  0,
                  "SELECT partition_id % 10 FROM lockstep.managed_partition WHERE table_id = "
                      + fixture.getTable().getTableId()))
          .containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsPartitionsThatAreDroppedAndCreatedAgain(boolean moves) throws Exception {
    try (RetentionFixture fixture = createFixture(moves, 10)) {
      int ownerId = fixture.getOwnerOfFirstPartition();
      TableFixture table = fixture.getTable();
      fixture.startReplay();
      fixture.execute(ownerId, "UPDATE t SET n = -1 WHERE id = 2");
      waitForRejectedRows(fixture, 1);

      fixture.cancelReverseMoves();
      fixture
          .getChange(ownerId)
          .dropPartition(
              "p0",
              connection ->
                  Jdbc.execute(connection, "DROP TABLE " + table.getLiveNamespace() + ".p0"));
      Partition successor = new Partition(0, "p0", 0, 1, 0);
      TableDdl liveDdl = new TableDdl(table.getLiveNamespace(), "t");
      fixture
          .getChange(0)
          .addPartition(
              "p0", connection -> liveDdl.createPartition(connection, successor, KeyType.INTEGER));
      try (Connection connection = fixture.openConnection(0)) {
        table.executeIn(table.getControlNamespace(), "DROP TABLE p0");
        Jdbc.runInTransaction(
            connection,
            _ ->
                new TableDdl(table.getControlNamespace(), "t")
                    .createPartition(connection, successor, KeyType.INTEGER));
      }
      table.executeOnBoth("INSERT INTO t (day, id, price) VALUES (0, 2, 8)");

      assertThatThrownBy(() -> fixture.execute(0, "TRUNCATE p0"))
          .hasFieldOrPropertyWithValue("SQLState", "55006");
      fixture.revertAndCompare();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesEverythingWhenTheReverseChangeAborts(boolean moves) throws Exception {
    try (RetentionFixture fixture = createFixture(moves, 10)) {
      fixture.startReplay();
      TableFixture.waitUntil(() -> fixture.getChange(0).getRetainedBytes() > 0);
      fixture.abortAndCleanUp();

      int ownerId = fixture.getOwnerOfFirstPartition();
      assertThat(
              fixture.queryValues(
                  ownerId, "UPDATE t SET n = -1 WHERE id = 2 RETURNING price + extra"))
          .containsExactly("9");
    }
  }
}
