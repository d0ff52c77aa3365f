package dev.lockstep.client.repository;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.rpc.NodeContext;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * The physical backups, WAL and restore points of one cluster. Every object is immutable, and each
 * has a single writer. Thread-safe.
 */
public final class Repository {
  private static final int FORMAT_VERSION = 1;
  private static final String DESCRIPTOR = "repository.json";
  private static final String POINTS = "points";
  private static final String METADATA = "metadata";
  private static final String JSON = ".json";

  private record Descriptor(int formatVersion, String clusterId, long retentionMillis) {}

  private final DirectoryStore store;
  private final Descriptor descriptor;

  private Repository(DirectoryStore store, Descriptor descriptor) {
    this.store = store;
    this.descriptor = descriptor;
  }

  /** Returns the form of an operator's {@code location} that is the same in every process. */
  public static String normalizeLocation(String location) {
    if (location.contains("://")) {
      throw new IllegalArgumentException("the location must be a directory, but is " + location);
    }
    return Path.of(location).toAbsolutePath().normalize().toString();
  }

  public static boolean isRepository(String location) {
    return createStore(location).hasObject(DESCRIPTOR);
  }

  /** Creates a repository, or sets the retention of one that belongs to {@code clusterId}. */
  public static void initialize(String location, String clusterId, Duration retention)
      throws IOException, InterruptedException {
    DirectoryStore store = createStore(location);
    if (isRepository(location)) {
      var _ = openOwned(location, clusterId);
    } else {
      store.createRoot();
    }
    store.writeJson(DESCRIPTOR, new Descriptor(FORMAT_VERSION, clusterId, retention.toMillis()));
  }

  /** Opens the repository of any cluster, for reading. */
  public static Repository open(String location) throws IOException {
    DirectoryStore store = createStore(location);
    Descriptor descriptor = store.readJson(DESCRIPTOR, Descriptor.class);
    if (descriptor.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "the repository %s has format version %d; expected %d"
              .formatted(location, descriptor.formatVersion(), FORMAT_VERSION));
    }
    return new Repository(store, descriptor);
  }

  /** Must precede each series of writes, because an unmounted location is a local directory. */
  public static Repository openOwned(String location, String clusterId) throws IOException {
    Repository repository = open(location);
    if (!repository.getClusterId().equals(clusterId)) {
      throw new IOException(
          "the repository %s belongs to cluster %s, not to %s"
              .formatted(location, repository.getClusterId(), clusterId));
    }
    return repository;
  }

  /** Serves {@link RepositoryMethods#CHECK_ACCESS}. */
  public static void registerAccessCheck(NodeContext context) {
    context
        .rpcServer()
        .register(
            RepositoryMethods.CHECK_ACCESS,
            location -> {
              var _ = openOwned(location, context.cluster().clusterId());
              return true;
            });
  }

  /** The message of a {@link FileSystemException} can be only a path, so its type is included. */
  public static String describeFailure(Throwable failure) {
    String message = failure.getMessage();
    return message == null || failure instanceof FileSystemException ? failure.toString() : message;
  }

  private static DirectoryStore createStore(String location) {
    return new DirectoryStore(Path.of(location));
  }

  public String getClusterId() {
    return descriptor.clusterId();
  }

  public Duration getRetention() {
    return Duration.ofMillis(descriptor.retentionMillis());
  }

  public ShardArchive getShard(int shardId) {
    return new ShardArchive(store, shardId);
  }

  /** Returns the id of the stored {@code snapshot}, which starts with {@code timeMillis}. */
  public String writeMetadata(long timeMillis, MetadataSnapshot snapshot)
      throws IOException, InterruptedException {
    String metadataId = formatTime(timeMillis) + "-" + UUID.randomUUID();
    store.writeJson(METADATA + "/" + metadataId + JSON, snapshot);
    return metadataId;
  }

  public MetadataSnapshot readMetadata(String metadataId) throws IOException {
    return store.readJson(METADATA + "/" + metadataId + JSON, MetadataSnapshot.class);
  }

  public void writePoint(RestorePoint point) throws IOException, InterruptedException {
    store.writeJson(formatPointKey(point.timeMillis()), point);
  }

  public RestorePoint readPoint(long timeMillis) throws IOException {
    return store.readJson(formatPointKey(timeMillis), RestorePoint.class);
  }

  /** Returns the times of all recorded points, restorable or not, in ascending order. */
  public List<Long> listPointTimes() throws IOException {
    return store.listNames(POINTS).stream()
        .map(name -> Long.parseLong(name.replace(JSON, "")))
        .toList();
  }

  /** Reads every object that a restore of {@code point} requires. */
  public void verifyChecksums(RestorePoint point) throws IOException, InterruptedException {
    var _ = readMetadata(point.metadataId());
    Parallel.forEach(
        point.positions().entrySet(),
        shard -> getShard(shard.getKey()).verifyChecksums(shard.getValue()));
  }

  /** Deletes the points before {@code oldest}, and the metadata that only they use. */
  void deletePointsBefore(RestorePoint oldest) throws IOException {
    String oldestMetadataId = oldest.metadataId();
    for (long timeMillis : listPointTimes()) {
      if (timeMillis < oldest.timeMillis()) {
        store.deleteObject(formatPointKey(timeMillis));
      } else {
        // The clock of a later leader can be behind.
        oldestMetadataId =
            Collections.min(List.of(oldestMetadataId, readPoint(timeMillis).metadataId()));
      }
    }
    for (String name : store.listNames(METADATA)) {
      if (name.compareTo(oldestMetadataId) < 0) {
        store.deleteObject(METADATA + "/" + name);
      }
    }
  }

  private static String formatPointKey(long timeMillis) {
    return POINTS + "/" + formatTime(timeMillis) + JSON;
  }

  private static String formatTime(long timeMillis) {
    return "%015d".formatted(timeMillis);
  }
}
