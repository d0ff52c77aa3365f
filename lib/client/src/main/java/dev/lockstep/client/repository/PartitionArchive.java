package dev.lockstep.client.repository;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * The rows of the ranges that partition policies have dropped. An export counts once it has a
 * manifest, and none is ever deleted. Thread-safe.
 */
public final class PartitionArchive {
  private static final int FORMAT_VERSION = 1;
  private static final String DESCRIPTOR = "archive.json";
  private static final String MANIFEST_SUFFIX = ".json";
  private static final Duration MAX_EXPORT_DURATION = Duration.ofDays(7);

  private record Descriptor(int formatVersion, String clusterId) {}

  /** {@code type} is the output of format_type. */
  public record Column(String name, String type) {}

  /**
   * The partition that an export has read.
   *
   * @param leafIds those of the whole range; the exports of one attempt agree in these, {@code
   *     expiryId} and {@code schemaVersion}
   * @param bounds the range's FOR VALUES clause
   */
  public record Source(
      String tableName,
      String rangeName,
      String bounds,
      String leafName,
      long leafId,
      List<Long> leafIds,
      long expiryId,
      long schemaVersion,
      List<Column> columns) {}

  /**
   * A checked export.
   *
   * @param rowsKey the object that has the rows, in the text format of COPY
   * @param checksum the CRC-32C of that text
   */
  public record Manifest(
      Source source, long timeMillis, String rowsKey, long rowCount, long checksum) {}

  /** Produces the rows of an export. */
  @FunctionalInterface
  public interface RowWriter {
    /** Returns their count. */
    long writeRows(OutputStream output) throws IOException, InterruptedException;
  }

  private final ObjectStore store;
  private final Descriptor descriptor;

  private PartitionArchive(ObjectStore store, Descriptor descriptor) {
    this.store = store;
    this.descriptor = descriptor;
  }

  public static boolean isArchive(String location) throws IOException {
    return ObjectStore.forLocation(location).findJson(DESCRIPTOR, Descriptor.class).isPresent();
  }

  /** Creates an archive, or checks that the existing one belongs to {@code clusterId}. */
  public static void initialize(String location, String clusterId)
      throws IOException, InterruptedException {
    ObjectStore store = ObjectStore.forLocation(location);
    if (isArchive(location)) {
      var _ = openOwned(location, clusterId);
    } else if (store.storage().createEmptyRoot()) {
      store.writeJson(DESCRIPTOR, new Descriptor(FORMAT_VERSION, clusterId));
    } else {
      throw new IOException(location + " is neither empty nor an archive of partitions");
    }
  }

  /** Opens the archive of any cluster, for reading. */
  public static PartitionArchive open(String location) throws IOException {
    ObjectStore store = ObjectStore.forLocation(location);
    Descriptor descriptor = store.readJson(DESCRIPTOR, Descriptor.class);
    if (descriptor.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "the archive %s has format version %d; expected %d"
              .formatted(location, descriptor.formatVersion(), FORMAT_VERSION));
    }
    return new PartitionArchive(store, descriptor);
  }

  /** Must precede each export, because an unmounted location is a local directory. */
  public static PartitionArchive openOwned(String location, String clusterId) throws IOException {
    PartitionArchive archive = open(location);
    if (!archive.descriptor.clusterId().equals(clusterId)) {
      throw new IOException(
          "the archive %s belongs to cluster %s, not to %s; pass a new location to --archive"
              .formatted(location, archive.descriptor.clusterId(), clusterId));
    }
    return archive;
  }

  /** Stores the rows, reads them back, and then stores their manifest. */
  public Manifest writeExport(Source source, RowWriter rows)
      throws IOException, InterruptedException {
    Instant time = Instant.now();
    store.storage().deleteUnfinishedWrites(time.minus(MAX_EXPORT_DURATION));
    String key =
        formatDirectory(source.rangeName()) + "/" + ObjectStore.createId(time.toEpochMilli());
    CRC32C checksum = new CRC32C();
    AtomicLong rowCount = new AtomicLong();
    var _ =
        store.writeObject(
            key + ".copy",
            output -> rowCount.set(rows.writeRows(new CheckedOutputStream(output, checksum))));
    Manifest manifest =
        new Manifest(
            source, time.toEpochMilli(), key + ".copy", rowCount.get(), checksum.getValue());
    readRows(manifest, OutputStream.nullOutputStream());
    store.writeJson(key + MANIFEST_SUFFIX, manifest);
    return manifest;
  }

  /** Copies the rows to {@code output}, and then throws if they differ from their manifest. */
  public void readRows(Manifest manifest, OutputStream output) throws IOException {
    CRC32C checksum = new CRC32C();
    long rowCount = 0;
    try (InputStream input =
        new CheckedInputStream(store.openObject(manifest.rowsKey()), checksum)) {
      byte[] buffer = new byte[64 << 10];
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        for (int index = 0; index < length; index++) {
          rowCount += buffer[index] == '\n' ? 1 : 0;
        }
        output.write(buffer, 0, length);
      }
    }
    if (rowCount != manifest.rowCount() || checksum.getValue() != manifest.checksum()) {
      throw new IOException(
          "%s is damaged: it has %d rows with checksum %x; expected %d with %x"
              .formatted(
                  store.storage().formatLocation(manifest.rowsKey()),
                  rowCount,
                  checksum.getValue(),
                  manifest.rowCount(),
                  manifest.checksum()));
    }
  }

  /** Returns the exports of all leaves of a range, also the superseded ones, oldest first. */
  public List<Manifest> listExports(String rangeName) throws IOException {
    String directory = formatDirectory(rangeName);
    List<Manifest> manifests = new ArrayList<>();
    for (String name : store.listNamesWhile(directory, _ -> true)) {
      if (name.endsWith(MANIFEST_SUFFIX)) {
        manifests.add(store.readJson(directory + "/" + name, Manifest.class));
      }
    }
    return manifests;
  }

  /** A partition's name can contain slashes and dots. */
  private static String formatDirectory(String rangeName) {
    return "partitions/" + URLEncoder.encode(rangeName, StandardCharsets.UTF_8).replace(".", "%2E");
  }
}
