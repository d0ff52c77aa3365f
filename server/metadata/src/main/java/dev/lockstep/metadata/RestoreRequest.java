package dev.lockstep.metadata;

import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;

/**
 * Replaces a replica's log with {@code snapshot}, as the entry of {@code term} at the snapshot's
 * position.
 */
record RestoreRequest(long term, MetadataSnapshot snapshot) {
  /** Returns the directory to which the replica moved its previous log. */
  static final RpcMethod<RestoreRequest, String> METHOD =
      new RpcMethod<>("RestoreMetadata", RestoreRequest.class, String.class, Set.of());
}
