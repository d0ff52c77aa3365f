package dev.lockstep.shard;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads Linux's counters of the block device that holds a directory. */
final class DiskStatistics {
  private static final int SECTORS_WRITTEN_FIELD = 6;
  private static final int BUSY_MILLIS_FIELD = 9;
  private static final int SECTOR_BYTES = 512;

  private DiskStatistics() {}

  /** Returns the bytes written since boot, or NaN if the file system has no block device. */
  static double readWrittenBytes(Path directory) {
    return SECTOR_BYTES * readField(directory, SECTORS_WRITTEN_FIELD);
  }

  /** Returns the time since boot with a request in flight, or NaN without a block device. */
  static double readBusySeconds(Path directory) {
    return readField(directory, BUSY_MILLIS_FIELD) / 1e3;
  }

  private static double readField(Path directory, int fieldIndex) {
    try {
      long device = (Long) Files.getAttribute(directory, "unix:dev");
      long major = (device >> 8) & 0xfff;
      long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
      String fields = Files.readString(Path.of("/sys/dev/block", major + ":" + minor, "stat"));
      return Double.parseDouble(fields.strip().split("\\s+", -1)[fieldIndex]);
    } catch (IOException _) {
      return Double.NaN;
    }
  }
}
