package dev.lockstep.shard.data;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.WriteLatencyMonitor;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.table.RoutineRole;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.PeriodicTask;
import dev.lockstep.shard.PrimaryContext;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.SharedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Serves client statements while a local replica is the primary of its shard. Thread-safe. */
public final class DataService implements AutoCloseable {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  /** How long a swap waits for admitted write transactions before it aborts them. */
  private static final Duration SWAP_GRACE = Duration.ofMillis(50);

  /** The part of max_connections that is left to batches, schema changes and supervision. */
  private static final int RESERVED_CONNECTIONS = 50;

  /** The first message of a link. */
  record LinkHeader(byte type, int version, long linkId) {}

  private static final int CATALOG_CONNECTIONS = 4;
  private static final int ROUTINE_CONNECTIONS = 8;

  private final int shardId;
  private final PostgresLogin agentLogin;
  private final WriteLatencyMonitor latencyMonitor;
  private final Admission admission;
  private final TableGate gate = new TableGate();
  private final ConnectionPool sessionPool;
  private final ConnectionPool batchPool;
  private final WriteBatcher batcher;
  private final RequestMemory requestMemory;
  private final PeriodicTask maintenance;
  private final DecisionStore decisions;
  private final PreparedTransactionResolver resolver;
  private final AtomicLong ddlGeneration = new AtomicLong();
  private final DecisionCollector collector;
  private final SessionRegistry sessions = new SessionRegistry();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final boolean hostsUserObjects;
  private final ConnectionPool catalogPool;
  private final ConnectionPool routinePool;
  private final @Nullable IndirectAccessGuard accessGuard;
  private volatile boolean closed;

  DataService(
      NodeContext node,
      PrimaryContext primary,
      ServingAuthority authority,
      WriteLatencyMonitor latencyMonitor,
      RequestMemory requestMemory)
      throws SQLException {
    int maxConnections;
    try (Connection connection = primary.agentLogin().openConnection()) {
      DecisionStore.createSchema(connection);
      maxConnections = Jdbc.queryOne(connection, "SHOW max_connections", row -> row.getInt(1));
    }
    this.shardId = primary.shardId();
    this.hostsUserObjects = shardId == 0 || primary.isExternal();
    this.agentLogin = primary.agentLogin();
    this.latencyMonitor = latencyMonitor;
    this.requestMemory = requestMemory;
    admission = new Admission(primary, authority);
    PostgresLogin login = primary.applicationLogin();
    sessionPool =
        new ConnectionPool(
            shardId,
            login,
            gate,
            primary.isExternal()
                ? maxConnections / 4
                : Math.max(maxConnections / 4, maxConnections - RESERVED_CONNECTIONS));
    batchPool = new ConnectionPool(shardId, login, gate, WriteBatcher.MAX_CONCURRENT_BATCHES);
    catalogPool = new ConnectionPool(shardId, login, gate, CATALOG_CONNECTIONS);
    routinePool =
        new ConnectionPool(shardId, login.withUser(RoutineRole.NAME), gate, ROUTINE_CONNECTIONS);
    accessGuard = primary.isExternal() ? new IndirectAccessGuard(catalogPool, authority) : null;
    decisions = new DecisionStore(primary);
    PeerShards peers = new PeerShards(node);
    resolver = new PreparedTransactionResolver(peers, primary);
    collector = new DecisionCollector(shardId, decisions, peers);
    batcher = new WriteBatcher(this, batchPool);
    maintenance =
        new PeriodicTask(
            "shard=" + shardId + " data path maintenance",
            MAINTENANCE_INTERVAL,
            this::runMaintenance);
    maintenance.start();
    resolver.start();
    collector.start();
  }

  /** Returns the gate that a swap of the table must close. */
  public SwapGate getSwapGate(long tableId) {
    return new SwapGate() {
      @Override
      public void closeGate() throws InterruptedException {
        gate.closeTable(tableId, SWAP_GRACE);
        Thread.startVirtualThread(() -> expirePreparedBlockers(tableId));
      }

      @Override
      public void abortRestartableReads() throws InterruptedException {
        gate.abortRestartableReads(tableId);
      }

      @Override
      public void reopenGate() {
        gate.reopenTable(tableId);
      }
    };
  }

