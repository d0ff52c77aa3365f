package dev.lockstep.gateway.session;

import dev.lockstep.sql.Statement;
import java.util.List;

/**
 * Everything that a transaction has executed since its first CREATE TYPE or CREATE DOMAIN, as long
 * as that is only DDL which can be rolled back and repeated. The lists of statements are mutable.
 *
 * @param joinedShardIds the shards that joined the transaction for the first of {@code creations}
 */
public record ReplayableDdl(
    List<Statement.Utility> creations,
    List<Statement> unshardedStatements,
    List<Integer> joinedShardIds) {}
