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
 * cluster file. The operator may call every method, and every node those that are not listed here.
 */
public final class CallerPolicy {
  private static final Map<String, Set<NodeRole>> ROLES_BY_METHOD =
      Map.ofEntries(
          Map.entry("RelocateNodes", Set.of()),
          Map.entry("RestoreMetadata", Set.of()),
          Map.entry("ReplayMetadataLog", Set.of()),
          Map.entry("ExportState", Set.of()),
          Map.entry("ExportOffline", Set.of()),
          Map.entry("PauseCommits", Set.of()),
          Map.entry("ResumeCommits", Set.of()),
          Map.entry("ApplyStep", Set.of(NodeRole.COORDINATOR)),
          Map.entry("StoreDecisions", Set.of(NodeRole.METADATA)),
          Map.entry("StoreWitnessedPosition", Set.of(NodeRole.METADATA)),
          Map.entry("PrepareStandby", Set.of(NodeRole.SHARD)),
          Map.entry("ResolveTransaction", Set.of(NodeRole.SHARD)),
          Map.entry("AdvanceSequence", Set.of(NodeRole.GATEWAY)),
          Map.entry("OpenDataLink", Set.of(NodeRole.GATEWAY)));

  private static final X500Principal OPERATOR =
      new X500Principal("CN=" + Credentials.CLIENT_IDENTITY);

  private final Map<Principal, NodeRole> rolesByCaller = new HashMap<>();

  public CallerPolicy(ClusterConfig cluster) {
    cluster
        .nodes()
        .forEach(node -> rolesByCaller.put(new X500Principal("CN=" + node.name()), node.role()));
  }

  /**
   * Throws {@link RequestDeclinedException} unless the peer of {@code session} may call the method.
   */
  public void checkCaller(SSLSession session, String methodName) throws SSLPeerUnverifiedException {
    Principal caller = session.getPeerPrincipal();
    NodeRole role = rolesByCaller.get(caller);
    if (!caller.equals(OPERATOR)
        && (role == null
            || !ROLES_BY_METHOD.getOrDefault(methodName, Set.of(role)).contains(role))) {
      throw new RequestDeclinedException(
          "the certificate " + caller.getName() + " may not call " + methodName);
    }
  }
}
