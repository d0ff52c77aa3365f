package dev.lockstep.shard.data;

import static dev.lockstep.shard.data.DataPathFixture.startTask;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lockstep.core.failover.WriteOutcome;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.shard.transaction.ReceiptStore;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.SessionLinkBudget;
import dev.lockstep.wire.link.ShardLink;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway loses its link during a commit, and asks for the outcome on another. */
@Timeout(180)
class ReceiptTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private static final String INCREMENT =
      "UPDATE items SET value = value + 7 WHERE id = 1 RETURNING value";
  private static final String QUERY_VALUE = "SELECT value FROM live.items WHERE id = 1";
  private static final String WAITING_COMMITS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  private ShardLink lostLink;

  @BeforeEach
  void openLink() throws SQLException {
    SHARD.executeAsAdmin("UPDATE lockstep_transaction.receipt_horizon_v1 SET sent_at = 0");
    lostLink = SHARD.createLink(new SessionLinkBudget(100 << 20));
  }

  @AfterEach
  void restoreShard() throws SQLException {
    lostLink.close();

    SHARD.setReplicating(true);
  }

  @Test
  void returnsTheRowsAndTheCountOfACommittedWrite() throws Exception {
    ReceiptKey key = loseLinkDuringCommit(true);
    // The commit is neither visible nor rolled back.
    assertThatThrownBy(() -> SHARD.link.readReceipt(key)).hasMessageContaining("has not ended");
    SHARD.setReplicating(true);
    SHARD.awaitValue(QUERY_VALUE, 7);
    SHARD.restartService();

    List<Message> reply = SHARD.link.readReceipt(key).decodeReply();
    assertThat(DataRows.decodeText(reply.get(1), 0)).isEqualTo("7");
    assertThat(reply.getLast().openPayload().readString()).isEqualTo("UPDATE 1");
    assertThat(readOutcome(new ReceiptKey(key.timestamp(), key.senderId(), key.requestId() + 1)))
        .isEqualTo(WriteOutcome.NOT_COMMITTED);
  }

  @Test
  void waitsForTheRunningCommitOfASession() throws Exception {
    ReceiptKey key = loseLinkDuringCommit(false);
    assertThatThrownBy(() -> SHARD.link.readReceipt(key)).hasMessageContaining("lock timeout");
    SHARD.setReplicating(true);
    SHARD.awaitValue(QUERY_VALUE, 7);
    assertThat(readOutcome(key)).isEqualTo(WriteOutcome.COMMITTED);

    SHARD.replicating = false;
    assertThatThrownBy(() -> SHARD.link.readReceipt(key)).hasMessageContaining("replication");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neverCommitsARequestAfterReportingThatItHasNot(boolean batched) throws Exception {
    var barrier = SHARD.getService().getResources().getAdmission().getCommitBarrier();
    assertThat(barrier.pauseCommits("pause", Duration.ofMinutes(2))).isTrue();
    Future<LinkException> failure = startIncrement(batched);
    // The statement has run. A session then runs its deferred checks, directly before the commit.
    SHARD.awaitValue(
        "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event ="
            + " 'ClientRead' AND query ~ "
            + (batched ? "'UPDATE items'" : "'SET CONSTRAINTS'"),
        1);
    lostLink.close();
    ReceiptKey key = failure.get().getReceiptKey();
    assertThat(readOutcome(key)).isEqualTo(WriteOutcome.NOT_COMMITTED);

    SHARD.getService().getResources().getAdmission().resumeCommits("pause");
    try (Connection connection = SHARD.openAdminConnection()) {
      // The row lock waits for the end of the abandoned transaction.
      assertThat(
              Jdbc.<Long>queryOne(connection, QUERY_VALUE + " FOR UPDATE", row -> row.getLong(1)))
          .isZero();
    }
    assertThat(readOutcome(key)).isEqualTo(WriteOutcome.NOT_COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void doesNotTakeADeletedReceiptForARollback(boolean batched) throws Exception {
    ReceiptKey key = loseLinkDuringCommit(batched);
    SHARD.setReplicating(true);
    SHARD.awaitValue(QUERY_VALUE, 7);
    ReceiptStore receipts = SHARD.getService().getResources().getReceipts();
    assertThat(receipts.deleteReceipts(Instant.ofEpochSecond(key.timestamp()))).isTrue();
    assertThat(readOutcome(key)).isEqualTo(WriteOutcome.COMMITTED);

    assertThat(receipts.deleteReceipts(Instant.now().plus(ReceiptStore.RETENTION).plusSeconds(1)))
        .isFalse();
    assertThat(readOutcome(key)).isEqualTo(WriteOutcome.UNKNOWN);
  }

  @Test
  void commitsAfterARoutineHasDeallocatedThePreparedStatements() throws Exception {
    for (String sql : List.of("SELECT 1", "DEALLOCATE ALL")) {
      try (ShardSession session = SHARD.openSession("BEGIN")) {
        SHARD.queryValue(session, WRITE, INCREMENT);
        session.executeSql(sql).awaitCompletion();
        session.commitWithReceipt(TransactionAction.COMMIT, "", new BitSet());
      }
    }
    assertThat(SHARD.queryDirectly(QUERY_VALUE)).isEqualTo(14);
  }

  @Test
  void commitsAfterARoutineHasMadeTheTransactionReadOnly() throws Exception {
    commitAsReadOnly();
    assertThat(SHARD.queryDirectly(QUERY_VALUE)).isEqualTo(7);
  }

  @Test
  void doesNotTakeACommitWithoutAReceiptForARollback() throws Exception {
    SHARD.setReplicating(false);
    Future<LinkException> failure =
        startTask(() -> catchThrowableOfType(LinkException.class, this::commitAsReadOnly));
    SHARD.awaitValue("SELECT count(*)" + WAITING_COMMITS, 1);
    lostLink.close();
    SHARD.setReplicating(true);
    SHARD.awaitValue(QUERY_VALUE, 7);
    assertThat(readOutcome(failure.get().getReceiptKey())).isEqualTo(WriteOutcome.UNKNOWN);
  }

  private void commitAsReadOnly() throws Exception {
    try (ShardSession session = DataPathFixture.openSession(lostLink, 1, Map.of())) {
      session.executeSql("BEGIN");
      SHARD.queryValue(session, WRITE, INCREMENT);
      session.executeSql("DO 'BEGIN SET LOCAL transaction_read_only = on; END'").awaitCompletion();
      session.commitWithReceipt(TransactionAction.COMMIT, "", new BitSet());
    }
  }

  private ReceiptKey loseLinkDuringCommit(boolean batched) throws Exception {
    SHARD.setReplicating(false);
    Future<LinkException> failure = startIncrement(batched);
    SHARD.awaitValue("SELECT count(*)" + WAITING_COMMITS, 1);
    lostLink.close();
    return failure.get().getReceiptKey();
  }

  private Future<LinkException> startIncrement(boolean batched) {
    return startTask(
        () ->
            catchThrowableOfType(
                LinkException.class,
                () -> {
                  if (batched) {
                    lostLink.executeInBatch(
                        SHARD.bindStatement(WRITE, INCREMENT), RowHint.NONE, false, Map.of());
                    return;
                  }
                  // The setting selects the commit that has a separate round trip for its checks.
                  try (ShardSession session =
                      DataPathFixture.openSession(
                          lostLink, 1, Map.of("synchronous_commit", "on"))) {
                    session.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ");
                    SHARD.queryValue(session, WRITE, INCREMENT);
                    session.commitWithReceipt(TransactionAction.COMMIT, "", new BitSet());
                  }
                }));
  }

  private static WriteOutcome readOutcome(ReceiptKey key) {
    return SHARD.link.readReceipt(key).outcome();
  }
}
