package dev.lockstep.rpc;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;

/** Serves a node's health over RPC, and {@code /health} and {@code /metrics} over HTTP. */
public final class MonitoringServer implements AutoCloseable {
  private final HttpServer server;

  /** Starts serving. Call it after {@code node}, the service of the node's role, has started. */
  public MonitoringServer(NodeContext context, AutoCloseable node) throws IOException {
    Supplier<NodeHealth> health =
        () ->
            new NodeHealth(
                ProcessHandle.current().pid(),
                node instanceof LeaderCandidate candidate && candidate.isLeader(),
                context.dataDirectory().toString());
    server = HttpServer.create(context.node().getBindAddress(context.node().getHttpPort()), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/health",
        exchange -> {
          try (OutputStream body = startResponse(exchange, "application/json")) {
            body.write(Json.toBytes(health.get()));
          }
        });
    server.createContext(
        "/metrics",
        exchange -> {
          PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
          try (OutputStream body = startResponse(exchange, writer.getContentType())) {
            writer.write(body, context.metrics().scrape());
          }
        });
    server.start();
    context.rpcServer().register(NodeHealth.METHOD, _ -> health.get());
  }

  private static OutputStream startResponse(HttpExchange exchange, String contentType)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(200, 0);
    return exchange.getResponseBody();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
