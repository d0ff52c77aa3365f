package dev.lockstep.rpc;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeRole;
import java.security.Principal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * Decides which methods a certificate may call. Its role is that of the node which it names in the
 * cluster file. The operator may call every method.
 */
public final class CallerPolicy {
  private static final X500Principal OPERATOR =
      new X500Principal("CN=" + Credentials.CLIENT_IDENTITY);

  private final Map<Principal, NodeRole> rolesByCaller = new HashMap<>();
  private final RevocationList revocations;

  public CallerPolicy(ClusterConfig cluster, RevocationList revocations) {
    this.revocations = revocations;
    cluster
        .nodes()
        .forEach(node -> rolesByCaller.put(new X500Principal("CN=" + node.name()), node.role()));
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
    NodeRole role = rolesByCaller.get(caller);
    if (!caller.equals(OPERATOR) && (role == null || !callerRoles.contains(role))) {
      throw new RequestDeclinedException(
          "the certificate " + caller.getName() + " may not call " + operation);
    }
  }
}
