package dev.lockstep.rpc;

import dev.lockstep.core.participant.BlockedOperation;
import java.util.List;

/** A node that applies decisions. */
public interface BlockedOperationSource {
  /** Returns the decisions that it cannot apply at present. Does not block. */
  List<BlockedOperation> listBlockedOperations();
}
