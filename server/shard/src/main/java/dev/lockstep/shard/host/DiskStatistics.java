package dev.lockstep.shard.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads Linux's counters of the block device that holds a directory. */
public final class DiskStatistics {
  /** A disk that is limited by its operations per second is busy at a low throughput. */
  private static final int MIN_READ_BYTES = 64 << 10;

  private static final int READ_COUNT_FIELD = 0;
  private static final int SECTORS_READ_FIELD = 2;
  private static final int SECTORS_WRITTEN_FIELD = 6;
  private static final int BUSY_MILLIS_FIELD = 9;
  private static final int SECTOR_BYTES = 512;

  private DiskStatistics() {}

  /** Returns the bytes written since boot, or NaN if the file system has no block device. */
  public static double readWrittenBytes(Path directory) {
    return SECTOR_BYTES * readField(directory, SECTORS_WRITTEN_FIELD);
  }

  /** Returns the time since boot with a request in flight, or NaN without a block device. */
  public static double readBusySeconds(Path directory) {
    return readField(directory, BUSY_MILLIS_FIELD) / 1e3;
  }

  /** Returns the bytes written and read since boot, or NaN without a block device. */
  static double readWeightedBytes(Path directory) {
    return readWrittenBytes(directory)
        + Math.max(
            SECTOR_BYTES * readField(directory, SECTORS_READ_FIELD),
            MIN_READ_BYTES * readField(directory, READ_COUNT_FIELD));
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
