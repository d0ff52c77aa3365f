package dev.lockstep.shard.replica;

import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.CorruptDataException;
import dev.lockstep.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a server from acknowledging WAL and then determines where its WAL ends. */
final class StandbyDetacher {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyDetacher.class);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);
  private static final long POLL_MILLIS = 10;

  private StandbyDetacher() {}

  /** Returns the final position, or null without data. A responsive standby keeps running. */
  static @Nullable WalPosition detachServer(ReplicaEnvironment environment)
      throws IOException, InterruptedException {
    PostgresServer server = environment.server();
    if (server.isRunning() && server.hasData()) {
      server.reconfigure(environment.tuning().settings(), null);
      try {
        Optional<WalPosition> position = awaitDetached(server);
        if (position.isPresent()) {
          return position.get();
        }
      } catch (SQLException failure) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        LOG.info(
            "shard={} stopping the standby to read its WAL: {}",
            environment.shardId(),
            failure.getMessage());
      }
    }
    server.stopImmediately();
    server.getRebuilder().installClone();
    WalPosition position = scanEndPosition(environment);
    if (position == null) {
      environment.fingerprint().invalidateFingerprint();
    } else {
      Path segment = server.getWalDirectory().resolveLastSegment(position);
      DiskFingerprint.Verdict verdict =
          environment.fingerprint().verifyDisk(List.of(segment, segment.resolveSibling("")));
      LOG.info("shard={} disk fingerprint: {}", environment.shardId(), verdict);
    }
    return position;
  }

  private static @Nullable WalPosition scanEndPosition(ReplicaEnvironment environment)
      throws IOException {
    PostgresServer server = environment.server();
    try {
      return server.hasData() ? server.getWalDirectory().scanEndPosition() : null;
    } catch (CorruptDataException failure) {
      LOG.warn("shard={} has unusable data: {}", environment.shardId(), failure.getMessage());
      return null;
    }
  }

  private static Optional<WalPosition> awaitDetached(PostgresServer server)
      throws SQLException, IOException, InterruptedException {
    long deadline = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
    try (AdminSession session = new AdminSession(server, PROGRESS_TIMEOUT)) {
      while (!session.queryOne("SHOW primary_conninfo", row -> row.getString(1).isEmpty())) {
        if (System.nanoTime() - deadline > 0) {
          return Optional.empty();
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
    // The postmaster accepts the next connection only after it has signaled all its children, so
    // recovery that is idle from here on rereads the settings before it starts another receiver.
    try (AdminSession session = new AdminSession(server, PROGRESS_TIMEOUT)) {
      long replayedLsn = 0;
      while (System.nanoTime() - deadline < 0) {
        RecoveryProgress progress = RecoveryProgress.readProgress(session);
        if (progress.idle() && !progress.hasReceiver()) {
          return server.getWalDirectory().resolvePosition(progress.getEndLsn());
        }
        if (progress.replayedLsn() > replayedLsn) {
          replayedLsn = progress.replayedLsn();
          deadline = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        }
        Thread.sleep(POLL_MILLIS);
      }
      return Optional.empty();
    }
  }
}
