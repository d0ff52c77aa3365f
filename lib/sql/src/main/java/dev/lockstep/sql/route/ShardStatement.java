package dev.lockstep.sql.route;

import dev.lockstep.sql.Parameter;
import java.util.List;

/**
 * A statement for one shard. The parameters can differ from the client's in number and order, and
 * can be present although the client sent none.
 */
public record ShardStatement(int shardId, String sql, List<Parameter> parameters) {}
