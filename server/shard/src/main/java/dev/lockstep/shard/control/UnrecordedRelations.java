package dev.lockstep.shard.control;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Protects the rows of relations that the catalog lacks although it has no record of their drop.
 * Thread-safe.
 */
final class UnrecordedRelations {
  private record Refusal(long sinceMillis, String reason) {}

  private final int shardId;
  private final Map<Long, Refusal> refusalsByTableId = new ConcurrentHashMap<>();

  UnrecordedRelations(int shardId) {
    this.shardId = shardId;
  }

  /** Throws 55000 if the quoted, qualified {@code relation} has a row, and reports its table. */
  void checkEmpty(Connection connection, long tableId, String relation) throws SQLException {
    Jdbc.execute(connection, "SET LOCAL row_security = off");
    if (Jdbc.queryOne(
        connection, "SELECT EXISTS (TABLE " + relation + ")", row -> row.getBoolean(1))) {
      String reason =
          "relation %s has rows, but the catalog has neither it nor a record of its drop; save the rows if you need them, and TRUNCATE it on the shard's primary"
              .formatted(relation);
      refusalsByTableId.merge(
          tableId,
          new Refusal(OperationDispatcher.getMonotonicMillis(), reason),
          (earlier, _) -> new Refusal(earlier.sinceMillis(), reason));
      throw new SQLException(reason, SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  /** Like {@link #checkEmpty}, and keeps {@code relation} empty until the transaction ends. */
  void lockEmpty(Connection connection, long tableId, String relation) throws SQLException {
    checkEmpty(connection, tableId, relation);
    Jdbc.execute(
        connection,
        "%s; LOCK TABLE %s IN SHARE MODE".formatted(WriterLocks.SET_SHORT_LOCK_TIMEOUT, relation));
    checkEmpty(connection, tableId, relation);
  }

  void clearTable(long tableId) {
    refusalsByTableId.remove(tableId);
  }

  List<BlockedOperation> listBlockedOperations(long nowMillis) {
    return refusalsByTableId.entrySet().stream()
        .map(
            entry ->
                new BlockedOperation(
                    shardId,
                    "table " + entry.getKey(),
                    ShardAction.CLEAN_UP,
                    nowMillis - entry.getValue().sinceMillis(),
                    false,
                    entry.getValue().reason()))
        .toList();
  }
}
