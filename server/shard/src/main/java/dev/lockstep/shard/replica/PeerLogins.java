package dev.lockstep.shard.replica;

import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.Credentials;

/** A shard node's logins at the PostgreSQL servers of other nodes. */
public record PeerLogins(Credentials credentials) {
  /**
   * Returns the agent's login at a primary or standby. It verifies that the server's certificate
   * names {@code host}, presents this node's certificate, and follows password rotations.
   */
  public PostgresLogin getAgentLogin(String host, int port) {
    return new PostgresLogin(
        host,
        port,
        PostgresServer.DATABASE,
        PostgresRole.AGENT.getRoleName(),
        () -> credentials.getPasswords().postgresAgent(),
        PostgresLogin.buildMutualTlsProperties(
            credentials.getCaCertificateFile(),
            credentials.getCertificateFile(),
            credentials.getPrivateKeyFile()),
        "");
  }
}
