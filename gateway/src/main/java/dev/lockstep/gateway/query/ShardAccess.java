package dev.lockstep.gateway.query;

import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;

/**
 * Runs the parts of one client statement on shards, with its versions and settings and in its
 * transaction, if it has one. The gateway closes whatever is still open when the statement ends.
 */
public interface ShardAccess {
  /** Sends a statement without waiting. Any number can be open on one shard. */
  RowSource openRows(ShardStatement statement, Formats resultFormats);

  /** Returns the result columns of a statement without executing it. */
  List<Field> describeFields(ShardStatement statement);

  /** Returns the declared or inferred type OIDs of a statement's parameters. */
  List<Integer> describeParameters(ShardStatement statement);

  /** Opens a session outside the client's transaction, with the client's settings. */
  ShardSession openScratchSession(int shardId);
}
