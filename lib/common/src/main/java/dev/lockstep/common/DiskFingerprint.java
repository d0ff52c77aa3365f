package dev.lockstep.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distinguishes a restarted replica from a restored one, until its host restarts.
 *
 * <p>A replica that is known to be current stores a fingerprint in shared memory, which no restore
 * of its disk reaches. The fingerprint consists of values that only the kernel assigns. Restoring a
 * block device requires a new mount; restoring files changes their inode or their change time.
 *
 * <p>One thread at a time calls the methods that change state; {@link #isVerified} is thread-safe.
 */
public final class DiskFingerprint {
  /** The result of comparing a disk with its stored fingerprint. */
  public enum Verdict {
    /** The files are those that the replica last wrote. */
    UNCHANGED,
    /** Another program has replaced or modified the files. */
    REPLACED,
    /** There is no fingerprint from this mount, or the file system can be reverted in place. */
    UNKNOWN
  }

  private static final Logger LOG = LoggerFactory.getLogger(DiskFingerprint.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** A mounted ZFS dataset or Btrfs subvolume can be reverted with all its inodes and times. */
  private static final Set<String> VERIFIABLE_TYPES = Set.of("ext4", "xfs", "tmpfs", "overlay");

  private static final Set<String> BLOCK_DEVICE_TYPES = Set.of("ext4", "xfs");

  private final Path storedFile;
  private final Path markerFile;
  private volatile boolean verified;

  /** {@code markerFile} is a file of the replica that the replica itself never modifies. */
  public DiskFingerprint(String clusterId, String replicaName, Path markerFile) {
    this.storedFile = getDirectory(clusterId).resolve(replicaName + ".v1");
    this.markerFile = markerFile;
  }

  /** Returns the directory with this host's fingerprints. Deleting it equals a host restart. */
  public static Path getDirectory(String clusterId) {
    return Path.of("/dev/shm", "lockstep-" + clusterId);
  }

  /** Creates {@link #getDirectory} if it is missing. Throws if another user owns it. */
  public static Path createDirectory(String clusterId) throws IOException {
    return createOwnDirectory(getDirectory(clusterId));
  }

  private static Path createOwnDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!isOwnDirectory(directory)) {
      throw new IOException("another user owns " + directory);
    }
    return directory;
  }

  /** Returns whether the disk was stored, or last found {@link Verdict#UNCHANGED}. */
  public boolean isVerified() {
    return verified;
  }

  /** Records that the replica has every write that it ever acknowledged. */
  public void storeFingerprint() {
    verified = true;
    try {
      createOwnDirectory(storedFile.resolveSibling(""));
      DurableFiles.writeAtomically(
          storedFile, (describeMount() + "\n" + describeMarker()).getBytes(UTF_8));
    } catch (IOException failure) {
      LOG.warn("cannot write {}: {}", storedFile, failure.toString());
    }
  }

  /** Makes every verdict {@link Verdict#REPLACED} until the next {@link #storeFingerprint}. */
  public void invalidateFingerprint() throws IOException {
    verified = false;
    if (hasStoredFile()) {
      Files.write(storedFile, new byte[0]);
    }
  }

  /**
   * Compares a stopped replica with its fingerprint.
   *
   * @param logPaths the file that holds the end of the replica's log, and its directory
   */
  public Verdict verifyDisk(List<Path> logPaths) throws IOException {
    Verdict verdict = compareDisk(logPaths);
    verified = verdict == Verdict.UNCHANGED;
    // Otherwise the original files would match again, after these have acknowledged writes.
    if (verdict == Verdict.REPLACED) {
      invalidateFingerprint();
    } else if (verdict == Verdict.UNKNOWN && hasStoredFile()) {
      Files.delete(storedFile);
    }
    return verdict;
  }

  private Verdict compareDisk(List<Path> logPaths) throws IOException {
    if (!hasStoredFile()) {
      return Verdict.UNKNOWN;
    }
    List<String> stored = Files.readAllLines(storedFile);
    if (stored.isEmpty()
        || !Files.exists(markerFile)
        || !logPaths.stream().allMatch(Files::exists)) {
      return Verdict.REPLACED;
    }
    if (!isSameMount(stored.getFirst())) {
      return Verdict.UNKNOWN;
    }
    if (!stored.getLast().equals(describeMarker()) || isAnyRestored(logPaths)) {
      return Verdict.REPLACED;
    }
    return VERIFIABLE_TYPES.contains(Files.getFileStore(markerFile).type())
        ? Verdict.UNCHANGED
        : Verdict.UNKNOWN;
  }

  /** A write sets both times to one value; a restore can reset only the modification time. */
  private static boolean isAnyRestored(List<Path> paths) throws IOException {
    for (Path path : paths) {
      if (!Files.getLastModifiedTime(path).equals(Files.getAttribute(path, "unix:ctime"))) {
        return true;
      }
    }
    return false;
  }

  private boolean isSameMount(String storedMount) throws IOException {
    try {
      return storedMount.equals(describeMount());
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Mount ids are reused, but each mount creates its directory in sysfs with a new inode. */
  private String describeMount() throws IOException {
    FileStore store = Files.getFileStore(markerFile);
    long device = (Long) Files.getAttribute(markerFile, "unix:dev");
    String description = Files.readAllLines(BOOT_ID).getFirst() + " " + device;
    if (!BLOCK_DEVICE_TYPES.contains(store.type())) {
      return description;
    }
    long major = (device >> 8) & 0xFFF;
    long minor = (device & 0xFF) | ((device >> 12) & 0xFFF00);
    Path deviceName = Path.of("/sys/dev/block", major + ":" + minor).toRealPath().getFileName();
    return description
        + " "
        + Files.getAttribute(Path.of("/sys/fs", store.type()).resolve(deviceName), "unix:ino");
  }

  private String describeMarker() throws IOException {
    return Files.getAttribute(markerFile, "unix:ino")
        + " "
        + Files.getAttribute(markerFile, "unix:ctime");
  }

  private boolean hasStoredFile() throws IOException {
    return Files.exists(storedFile) && isOwnDirectory(storedFile.resolveSibling(""));
  }

  /** Every local user can create a directory in shared memory. */
  private static boolean isOwnDirectory(Path directory) throws IOException {
    return Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(Path.of("/proc/self")));
  }
}
