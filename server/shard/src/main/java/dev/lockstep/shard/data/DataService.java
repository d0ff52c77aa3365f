package dev.lockstep.shard.data;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.common.Polling;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.backend.CommitBarrier;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.backend.TableGate;
import dev.lockstep.shard.batch.RequestBatcher;
import dev.lockstep.shard.batch.WriteLinkHandler;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.resources.RequestMemory;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.session.GatedSession;
import dev.lockstep.shard.session.PartitionCacheRefresh;
import dev.lockstep.shard.session.SessionLinkHandler;
import dev.lockstep.shard.session.SessionRegistry;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.SharedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Serves client statements while a local replica is the primary of its shard. Thread-safe. */
public final class DataService implements AutoCloseable {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  /** How long a swap waits for admitted write transactions before it aborts them. */
  private static final Duration SWAP_GRACE = Duration.ofMillis(50);

  /** How long a planned stop waits for open transactions, which then get 40001. */
  private static final Duration STOP_GRACE = Duration.ofMillis(100);

  /** How long a planned stop waits for procedures that commit by themselves, which get 40003. */
  private static final Duration PROCEDURE_GRACE = Duration.ofSeconds(2);

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

  /** The first message of a link. */
  record LinkHeader(byte type, long linkId) {}

  private final ShardResources resources;
  private final TableGate gate;
  private final SequenceHandler sequences;
  private final RequestBatcher batcher;
  private final WarmUp warmUp;
  private final PeriodicTask maintenance;
  private final PeriodicTask stallDetection;
  private final SessionRegistry sessions = new SessionRegistry();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  DataService(
      NodeContext node,
      PrimaryContext primary,
      ServingAuthority authority,
      WriteLatencyMonitor latencyMonitor,
      RequestMemory requestMemory)
      throws SQLException {
    resources =
        new ShardResources(
            node,
            primary,
            authority,
            latencyMonitor,
            requestMemory,
            RequestBatcher.MAX_CONCURRENT_BATCHES);
    gate = resources.getGate();
    sequences = new SequenceHandler(resources, authority);
    batcher = new RequestBatcher(resources, resources.getBatchPool(), latencyMonitor);
    warmUp = new WarmUp(resources);
    maintenance =
        new PeriodicTask(
            "shard=" + primary.shardId() + " data path maintenance",
            MAINTENANCE_INTERVAL,
            this::runMaintenance);
    maintenance.start();
    stallDetection =
        new PeriodicTask(
            "shard=" + primary.shardId() + " stall detection",
            StallDetector.INTERVAL,
            new StallDetector(primary, resources, batcher, sessions)::checkProgress);
    stallDetection.start();
  }

  /**
   * Opens pooled connections and compiles the write path in the background, without modifying
   * {@code table}, a quoted and qualified name. The connections remain while the calls continue;
   * any number of calls in 30 s cost as much as one.
   *
   * @return whether the warm-up succeeds
   */
  public CompletableFuture<Boolean> startWarmUp(String table) {
    return warmUp.startIfDue(table);
  }

  /** Returns the gate that a swap of the table must close. */
  public SwapGate getSwapGate(long tableId) {
    return new SwapGate() {
      @Override
      public void closeGate() throws InterruptedException {
        // A reader that waits at the gate must not defer a commit that the swap waits for.
        resources.getCommits().revokeBarriers();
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
      resources.getResolver().expireAllTransactions();
    }
  }

  /** Serves one link until it closes. {@code socket} is the TCP socket below {@code output}. */
  void serveLink(LinkHeader header, Socket socket, MessageReader reader, OutputStream output)
      throws IOException, InterruptedException {
    sockets.add(socket);
    try {
      if (resources.isClosed()) {
        return;
      }
      switch (header.type()) {
        case LinkProtocol.OPEN_SESSION -> serveSessionLink(header, socket, reader, output);
        case LinkProtocol.OPEN_HEARTBEATS ->
            sessions.serveHeartbeats(reader, new MessageWriter(output));
        case LinkProtocol.OPEN_WRITES ->
            WriteLinkHandler.serveRequests(
                batcher, header.linkId(), reader, new SharedWriter(output, socket));
        case LinkProtocol.OPEN_RECEIPTS ->
            ReceiptLinkHandler.serveRequest(resources, reader, new MessageWriter(output));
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
    try (GatedSession session = new GatedSession(resources)) {
      sessions.addSession(header.linkId(), new SessionRegistry.Registration(session, socket));
      new SessionLinkHandler(resources, session, reader, new MessageWriter(output)).serveRequests();
    } finally {
      sessions.removeSession(header.linkId());
    }
  }

  private void runMaintenance() throws SQLException, InterruptedException {
    sessions.expireSilentSessions(MAINTENANCE_INTERVAL);
    resources.runMaintenance();
  }

  /** Returns whether a gateway has a session link, which may hold an open transaction. */
  public boolean hasSessions() {
    return !sessions.getSessions().isEmpty();
  }

  public boolean isTruncating() {
    return sessions.getSessions().stream().anyMatch(GatedSession::isTruncating);
  }

  Collection<GatedSession> getSessions() {
    return sessions.getSessions();
  }

  /** Returns the refresh for {@code table}, a quoted and qualified name. */
  public PartitionCacheRefresh createCacheRefresh(String table) {
    return new PartitionCacheRefresh(resources, sessions, table);
  }

  SequenceHandler getSequences() {
    return sequences;
  }

  ShardResources getResources() {
    return resources;
  }

  /** Refuses new transactions, then also commits, and waits for the commits that are running. */
  void stopCommits() throws InterruptedException {
    CommitBarrier barrier = resources.getAdmission().getCommitBarrier();
    barrier.refuseTransactions();
    var _ =
        Polling.waitUntil(
            STOP_GRACE,
            Duration.ofMillis(2),
            () -> sessions.getSessions().stream().noneMatch(GatedSession::holdsConnection));
    barrier.refuseCommits(COMMIT_TIMEOUT);
    var _ =
        Polling.waitUntil(
            PROCEDURE_GRACE,
            Duration.ofMillis(2),
            () -> sessions.getSessions().stream().noneMatch(GatedSession::isSelfCommitting));
  }

  /**
   * Closes all links and PostgreSQL connections without waiting. After {@link #stopCommits} the
   * links answer with refusals for a while, because a lost request has an unknown outcome.
   */
  @Override
  public void close() {
    maintenance.close();
    stallDetection.close();
    resources.close();
    if (resources.getAdmission().getCommitBarrier().refusesTransactions()) {
      CompletableFuture.delayedExecutor(
              LinkProtocol.REFUSAL_PERIOD.toMillis(), TimeUnit.MILLISECONDS)
          .execute(this::closeLinks);
    } else {
      closeLinks();
    }
  }

  private void closeLinks() {
    sockets.forEach(Sockets::closeQuietly);
  }
}
