package dev.lockstep.gateway.session;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ShardClient;
import dev.lockstep.gateway.query.CrossShardExecutor;
import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.gateway.routing.StatementCache;
import java.util.Set;

/** The thread-safe services that all client sessions of a gateway share. */
public record GatewayServices(
    MetadataClient metadata,
    ShardClient shardClient,
    ChangeClient changes,
    StatementCache statements,
    ShardDirectory shards,
    CrossShardExecutor crossShard,
    EmptyCopyCache emptyCopies,
    ContendedRows contendedRows,
    UnbatchableTriggers unbatchableTriggers,
    MultiShardBatcher multiShardBatcher,
    SettingValidator settingValidator,
    TypeOids typeOids,
    ColumnOrigins columnOrigins,
    MigrationWrites migrationWrites,
    Set<Long> changeWaiterIds,
    RequestMetrics metrics,
    MemoryBudget memory) {}
