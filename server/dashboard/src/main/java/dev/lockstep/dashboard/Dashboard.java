package dev.lockstep.dashboard;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.rpc.NodeContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** The read-only web dashboard that runs in each gateway process. Thread-safe. */
public final class Dashboard implements AutoCloseable {
  private final HttpServer server;
  private final WriteSampler sampler;

  /** Starts serving on the gateway's dashboard port. */
  public Dashboard(NodeContext context, Path clusterDirectory) throws IOException {
    ClusterConnection connection =
        new ClusterConnection(
            clusterDirectory,
            context.credentials(),
            context.rpcClient(),
            new MetadataClient(context.cluster(), context.rpcClient()));
    server = createServer(context);
    sampler = new WriteSampler(context.metrics(), context.dataDirectory());
    context.rpcServer().register(WriteSampler.GET_SAMPLES, _ -> sampler.getRecentSamples());
    context.rpcServer().register(WriteSampler.SUM_SAMPLES, sampler::sumSamples);
    LoginSessions sessions =
        new LoginSessions(() -> context.credentials().getPasswords().operator());
    server.createContext("/", new RequestHandler(sessions, new DashboardApi(connection)));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private static HttpServer createServer(NodeContext context) throws IOException {
    InetSocketAddress address = context.node().getBindAddress(context.node().getDashboardPort());
    if (context.node().isLoopbackOnly()) {
      return HttpServer.create(address, 0);
    }
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context.credentials().getSslContext()));
    return server;
  }

  @Override
  public void close() {
    server.stop(0);
    sampler.close();
  }
}
