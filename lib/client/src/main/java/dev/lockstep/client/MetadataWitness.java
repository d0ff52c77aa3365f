package dev.lockstep.client;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the highest metadata position on which a shard node has acted, or that the leader has sent
 * to it. Restarted metadata replicas ask for it to detect that their disks are old. One per node.
 * Thread-safe.
 */
public final class MetadataWitness {
  /** Returns the stored position, whose index is 0 if the node has never seen one. */
  public static final RpcMethod<String, WitnessedPosition> GET_POSITION =
      new RpcMethod<>(
          "GetWitnessedPosition", String.class, WitnessedPosition.class, Set.of(NodeRole.METADATA));

  /** Durably advances the stored position, and returns the result. */
  public static final RpcMethod<WitnessedPosition, WitnessedPosition> STORE_POSITION =
      new RpcMethod<>(
          "StoreWitnessedPosition",
          WitnessedPosition.class,
          WitnessedPosition.class,
          Set.of(NodeRole.METADATA));

  private static final Logger LOG = LoggerFactory.getLogger(MetadataWitness.class);
  private static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "metadata-witness.json";

  /** Spaces keep the size constant, because writers wait for the flush that follows a decision. */
  private static final int FILE_BYTES = 128;

  private record StoredPosition(int formatVersion, long position, long term) {}

  /** The parts of a view on which a shard acts. Lease renewals modify none of them. */
  private record Fingerprint(
      long epoch, long catalogVersion, long term, Map<String, ChangePhase> phases) {}

  private final Path file;

  private final Map<Integer, Fingerprint> fingerprints = new HashMap<>();
  private volatile WitnessedPosition position;

  /** Loads the stored position and registers {@link #GET_POSITION}. */
  MetadataWitness(NodeContext context) throws IOException {
    this.file = context.dataDirectory().resolve(FILE_NAME);
    position = readPosition(context.dataDirectory());
    context.rpcServer().register(GET_POSITION, _ -> position);
    context.rpcServer().register(STORE_POSITION, this::storePosition);
  }

  /** Reads the position that is stored in a shard node's {@code dataDirectory}. */
  public static WitnessedPosition readPosition(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return WitnessedPosition.NONE;
    }
    StoredPosition stored = Json.fromBytes(Files.readAllBytes(file), StoredPosition.class);
    if (stored.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; expected %d"
              .formatted(file, stored.formatVersion(), FORMAT_VERSION));
    }
    return new WitnessedPosition(stored.term(), stored.position());
  }

  long getPosition() {
    return position.index();
  }

  /** Stores the position of {@code view} if it contains a new transition. */
  synchronized void recordView(int shardId, ShardView view) {
    ShardPlacement placement = view.placement();
    Fingerprint fingerprint =
        new Fingerprint(
            view.epoch(),
            view.catalogVersion(),
            placement == null ? 0 : placement.term(),
            view.changes().stream()
                .collect(Collectors.toMap(ShardChange::changeId, ShardChange::phase)));
    if (view.position() <= position.index() || fingerprint.equals(fingerprints.get(shardId))) {
      return;
    }
    try {
      storePosition(WitnessedPosition.ofIndex(view.position()));
    } catch (IOException failure) {
      // A node with a full disk must still learn that its change aborted.
      LOG.warn("shard={} cannot write {}", shardId, file, failure);
    }
    fingerprints.put(shardId, fingerprint);
  }

  private synchronized WitnessedPosition storePosition(WitnessedPosition observed)
      throws IOException {
    WitnessedPosition advanced = observed.max(position);
    position = advanced;
    String json =
        Json.toText(new StoredPosition(FORMAT_VERSION, advanced.index(), advanced.term()));
    DurableFiles.overwriteSector(
        file, (json + " ".repeat(FILE_BYTES - json.length())).getBytes(StandardCharsets.UTF_8));
    return advanced;
  }
}
