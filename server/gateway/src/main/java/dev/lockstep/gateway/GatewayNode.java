package dev.lockstep.gateway;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.CatalogPrefetcher;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeWaiters;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ShardClient;
import dev.lockstep.gateway.frontend.ClientServer;
import dev.lockstep.gateway.query.CrossShardExecutor;
import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.gateway.routing.StatementCache;
import dev.lockstep.gateway.session.ColumnOrigins;
import dev.lockstep.gateway.session.ContendedRows;
import dev.lockstep.gateway.session.EmptyCopyCache;
import dev.lockstep.gateway.session.GatewayServices;
import dev.lockstep.gateway.session.MemoryBudget;
import dev.lockstep.gateway.session.MigrationWrites;
import dev.lockstep.gateway.session.MultiShardBatcher;
import dev.lockstep.gateway.session.RequestMetrics;
import dev.lockstep.gateway.session.SettingValidator;
import dev.lockstep.gateway.session.TypeOids;
import dev.lockstep.gateway.session.UnbatchableTriggers;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.wire.SocketListener;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/** A gateway process. It stores nothing: all state is in the metadata and on the shards. */
public final class GatewayNode implements AutoCloseable {
  private final ShardDirectory shards;
  private final SocketListener listener;
  private final CatalogPrefetcher prefetcher;

  private GatewayNode(NodeContext context) throws IOException {
    MetadataClient metadata = new MetadataClient(context.cluster(), context.rpcClient());
    CatalogCache catalogs = new CatalogCache(metadata);
    shards = new ShardDirectory(context, catalogs);
    ShardClient shardClient = new ShardClient(context.rpcClient(), catalogs);
    GatewayServices services =
        new GatewayServices(
            metadata,
            shardClient,
            new ChangeClient(metadata, context.rpcClient(), catalogs),
            new StatementCache(catalogs, shardClient),
            shards,
            new CrossShardExecutor(),
            new EmptyCopyCache(),
            new ContendedRows(),
            new UnbatchableTriggers(),
            new MultiShardBatcher(shards),
            new SettingValidator(),
            new TypeOids(),
            new ColumnOrigins(shards),
            new MigrationWrites(),
            ConcurrentHashMap.newKeySet(),
            new RequestMetrics(context.metrics()),
            new MemoryBudget(Runtime.getRuntime().maxMemory() / 3));
    context
        .rpcServer()
        .register(
            ChangeWaiters.GET, _ -> new ChangeWaiters(List.copyOf(services.changeWaiterIds())));
    ClientServer clients = new ClientServer(services, context.credentials());
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_gateway_connections",
        "Authenticated client connections",
        clients::getConnectionCount);
    listener =
        new SocketListener(context.node().getBindAddress(context.node().getSqlPort()), clients);
    prefetcher = catalogs.startPrefetching();
  }

  public static GatewayNode start(NodeContext context) throws IOException {
    return new GatewayNode(context);
  }

  @Override
  public void close() {
    listener.close();
    shards.close();
    prefetcher.close();
  }
}
