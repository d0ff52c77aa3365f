package dev.lockstep.shard.replica;

import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the local server up as a writable primary, or explains why it must not be one. */
final class PrimaryStarter {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryStarter.class);

  /** One flush of a busy disk can take many seconds, and a restart repeats the recovery. */
  private static final Duration HANG_TIMEOUT = Duration.ofSeconds(15);

  private static final long POLL_MILLIS = 10;
  private static final long PROMOTION_RETRY_MILLIS = 100;

  private final ReplicaEnvironment environment;
  private final PostgresServer server;
  private final ShardPlacement placement;
  private final StandbyNames names;
  private final Map<String, String> settings;

  PrimaryStarter(ReplicaEnvironment environment, ShardPlacement placement, StandbyNames names) {
    this.environment = environment;
    this.server = environment.server();
    this.placement = placement;
    this.names = names;
    this.settings = buildSettings(environment, names.formatQuorum(placement.listStandbys()));
  }

  /** Returns the settings of a primary whose commits wait for {@code quorum}. */
  static Map<String, String> buildSettings(ReplicaEnvironment environment, String quorum) {
    Map<String, String> settings = new HashMap<>(environment.tuning().settings());
    settings.put("synchronous_standby_names", quorum);
    return settings;
  }

  /** Promotes the detached server that won the election onto the timeline of the term. */
  void promoteServer(AdminSession session) throws IOException, SQLException, InterruptedException {
    server.preparePromotion(settings, placement.electedPosition().term(), placement.term());
    retainWalForRewind(session);
    HangDetector startup = new HangDetector(server::readStartupActivity, HANG_TIMEOUT);
    while (server.isRunning() && !server.requestPromotion()) {
      checkNotHung(startup);
      Thread.sleep(PROMOTION_RETRY_MILLIS);
    }
    while (isInRecovery(session)) {
      checkNotHung(startup);
      Thread.sleep(POLL_MILLIS);
    }
    String segmentName =
        session.queryOne(
            "SELECT pg_walfile_name(pg_current_wal_insert_lsn())", row -> row.getString(1));
    if (Long.parseLong(segmentName, 0, 8, 16) != placement.term()) {
      throw new IOException(
          "the promotion wrote segment " + segmentName + " on another timeline than the term");
    }
  }

  /** Starts a shard that has never served, creating its data directory if there is none. */
  void bootstrapServer(AdminSession session) throws IOException, SQLException {
    if (!server.hasData()) {
      server.initializeData(
          environment.tuning().walSegmentMegabytes(), environment.tuning().maxConnections());
    }
    server.start(settings);
    // Commits wait for standbys only once the checkpointer has started.
    session.execute("CHECKPOINT");
  }

  /** Starts the only copy of a shard, provided that it reaches {@code witness}. */
  void restartOnlyCopy(WalPosition witness) throws IOException {
    server.stopImmediately();
    WalPosition position = server.hasData() ? server.getWalDirectory().scanEndPosition() : null;
    if (position == null || !position.isAtLeast(witness)) {
      throw new IOException(
          "shard %d lost data and has no other replica: %s %s, but writes were acknowledged up to %s; restore that directory"
              .formatted(
                  placement.shardId(),
                  server.getDataDirectory(),
                  position == null ? "is missing" : "ends at " + position,
                  witness));
    }
    server.start(settings);
  }

  /** The old primary's rewind starts at a checkpoint before the one that the promotion requests. */
  private void retainWalForRewind(AdminSession session) {
    try {
      StandbyRegistry.createSlots(session, names);
    } catch (SQLException failure) {
      LOG.info(
          "shard={} creates its slots after the promotion: {}",
          placement.shardId(),
          failure.getMessage());
    }
  }

  private static void checkNotHung(HangDetector startup) throws IOException {
    if (startup.pollHung()) {
      throw new IOException("its recovery has not run for " + HANG_TIMEOUT.toSeconds() + " s");
    }
  }

  private static boolean isInRecovery(AdminSession session) throws SQLException {
    try {
      return session.queryOne("SELECT pg_is_in_recovery()", row -> row.getBoolean(1));
    } catch (SQLException failure) {
      if (AdminSession.isStartingUp(failure)) {
        return true;
      }
      throw failure;
    }
  }
}
