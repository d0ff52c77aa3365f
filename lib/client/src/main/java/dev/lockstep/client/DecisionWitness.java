package dev.lockstep.client;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.ChangeList;
import dev.lockstep.core.model.Change;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A shard node's copy of every decided change and tombstone, from which the metadata is recovered.
 * It requires neither PostgreSQL nor a primary. One per node. Thread-safe.
 */
public final class DecisionWitness {
  /** Durably stores the changes with a new id, and returns the number of stored changes. */
  public static final RpcMethod<ChangeList, Integer> STORE =
      new RpcMethod<>("StoreDecisions", ChangeList.class, Integer.class, Set.of(NodeRole.METADATA));

  /** Returns those of the ids that are not stored. */
  public static final RpcMethod<ChangeIds, ChangeIds> FIND_MISSING =
      new RpcMethod<>(
          "FindMissingDecisions", ChangeIds.class, ChangeIds.class, Set.of(NodeRole.METADATA));

  /** Returns the stored changes. */
  public static final RpcMethod<String, ChangeList> READ =
      new RpcMethod<>("ReadDecisions", String.class, ChangeList.class, Set.of());

  private static final int FORMAT_VERSION = 1;
  private static final String SUFFIX = ".json";

  public record ChangeIds(Set<String> changeIds) {}

  private record StoredDecision(int formatVersion, Change change) {}

  private final Path directory;
  private final Set<Path> files = ConcurrentHashMap.newKeySet();

  private DecisionWitness(NodeContext context) throws IOException {
    directory = Files.createDirectories(context.dataDirectory().resolve("metadata-decisions"));
    // The previous process may have ended between a rename and its sync.
    DurableFiles.syncPath(directory);
    DurableFiles.syncPath(context.dataDirectory());
    try (Stream<Path> paths = Files.list(directory)) {
      paths.filter(path -> path.toString().endsWith(SUFFIX)).forEach(files::add);
    }
  }

  /** Serves the methods from the node's data directory. */
  static void registerMethods(NodeContext context) throws IOException {
    DecisionWitness witness = new DecisionWitness(context);
    context.rpcServer().register(STORE, witness::storeChanges);
    context.rpcServer().register(FIND_MISSING, witness::findMissingIds);
    context.rpcServer().register(READ, _ -> witness.readChanges());
  }

  private int storeChanges(ChangeList request) throws IOException {
    for (Change change : request.changes()) {
      storeChange(change);
    }
    return files.size();
  }

  private synchronized void storeChange(Change change) throws IOException {
    Path file = resolveFile(change.changeId());
    if (!files.contains(file)) {
      DurableFiles.writeAtomically(file, Json.toBytes(new StoredDecision(FORMAT_VERSION, change)));
      files.add(file);
    }
  }

  private ChangeIds findMissingIds(ChangeIds request) {
    return new ChangeIds(
        request.changeIds().stream()
            .filter(changeId -> !files.contains(resolveFile(changeId)))
            .collect(Collectors.toSet()));
  }

  private ChangeList readChanges() throws IOException {
    List<Change> changes = new ArrayList<>();
    for (Path file : files) {
      StoredDecision stored = Json.fromBytes(Files.readAllBytes(file), StoredDecision.class);
      if (stored.formatVersion() != FORMAT_VERSION) {
        throw new IOException(
            "%s has format version %d; expected %d"
                .formatted(file, stored.formatVersion(), FORMAT_VERSION));
      }
      changes.add(stored.change());
    }
    return new ChangeList(changes);
  }

  /** An id is arbitrary text, so the file name is its digest. */
  private Path resolveFile(String changeId) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256").digest(changeId.getBytes(StandardCharsets.UTF_8));
      return directory.resolve(HexFormat.of().formatHex(digest) + SUFFIX);
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
