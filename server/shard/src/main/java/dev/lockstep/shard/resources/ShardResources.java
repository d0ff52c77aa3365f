package dev.lockstep.shard.resources;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.table.RoutineRole;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.DdlCommits;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.backend.TableGate;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.routine.IndirectAccessGuard;
import dev.lockstep.shard.routine.UndeclaredTableCheck;
import dev.lockstep.shard.routine.UserCodeCache;
import dev.lockstep.shard.transaction.CrossShardCommits;
import dev.lockstep.shard.transaction.DecisionCollector;
import dev.lockstep.shard.transaction.DecisionStore;
import dev.lockstep.shard.transaction.PeerShards;
import dev.lockstep.shard.transaction.PreparedTransactionResolver;
import dev.lockstep.shard.transaction.ReceiptStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The pools, gate and transaction state that all requests to one primary share. Thread-safe. */
public final class ShardResources implements AutoCloseable {
  /** The part of max_connections that is left to batches, schema changes and supervision. */
  private static final int RESERVED_CONNECTIONS = 50;

  private static final int CATALOG_CONNECTIONS = 4;
  private static final int DESCRIBE_CONNECTIONS = 2;
  private static final int ROUTINE_CONNECTIONS = 8;

  /** A prepared transaction that creates a routine holds a lock on its schema. */
  private static final String QUERY_HAS_ROUTINES =
      """
      SELECT EXISTS (SELECT FROM pg_proc WHERE pronamespace = to_regnamespace('public'))
        OR EXISTS (SELECT FROM pg_locks WHERE pid IS NULL AND locktype = 'object')
      """;

  private final int shardId;
  private final PrimaryContext primary;
  private final WriteLatencyMonitor latencyMonitor;
  private final Admission admission;
  private final TableGate gate;
  private final ConnectionPool sessionPool;
  private final ConnectionPool batchPool;
  private final RequestMemory requestMemory;
  private final DecisionStore decisions;
  private final ReceiptStore receipts;
  private final CrossShardCommits commits;
  private final PreparedTransactionResolver resolver;
  private final AtomicLong ddlGeneration = new AtomicLong();
  private final DdlCommits ddlCommits = new DdlCommits();
  private final UserCodeCache userCode;
  private final DecisionCollector collector;
  private volatile boolean hostsUserObjects;
  private final ConnectionPool catalogPool;
  private final ConnectionPool describePool;
  private final ConnectionPool routinePool;
  private final @Nullable IndirectAccessGuard accessGuard;
  private final UndeclaredTableCheck undeclaredTableCheck;
  private volatile boolean closed;

  public ShardResources(
      NodeContext node,
      PrimaryContext primary,
      ServingAuthority authority,
      WriteLatencyMonitor latencyMonitor,
      RequestMemory requestMemory,
      int batchConnectionCount)
      throws SQLException {
    commits = new CrossShardCommits(authority::isChangeCommitted);
    int maxConnections;
    try (Connection connection = primary.agentLogin().openConnection()) {
      DecisionStore.createSchema(connection);
      DecisionStore.grantAccess(connection, primary);
      DecisionStore.readPreparedIds(connection)
          .forEach(globalId -> commits.markPrepared(globalId, Set.of()));
      maxConnections = Jdbc.queryOne(connection, "SHOW max_connections", row -> row.getInt(1));
      hostsUserObjects =
          primary.shardId() == 0
              || primary.isExternal()
              // A joining shard receives its routines without this agent.
              || !node.cluster().membership().getState(primary.shardId()).followsCatalog()
              || Jdbc.queryOne(connection, QUERY_HAS_ROUTINES, row -> row.getBoolean(1));
    }
    this.shardId = primary.shardId();

    this.latencyMonitor = latencyMonitor;
    this.requestMemory = requestMemory;
    gate = new TableGate(authority.getTableMasks());
    authority.getTableMasks().setBarrier(gate::awaitHolders);
    admission = new Admission(primary, authority);
    this.primary = primary;
    PostgresLogin login = primary.getClientLogin(ClientLogin.OPERATOR);
    int sessionCount =
        primary.isExternal()
            ? maxConnections / 4
            : Math.max(maxConnections / 4, maxConnections - RESERVED_CONNECTIONS);
    sessionPool = new ConnectionPool(shardId, login, gate, sessionCount, (sessionCount + 1) / 8);

    batchPool = new ConnectionPool(shardId, login, gate, batchConnectionCount);
    catalogPool = new ConnectionPool(shardId, login, gate, CATALOG_CONNECTIONS);
    describePool = new ConnectionPool(shardId, login, gate, DESCRIBE_CONNECTIONS);
    routinePool =
        new ConnectionPool(
            shardId, login.withUser(RoutineRole.COMMITTING_LOGIN), gate, ROUTINE_CONNECTIONS);
    undeclaredTableCheck = new UndeclaredTableCheck(catalogPool, authority);
    userCode = new UserCodeCache(catalogPool, authority, ddlCommits);
    accessGuard = primary.isExternal() ? new IndirectAccessGuard(catalogPool, authority) : null;
    decisions = new DecisionStore(primary, admission.getCommitBarrier());
    receipts = new ReceiptStore(shardId, decisions);
    PeerShards peers = new PeerShards(node);
    resolver =
        new PreparedTransactionResolver(
            peers, primary, commits, ddlCommits, authority::isChangeCommitted);
    collector = new DecisionCollector(shardId, decisions, peers);
    resolver.start();
    collector.start();
    receipts.start();
  }

