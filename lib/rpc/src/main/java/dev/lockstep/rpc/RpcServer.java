package dev.lockstep.rpc;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.NodeRole;
import io.grpc.Grpc;
import io.grpc.HandlerRegistry;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves calls from holders of a cluster certificate, each on its own virtual thread. */
public final class RpcServer implements AutoCloseable {
  /** A blocking request handler. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handleRequest(Q request) throws Exception;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  private final Map<String, ServerMethodDefinition<?, ?>> methods = new ConcurrentHashMap<>();
  private final Histogram durations =
      Metrics.createLatencyHistogram(
          "lockstep_rpc_duration_seconds", "Time spent serving control calls", "method", "outcome");
  private final CallerPolicy policy;
  private final Server server;

  /** Starts listening. A call to a method that is not registered yet is {@code NOT_EXECUTED}. */
  public RpcServer(InetSocketAddress address, Credentials credentials, CallerPolicy policy)
      throws IOException {
    this.policy = policy;
    server =
        NettyServerBuilder.forAddress(
                address,
                TlsServerCredentials.newBuilder()
                    .keyManager(credentials.getKeyManagers())
                    .trustManager(credentials.getTrustManagers())
                    .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                    .build())
            .executor(Thread::startVirtualThread)
            .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .fallbackHandlerRegistry(
                new HandlerRegistry() {
                  @Override
                  public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
                      String methodName, @Nullable String authority) {
                    return methods.get(methodName);
                  }
                })
            .build()
            .start();
  }

  public <Q, R> void register(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    register(method, _ -> method.callerRoles(), handler);
  }

  /**
   * Registers a method whose caller must also have one of the {@code requestRoles} of its request.
   */
  public <Q, R> void register(
      RpcMethod<Q, R> method, Function<Q, Set<NodeRole>> requestRoles, Handler<Q, R> handler) {
    var descriptor = method.toDescriptor();
    methods.put(
        descriptor.getFullMethodName(),
        ServerMethodDefinition.create(
            descriptor,
            (call, headers) -> {
              Handler<Q, R> checkedHandler =
                  request -> {
                    SSLSession session =
                        requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
                    policy.checkCaller(session, method.name(), method.callerRoles());
                    policy.checkCaller(
                        session, request.getClass().getSimpleName(), requestRoles.apply(request));
                    return handler.handleRequest(request);
                  };
              return ServerCalls.<Q, R>asyncUnaryCall(
                      (request, observer) -> serveCall(method, checkedHandler, request, observer))
                  .startCall(call, headers);
            }));
  }

  void registerMetrics(PrometheusRegistry registry) {
    registry.register(durations);
  }

  private <Q, R> R invokeHandler(String methodName, Handler<Q, R> handler, Q request)
      throws Exception {
    long startNanos = System.nanoTime();
    String outcome = "failed";
    try {
      R response = handler.handleRequest(request);
      outcome = "ok";
      return response;
    } catch (RequestDeclinedException refusal) {
      outcome = "declined";
      throw refusal;
    } finally {
      durations
          .labelValues(methodName, outcome)
          .observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
    }
  }

  private <Q, R> void serveCall(
      RpcMethod<Q, R> method, Handler<Q, R> handler, Q request, StreamObserver<R> observer) {
    R response;
    try {
      response = invokeHandler(method.name(), handler, request);
    } catch (RequestDeclinedException refusal) {
      observer.onError(
          Status.FAILED_PRECONDITION.withDescription(refusal.getMessage()).asException());
      return;
    } catch (Exception failure) {
      if (failure instanceof RuntimeException && !(failure instanceof RpcException)) {
        LOG.warn("method={} failed", method.name(), failure);
      }
      observer.onError(Status.ABORTED.withDescription(failure.toString()).asException());
      return;
    }
    observer.onNext(response);
    observer.onCompleted();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
