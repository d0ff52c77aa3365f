package dev.lockstep.shard.primary;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.sql.SqlException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL that is the primary of {@code shardId} in {@code term}.
 *
 * @param superuserLogin null for an external server
 */
public record PrimaryContext(
    int shardId,
    long term,
    PostgresLogin agentLogin,
    Map<ClientLogin, PostgresLogin> clientLogins,
    @Nullable PostgresLogin superuserLogin,
    @Nullable Path dataDirectory,
    Replication replication) {
  /** Returns whether someone else operates the server, so that its data directory is unknown. */
  public boolean isExternal() {
    return dataDirectory == null;
  }

  /**
   * Returns the PostgreSQL login of a gateway login; throws 28000 if an external server has none.
   */
  public PostgresLogin getClientLogin(ClientLogin login) {
    PostgresLogin postgresLogin = clientLogins.get(login);
    if (postgresLogin == null) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "shard %d has no role for the login \"%s\"".formatted(shardId, login.getName()),
          "Add %s_user to the server's URL, run adopt again and restart its agent."
              .formatted(login.getName()));
    }
    return postgresLogin;
  }
}
