package dev.lockstep.client.repository;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.rpc.NodeContext;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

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

  /** The clocks of two leaders differ by less than the time of this many points. */
  private static final int MAX_INTERLEAVED_POINTS = 60;

  /**
   * The schedule of base backups and their expiry.
   *
   * @param retention how far back times stay restorable
   * @param backupInterval the age of a shard's last base backup at which it takes the next
   */
  public record Policy(Duration retention, Duration backupInterval) {}

  private record Descriptor(
      int formatVersion, String clusterId, long retentionMillis, long backupIntervalMillis) {}

  private final ObjectStore store;
  private final Descriptor descriptor;

  private Repository(ObjectStore store, Descriptor descriptor) {
    this.store = store;
    this.descriptor = descriptor;
  }

  /** Returns the form of an operator's {@code location} that is the same in every process. */
  public static String normalizeLocation(String location) {
    if (S3Location.isUrl(location)) {
      var _ = S3Location.parse(location);
      return location;
    }
    return Path.of(location).toAbsolutePath().normalize().toString();
  }

  /** Returns false if {@code location} can be the directory of a logical backup. */
  public static boolean isRepository(String location) throws IOException {
    return S3Location.isUrl(location) || hasDescriptor(ObjectStore.forLocation(location));
  }

  private static boolean hasDescriptor(ObjectStore store) throws IOException {
    return store.findJson(DESCRIPTOR, Descriptor.class).isPresent();
  }

  /** Creates a repository, or sets the policy of one that belongs to {@code clusterId}. */
  public static void initialize(String location, String clusterId, Policy policy)
      throws IOException, InterruptedException {
    ObjectStore store = ObjectStore.forLocation(location);
    if (hasDescriptor(store)) {
      var _ = openOwned(location, clusterId);
    } else if (!store.storage().createEmptyRoot()) {
      throw new IOException(location + " is neither empty nor a repository");
    }
    store.writeJson(
        DESCRIPTOR,
        new Descriptor(
            FORMAT_VERSION,
            clusterId,
            policy.retention().toMillis(),
            policy.backupInterval().toMillis()));
  }

  /** Opens the repository of any cluster, for reading. */
  public static Repository open(String location) throws IOException {
    ObjectStore store = ObjectStore.forLocation(location);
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

  public String getClusterId() {
    return descriptor.clusterId();
  }

  public Policy getPolicy() {
    return new Policy(
        Duration.ofMillis(descriptor.retentionMillis()),
        Duration.ofMillis(descriptor.backupIntervalMillis()));
  }

  public ShardArchive getShard(int shardId) {
    return new ShardArchive(store, shardId);
  }

  /** Returns the id of the stored {@code snapshot}, which starts with {@code timeMillis}. */
  public String writeMetadata(long timeMillis, MetadataSnapshot snapshot)
      throws IOException, InterruptedException {
    String metadataId = ObjectStore.createId(timeMillis);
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
    List<Long> times = new ArrayList<>();
    store.visitNames(POINTS, "", name -> times.add(Long.parseLong(name.replace(JSON, ""))));
    return times;
  }

  /** Reads every object that a restore of {@code point} requires. */
  public void verifyChecksums(RestorePoint point) throws IOException, InterruptedException {
    var _ = readMetadata(point.metadataId());
    Parallel.forEach(
        point.positions().entrySet(),
        shard -> getShard(shard.getKey()).verifyChecksums(shard.getValue()));
  }

  /**
   * Deletes the points before {@code oldest}, and the metadata that only they use.
   *
   * @param laterTimes those of the points after {@code oldest}, in ascending order
   */
  void deletePointsBefore(RestorePoint oldest, List<Long> laterTimes) throws IOException {
    String oldestName = ObjectStore.formatTime(oldest.timeMillis());
    store.deleteObjectsWhile(POINTS, name -> name.compareTo(oldestName) < 0);
    List<String> metadataIds = new ArrayList<>(List.of(oldest.metadataId()));
    // The points of a leader whose clock is behind precede some of its predecessor's.
    for (long timeMillis : laterTimes.stream().limit(MAX_INTERLEAVED_POINTS).toList()) {
      metadataIds.add(readPoint(timeMillis).metadataId());
    }
    String oldestMetadataId = Collections.min(metadataIds);
    store.deleteObjectsWhile(METADATA, name -> name.compareTo(oldestMetadataId) < 0);
  }

  /** Deletes the remains of the writes that killed nodes started before {@code time}. */
  public void deleteUnfinishedWrites(Instant time) throws IOException {
    store.storage().deleteUnfinishedWrites(time);
  }

  private static String formatPointKey(long timeMillis) {
    return POINTS + "/" + ObjectStore.formatTime(timeMillis) + JSON;
  }
}
