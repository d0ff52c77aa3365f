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
  private static final Duration COPY_DELAY = Duration.ofSeconds(10);

  /** The server first flushes the whole copy, which shows no progress. */
  private static final Duration PROMOTION_TIMEOUT = Duration.ofMinutes(30);

  private static final long POLL_MILLIS = 50;

  private interface RecoveryCondition {
    boolean isMet(AdminSession session) throws SQLException;
  }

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
      boolean canCopy = server.getRebuilder().hasSpaceForClone();
      if (!server.isRunning()) {
        server.startDetached(environment.tuning().settings(), position.term());
      }
      if (awaitRecovery(
          server, canCopy ? COPY_DELAY : PROGRESS_TIMEOUT, OfflineExporter::hasReplayedAll)) {
        return readExport(server, position);
      } else if (!canCopy) {
        throw new IOException(
            "the standby accepts no connection, and a copy of it requires twice its size of free"
                + " disk space; see postgres.log");
      }
      server.stopImmediately();
      return exportPromotedCopy(environment, position);
    } catch (IOException | SQLException failure) {
      return new OfflineExport(
          position, null, environment.nodeName() + ": " + failure.getMessage());
    } finally {
      server.stopImmediately();
    }
  }

  /**
   * A standby accepts no connection while a transaction with over 64 subtransactions spans its
   * starting checkpoint. Only the end of recovery resolves that, and it writes WAL.
   */
  private static OfflineExport exportPromotedCopy(
      ReplicaEnvironment environment, WalPosition position)
      throws IOException, SQLException, InterruptedException {
    try {
      PostgresServer copy = environment.server().createCopy();
      copy.startDetached(environment.tuning().settings(), position.term());
      while (copy.isRunning() && !copy.requestPromotion()) {
        Thread.sleep(POLL_MILLIS);
      }
      if (!awaitRecovery(
          copy,
          PROMOTION_TIMEOUT,
          session -> !session.queryOne("SELECT pg_is_in_recovery()", row -> row.getBoolean(1)))) {
        throw new IOException(
            "recovery made no progress for " + PROMOTION_TIMEOUT.toSeconds() + " s");
      }
      return readExport(copy, position);
    } finally {
      environment.server().deleteCopy();
    }
  }

  private static OfflineExport readExport(PostgresServer server, WalPosition position)
      throws SQLException, InterruptedException {
    try (StateStore store = StateStore.openReadOnly(server.getLogin(PostgresRole.AGENT))) {
      return new OfflineExport(position, StateExporter.exportState(store), null);
    }
  }

  /** Returns false once recovery has made no progress for {@code timeout}. */
  private static boolean awaitRecovery(
      PostgresServer server, Duration timeout, RecoveryCondition condition)
      throws SQLException, InterruptedException {
    Set<String> startupTitles = new HashSet<>();
    long progressNanos = System.nanoTime();
    try (AdminSession session = new AdminSession(server, PROGRESS_TIMEOUT)) {
      while (System.nanoTime() - progressNanos <= timeout.toNanos()) {
        try {
          if (condition.isMet(session)) {
            return true;
          }
        } catch (SQLException failure) {
          if (!AdminSession.isStartingUp(failure)) {
            throw failure;
          }
        }
        if (startupTitles.add(server.readStartupTitle())) {
          progressNanos = System.nanoTime();
        }
        Thread.sleep(POLL_MILLIS);
      }
      return false;
    }
  }

  private static boolean hasReplayedAll(AdminSession session) throws SQLException {
    return RecoveryProgress.readProgress(session).idle();
  }
}
