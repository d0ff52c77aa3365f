package dev.lockstep.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.function.Consumer;

/** Sizes a temporary cluster with three copies of each shard to this machine. */
public final class MachineCapacity {
  public static final int FULL_SHARD_COUNT = 120;
  private static final int SHARDS_PER_CORE = 4;
  private static final long MEMORY_BYTES_PER_SHARD = 400L << 20;
  private static final long DISK_BYTES_PER_SHARD = 200L << 20;

  private MachineCapacity() {}

  /** Returns a multiple of three, and tells {@code log} if it is below the full count. */
  public static int selectShardCount(Consumer<String> log) {
    long coreCount = Runtime.getRuntime().availableProcessors();
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long diskBytes = new File(System.getProperty("java.io.tmpdir")).getUsableSpace();
    long limit =
        Math.min(
            coreCount * SHARDS_PER_CORE,
            Math.min(memoryBytes / MEMORY_BYTES_PER_SHARD, diskBytes / DISK_BYTES_PER_SHARD));
    int shardCount = Math.clamp(limit / 3 * 3, 3, FULL_SHARD_COUNT);
    if (shardCount < FULL_SHARD_COUNT) {
      log.accept(
          "using %d shards instead of %d: this machine has %d cores, %d GiB of memory and %d GiB of free disk"
              .formatted(
                  shardCount, FULL_SHARD_COUNT, coreCount, memoryBytes >> 30, diskBytes >> 30));
    }
    return shardCount;
  }
}
