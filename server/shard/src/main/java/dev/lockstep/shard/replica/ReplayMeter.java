package dev.lockstep.shard.replica;

import dev.lockstep.postgres.server.PostgresServer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much WAL a standby replays per second of CPU time. That predicts a crash recovery,
 * which restores pages from their images instead of reading them. Not thread-safe.
 */
final class ReplayMeter {
  private record Sample(long lsn, Duration cpuTime) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** In a shorter or idler period, the wake-ups of the process outweigh its replay. */
  private static final long MIN_MEASURED_BYTES = 256L << 20;

  private final PostgresServer server;
  private @Nullable Sample previous;

  ReplayMeter(PostgresServer server) {
    this.server = server;
  }

  /** Returns the bytes per second since the previous call, if a standby has replayed enough. */
  OptionalDouble measureRate() {
    Sample first = previous;
    Sample last = readSample();
    previous = last;
    if (first == null || last == null) {
      return OptionalDouble.empty();
    }
    long byteCount = last.lsn() - first.lsn();
    long cpuNanos = last.cpuTime().minus(first.cpuTime()).toNanos();
    return byteCount >= MIN_MEASURED_BYTES && cpuNanos > 0
        ? OptionalDouble.of(byteCount * 1e9 / cpuNanos)
        : OptionalDouble.empty();
  }

  private @Nullable Sample readSample() {
    Duration cpuTime = server.readStartupActivity().cpuTime();
    if (cpuTime.isZero()) {
      return null;
    }
    try (AdminSession session = new AdminSession(server, TIMEOUT)) {
      return session.queryOne(
          "SELECT pg_last_wal_replay_lsn() - '0/0'", row -> new Sample(row.getLong(1), cpuTime));
    } catch (SQLException _) {
      // The server is starting or stopping.
      return null;
    }
  }
}
