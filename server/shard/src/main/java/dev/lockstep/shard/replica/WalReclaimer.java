package dev.lockstep.shard.replica;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shrinks the WAL directories of a node while a change lacks space on it. Only PostgreSQL removes
 * segments, so the slots of standbys and of the archive retain theirs. Thread-safe. See
 * journal/full-disk.md.
 */
final class WalReclaimer implements AutoCloseable {
  /** Asks a primary to end {@code switchCount} segments, and then for a checkpoint. */
  record CheckpointRequest(int shardId, int switchCount) {}

  private record Round(long remainingBytes, boolean hasUnusedSegments, long nanos) {}

  /** Takes the requester's shard id, and returns whether a round is running or due. */
  static final RpcMethod<Integer, Boolean> RECLAIM_WAL =
      new RpcMethod<>("ReclaimWal", Integer.class, Boolean.class, Set.of(NodeRole.SHARD));

  /** Returns a position after the checkpoint's record, or 0 unless the server is a primary. */
  private static final RpcMethod<CheckpointRequest, Long> RUN_CHECKPOINT =
      new RpcMethod<>("RunCheckpoint", CheckpointRequest.class, Long.class, Set.of(NodeRole.SHARD));

  private static final Logger LOG = LoggerFactory.getLogger(WalReclaimer.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_LIFETIME = Duration.ofSeconds(5);
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPLAY_POLL_INTERVAL = Duration.ofMillis(50);

  /** A round that left WAL is repeated after this time, because a slot may have advanced. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

  /** Less WAL is not worth a checkpoint. */
  private static final long MIN_GAIN_BYTES = 64L << 20;

  /** Each switch also takes a segment on the shard's other hosts. */
  private static final int MAX_SWITCH_COUNT = 8;

  private static final int MAX_KEEP_MEGABYTES = 128;
  private static final String RECYCLE_SETTING = "wal_recycle";
  private static final String KEEP_SETTING = "wal_keep_size";

  /** A checkpoint removes no recycled segment before its use, and may allocate one. */
  private static final String QUERY_UNUSED_SEGMENT_COUNT =
      """
      SELECT greatest(0, count(*) - 1) FROM pg_ls_waldir()
      WHERE CASE WHEN name ~ '^[0-9A-F]{24}$'
        THEN (('x' || substr(name, 9, 8))::bit(32)::bigint << 32) + ('x' || substr(name, 17))::bit(32)::bigint * size END
        > CASE WHEN pg_is_in_recovery() THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
            ELSE pg_current_wal_insert_lsn() END - '0/0'
      """;

  private final NodeContext context;
  private final Map<Integer, PostgresServer> servers;
  private final Map<Integer, Round> lastRounds = new ConcurrentHashMap<>();
  private final Set<Integer> overriddenShardIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask task;
  private volatile long requestExpiryNanos = System.nanoTime();

  /** Creates the reclaimer of {@code servers}, a view of the node's servers by shard id. */
  WalReclaimer(NodeContext context, Map<Integer, PostgresServer> servers) {
    this.context = context;
    this.servers = servers;
    task = new PeriodicTask("reclaiming WAL", INTERVAL, this::runDueRounds);
  }

  void start() {
    context.rpcServer().register(RECLAIM_WAL, _ -> recordRequest());
    context.rpcServer().register(RUN_CHECKPOINT, this::runCheckpoint);
    task.start();
  }

  private boolean recordRequest() {
    requestExpiryNanos = System.nanoTime() + REQUEST_LIFETIME.toNanos();
    boolean due = servers.entrySet().stream().anyMatch(this::isRoundDue);
    if (due) {
      task.trigger();
    }
    return due;
  }

  private boolean isRoundDue(Map.Entry<Integer, PostgresServer> server) {
    long walBytes = server.getValue().getWalDirectory().measureBytes();
    Round last = lastRounds.get(server.getKey());
    return walBytes > MIN_GAIN_BYTES
        && (last == null
            || last.hasUnusedSegments()
            || walBytes - last.remainingBytes() > MIN_GAIN_BYTES
            || System.nanoTime() - last.nanos() > RETRY_INTERVAL.toNanos());
  }

  private void runDueRounds() throws IOException, InterruptedException {
    for (Map.Entry<Integer, PostgresServer> entry : servers.entrySet()) {
      int shardId = entry.getKey();
      PostgresServer server = entry.getValue();
      try (AdminSession session = new AdminSession(server, CHECKPOINT_TIMEOUT)) {
        if (System.nanoTime() - requestExpiryNanos >= 0) {
          restoreSettings(shardId, server, session);
        } else if (isRoundDue(entry)) {
          lastRounds.put(shardId, runRound(shardId, server, session));
        }
      } catch (SQLException failure) {
        LOG.debug("shard={} cannot reclaim WAL", shardId, failure);
        lastRounds.put(shardId, createRound(server, false));
      }
    }
  }

  private Round runRound(int shardId, PostgresServer server, AdminSession session)
      throws IOException, SQLException, InterruptedException {
    overrideSettings(shardId, server, session);
    long walBytes = server.getWalDirectory().measureBytes();
    int unusedCount = session.queryOne(QUERY_UNUSED_SEGMENT_COUNT, row -> row.getInt(1));
    long checkpointLsn =
        requestCheckpoint(new CheckpointRequest(shardId, Math.min(unusedCount, MAX_SWITCH_COUNT)));
    if (isStandby(session)) {
      awaitReplay(session, checkpointLsn);
      session.execute("CHECKPOINT");
    }
    int remainingCount = session.queryOne(QUERY_UNUSED_SEGMENT_COUNT, row -> row.getInt(1));
    Round round = createRound(server, remainingCount > 0 && remainingCount < unusedCount);
    LOG.info(
        "shard={} a checkpoint reduced the WAL from {} to {} MiB",
        shardId,
        walBytes >> 20,
        round.remainingBytes() >> 20);
    return round;
  }

  private static Round createRound(PostgresServer server, boolean hasUnusedSegments) {
    return new Round(server.getWalDirectory().measureBytes(), hasUnusedSegments, System.nanoTime());
  }

  private void overrideSettings(int shardId, PostgresServer server, AdminSession session)
      throws IOException, SQLException {
    int keepMegabytes =
        session.queryOne(
            "SELECT setting::int FROM pg_settings WHERE name = ?",
            row -> row.getInt(1),
            KEEP_SETTING);
    overriddenShardIds.add(shardId);
    server.overrideSettings(
        Map.of(
            RECYCLE_SETTING,
            "off",
            KEEP_SETTING,
            Math.min(keepMegabytes, MAX_KEEP_MEGABYTES) + "MB"));
    // The checkpointer applies a reload before it starts a checkpoint, but a signal takes time.
    session.execute("SELECT pg_reload_conf(), pg_sleep(0.1)");
  }

  private void restoreSettings(int shardId, PostgresServer server, AdminSession session)
      throws IOException, SQLException {
    if (overriddenShardIds.contains(shardId)) {
      server.removeOverrides(Set.of(RECYCLE_SETTING, KEEP_SETTING));
      session.execute("SELECT pg_reload_conf()");
      overriddenShardIds.remove(shardId);
    }
  }

  /** A standby can only repeat a checkpoint of its primary. Returns 0 if no primary answers. */
  private long requestCheckpoint(CheckpointRequest request) {
    List<CompletableFuture<Long>> replies =
        context.cluster().getReplicas(request.shardId()).stream()
            .map(NodeConfig::name)
            .map(
                name ->
                    context
                        .rpcClient()
                        .callAsync(name, RUN_CHECKPOINT, request, CHECKPOINT_TIMEOUT)
                        .exceptionally(_ -> 0L))
            .toList();
    CompletableFuture<Long> result = new CompletableFuture<>();
    for (CompletableFuture<Long> reply : replies) {
      var _ = reply.thenApply(lsn -> lsn > 0 && result.complete(lsn));
    }
    var _ =
        CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
            .thenRun(
                () ->
                    result.complete(
                        replies.stream().mapToLong(CompletableFuture::join).max().orElse(0)));
    return result.join();
  }

  private long runCheckpoint(CheckpointRequest request) throws SQLException {
    PostgresServer server = servers.get(request.shardId());
    if (server == null) {
      return 0;
    }
    try (AdminSession session = new AdminSession(server, CHECKPOINT_TIMEOUT)) {
      if (isStandby(session)) {
        return 0;
      }
      for (int index = 0; index < Math.min(request.switchCount(), MAX_SWITCH_COUNT); index++) {
        session.switchWalSegment();
      }
      session.execute("CHECKPOINT");
      return session.queryOne("SELECT pg_current_wal_flush_lsn() - '0/0'", row -> row.getLong(1));
    }
  }

  private static boolean isStandby(AdminSession session) throws SQLException {
    return session.queryOne("SELECT pg_is_in_recovery()", row -> row.getBoolean(1));
  }

  private static void awaitReplay(AdminSession session, long lsn)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + REPLAY_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0
        && session.queryOne(
            "SELECT pg_last_wal_replay_lsn() - '0/0' < ?", row -> row.getBoolean(1), lsn)) {
      Thread.sleep(REPLAY_POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
