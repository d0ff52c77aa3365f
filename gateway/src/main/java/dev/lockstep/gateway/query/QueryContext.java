package dev.lockstep.gateway.query;

import dev.lockstep.sql.route.RoutingContext;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.Versions;
import java.util.List;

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

  /** Opens a session with the client's settings, outside its transaction. The caller closes it. */
  ShardSession openScratchSession(int shardId);

  /**
   * Returns whether the client's transaction can see other data than a new session: it has written,
   * or its isolation level is above READ COMMITTED.
   */
  boolean hasPrivateSnapshot();
}
