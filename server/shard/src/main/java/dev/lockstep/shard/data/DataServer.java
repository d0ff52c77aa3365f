package dev.lockstep.shard.data;

import dev.lockstep.client.BackupMethods;
import dev.lockstep.client.DropVote;
import dev.lockstep.client.SequenceMethods;
import dev.lockstep.common.NodeRole;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.rpc.CallerPolicy;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.rpc.RpcServer;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.resources.RequestMemory;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.session.GatedSession;
import dev.lockstep.shard.transaction.DecisionCollector;
import dev.lockstep.shard.transaction.PartialCommits;
import dev.lockstep.shard.transaction.PreparedTransactionResolver;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.SocketListener;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkProtocol;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.Certificate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;

/** A node's data port. It passes each gateway's link to the service of its shard. Thread-safe. */
public final class DataServer implements AutoCloseable {
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private final NodeContext node;
  private final CallerPolicy callerPolicy;
  private final Map<Integer, DataService> services = new ConcurrentHashMap<>();
  private final Map<Socket, Certificate> linkCertificates = new ConcurrentHashMap<>();
  private final RequestMemory requestMemory = new RequestMemory();
  private final DropWaits dropWaits = new DropWaits();
  private final DeadlockDetector deadlockDetector;
  private final SocketListener listener;
  private volatile IntFunction<Optional<String>> problems = _ -> Optional.empty();

  public DataServer(NodeContext node) throws IOException {
    this.node = node;
    this.callerPolicy = new CallerPolicy(node::cluster, node.credentials().getRevocations());
    node.credentials().getRevocations().addListener(this::closeRevokedLinks);
    registerMethods(node.rpcServer());
    listener =
        new SocketListener(
            node.node().getBindAddress(node.node().getDataPort()), this::serveConnection);
    deadlockDetector = new DeadlockDetector(node, services.values(), dropWaits);
  }

  private void registerMethods(RpcServer server) {
    server.register(PreparedTransactionResolver.RESOLVE_TRANSACTION, this::resolveTransaction);
    server.register(PartialCommits.IS_PENDING, this::isTransactionPending);
    server.register(
        SequenceMethods.FIND_SEQUENCE,
        name -> getService(name.shardId()).getSequences().hasSequence(name));
    server.register(
        SequenceMethods.GET_RESIDUE_CLASS,
        name -> getService(name.shardId()).getSequences().readResidueClass(name));
    server.register(
        SequenceMethods.ADVANCE_SEQUENCE,
        request ->
            getService(request.sequence().shardId()).getSequences().advanceSequence(request));
    server.register(
        DecisionCollector.LIST_PREPARED,
        request ->
            new DecisionCollector.PreparedTransactions(
                getService(request.shardId()).getResources().getDecisions().confirmPreparedIds()));
    server.register(
        BackupMethods.PAUSE_COMMITS,
        request ->
            getAdmission(request.shardId())
                .getCommitBarrier()
                .pauseCommits(request.pauseId(), Duration.ofMillis(request.timeoutMillis())));
    server.register(
        BackupMethods.RESUME_COMMITS,
        request -> getAdmission(request.shardId()).resumeCommits(request.pauseId()));
  }

  /** Sets the source of the reason that a refusal gives for a shard that is not served. */
  public void setProblemSource(IntFunction<Optional<String>> source) {
    problems = source;
  }

  /** Serves the shard of {@code primary} until the returned service is closed. */
  public DataService startService(
      PrimaryContext primary, ServingAuthority authority, WriteLatencyMonitor latencyMonitor)
      throws SQLException {
    DataService service = new DataService(node, primary, authority, latencyMonitor, requestMemory);
    services.put(primary.shardId(), service);
    return service;
  }

  /** See {@link DataService#stopCommits}. */
  public void stopCommits(int shardId) throws InterruptedException {
    DataService service = services.get(shardId);
    if (service != null && !service.getResources().isClosed()) {
      service.stopCommits();
    }
  }

  /**
   * Cancels the request of backend {@code pid}, which is deadlocked with a migration. Returns false
   * if no session of {@code shardId} has that backend.
   */
  public boolean cancelMigrationWait(int shardId, int pid) {
    DataService service = services.get(shardId);
    GatedSession.Activity waiter =
        service == null ? null : DeadlockDetector.getActivities(service).get(pid);
    if (waiter == null) {
      return false;
    } else if (waiter.hasRunFor(DeadlockDetector.MIN_REQUEST_AGE)) {
      // A younger request is not the one that has waited.
      waiter
          .session()
          .cancelLockWait(waiter.requestStartNanos(), GatedSession.LockWait.MIGRATION_DEADLOCK);
    }
    return true;
  }

