package dev.lockstep.shard.transaction;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.shard.backend.DdlCommits;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.wire.link.GlobalTransactionId;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes the prepared transactions that their gateway has not finished in time. One that contains
 * DDL has the outcome that the metadata stores. For any other it asks every replica of the deciding
 * shard, and only a primary that can replicate answers. Thread-safe.
 */
public final class PreparedTransactionResolver implements AutoCloseable {
  public static final RpcMethod<GlobalTransactionId, Resolution> RESOLVE_TRANSACTION =
      new RpcMethod<>(
          "ResolveTransaction",
          GlobalTransactionId.class,
          Resolution.class,
          Set.of(NodeRole.SHARD));

  private static final Logger LOG = LoggerFactory.getLogger(PreparedTransactionResolver.class);
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(1);

  public record Resolution(boolean committed) {}

  private final PeerShards peers;
  private final PrimaryContext primary;
  private final CrossShardCommits commits;
  private final DdlCommits ddlCommits;
  private final AtomicBoolean scanRequested = new AtomicBoolean(true);
  private final AtomicBoolean allExpired = new AtomicBoolean();
  private final Set<String> expiredIds = ConcurrentHashMap.newKeySet();
  private final Map<String, BooleanSupplier> gatewayChecks = new ConcurrentHashMap<>();
  private final DdlOutcomes ddlOutcomes;
  private final PartialCommits partialCommits;
  private final PeriodicTask task;

  /** When a scan first saw each prepared transaction. Used only by the scanning thread. */
  private final Map<String, Long> firstSeenNanos = new HashMap<>();

  public PreparedTransactionResolver(
      PeerShards peers,
      PrimaryContext primary,
      CrossShardCommits commits,
      DdlCommits ddlCommits,
      Predicate<String> isChangeCommitted) {
    this.commits = commits;
    this.ddlCommits = ddlCommits;
    this.peers = peers;
    this.primary = primary;
    task =
        new PeriodicTask(
            "shard=" + primary.shardId() + " transaction resolution",
            SCAN_INTERVAL,
            this::resolveExpiredTransactions);
    ddlOutcomes = new DdlOutcomes(peers.node(), isChangeCommitted, task::trigger);
    partialCommits = new PartialCommits(primary.shardId(), peers, ddlOutcomes);
  }

  public void start() {
    task.start();
  }

  /** Leaves a transaction that contains DDL to its gateway while {@code isGatewayAlive}. */
  public void addGatewayCheck(String globalId, BooleanSupplier isGatewayAlive) {
    gatewayChecks.put(globalId, isGatewayAlive);
  }

  public void removeGatewayCheck(String globalId) {
    gatewayChecks.remove(globalId);
  }

  /**
   * Returns the transactions whose catalog request can be visible in {@code catalogVersion}: the
   * accepted ones, and those that have no gateway.
   *
   * @param tableIds see {@link CrossShardCommits#findRequests}
   * @throws dev.lockstep.client.MetadataUnavailableException if that is unknown
   */
  public List<String> listVisibleRequestIds(Collection<Long> tableIds, long catalogVersion) {
    return commits.findRequests(tableIds).stream()
        .filter(
            id -> !hasGateway(id.toString()) || ddlOutcomes.isRequestAccepted(id, catalogVersion))
        .map(DdlTransactionId::toString)
        .toList();
  }

  /**
   * Expires the transactions that another shard may have committed, and returns their global ids.
   *
   * @param candidates a result of {@link CrossShardCommits#findMultiShardRequests}
   */
  public List<String> expirePartialCommits(Map<DdlTransactionId, BitSet> candidates) {
    List<String> globalIds =
        candidates.entrySet().stream()
            .filter(entry -> partialCommits.mayBeVisible(entry.getKey(), entry.getValue()))
            .map(entry -> entry.getKey().toString())
            .toList();
    globalIds.forEach(this::expireTransaction);
    return globalIds;
  }

  private boolean hasGateway(String globalId) {
    return gatewayChecks.getOrDefault(globalId, () -> false).getAsBoolean();
  }

  /** Resolves a transaction without waiting for its gateway. */
  public void expireTransaction(String globalId) {
    removeGatewayCheck(globalId);
    expiredIds.add(globalId);
    requestScan();
    task.trigger();
  }

