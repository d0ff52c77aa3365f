package dev.lockstep.acceptance.protocol;

import java.util.List;

/**
 * A point in the protocol at which a {@link BreakpointCoordinator} stops.
 *
 * @param messageType the simple class name of a metadata command or of a step
 * @param shardId the shard that the step or intent batch concerns, or {@link #ANY_SHARD}
 */
public record Breakpoint(String changeId, String messageType, Mode mode, int shardId) {
  public static final int ANY_SHARD = -1;

  public enum Mode {
    /** Stops before the message is sent. */
    BEFORE,
    /** Stops when the message has taken effect, before the coordinator sees the reply. */
    AFTER,
    /** Does not stop, but fails every attempt to send the message. */
    FAIL
  }

  boolean matchesMessage(String messageChangeId, Object message, List<Integer> shardIds) {
    return changeId.equals(messageChangeId)
        && message.getClass().getSimpleName().equals(messageType)
        && (shardId == ANY_SHARD || shardIds.isEmpty() || shardIds.contains(shardId));
  }
}
