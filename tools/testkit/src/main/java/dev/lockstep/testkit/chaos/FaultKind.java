package dev.lockstep.testkit.chaos;

import dev.lockstep.common.NodeRole;

/** What happens to the selected nodes. */
enum FaultKind {
  KILL,
  PAUSE,
  /** The nodes reach only each other and the clients. */
  ISOLATE,
  /** As ISOLATE, but gateways still reach the nodes, so a deposed leader receives requests. */
  ISOLATE_EXCEPT_GATEWAYS,
  /** As ISOLATE, with one gateway on each side, so the gateways disagree about the leaders. */
  ISOLATE_WITH_ONE_GATEWAY,
  /** The nodes restart with empty data directories. */
  WIPE_DISK,
  /** The nodes restart with earlier copies of their data directories. */
  ROLL_BACK_DISK,
  /** The JVM dies and its PostgreSQL servers keep running. */
  KILL_AGENT,
  /** The postmasters die and their agent keeps running. */
  KILL_POSTGRES;

  boolean destroysData() {
    return this == WIPE_DISK || this == ROLL_BACK_DISK;
  }

  boolean appliesTo(NodeRole role) {
    return switch (this) {
      case KILL, PAUSE, ISOLATE -> true;
      case ISOLATE_EXCEPT_GATEWAYS, ISOLATE_WITH_ONE_GATEWAY, WIPE_DISK, ROLL_BACK_DISK ->
          role == NodeRole.METADATA || role == NodeRole.SHARD;
      case KILL_AGENT, KILL_POSTGRES -> role == NodeRole.SHARD;
    };
  }
}
