package dev.lockstep.cluster;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.PasswordUpdate;
import dev.lockstep.rpc.Passwords;
import dev.lockstep.rpc.RevocationList;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Replaces certificates and passwords on a running cluster. Each method returns the reason for each
 * node that it could not notify, by node name.
 */
public record CredentialRotation(ClusterConnection connection) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Revokes and reissues certificates, and sends all revocations so far to the other nodes.
   *
   * @param identities names of stopped nodes, or {@link Credentials#CLIENT_IDENTITY}
   */
  public Map<String, String> rotateCertificates(List<String> identities)
      throws IOException, GeneralSecurityException, InterruptedException {
    connection.updateMembership();
    Map<String, String> hosts = new TreeMap<>();
    for (String identity : identities) {
      boolean isNode = !identity.equals(Credentials.CLIENT_IDENTITY);
      hosts.put(identity, isNode ? connection.config().getNode(identity).host() : identity);
      if (isNode && connection.probeNode(identity).isPresent()) {
        throw new IllegalArgumentException(
            identity + " is running; stop it before rotating its certificate");
      }
    }
    Credentials credentials = connection.credentials();
    CertificateAuthority authority = new CertificateAuthority(credentials.getDirectory());
    for (var entry : hosts.entrySet()) {
      authority.reissueCertificate(entry.getKey(), entry.getValue(), credentials.getRevocations());
    }
    authority.signRevocations(credentials.getRevocations());
    // The certificate of the existing connection can be one of the revoked ones.
    try (ClusterConnection reopened = ClusterConnection.open(connection.directory())) {
      return new CredentialRotation(reopened)
          .sendRevocations(
              connection.config().nodes().stream()
                  .filter(node -> !identities.contains(node.name()))
                  .toList());
    }
  }

  Map<String, String> sendRevocations(List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    var request = connection.credentials().getRevocations().buildRequest();
    Map<String, String> failures = new ConcurrentSkipListMap<>();
    Parallel.forEach(nodes, node -> notifyNode(node, RevocationList.REVOKE, request, failures));
    return failures;
  }

  /**
   * Stores a new password for {@code login}, and sends it to the gateways. See also {@link
   * #alsoRotatesReader}.
   */
  public Map<String, String> rotatePassword(ClientLogin login) throws IOException {
    connection.credentials().getPasswords().checkRole(NodeRole.GATEWAY);
    Map<String, String> failures = new TreeMap<>();
    if (alsoRotatesReader(login)) {
      failures.putAll(rotatePassword(ClientLogin.READER));
    }
    var update = new PasswordUpdate(login, ClusterInitializer.generatePassword());
    connection.credentials().updatePasswords(stored -> stored.applyUpdate(update));
    failures.putAll(sendPassword(login));
    return failures;
  }

  /** Returns whether the current password of {@code login} reveals the reader's. */
  public boolean alsoRotatesReader(ClientLogin login) {
    return login == ClientLogin.OPERATOR
        && connection.credentials().getPasswords().isReaderPasswordDerived();
  }

  /**
   * Stores new passwords for all PostgreSQL roles, and sends them to the shard nodes. Those must be
   * up, because a node cannot replicate with the previous passwords.
   */
  public Map<String, String> rotatePostgresPasswords() throws IOException, InterruptedException {
    Set<String> downNodes = new ConcurrentSkipListSet<>();
    Parallel.forEach(
        getSupervisingNodes(),
        node -> {
          if (connection.probeNode(node.name()).isEmpty()) {
            downNodes.add(node.name());
          }
        });
    if (!downNodes.isEmpty()) {
      throw new IllegalArgumentException(
          "the shard nodes "
              + downNodes
              + " are down; start or replace them before rotating the PostgreSQL passwords");
    }
    Passwords generated = ClusterInitializer.generatePasswords();
    connection.credentials().updatePasswords(stored -> stored.withPostgresPasswords(generated));
    return sendPostgresPasswords();
  }

  /** Sends the stored passwords of the PostgreSQL roles to the shard nodes. */
  public Map<String, String> sendPostgresPasswords() throws IOException, InterruptedException {
    Passwords update =
        connection.credentials().getPasswords().restrictToRoles(Set.of(NodeRole.SHARD));
    update.checkRole(NodeRole.SHARD);
    Map<String, String> failures = new ConcurrentSkipListMap<>();
    Parallel.forEach(
        getSupervisingNodes(),
        node -> notifyNode(node, Passwords.UPDATE_POSTGRES, update, failures));
    return failures;
  }

  private List<NodeConfig> getSupervisingNodes() throws IOException {
    if (connection.config().externalShards()) {
      throw new IllegalArgumentException(
          "the shards are adopted servers; change their passwords there and run adopt again");
    }
    connection.updateMembership();
    return connection.config().getNodes(NodeRole.SHARD);
  }

  /** Sends the stored password of {@code login} to the gateways. */
  public Map<String, String> sendPassword(ClientLogin login) throws IOException {
    connection.credentials().getPasswords().checkRole(NodeRole.GATEWAY);
    var update =
        new PasswordUpdate(login, connection.credentials().getPasswords().getLoginPassword(login));
    Map<String, String> failures = new TreeMap<>();
    for (NodeConfig gateway : connection.config().getNodes(NodeRole.GATEWAY)) {
      notifyNode(gateway, PasswordUpdate.METHOD, update, failures);
    }
    return failures;
  }

  private <Q> void notifyNode(
      NodeConfig node, RpcMethod<Q, Boolean> method, Q request, Map<String, String> failures) {
    try {
      connection.rpcClient().call(node.name(), method, request, CALL_TIMEOUT);
    } catch (RpcException failure) {
      failures.put(node.name(), String.valueOf(failure.getMessage()));
    }
  }
}
