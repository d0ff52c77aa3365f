package dev.lockstep.core.model;

import java.util.List;

/**
 * Everything that one shard requires to run or roll back a change. Object names derive from {@code
 * tableId} and {@code targetVersion}.
 *
 * @param partitions the shard's partitions at the catalog version of the view that carries this
 *     intent; constant while the vote is open
 */
public record Intent(
    String changeId,
    int shardId,
    long tableId,
    String tableName,
    long sourceVersion,
    long targetVersion,
    ChangePlan plan,
    List<Partition> partitions) {}
