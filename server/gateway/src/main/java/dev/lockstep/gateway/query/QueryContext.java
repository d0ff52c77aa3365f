package dev.lockstep.gateway.query;

import dev.lockstep.sql.route.RoutingContext;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The client session on whose behalf one cross-shard statement runs. */
public interface QueryContext extends RoutingContext {
  /** Returns the catalog and schema versions by which the statement was routed. */
  Versions getVersions();

  /**
   * Returns the client's sessions on {@code shardIds}, in that order. The client session owns them,
   * and discards their pending responses if the statement fails.
   *
   * @param needsTransaction whether they must be in a transaction even in autocommit mode
   */
  List<ShardSession> getSessions(List<Integer> shardIds, boolean needsTransaction);

  default ShardSession getSession(int shardId, boolean needsTransaction) {
    return getSessions(List.of(shardId), needsTransaction).getFirst();
  }

  /**
   * Makes the next statements of {@link #getSessions} see each cross-shard transaction on all
   * shards or on none. Cross-shard commits wait until those statements are bound.
   *
   * @param shardIds the shards on which the client's session starts one statement each
   * @param scratchSessions further sessions that start one statement each
   */
  void synchronizeSnapshots(List<Integer> shardIds, List<ShardSession> scratchSessions);

  /** Returns whether an earlier attempt of the statement has lost its snapshot barrier. */
  boolean hasLostSnapshot();

  /** Opens a session with the client's settings, outside its transaction. The caller closes it. */
  ShardSession openScratchSession(int shardId);

  /**
   * Returns whether the client's transaction can see other data on a shard than a new session: it
   * has written there, or its isolation level is above READ COMMITTED.
   */
  boolean hasPrivateSnapshot(int shardId);

  /** Returns whether the client's transaction has run DDL on types, routines or extensions. */
  boolean hasSharedDdl();

  /** Returns whether the client's transaction is open on a shard. */
  boolean hasBegun(int shardId);

  /** Returns whether the client's transaction may hold an exclusive lock on a sharded table. */
  boolean hasTruncated();

  /** Throws 53200 if the gateway lacks the memory. A negative {@code byteCount} releases it. */
  void reserveMemory(long byteCount);

  /** Returns a number that differs for each statement of one transaction. */
  int getStatementNumber();

  @Override
  default List<String> queryShards(Map<Integer, String> sqlByShardId) {
    StatementBinder binder = new StatementBinder(getVersions(), List.of());
    List<ShardSession> sessions = new ArrayList<>();
    try {
      List<ShardPortal> portals = new ArrayList<>();
      sqlByShardId.forEach(
          (shardId, sql) -> {
            sessions.add(openScratchSession(shardId));
            portals.add(
                new ShardPortal(sessions.getLast(), binder.bindStatement(sql, Formats.TEXT), 0));
          });
      List<String> values = new ArrayList<>();
      RowMerger rows = new RowMerger(portals, List.of());
      for (Message row = rows.readRow(); row != null; row = rows.readRow()) {
        values.add(Objects.requireNonNull(DataRows.decodeText(row, 0)));
      }
      return values;
    } finally {
      sessions.forEach(ShardSession::close);
    }
  }
}
