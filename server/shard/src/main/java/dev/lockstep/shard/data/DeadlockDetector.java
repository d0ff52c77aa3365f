package dev.lockstep.shard.data;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ChangeWaiters;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.shard.session.GatedSession;
import dev.lockstep.shard.session.GatedSession.LockWait;
import java.sql.Array;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Breaks the deadlocks that span shards, which no PostgreSQL can see. While one of its clients
 * waits for a lock, a node collects the waits of all nodes. Every node selects the same victim of a
 * cycle, and the node on which the victim waits cancels its statement. It also ends the waits for a
 * transaction in doubt. Thread-safe.
 */
final class DeadlockDetector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeadlockDetector.class);
  private static final RpcMethod<WaitsRequest, WaitGraph> GET_LOCK_WAITS =
      new RpcMethod<>("GetLockWaits", WaitsRequest.class, WaitGraph.class, Set.of(NodeRole.SHARD));
  private static final RpcMethod<WaitsRequest, WaitGraph> GET_CHANGE_WAITS =
      new RpcMethod<>(
          "GetChangeWaits", WaitsRequest.class, WaitGraph.class, Set.of(NodeRole.SHARD));
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(2);

  /** A silent gateway delays the detection of every deadlock by twice this time. */
  private static final Duration GATEWAY_TIMEOUT = Duration.ofMillis(500);

  /** Above deadlock_timeout, so that PostgreSQL breaks a local deadlock first. */
  static final Duration MIN_REQUEST_AGE = Duration.ofMillis(1500);

  /** The time for which a gateway holds a statement during a failover. */
  private static final Duration IN_DOUBT_TIMEOUT = Duration.ofSeconds(30);

  /** Above the time in which the resolver finishes a transaction whose deciding shard answers. */
  private static final Duration IN_DOUBT_AGE = Duration.ofSeconds(3);

  /** The pid by which pg_blocking_pids reports a prepared transaction. */
  private static final int PREPARED_PID = 0;

  /**
   * A concurrent index build waits for the virtual ids of the transactions with old snapshots.
   * Other waits of a change or drop are polls, which no lock queue shows: for the transactions that
   * use its table, and for all snapshots while the copy of an adopted table has a drain_start and
   * is not drained.
   */
  private static final String QUERY_AWAITED_PIDS =
      """
      SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted AND pid <> ALL (?)
      UNION SELECT pid FROM pg_locks WHERE granted AND pid IS NOT NULL AND relation IN (
        SELECT to_regclass(name) FROM unnest(?) name
        UNION ALL SELECT inhrelid FROM unnest(?) name JOIN pg_inherits ON inhparent = to_regclass(name))
      UNION SELECT pid FROM pg_stat_activity WHERE backend_xmin IS NOT NULL AND EXISTS (
        SELECT FROM pg_class started JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = 'drain_start' AND nspname ~ '^lockstep_t[0-9]+_w[0-9]+$' AND NOT EXISTS (
          SELECT FROM pg_class WHERE relname = 'snapshots_drained' AND relnamespace = n.oid))
      """;

  record WaitsRequest() {}

  private final NodeContext node;
  private final Collection<DataService> services;
  private final DropWaits dropWaits;
  private final PeriodicTask task =
      new PeriodicTask("deadlock detection", SCAN_INTERVAL, this::breakDeadlocks);

  /** {@code services} is a live view of the node's services. */
  DeadlockDetector(NodeContext node, Collection<DataService> services, DropWaits dropWaits) {
    this.dropWaits = dropWaits;
    this.node = node;
    this.services = services;
    node.rpcServer().register(GET_LOCK_WAITS, _ -> new WaitGraph(listLocalEdges(readLocalWaits())));
    node.rpcServer().register(GET_CHANGE_WAITS, _ -> readChangeWaits());
    task.start();
  }

  private void breakDeadlocks() throws SQLException {
    Map<WaitGraph.Edge, GatedSession> directWaits = readLocalWaits();
    dropWaits.setVictims(List.of());
    if (listLocalEdges(directWaits).isEmpty()) {
      return;
    }
    Set<Long> changeWaiterIds = collectChangeWaiters();
    Map<WaitGraph.Edge, GatedSession> localWaits = new HashMap<>();
    directWaits.forEach(
        (edge, session) -> localWaits.put(edge.resolveBlocker(changeWaiterIds), session));
    List<RpcMethod<WaitsRequest, WaitGraph>> methods =
        localWaits.keySet().stream().anyMatch(edge -> edge.blockerId() == WaitGraph.MIGRATION_ID)
            ? List.of(GET_LOCK_WAITS, GET_CHANGE_WAITS)
            : List.of(GET_LOCK_WAITS);
    WaitGraph graph = collectWaits(methods).resolveBlockers(changeWaiterIds);
    if (listLocalEdges(localWaits).stream().noneMatch(graph::isVictim)) {
      return;
    }
    // Nodes answer at different times. Edges that two rounds report existed simultaneously.
    WaitGraph confirmed =
        graph.intersectWith(collectWaits(methods).resolveBlockers(collectChangeWaiters()));
    dropWaits.setVictims(dropWaits.listEdges().stream().filter(confirmed::isVictim).toList());
    WaitGraph amongClients = confirmed.withoutMigrations();
    // A second cancel request could reach the repetition of the statement.
    Set<GatedSession> cancelledSessions = new HashSet<>();
    localWaits.forEach(
        (edge, session) -> {
          if (confirmed.isVictim(edge) && cancelledSessions.add(session)) {
            LOG.info("cancelling a statement to break a deadlock across shards");
            session.cancelLockWait(
                edge.requestStartNanos(),
                amongClients.isVictim(edge) ? LockWait.DEADLOCK : LockWait.MIGRATION_DEADLOCK);
          }
        });
  }

  private List<WaitGraph.Edge> listLocalEdges(Map<WaitGraph.Edge, GatedSession> localWaits) {
    return Stream.concat(localWaits.keySet().stream(), dropWaits.listEdges().stream()).toList();
  }

  /**
   * Returns the ids of the clients that wait for a change. Omits the gateways that do not answer.
   */
  private Set<Long> collectChangeWaiters() {
    List<CompletableFuture<ChangeWaiters>> calls =
        node.cluster().getNodes(NodeRole.GATEWAY).stream()
            .map(
                gateway ->
                    node.rpcClient()
                        .callAsync(
                            gateway.name(), ChangeWaiters.GET, node.node().name(), GATEWAY_TIMEOUT)
                        .exceptionally(_ -> new ChangeWaiters(List.of())))
            .toList();
    return calls.stream()
        .flatMap(call -> call.join().clientIds().stream())
        .collect(Collectors.toSet());
  }

  /** Omits the nodes that do not answer. */
  private WaitGraph collectWaits(List<RpcMethod<WaitsRequest, WaitGraph>> methods) {
    List<CompletableFuture<WaitGraph>> calls =
        node.cluster().getNodes(NodeRole.SHARD).stream()
            .flatMap(
                peer ->
                    methods.stream()
                        .map(
                            method ->
                                node.rpcClient()
                                    .callAsync(peer.name(), method, new WaitsRequest(), RPC_TIMEOUT)
                                    .exceptionally(_ -> new WaitGraph(List.of()))))
            .toList();
    return new WaitGraph(calls.stream().flatMap(call -> call.join().edges().stream()).toList());
  }

  /** Maps each edge to the session of its waiter. */
  private Map<WaitGraph.Edge, GatedSession> readLocalWaits() throws SQLException {
    Map<WaitGraph.Edge, GatedSession> waits = new HashMap<>();
    for (DataService service : services) {
      if (!service.getResources().isClosed()) {
        readShardWaits(service, waits);
      }
    }
    return waits;
  }

  /** Returns an edge to each client for whose transaction a change waits on this node. */
  private WaitGraph readChangeWaits() throws SQLException {
    List<WaitGraph.Edge> edges = new ArrayList<>();
    for (DataService service : services) {
      Map<Integer, GatedSession.Activity> activities = getActivities(service);
      if (service.getResources().isClosed() || activities.isEmpty()) {
        continue;
      }
      try (Connection connection = service.getResources().getAgentLogin().openConnection()) {
        Array tables =
            connection.createArrayOf(
                "text", service.getResources().getAdmission().getChangingTableNames().toArray());
        for (int pid :
            Jdbc.queryList(
                connection,
                QUERY_AWAITED_PIDS,
                row -> row.getInt(1),
                connection.createArrayOf("int4", activities.keySet().toArray()),
                tables,
                tables)) {
          GatedSession.Activity blocker = activities.get(pid);
          if (blocker != null) {
            edges.add(new WaitGraph.Edge(WaitGraph.MIGRATION_ID, 0, blocker.clientId()));
          }
        }
      }
    }
    return new WaitGraph(edges);
  }

  /** Returns the sessions that hold a connection, by backend pid. */
  static Map<Integer, GatedSession.Activity> getActivities(DataService service) {
    Map<Integer, GatedSession.Activity> activities = new HashMap<>();
    service
        .getSessions()
        .forEach(
            session ->
                session
                    .findActivity()
                    .ifPresent(activity -> activities.put(activity.backendPid(), activity)));
    return activities;
  }

  private static void readShardWaits(DataService service, Map<WaitGraph.Edge, GatedSession> waits)
      throws SQLException {
    Map<Integer, GatedSession.Activity> activities = getActivities(service);
    Object[] waiterPids =
        activities.values().stream()
            .filter(activity -> activity.hasRunFor(MIN_REQUEST_AGE))
            .map(GatedSession.Activity::backendPid)
            .toArray();
    if (waiterPids.length == 0) {
      return;
    }
    try (Connection connection = service.getResources().getAgentLogin().openConnection()) {
      List<Map.Entry<Integer, Integer>> blockings =
          Jdbc.queryList(
              connection,
              "SELECT pid, unnest(pg_blocking_pids(pid)) FROM unnest(?) pid",
              row -> Map.entry(row.getInt(1), row.getInt(2)),
              connection.createArrayOf("int4", waiterPids));
      if (service.getResources().getCommits().hasCommitInDoubt(IN_DOUBT_AGE)) {
        cancelWaitsInDoubt(blockings, activities);
      }
      for (Map.Entry<Integer, Integer> pids : blockings) {
        GatedSession.Activity waiter = requireNonNull(activities.get(pids.getKey()));
        GatedSession.Activity blocker = activities.get(pids.getValue());
        if (blocker != null) {
          waits.put(
              new WaitGraph.Edge(waiter.clientId(), waiter.requestStartNanos(), blocker.clientId()),
              waiter.session());
        } else if (pids.getValue() == PREPARED_PID
            && service.getResources().getCommits().hasWaitingMigration()) {
          waits.put(
              new WaitGraph.Edge(
                  waiter.clientId(), waiter.requestStartNanos(), WaitGraph.MIGRATION_ID),
              waiter.session());
        }
      }
    }
  }

  /**
   * Cancels the expired requests that wait for a prepared transaction, also through other waiters.
   *
   * @param blockings the pids of a waiter and of a blocker
   */
  private static void cancelWaitsInDoubt(
      List<Map.Entry<Integer, Integer>> blockings, Map<Integer, GatedSession.Activity> activities) {
    Set<Integer> blockerPids = new HashSet<>(Set.of(PREPARED_PID));
    for (int count = 0; count < blockerPids.size(); ) {
      count = blockerPids.size();
      for (Map.Entry<Integer, Integer> pids : blockings) {
        if (blockerPids.contains(pids.getValue())) {
          blockerPids.add(pids.getKey());
        }
      }
    }
    activities.values().stream()
        .filter(waiter -> blockerPids.contains(waiter.backendPid()))
        .filter(waiter -> waiter.hasRunFor(IN_DOUBT_TIMEOUT))
        // 40001 would deny the earlier commits of a procedure.
        .filter(waiter -> !waiter.session().isSelfCommitting())
        .forEach(
            waiter ->
                waiter.session().cancelLockWait(waiter.requestStartNanos(), LockWait.IN_DOUBT));
  }

  @Override
  public void close() {
    task.close();
  }
}
