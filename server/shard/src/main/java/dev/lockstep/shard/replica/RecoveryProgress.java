package dev.lockstep.shard.replica;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * One observation of a running standby.
 *
 * @param receivedLsn zero until the server has replayed its local WAL and asked for more
 * @param slotName the slot that the WAL receiver uses, if one is running
 * @param idle whether recovery found no more WAL in any source
 * @param silenceMillis the time since the receiver's last message
 */
record RecoveryProgress(
    long receivedLsn,
    long replayedLsn,
    boolean hasReceiver,
    boolean streaming,
    @Nullable String slotName,
    boolean idle,
    long silenceMillis) {
  /** A receiver exits after a silence of wal_receiver_timeout, unless it hangs. */
  private static final String QUERY =
      """
      SELECT pg_last_wal_receive_lsn() - '0/0', pg_last_wal_replay_lsn() - '0/0',
             receiver.pid IS NOT NULL,
             receiver.status = 'streaming' AND NOT coalesce(clock_timestamp() - receiver.last_msg_receipt_time
               > 2 * nullif(current_setting('wal_receiver_timeout')::interval, '0'), false),
             receiver.slot_name,
             startup.wait_event = 'RecoveryRetrieveRetryInterval',
        (1000 * extract(epoch FROM clock_timestamp() - receiver.last_msg_receipt_time))::bigint
      FROM pg_stat_activity startup LEFT JOIN pg_stat_wal_receiver receiver ON true
      WHERE startup.backend_type = 'startup'
      """;

  static RecoveryProgress readProgress(AdminSession session) throws SQLException {
    return session.queryOne(
        QUERY,
        row ->
            new RecoveryProgress(
                row.getLong(1),
                row.getLong(2),
                row.getBoolean(3),
                row.getBoolean(4),
                row.getString(5),
                row.getBoolean(6),
                row.getLong(7)));
  }

  long getEndLsn() {
    return Math.max(receivedLsn, replayedLsn);
  }
}
