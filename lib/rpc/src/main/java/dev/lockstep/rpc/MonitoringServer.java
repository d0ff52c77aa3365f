package dev.lockstep.rpc;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.common.Json;
import dev.lockstep.common.Release;
import dev.lockstep.common.StealMonitor;
import dev.lockstep.core.metadata.MetadataSnapshot;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Serves a node's health over RPC, and {@code /health} and {@code /metrics} over HTTP. */
public final class MonitoringServer implements AutoCloseable {
  private final HttpServer server;
  private boolean jvmMetricsRegistered;

  /** Starts serving. Call it after {@code node}, the service of the node's role, has started. */
  public MonitoringServer(NodeContext context, AutoCloseable node) throws IOException {
    StealMonitor.INSTANCE.startSampling();
    Supplier<NodeHealth> health =
        () ->
            new NodeHealth(
                ProcessHandle.current().pid(),
                node instanceof LeaderCandidate candidate && candidate.isLeader(),
                context.dataDirectory().toString(),
                node instanceof LeaderCandidate candidate ? candidate.findProblem() : null,
                node instanceof BlockedOperationSource source
                    ? source.listBlockedOperations()
                    : List.of(),
                Runtime.getRuntime().availableProcessors(),
                Release.VERSION,
                MetadataSnapshot.FORMAT_VERSION,
                StealMonitor.INSTANCE.getStolenShare());
    server = HttpServer.create(context.node().getBindAddress(context.node().getHttpPort()), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/health",
        exchange -> {
          try (OutputStream body = startResponse(exchange, "application/json")) {
            body.write(Json.toBytes(health.get().redactFailures()));
          }
        });
    server.createContext(
        "/metrics",
        exchange -> {
          registerJvmMetrics(context.metrics());
          PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
          try (OutputStream body = startResponse(exchange, writer.getContentType())) {
            writer.write(body, context.metrics().scrape());
          }
        });
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_disk_free_bytes",
        "Usable space on the file system of the data directory",
        () -> (double) context.dataDirectory().toFile().getUsableSpace());
    HostMetrics.registerGauges(context.metrics());
    if (node instanceof LeaderCandidate candidate) {
      String role = context.node().role().name().toLowerCase(Locale.ROOT);
      Metrics.registerGauge(
          context.metrics(),
          "lockstep_" + role + "_leader",
          "1 if this node considers itself the leader of its role",
          () -> candidate.isLeader() ? 1 : 0);
    }
    context.rpcServer().registerMetrics(context.metrics());
    server.start();
    context.rpcServer().register(NodeHealth.METHOD, _ -> health.get());
  }

  /** Limits all HTTP servers of this JVM. It has no effect once the first one exists. */
  public static void setHttpLimits() {
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
  }

  /** Runs at the first scrape, so that a node that is never scraped does not load JMX. */
  private synchronized void registerJvmMetrics(PrometheusRegistry registry) {
    if (!jvmMetricsRegistered) {
      JvmMetrics.builder().register(registry);
      jvmMetricsRegistered = true;
    }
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
