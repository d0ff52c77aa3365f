package dev.lockstep.shard.primary;

import dev.lockstep.postgres.server.PostgresLogin;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL that is the primary of {@code shardId} in {@code term}.
 *
 * @param superuserLogin null for an external server
 */
public record PrimaryContext(
    int shardId,
    long term,
    PostgresLogin agentLogin,
    PostgresLogin applicationLogin,
    @Nullable PostgresLogin superuserLogin,
    @Nullable Path dataDirectory,
    Replication replication) {
  /** Returns whether someone else operates the server, so that its data directory is unknown. */
  public boolean isExternal() {
    return dataDirectory == null;
  }
}
