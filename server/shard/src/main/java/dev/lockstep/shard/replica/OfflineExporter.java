package dev.lockstep.shard.replica;

import dev.lockstep.client.ReplicaMethods.OfflineExport;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.shard.primary.StateExporter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads the stored metadata from a replica that has no role. The server runs as a standby without a
 * source, so its WAL and its vote stay the same.
 */
final class OfflineExporter {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
  private static final long POLL_MILLIS = 50;

  private OfflineExporter() {}

  /** Replays all local WAL, reads the state and stops the server. */
  static OfflineExport exportReplica(ReplicaEnvironment environment)
      throws IOException, InterruptedException {
    PostgresServer server = environment.server();
    WalPosition position = StandbyDetacher.detachServer(environment);
    if (position == null) {
      return new OfflineExport(WalPosition.NONE, null, "no replica has data");
    }
    try {
      if (!server.isRunning()) {
        server.startDetached(environment.tuning().settings(), position.term());
      }
      awaitReplay(server);
      try (StateStore store = StateStore.openReadOnly(server.getLogin(PostgresRole.AGENT))) {
        return new OfflineExport(position, StateExporter.exportState(store), null);
      }
    } catch (IOException | SQLException failure) {
      return new OfflineExport(
          position, null, environment.nodeName() + ": " + failure.getMessage());
    } finally {
      server.stopImmediately();
    }
  }

  private static void awaitReplay(PostgresServer server)
      throws IOException, SQLException, InterruptedException {
    Set<String> startupTitles = new HashSet<>();
    long progressNanos = System.nanoTime();
    try (AdminSession session = new AdminSession(server, PROGRESS_TIMEOUT)) {
      while (!hasReplayedAll(session)) {
        if (startupTitles.add(server.readStartupTitle())) {
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
          throw new IOException(
              "recovery made no progress for "
                  + PROGRESS_TIMEOUT.toSeconds()
                  + " s; see postgres.log");
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
  }

  private static boolean hasReplayedAll(AdminSession session) throws SQLException {
    try {
      return RecoveryProgress.readProgress(session).idle();
    } catch (SQLException failure) {
      if (AdminSession.isStartingUp(failure)) {
        return false;
      }
      throw failure;
    }
  }
}
