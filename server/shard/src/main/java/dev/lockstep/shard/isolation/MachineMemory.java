package dev.lockstep.shard.isolation;

import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.postgres.change.throttle.SharedCounters;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The memory that the nodes of one cluster share on one machine. It is lost with a reboot. */
public final class MachineMemory {
  private static final Logger LOG = LoggerFactory.getLogger(MachineMemory.class);

  private MachineMemory() {}

  /** Returns private counters if the shared ones are inaccessible. */
  public static SharedCounters openCounters(String clusterId, String fileName, int count) {
    try {
      return SharedCounters.mapCounters(
          DiskFingerprint.createDirectory(clusterId).resolve(fileName), count);
    } catch (IOException failure) {
      LOG.warn("cannot share {} with this machine's other nodes: {}", fileName, failure.toString());
      return SharedCounters.allocateCounters(count);
    }
  }
}