  public void runMaintenance() throws SQLException, InterruptedException {
    sessionPool.closeIdleConnections();
    batchPool.closeIdleConnections();
    catalogPool.closeIdleConnections();
    describePool.closeIdleConnections();
    decisions.deleteObsoleteRecords();
  }

  public void retireLeasesBefore(long nanos) {
    sessionPool.retireLeasesBefore(nanos);
    describePool.retireLeasesBefore(nanos);
    batchPool.retireLeasesBefore(nanos);
  }

  public RequestMemory getRequestMemory() {
    return requestMemory;
  }

  public PostgresLogin getAgentLogin() {
    return primary.agentLogin();
  }

  public PostgresLogin getClientLogin(ClientLogin login) {
    return primary.getClientLogin(login);
  }

  /** Returns whether clients' routines and tables can exist on this shard. */
  public boolean hostsUserObjects() {
    return hostsUserObjects;
  }

  /** Must precede a client's DDL. */
  public void markUserObjects() {
    hostsUserObjects = true;
  }

  /** Returns null on a server of Lockstep's own, where privileges isolate the routines. */
  public @Nullable IndirectAccessGuard getAccessGuard() {
    return accessGuard;
  }

  /** Retires what was derived from the definitions of unpartitioned objects. */
  public void recordDdl() {
    ddlGeneration.incrementAndGet();
    // A statement outside a transaction block has committed by itself.
    ddlCommits.beginCommit();
    ddlCommits.endCommit();
  }

  public DdlCommits getDdlCommits() {
    return ddlCommits;
  }

  /** Applies only to a server of Lockstep's own, where all DDL passes through this agent. */
  public UserCodeCache getUserCode() {
    return userCode;
  }

  public boolean isClosed() {
    return closed;
  }

  public int getShardId() {
    return shardId;
  }

  public Admission getAdmission() {
    return admission;
  }

  public TableGate getGate() {
    return gate;
  }

  public ConnectionPool getSessionPool() {
    return sessionPool;
  }

  public ConnectionPool getCatalogPool() {
    return catalogPool;
  }

  /** Returns the connections that describe statements while all sessions are in use. */
  public ConnectionPool getDescribePool() {
    return describePool;
  }

  public UndeclaredTableCheck getUndeclaredTableCheck() {
    return undeclaredTableCheck;
  }

  /** Returns the connections that log in as {@link RoutineRole#COMMITTING_LOGIN}. */
  public ConnectionPool getRoutinePool() {
    return routinePool;
  }

  public CrossShardCommits getCommits() {
    return commits;
  }

  public ReceiptStore getReceipts() {
    return receipts;
  }

  public DecisionStore getDecisions() {
    return decisions;
  }

  public PreparedTransactionResolver getResolver() {
    return resolver;
  }

  public WriteLatencyMonitor getLatencyMonitor() {
    return latencyMonitor;
  }

  /** Returns the counter that DDL on unpartitioned tables raises to retire prepared statements. */
  public AtomicLong getDdlGeneration() {
    return ddlGeneration;
  }

  public ConnectionPool getBatchPool() {
    return batchPool;
  }

  @Override
  public void close() {
    closed = true;
    resolver.close();
    collector.close();
    receipts.close();
    sessionPool.close();
    batchPool.close();
    catalogPool.close();
    describePool.close();
    routinePool.close();
  }
}
