package dev.lockstep.shard.data;

import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.TransactionAction;
import dev.lockstep.wire.link.Versions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One shard acts as both the prepared and the deciding participant. */
@Timeout(120)
class PreparedTransactionTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private final String commitToken = UUID.randomUUID().toString();
  private final GlobalTransactionId globalId = GlobalTransactionId.fromToken(0, commitToken);
  private ShardSession decider;
  private ShardSession participant;

  @BeforeEach
  void prepareTransaction() {
    decider = SHARD.openSession("BEGIN");
    participant = SHARD.openSession("BEGIN");
    SHARD.queryValue(decider, WRITE, "UPDATE items SET value = 1 WHERE id = 1");
    SHARD.queryValue(participant, WRITE, "UPDATE items SET value = 1 WHERE id = 2");
    SHARD.queryValue(participant, WRITE, "INSERT INTO items VALUES (11, 0)");
    participant.endTransaction(TransactionAction.PREPARE, globalId.toString()).awaitCompletion();
  }

  @Test
  void commitsWhenTheGatewayDisconnectsAfterTheDecision() throws Exception {
    commitDecision();
    participant.close();
    assertUpdatedRowCount(2);
  }

  @Test
  void commitsOnANewPrimary() throws Exception {
    commitDecision();
    SHARD.restartService();
    assertUpdatedRowCount(2);
  }

  @Test
  void abortsWhenTheGatewayDisconnectsBeforeTheDecision() throws Exception {
    SHARD.link.close();
    assertUpdatedRowCount(0);
  }

  @Test
  void refusesTheDecisionOfAGatewayThatWasPaused() throws Exception {
    assertUpdatedRowCount(0);
    assertThatThrownBy(this::commitDecision).isInstanceOf(PostgresException.class);
    assertUpdatedRowCount(0);
  }

  @Test
  void carriesACommittedTransactionThroughASwap() throws Exception {
    commitDecision();
    SHARD.swapTable();
    assertUpdatedRowCount(2);
  }

  @Test
  void acceptsALateSecondPhaseAndDeletesTheDecision() throws Exception {
    commitDecision();
    assertUpdatedRowCount(2);

    participant
        .endTransaction(TransactionAction.COMMIT_PREPARED, globalId.toString())
        .awaitCompletion();
    decider.deleteDecision(globalId);

    SHARD.awaitValue(getDecisionCountQuery(), 0);
  }

  /** A restore point can have the participant's position from before its second phase. */
  @Test
  void keepsTheDecisionWhileCommitsArePaused() throws Exception {
    commitDecision();
    Admission admission = SHARD.getService().getResources().getAdmission();
    assertThat(admission.getCommitBarrier().pauseCommits("point", Duration.ofMinutes(1))).isTrue();
    participant
        .endTransaction(TransactionAction.COMMIT_PREPARED, globalId.toString())
        .awaitCompletion();
    decider.deleteDecision(globalId);

    await()
        .during(Duration.ofSeconds(6))
        .atMost(Duration.ofSeconds(30))
        .until(() -> SHARD.queryDirectly(getDecisionCountQuery()) == 1);
    assertThat(admission.resumeCommits("point")).isTrue();
    SHARD.awaitValue(getDecisionCountQuery(), 0);
  }

  @Test
  void collectsTheCommitRecordOfAGatewayThatDisconnected() throws Exception {
    commitDecision();
    participant.close();
    SHARD.awaitValue(getDecisionCountQuery(), 0);
    assertUpdatedRowCount(2);
  }

  @Test
  void keepsAnAbortRecordUntilTheDecidingTransactionHasEnded() throws Exception {
    assertUpdatedRowCount(0);
    await()
        .during(Duration.ofSeconds(6))
        .atMost(Duration.ofSeconds(30))
        .until(() -> SHARD.queryDirectly(getDecisionCountQuery()) == 1);
    assertThatThrownBy(this::commitDecision).isInstanceOf(PostgresException.class);
    decider.close();
    SHARD.awaitValue(getDecisionCountQuery(), 0);
    assertUpdatedRowCount(0);
  }

  @Test
  void recordsNoCommitOutsideTheDecidingTransaction() throws Exception {
    decider.endTransaction(TransactionAction.ROLLBACK, "").awaitCompletion();
    assertThatThrownBy(this::commitDecision).isInstanceOf(LinkException.class);
    assertUpdatedRowCount(0);
  }

  @Test
  void showsADecidedTransactionToALaterRead() throws Exception {
    storeDecisionOfAnotherShard();
    try (ShardSession reader = SHARD.openSession()) {
      assertThat(SHARD.queryValue(reader, Access.READ, "SELECT sum(value) FROM items"))
          .isEqualTo("1");
    }
  }

  @Test
  void runsNoBatchedUpdateThatMissesTheRowOfADecidedTransaction() throws Exception {
    storeDecisionOfAnotherShard();
    assertThat(SHARD.executeWrite(Access.APPEND, "INSERT INTO items VALUES (12, 0)"))
        .isEqualTo("INSERT 0 1");
    assertThat(SHARD.executeWrite(WRITE, "UPDATE items SET value = 0 WHERE id = 11"))
        .isIn("REQUIRES_SESSION", "UPDATE 1");
    participant.close();
    SHARD.awaitValue("SELECT count(*) FROM pg_prepared_xacts", 0);
    assertThat(SHARD.executeWrite(WRITE, "UPDATE items SET value = 0 WHERE id = 11"))
        .isEqualTo("UPDATE 1");
  }

  @Test
  void runsNoBatchedReadThatMissesTheRowOfADecidedTransaction() throws Exception {
    storeDecisionOfAnotherShard();
    assertThat(SHARD.executeWrite(Access.READ, "SELECT id FROM items WHERE id = 11"))
        .isIn("REQUIRES_SESSION", "11");
    participant.close();
    SHARD.awaitValue("SELECT count(*) FROM pg_prepared_xacts", 0);
  }

  /** The fixture has no metadata replica. */
  @Test
  void readsAnUnrelatedTableBesideAPreparedMigrationWithoutAQuorum() throws Exception {
    assertUpdatedRowCount(0);
    SHARD.executeDirectly("CREATE TABLE live.versions (id int); CREATE TABLE live.unrelated ()");
    var read =
        new BoundStatement(
            new StatementTemplate(
                "TABLE live.unrelated",
                BoundStatement.getTypes(List.of()),
                new Versions(
                    SHARD.bindStatement(Access.READ, "").template().versions().catalogVersion(),
                    List.of()),
                Access.READ,
                true),
            BoundStatement.encodeBindings(List.of(), Formats.TEXT));
    String migrationId = new DdlTransactionId(false, "migration").toString();
    try (ShardSession reader = SHARD.openSession();
        ShardSession migration =
            SHARD.openSession("BEGIN", "INSERT INTO live.versions VALUES (1)")) {
      reader.executeStatement(read).awaitCompletion();
      migration.endTransaction(TransactionAction.PREPARE, migrationId).awaitCompletion();
      try {
        expectFailure(
            "failover5-3: without a quorum, prepared partition DDL stops all unpartitioned tables",
            LinkException.class,
            () -> reader.executeStatement(read).awaitCompletion());
      } finally {
        migration
            .endTransaction(TransactionAction.ROLLBACK_PREPARED, migrationId)
            .awaitCompletion();
      }
    }
  }

  /** The agent does not learn of this decision until its resolver asks for it. */
  private void storeDecisionOfAnotherShard() throws SQLException {
    decider.endTransaction(TransactionAction.ROLLBACK, "").awaitCompletion();
    SHARD.executeAsAdmin(
        "INSERT INTO lockstep_transaction.decision_v1 VALUES ('%s', true)"
            .formatted(globalId.tokenHash()));
  }

  private String getDecisionCountQuery() {
    return "SELECT count(*) FROM lockstep_transaction.decision_v1 WHERE token_hash = '%s'"
        .formatted(globalId.tokenHash());
  }

  private void commitDecision() {
    decider.endTransaction(TransactionAction.COMMIT_WITH_DECISION, commitToken).awaitCompletion();
  }

  private static void assertUpdatedRowCount(int expected) throws SQLException {
    SHARD.awaitValue("SELECT count(*) FROM pg_prepared_xacts", 0);
    assertThat(SHARD.queryDirectly("SELECT sum(value) FROM live.items")).isEqualTo(expected);
  }
}
