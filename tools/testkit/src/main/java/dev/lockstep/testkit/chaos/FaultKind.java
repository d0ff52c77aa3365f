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
  KILL_POSTGRES,
  /** Each node receives 0.2 processors. */
  STARVE_PROCESSORS,
  /** Each node may write 15 MiB and 20 times per second. */
  SLOW_DISK,
  /** The nodes' disks have no free space. */
  FILL_DISK;

  boolean limitsResource() {
    return this == STARVE_PROCESSORS || this == SLOW_DISK || this == FILL_DISK;
  }

  /** A node that moves to a volume of its own has an unverified disk too. */
  boolean replacesDisk() {
    return this == WIPE_DISK || this == ROLL_BACK_DISK || this == SLOW_DISK || this == FILL_DISK;
  }

  boolean appliesTo(NodeRole role) {
    return switch (this) {
      case KILL, PAUSE, ISOLATE, STARVE_PROCESSORS -> true;
      case ISOLATE_EXCEPT_GATEWAYS, ISOLATE_WITH_ONE_GATEWAY, WIPE_DISK, ROLL_BACK_DISK ->
          role == NodeRole.METADATA || role == NodeRole.SHARD;
      case KILL_AGENT, KILL_POSTGRES, SLOW_DISK, FILL_DISK -> role == NodeRole.SHARD;
    };
  }
}
