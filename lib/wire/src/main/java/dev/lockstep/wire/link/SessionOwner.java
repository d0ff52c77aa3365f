package dev.lockstep.wire.link;

import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import java.util.Map;

/** The client on whose behalf a {@link ShardSession} runs. */
public interface SessionOwner {
  /** Returns the settings for the next request, as an immutable map with lower-case names. */
  Map<String, String> getSettings();

  /** Returns a random number that identifies the client's sessions in deadlock detection. */
  long getClientId();

  void handleNotice(Message notice);

  /** Returns the number of sessions that the client holds on all shards. */
  default int countOpenSessions() {
    return 0;
  }

  /**
   * Reserves memory for a large row, or releases it if {@code byteCount} is negative.
   *
   * @throws SqlException if the memory is not available
   */
  default void reserveMemory(long byteCount) {}

  /** Returns the binary format of a shard's user-defined type. */
  default RowTranslator.Layout findTypeLayout(int oid, int shardId) {
    return RowTranslator.Layout.OPAQUE;
  }

  /** Returns the OID on the target shard of a user-defined type of the source shard. */
  default int translateTypeOid(int oid, int sourceShardId, int targetShardId) {
    return oid;
  }

  /** Returns a shard's result column with the table OID and column number that clients see. */
  default Field translateOrigin(Field field, int shardId) {
    return field;
  }
}
