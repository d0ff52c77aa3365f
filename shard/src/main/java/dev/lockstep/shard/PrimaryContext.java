package dev.lockstep.shard;

import dev.lockstep.postgres.server.PostgresLogin;
import java.nio.file.Path;

/** A local PostgreSQL that is the primary of {@code shardId} in {@code term}. */
public record PrimaryContext(
    int shardId,
    long term,
    PostgresLogin agentLogin,
    PostgresLogin applicationLogin,
    Path dataDirectory,
    Replication replication) {}
