package dev.lockstep.shard.primary;

/** Starts the services that run while a local replica is the primary of its shard. */
@FunctionalInterface
public interface PrimaryLifecycle {
  /**
   * Called once PostgreSQL accepts writes and a commit of this term has replicated, so all that it
   * shows is durable. A node can be the primary of several shards at once. After an exception the
   * call is repeated.
   *
   * @return closed when the replica is deposed, its PostgreSQL exits or the node stops; PostgreSQL
   *     may already be down by then
   */
  AutoCloseable start(PrimaryContext context) throws Exception;

  /** Precedes a planned stop. Afterwards every commit has a known outcome, and none starts. */
  default void stopCommits(int shardId) throws InterruptedException {}

  /**
   * Returns whether this node is the primary of {@code shardId} and has recently had no client and
   * no change. Such a primary is checked less often. Does not block.
   */
  default boolean isIdle(int shardId) {
    return false;
  }
}