  /** Resolves all transactions that are prepared now without waiting for their gateways. */
  public void expireAllTransactions() {
    allExpired.set(true);
    requestScan();
    task.trigger();
  }

  @Override
  public void close() {
    task.close();
  }

  /** Must be called after each PREPARE TRANSACTION. */
  public void requestScan() {
    scanRequested.set(true);
  }

  /** Called periodically by one thread; does nothing while no transaction can be prepared. */
  private void resolveExpiredTransactions() throws SQLException {
    if (!scanRequested.getAndSet(false) && firstSeenNanos.isEmpty()) {
      return;
    }
    boolean resolvesAll = allExpired.getAndSet(false);
    Set<String> expired = Set.copyOf(expiredIds);
    expiredIds.removeAll(expired);
    try (Connection connection = primary.agentLogin().openConnection()) {
      Set<String> endedIds = commits.getPreparedIds();
      Set<String> globalIds = DecisionStore.readPreparedIds(connection);
      endedIds.removeAll(globalIds);
      endedIds.forEach(commits::endCommit);
      firstSeenNanos.keySet().retainAll(globalIds);
      ddlOutcomes.retainLookups(globalIds);
      long now = System.nanoTime();
      Map<String, CompletableFuture<Resolution>> outcomes = new HashMap<>();
      for (String globalId : globalIds) {
        long ageNanos = now - firstSeenNanos.computeIfAbsent(globalId, _ -> now);
        if (resolvesAll || expired.contains(globalId) || ageNanos > GATEWAY_TIMEOUT.toNanos()) {
          GlobalTransactionId.parse(globalId)
              .ifPresent(
                  id ->
                      outcomes.put(
                          globalId,
                          peers.callPrimary(id.decisionShardId(), RESOLVE_TRANSACTION, id)));
        }
        if (!hasGateway(globalId)) {
          DdlTransactionId.parse(globalId)
              .flatMap(ddlOutcomes::pollOutcome)
              .map(Resolution::new)
              .ifPresent(
                  outcome -> outcomes.put(globalId, CompletableFuture.completedFuture(outcome)));
        }
      }
      outcomes.forEach((globalId, outcome) -> finishTransaction(connection, globalId, outcome));
    } catch (SQLException failure) {
      requestScan();
      throw failure;
    }
  }

  /** PostgreSQL lets only the role that prepared a transaction finish it. */
  private void executeAsOwner(Connection agent, String globalId, String command)
      throws SQLException {
    for (Map.Entry<String, String> ownerAndName :
        Jdbc.queryList(
            agent,
            "SELECT owner, gid FROM pg_catalog.pg_prepared_xacts WHERE database ="
                + " current_database() AND pg_catalog.split_part(gid, '@', 1) = ?",
            row -> Map.entry(row.getString(1), row.getString(2)),
            globalId)) {
      String owner = ownerAndName.getKey();
      PostgresLogin login =
          primary.clientLogins().values().stream()
              .filter(candidate -> candidate.user().equals(owner))
              .findFirst()
              .orElse(primary.getClientLogin(ClientLogin.OPERATOR));
      try (Connection connection = login.openConnection()) {
        Jdbc.execute(connection, "SET ROLE " + Sql.quoteIdentifier(owner));
        Jdbc.execute(
            connection, command + " PREPARED " + Sql.quoteLiteral(ownerAndName.getValue()));
      }
    }
  }

  private void finishTransaction(
      Connection connection, String globalId, CompletableFuture<Resolution> outcome) {
    try {
      String command = outcome.join().committed() ? "COMMIT" : "ROLLBACK";
      commits.awaitBarriers(globalId);
      ddlCommits.beginCommit();
      try {
        executeAsOwner(connection, globalId, command);
      } finally {
        ddlCommits.endCommit();
      }
      commits.endCommit(globalId);
      LOG.info("shard={} resolved transaction {}: {}", primary.shardId(), globalId, command);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } catch (SQLException | CompletionException failure) {
      LOG.warn(
          "shard={} transaction {} is unresolved: {}",
          primary.shardId(),
          globalId,
          failure.getMessage());
    }
  }
}
