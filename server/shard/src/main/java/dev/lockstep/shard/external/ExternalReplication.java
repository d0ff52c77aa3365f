package dev.lockstep.shard.external;

import dev.lockstep.client.SharedRead;
import dev.lockstep.postgres.external.Attachment;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.shard.primary.Replication;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** Confirms commits with whatever replication an external server is configured to wait for. */
final class ExternalReplication implements Replication {
  /** The timeout that every caller requests, in the driver's unit. */
  private static final Map<String, String> TIMEOUT_PROPERTIES =
      Map.of("connectTimeout", "2", "socketTimeout", "2");

  private final PostgresLogin login;
  private final SharedRead<Boolean> heartbeat;

  ExternalReplication(PostgresLogin login) {
    this.login = login;
    this.heartbeat = new SharedRead<>(this::writeHeartbeat);
  }

  @Override
  public boolean confirmReplication(Duration timeout) {
    return heartbeat.read();
  }

  private boolean writeHeartbeat() {
    try (Connection connection = login.openConnection(TIMEOUT_PROPERTIES)) {
      Attachment.writeHeartbeat(connection);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  /** Lockstep runs no standby of this server. */
  @Override
  public long getStandbyLagBytes() {
    return 0;
  }
}
