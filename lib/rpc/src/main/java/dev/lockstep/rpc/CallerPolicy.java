package dev.lockstep.rpc;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import java.security.Principal;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Decides which methods a certificate may call. Its role is that of the node which it names in the
 * cluster file. The operator may call every method.
 */
public final class CallerPolicy {
  private static final X500Principal OPERATOR =
      new X500Principal("CN=" + Credentials.CLIENT_IDENTITY);

  private record Roles(ClusterConfig cluster, Map<Principal, NodeRole> byCaller) {
    Roles(ClusterConfig cluster) {
      this(
          cluster,
          cluster.nodes().stream()
              .collect(
                  Collectors.toMap(
                      node -> new X500Principal("CN=" + node.name()), NodeConfig::role)));
    }
  }

  private final Supplier<ClusterConfig> cluster;
  private final RevocationList revocations;
  private volatile Roles roles;

  /** {@code cluster} returns the current nodes. */
  public CallerPolicy(Supplier<ClusterConfig> cluster, RevocationList revocations) {
    this.cluster = cluster;
    this.revocations = revocations;
    this.roles = new Roles(cluster.get());
  }

  private @Nullable NodeRole findRole(Principal caller) {
    Roles current = roles;
    if (current.cluster().membership().version() != cluster.get().membership().version()) {
      current = new Roles(cluster.get());
      roles = current;
    }
    return current.byCaller().get(caller);
  }

  /**
   * Throws {@link RequestDeclinedException} unless the peer of {@code session} is the operator or
   * has one of {@code callerRoles}.
   */
  public void checkCaller(SSLSession session, String operation, Set<NodeRole> callerRoles)
      throws SSLPeerUnverifiedException {
    Principal caller = session.getPeerPrincipal();
    if (revocations.isRevoked(session.getPeerCertificates()[0])) {
      throw new RequestDeclinedException("the certificate " + caller.getName() + " is revoked");
    }
    NodeRole role = findRole(caller);
    if (!caller.equals(OPERATOR) && (role == null || !callerRoles.contains(role))) {
      throw new RequestDeclinedException(
          "the certificate " + caller.getName() + " may not call " + operation);
    }
  }
}