  /**
   * Informs the deadlock detector that a drop waits for the backends {@code blockerPids}. Returns
   * whether the drop must abort.
   */
  public boolean recordDropWait(int shardId, DropVote.Waiter waiter, List<Integer> blockerPids) {
    Map<Integer, GatedSession.Activity> activities =
        DeadlockDetector.getActivities(getService(shardId));
    return dropWaits.recordWait(
        shardId,
        waiter.prepared() ? WaitGraph.MIGRATION_ID : waiter.clientId(),
        blockerPids.stream()
            .flatMap(pid -> Stream.ofNullable(activities.get(pid)))
            .map(GatedSession.Activity::clientId)
            .toList());
  }

  /** Returns, by shard id, the median latency of the recent writes that this node has served. */
  public Map<Integer, Long> readWriteDelayMillis() {
    Map<Integer, Long> delays = new HashMap<>();
    services.forEach(
        (shardId, service) ->
            delays.put(
                shardId, service.getResources().getLatencyMonitor().getRecentMedianMillis()));
    return delays;
  }

  /** Returns the recent client writes per second that this node has served for {@code shardId}. */
  public double getWriteRate(int shardId) {
    DataService service = services.get(shardId);
    return service == null
        ? 0
        : service.getResources().getLatencyMonitor().getBaselineRates().values().stream()
            .mapToDouble(Double::doubleValue)
            .sum();
  }

  private PreparedTransactionResolver.Resolution resolveTransaction(GlobalTransactionId globalId)
      throws SQLException {
    ShardResources resources = getService(globalId.decisionShardId()).getResources();
    boolean committed = resources.getDecisions().resolveOutcome(globalId.tokenHash());
    if (committed) {
      resources.getCommits().recordLateDecision();
    }
    return new PreparedTransactionResolver.Resolution(committed);
  }

  private boolean isTransactionPending(PartialCommits.PendingRequest request) {
    ShardResources resources = getService(request.shardId()).getResources();
    resources.getAdmission().checkServing();
    return resources.getCommits().isPending(request.globalId());
  }

  /** Throws unless this node serves {@code shardId}. */
  public Admission getAdmission(int shardId) {
    return getService(shardId).getResources().getAdmission();
  }

  private DataService getService(int shardId) {
    DataService service = services.get(shardId);
    if (service == null || service.getResources().isClosed()) {
      throw new RequestDeclinedException(
          "node "
              + node.node().name()
              + " is not the primary of shard "
              + shardId
              + problems.apply(shardId).map(problem -> ": " + problem).orElse(""));
    }
    return service;
  }

  private void serveConnection(Socket socket) throws IOException {
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    SSLSocket tls = Sockets.acceptTls(socket, node.credentials().getSslContext(), true);
    MessageReader reader = new MessageReader(tls.getInputStream());
    MessageWriter writer = new MessageWriter(tls.getOutputStream());
    Message opening = reader.readMessage();
    socket.setSoTimeout(0);
    PayloadReader payload = opening.openPayload();
    try {
      linkCertificates.put(socket, tls.getSession().getPeerCertificates()[0]);
      callerPolicy.checkCaller(tls.getSession(), "OpenDataLink", Set.of(NodeRole.GATEWAY));
      int version = payload.readInt();
      if (version < LinkProtocol.OLDEST_VERSION || version > LinkProtocol.VERSION) {
        throw new RequestDeclinedException(
            "link protocol version %d is not supported; expected %d to %d"
                .formatted(version, LinkProtocol.OLDEST_VERSION, LinkProtocol.VERSION));
      }
      DataService service = getService(payload.readInt());
      writer
          .beginMessage(LinkProtocol.LINK_ACCEPTED)
          .writeInt(computeGatewayShare(service.getResources().getSessionPool().getCapacity()))
          .writeBoolean(true)
          .endMessage();
      writer.flush();
      service.serveLink(
          new DataService.LinkHeader(opening.type(), payload.readLong()),
          socket,
          reader,
          tls.getOutputStream());
    } catch (RequestDeclinedException refusal) {
      writer.writeMessage(
          new LinkException(LinkException.Kind.ABORTED, String.valueOf(refusal.getMessage()))
              .toMessage());
      writer.flush();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } finally {
      linkCertificates.remove(socket);
    }
  }

  /**
   * Returns the sessions that one gateway may request at a time. Each needs a link, which occupies
   * this agent's heap while it waits, so all gateways together get twice {@code sessionCount}.
   */
  private int computeGatewayShare(int sessionCount) {
    return 2 * sessionCount / Math.max(2, node.cluster().getNodes(NodeRole.GATEWAY).size());
  }

  private void closeRevokedLinks() {
    linkCertificates.forEach(
        (socket, certificate) -> {
          if (node.credentials().getRevocations().isRevoked(certificate)) {
            Sockets.closeQuietly(socket);
          }
        });
  }

  @Override
  public void close() {
    listener.close();
    deadlockDetector.close();
    services.values().forEach(DataService::close);
  }
}
