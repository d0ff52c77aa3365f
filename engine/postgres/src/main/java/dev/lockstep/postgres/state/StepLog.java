package dev.lockstep.postgres.state;

import dev.lockstep.common.Json;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The fence, the phase record and the audit log. Each method runs inside the transaction in which
 * the step takes effect.
 */
public final class StepLog {
  private StepLog() {}

  /** Locks the state row, and returns the stored epoch. */
  public static long lockState(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT epoch FROM lockstep.shard_state FOR UPDATE", row -> row.getLong(1));
  }

  /** Locks the row of a table, which waits for any running transition of that table. */
  public static void lockTable(Connection connection, long tableId) throws SQLException {
    Jdbc.execute(
        connection,
        "SELECT FROM lockstep.managed_table WHERE table_id = " + tableId + " FOR NO KEY UPDATE");
  }

  /** Waits for every transaction that modifies the state. */
  public static void lockAll(Connection connection) throws SQLException {
    Jdbc.execute(connection, "SELECT FROM lockstep.managed_table FOR NO KEY UPDATE");
    lockState(connection);
  }

  /** Checks the epoch of a coordinator's step under the row lock, stores it and audits the step. */
  public static void admitStep(Connection connection, Step step) throws SQLException {
    long storedEpoch = lockState(connection);
    if (Participant.isFenced(step.epoch(), storedEpoch)) {
      throw new SQLException(
          step + " is fenced by the stored epoch " + storedEpoch, SqlState.SERIALIZATION_FAILURE);
    }
    auditStep(connection, step, null);
    if (step.epoch() > storedEpoch) {
      Jdbc.update(connection, "UPDATE lockstep.shard_state SET epoch = ?", step.epoch());
    }
  }

  /** Audits a decision that the shard read from the metadata itself. It has no step epoch. */
  public static void admitDecision(Connection connection, String changeId, ShardAction action)
      throws SQLException {
    String step =
        switch (action) {
          case SWAP -> "Commit";
          case ROLL_BACK -> "Abort";
          case WITHDRAW -> "Withdraw";
          case REVISE_MOVES -> "ReviseMoves";
          case HAND_OFF, CLOSE_VOTE -> "HandOff";
          case CLEAN_UP -> "CleanUp";
          case BEGIN, DRAIN, PREPARE -> "Rebuild";
        };
    appendAudit(connection, changeId, step, null, null);
  }

  /** Audits a step: as applied if {@code rejection} is null. */
  public static void auditStep(Connection connection, Step step, @Nullable String rejection)
      throws SQLException {
    String changeId = step instanceof Step.ChangeStep changeStep ? changeStep.changeId() : null;
    appendAudit(connection, changeId, step.getClass().getSimpleName(), step.epoch(), rejection);
  }

  /**
   * Stores the phase that {@code action} produces. The swap of a retained change also begins its
   * reverse change. The caller holds the table's row lock.
   */
  public static void recordTransition(Connection connection, ShardChange change, ShardAction action)
      throws SQLException {
    ShardPhase phase =
        Jdbc.queryOptional(
                connection,
                "SELECT phase FROM lockstep.change_state WHERE change_id = ?",
                row -> ShardPhase.valueOf(row.getString(1)),
                change.changeId())
            .orElse(ShardPhase.IDLE);
    if (!action.isLegalFrom(phase)) {
      throw new SQLException(
          "%s is illegal for change %s in phase %s".formatted(action, change.changeId(), phase),
          SqlState.SERIALIZATION_FAILURE);
    }
    Jdbc.update(
        connection,
        """
        INSERT INTO lockstep.change_state VALUES (?, ?, ?, ?::json)
        ON CONFLICT (change_id) DO UPDATE SET phase = excluded.phase, record = excluded.record
        """,
        change.changeId(),
        action.getTargetPhase(phase).name(),
        action == ShardAction.BEGIN,
        Json.toText(change.withHandoffOpen(action == ShardAction.HAND_OFF)));
    Intent intent = change.intent();
    if (action == ShardAction.SWAP && intent != null && intent.plan().publishesVersion()) {
      Jdbc.update(
          connection,
          "UPDATE lockstep.managed_table SET schema_version = ? WHERE table_id = ?",
          intent.targetVersion(),
          intent.tableId());
      ShardChange reverse = change.findReverseChange().orElse(null);
      if (reverse != null) {
        recordTransition(connection, reverse, ShardAction.BEGIN);
        appendAudit(connection, reverse.changeId(), "Begin", null, null);
      }
    }
  }

  private static void appendAudit(
      Connection connection,
      @Nullable String changeId,
      String step,
      @Nullable Long stepEpoch,
      @Nullable String rejection)
      throws SQLException {
    Jdbc.update(
        connection,
        """
        INSERT INTO lockstep.step_audit (change_id, step, step_epoch, stored_epoch, applied, rejection)
        SELECT ?::text, ?, ?::bigint, epoch, ?, ?::text FROM lockstep.shard_state
        """,
        changeId,
        step,
        stepEpoch,
        rejection == null,
        rejection);
  }
}
