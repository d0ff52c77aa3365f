package dev.lockstep.shard.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The PostgreSQL settings of a node, derived from its share of the machine.
 *
 * @param walSegmentMegabytes applies when a shard is created; copies inherit it
 * @param maxConnections likewise, because a standby refuses a value below its primary's
 * @param walShareBytes an equal share of the WAL space, which {@link CheckpointTuner}
 *     redistributes; 0 if the machine is too small for its servers to run that
 */
public record PostgresTuning(
    Map<String, String> settings, int walSegmentMegabytes, int maxConnections, long walShareBytes) {
  private static final long MEBIBYTE = 1 << 20;

  /**
   * Traffic is skewed, so at most this many servers of a machine are assumed to be busy at once.
   */
  private static final int MAX_BUSY_SERVERS = 6;

  private static final int DENSE_SERVER_COUNT = 48;

  /** A quarter of it is two WAL segments, the least max_wal_size. */
  private static final int MIN_WAL_SHARE_MEGABYTES = 128;

  static final int MIN_CONNECTIONS = 200;

  /** The links and buffers of that many sessions take about a third of an agent's heap. */
  static final int MAX_CONNECTIONS = 800;

  private static final int MEGABYTES_PER_CONNECTION = 16;

  /** The resources of a machine and the number of PostgreSQL servers that share them. */
  public record Machine(long memoryBytes, long freeDiskBytes, int serverCount) {}

  /** Computes the settings for one of the servers of {@code machine}. */
  public static PostgresTuning computeTuning(
      Machine machine, int shardCount, String listenAddress) {
    long memoryMegabytes = machine.memoryBytes() / MEBIBYTE / machine.serverCount();
    long diskMegabytes =
        machine.freeDiskBytes() / MEBIBYTE / Math.min(machine.serverCount(), MAX_BUSY_SERVERS);
    int segmentMegabytes =
        machine.serverCount() > DENSE_SERVER_COUNT || diskMegabytes < 1024 ? 4 : 16;
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "listen_addresses",
        List.of("0.0.0.0", "127.0.0.1", "localhost").contains(listenAddress)
            ? listenAddress
            : listenAddress + ",127.0.0.1");

    // A standby refuses values below its primary's, so these do not depend on the machine. When the
    // cluster grows, a server keeps the higher max_locks_per_transaction of its control file.
    settings.put("max_prepared_transactions", "200");
    settings.put("max_locks_per_transaction", shardCount < 16 ? "512" : "96");

    settings.put("shared_buffers", formatSize(memoryMegabytes / 4, 128, 16_384));
    settings.put("wal_buffers", formatSize(memoryMegabytes / 64, 4, 64));
    settings.put("work_mem", formatSize(memoryMegabytes / 256, 4, 64));
    settings.put("maintenance_work_mem", formatSize(memoryMegabytes / 32, 64, 1024));
    settings.put("effective_cache_size", formatSize(memoryMegabytes, 1024, 1 << 20));
    settings.put("random_page_cost", "1.1");
    settings.put("jit", "off");
    // After a checkpoint, almost every insert logs the image of an index page.
    settings.put("wal_compression", "lz4");
    settings.put("checkpoint_timeout", "15min");
    settings.put("checkpoint_completion_target", Double.toString(WalBudget.MIN_COMPLETION_TARGET));
    // With hundreds of servers on one disk, the additional flushes would delay each other.
    if (machine.serverCount() <= DENSE_SERVER_COUNT) {
      // Dirty pages that accumulate in the kernel delay a later WAL flush.
      settings.put("backend_flush_after", "256kB");
      // A commit would otherwise flush and send all the WAL that bulk work has buffered.
      settings.put("wal_writer_delay", "5ms");
      settings.put("wal_writer_flush_after", "128kB");
    }

    // Zero-filling a new segment blocks every commit for 30 ms or more (journal/copy-throttle.md).
    settings.put("wal_init_zero", "off");
    // Both need two segments of the largest size, which another machine may have chosen.
    // A flush to a recycled segment allocates no blocks, and is two to seven times as fast. The
    // number retained is limited, because pg_rewind copies all of them.
    settings.put(
        "min_wal_size",
        formatSize(machine.freeDiskBytes() / MEBIBYTE / machine.serverCount() / 6, 32, 4096));
    long walMegabytes =
        Math.clamp(
            Math.max(
                diskMegabytes / 6,
                machine.freeDiskBytes() / MEBIBYTE / machine.serverCount() * 2 / 5),
            32,
            16_384);
    settings.put("max_wal_size", walMegabytes + "MB");
    settings.put("max_slot_wal_keep_size", formatSize(diskMegabytes / 4, 16, 262_144));
    // A promoted standby had no slots, and its peer may be behind its last restartpoint.
    settings.put(
        "wal_keep_size",
        formatSize(machine.freeDiskBytes() / MEBIBYTE / machine.serverCount() / 32, 4, 4096));
    // Commits start to wait only after the checkpointer has seen a nonempty value. A standby has
    // one
    // from its start, so no commit can slip through between a reload and a promotion.
    settings.put("synchronous_standby_names", "unassigned");
    settings.put("wal_sender_timeout", "30s");
    settings.put("wal_receiver_timeout", "10s");
    settings.put("wal_retrieve_retry_interval", "1s");
    settings.put("max_standby_streaming_delay", "1s");

    // The agent decides in which role a server restarts, and who may read its unreplicated commits.
    settings.put("restart_after_crash", "off");
    settings.put("log_min_error_statement", "panic");
    boolean redistributesWal =
        machine.serverCount() <= DENSE_SERVER_COUNT && walMegabytes >= MIN_WAL_SHARE_MEGABYTES;
    return new PostgresTuning(
        Map.copyOf(settings),
        segmentMegabytes,
        Math.clamp(memoryMegabytes / MEGABYTES_PER_CONNECTION, MIN_CONNECTIONS, MAX_CONNECTIONS),
        redistributesWal ? walMegabytes * MEBIBYTE : 0);
  }

  PostgresTuning withOverrides(Map<String, String> overrides) {
    Map<String, String> merged = new HashMap<>(settings);
    merged.putAll(overrides);
    String connectionCount = merged.remove(OperatorSettings.MAX_CONNECTIONS);
    return new PostgresTuning(
        Map.copyOf(merged),
        walSegmentMegabytes,
        connectionCount == null ? maxConnections : Integer.parseInt(connectionCount),
        walShareBytes);
  }

  private static String formatSize(long megabytes, long minimum, long maximum) {
    return Math.clamp(megabytes, minimum, maximum) + "MB";
  }
}
