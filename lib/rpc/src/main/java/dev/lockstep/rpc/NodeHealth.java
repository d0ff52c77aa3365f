package dev.lockstep.rpc;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.OptionalField;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.participant.BlockedOperation;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reply of a node that has finished starting; {@code problem} says why it does not serve. */
public record NodeHealth(
    long pid,
    boolean leader,
    String dataDirectory,
    @OptionalField @Nullable String problem,
    @OptionalField List<BlockedOperation> blocked,
    @OptionalField int processorCount,
    @OptionalField @Nullable String version,
    @OptionalField int metadataFormatVersion,
    @OptionalField double stolenShare) {
  /** The request is the name of the node. */
  public static final RpcMethod<String, NodeHealth> METHOD =
      new RpcMethod<>("GetHealth", String.class, NodeHealth.class, Set.of(NodeRole.values()));

  /** A release without moves reports no processors. It would ignore the moves of a plan. */
  public boolean supportsMoves() {
    return processorCount > 0;
  }

  /** An earlier release cannot apply or drive a change of several tables. */
  public boolean supportsGroups() {
    return metadataFormatVersion >= MetadataSnapshot.GROUP_FORMAT_VERSION;
  }

  /** An earlier release would commit a retained change without its reverse. */
  public boolean supportsRetention() {
    return metadataFormatVersion >= MetadataSnapshot.RETENTION_FORMAT_VERSION;
  }

  NodeHealth redactFailures() {
    return new NodeHealth(
        pid,
        leader,
        dataDirectory,
        problem,
        blocked.stream().map(BlockedOperation::redactFailure).toList(),
        processorCount,
        version,
        metadataFormatVersion,
        stolenShare);
  }
}