  /** A prepared transaction has left the gate, but holds table locks until it is resolved. */
  private void expirePreparedBlockers(long tableId) {
    LockSupport.parkNanos(SWAP_GRACE.toNanos());
    if (gate.isClosed(tableId)) {
      resolver.expireAllTransactions();
    }
  }

  /** Serves one link until it closes. {@code socket} is the TCP socket below {@code output}. */
  void serveLink(LinkHeader header, Socket socket, MessageReader reader, OutputStream output)
      throws IOException, InterruptedException {
    sockets.add(socket);
    try {
      if (closed) {
        return;
      }
      switch (header.type()) {
        case LinkProtocol.OPEN_SESSION -> serveSessionLink(header, socket, reader, output);
        case LinkProtocol.OPEN_HEARTBEATS ->
            sessions.serveHeartbeats(reader, new MessageWriter(output));
        case LinkProtocol.OPEN_WRITES ->
            WriteLinkHandler.serveRequests(batcher, reader, new SharedWriter(output, socket));
        case LinkProtocol.CANCEL ->
            sessions.findSession(header.linkId()).ifPresent(GatedSession::cancelStatement);
        default -> throw new ProtocolException("unknown link type " + header.type());
      }
    } finally {
      sockets.remove(socket);
    }
  }

  private void serveSessionLink(
      LinkHeader header, Socket socket, MessageReader reader, OutputStream output)
      throws IOException, InterruptedException {
    try (GatedSession session = new GatedSession(this)) {
      sessions.addSession(
          header.linkId(), new SessionRegistry.Registration(session, socket, header.version() > 1));
      new SessionLinkHandler(this, session, reader, new MessageWriter(output)).serveRequests();
    } finally {
      sessions.removeSession(header.linkId());
    }
  }

  private void runMaintenance() throws SQLException {
    sessions.expireSilentSessions(MAINTENANCE_INTERVAL);
    sessionPool.closeIdleConnections();
    batchPool.closeIdleConnections();
    catalogPool.closeIdleConnections();
    decisions.deleteObsoleteRecords();
  }

  void retireLeasesBefore(long nanos) {
    sessionPool.retireLeasesBefore(nanos);
    batchPool.retireLeasesBefore(nanos);
  }

  RequestMemory getRequestMemory() {
    return requestMemory;
  }

  PostgresLogin getAgentLogin() {
    return agentLogin;
  }

  Collection<GatedSession> getSessions() {
    return sessions.getSessions();
  }

  /** Returns whether clients' routines and tables can exist on this shard. */
  boolean hostsUserObjects() {
    return hostsUserObjects;
  }

  /** Returns null on a server of Lockstep's own, where privileges isolate the routines. */
  @Nullable IndirectAccessGuard getAccessGuard() {
    return accessGuard;
  }

  /** Retires what was derived from the definitions of unpartitioned objects. */
  void recordDdl() {
    ddlGeneration.incrementAndGet();
    if (accessGuard != null) {
      accessGuard.invalidateCache();
    }
  }

  /** Records the ErrorResponse of a client's statement. */
  void recordError(Message error) {
    // After an error of class 42, a direct client may create the object that was missing.
    if (accessGuard != null && PostgresException.decode(error).getSqlState().startsWith("42")) {
      accessGuard.invalidateCache();
    }
  }

  boolean isClosed() {
    return closed;
  }

  int getShardId() {
    return shardId;
  }

  Admission getAdmission() {
    return admission;
  }

  TableGate getGate() {
    return gate;
  }

  ConnectionPool getSessionPool() {
    return sessionPool;
  }

  ConnectionPool getCatalogPool() {
    return catalogPool;
  }

  /** Returns the connections that log in as the {@link RoutineRole}. */
  ConnectionPool getRoutinePool() {
    return routinePool;
  }

  DecisionStore getDecisions() {
    return decisions;
  }

  PreparedTransactionResolver getResolver() {
    return resolver;
  }

  WriteLatencyMonitor getLatencyMonitor() {
    return latencyMonitor;
  }

  /** Returns the counter that DDL on unpartitioned tables raises to retire prepared statements. */
  AtomicLong getDdlGeneration() {
    return ddlGeneration;
  }

  /** Closes all links and PostgreSQL connections without waiting. */
  @Override
  public void close() {
    closed = true;
    maintenance.close();
    resolver.close();
    collector.close();
    sessionPool.close();
    batchPool.close();
    catalogPool.close();
    routinePool.close();
    sockets.forEach(Sockets::closeQuietly);
  }
}
