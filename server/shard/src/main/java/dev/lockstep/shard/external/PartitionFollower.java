package dev.lockstep.shard.external;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.SharedRead;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.PartitionDrift;
import dev.lockstep.postgres.external.PartitionIdentities;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Versions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the catalog the partitions that direct clients create and drop on an external server.
 * See journal/direct-partitions.md. Thread-safe.
 */
public final class PartitionFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionFollower.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private record Observation(String signature, List<PartitionDrift> drifts) {}

  private record Attempt(
      List<PartitionDrift> drifts, long catalogVersion, List<Long> incompleteTableIds) {}

  private final int shardId;
  private final MetadataClient metadata;
  private final CatalogCache catalogs;
  private final StateStore store;
  private final PeriodicTask polling;
  private final SharedRead<List<PartitionDrift>> driftRead = new SharedRead<>(this::readDrifts);
  private final SharedRead<List<Long>> publication = new SharedRead<>(this::publishDrifts);

  /** By table id, the first catalog version without the partitions that were removed directly. */
  private final Map<Long, Long> minimumVersions = new ConcurrentHashMap<>();

  private volatile Observation lastObservation = new Observation("", List.of());
  private volatile Attempt lastAttempt = new Attempt(List.of(), -1, List.of());

  /** The signature of the last observation whose relations are recorded. */
  private volatile String identifiedSignature = "";

  /** Whether the catalog is known to list no rejected partition of this shard. */
  private volatile boolean rejectionsCleared;

  /** Opens a connection of its own, so that no state transition delays a statement. */
  public PartitionFollower(PrimaryContext primary, MetadataClient metadata) throws SQLException {
    this.shardId = primary.shardId();
    this.metadata = metadata;
    this.catalogs = new CatalogCache(metadata);
    this.store = new StateStore(primary.agentLogin());
    store.runTransaction(PartitionIdentities::installTable);
    this.polling =
        new PeriodicTask(
            "shard=" + shardId + " partition follower", POLL_INTERVAL, publication::read);
  }

  public void startPolling() {
    polling.start();
  }

  /**
   * Records all partition DDL that committed before the call. Returns the ids of the tables that
   * have a partition here which the catalog cannot accept.
   */
  public List<Long> followPartitions() {
    return publication.read();
  }

  /**
   * Returns whether the server still has every partition that {@code versions} expects on it. Call
   * it once the statement holds its table locks, which order it with a concurrent drop.
   */
  public boolean confirmPartitions(Versions versions) {
    List<PartitionDrift> drifts = driftRead.read();
    for (Versions.TableVersion table : versions.tables()) {
      if (versions.catalogVersion() < minimumVersions.getOrDefault(table.tableId(), 0L)
          || drifts.stream()
              .anyMatch(
                  drift -> drift.tableId() == table.tableId() && !drift.removedIds().isEmpty())) {
        polling.trigger();
        return false;
      }
    }
    return true;
  }

  private List<PartitionDrift> readDrifts() {
    return callWithConnection(
        connection -> {
          if (!PartitionDrift.readSignature(connection).equals(lastObservation.signature())) {
            lastObservation =
                Jdbc.callInTransaction(
                    connection,
                    transaction -> {
                      List<PartitionDrift> drifts = PartitionDrift.readAll(transaction, shardId);
                      return new Observation(PartitionDrift.readSignature(transaction), drifts);
                    });
          }
          return lastObservation.drifts();
        });
  }

  private List<Long> publishDrifts() {
    List<PartitionDrift> drifts = driftRead.read();
    recordIdentities();
    if (drifts.isEmpty() && rejectionsCleared && !minimumVersions.containsValue(UNKNOWN_VERSION)) {
      return List.of();
    }
    Catalog catalog = catalogs.refreshCatalog();
    resolveMinimumVersions(catalog);
    if (catalog.version() != lastAttempt.catalogVersion() || !drifts.equals(lastAttempt.drifts())) {
      List<Long> incompleteTableIds = new ArrayList<>();
      List<Long> deferredTableIds = new ArrayList<>();
      RequestDeclinedException deferral = null;
      for (PartitionDrift drift : drifts) {
        try {
          publishRemovals(drift);
          if (!publishAdditions(drift)) {
            incompleteTableIds.add(drift.tableId());
          }
        } catch (RequestDeclinedException failure) {
          deferral = failure;
          deferredTableIds.add(drift.tableId());
        }
      }
      rejectionsCleared = false;
      for (Table table : catalogs.refreshCatalog().tables()) {
        if (!deferredTableIds.contains(table.tableId())) {
          publishRejections(table, drifts);
        }
      }
      rejectionsCleared = drifts.isEmpty();
      if (deferral != null) {
        throw deferral;
      }
      lastAttempt = new Attempt(drifts, catalog.version(), incompleteTableIds);
    }
    return lastAttempt.incompleteTableIds();
  }

  /** A partition that is still in the catalog after its replacement has no earlier drop. */
  private void recordIdentities() {
    String signature = lastObservation.signature();
    if (signature.equals(identifiedSignature)) {
      return;
    }
    List<PartitionIdentities.Replacement> replacements =
        callWithConnection(
            connection -> {
              PartitionIdentities.deleteObsoleteRecords(connection);
              PartitionIdentities.recordNewPartitions(connection);
              return PartitionIdentities.readReplacements(connection);
            });
    if (!replacements.isEmpty()) {
      catalogs.refreshCatalog();
    }
    for (PartitionIdentities.Replacement replacement : replacements) {
      if (getCatalogPartitions(replacement.tableId()).stream()
          .anyMatch(partition -> partition.partitionId() == replacement.partitionId())) {
        callWithConnection(
            connection -> {
              PartitionIdentities.recordReplacement(connection, replacement);
              return true;
            });
      }
    }
    identifiedSignature = signature;
  }

  private void resolveMinimumVersions(Catalog catalog) {
    minimumVersions.replaceAll(
        (_, version) -> version == UNKNOWN_VERSION ? catalog.version() : version);
  }

  private void publishRemovals(PartitionDrift drift) {
    if (drift.removedIds().isEmpty()) {
      return;
    }

    for (Partition partition : getCatalogPartitions(drift.tableId())) {
      if (drift.removedIds().contains(partition.partitionId())) {
        // The drift ends when the shard applies the drop, which can precede the command's reply.
        minimumVersions.put(drift.tableId(), UNKNOWN_VERSION);
        callWithConnection(
            connection -> {
              CatalogRecords.unlinkPartition(connection, partition.partitionId());
              return true;
            });
        executeCommand(
            new CatalogCommand.DropPartition(
                UUID.randomUUID().toString(),
                drift.tableId(),
                partition.partitionId(),
                /* keepsRelation= */ true));
      }
    }
    resolveMinimumVersions(catalogs.refreshCatalog());
  }

  /** Returns whether the catalog now has all partitions of the table on this server. */
  private boolean publishAdditions(PartitionDrift drift) {
    List<Partition> recorded = getCatalogPartitions(drift.tableId());
    boolean complete = drift.unsupportedNames().isEmpty();
    if (!complete) {
      LOG.warn(
          "shard={} cannot follow the partitions {}: they are not plain tables, or have the name of"
              + " another partition",
          shardId,
          drift.unsupportedNames());
    }
    for (CatalogCommand.NewPartition partition : drift.added()) {
      if (!containsPartition(recorded, partition)) {
        complete &=
            executeCommand(
                new CatalogCommand.CreatePartitions(
                    UUID.randomUUID().toString(), drift.tableId(), List.of(partition)));
      }
    }
    return complete;
  }

  /** Lets gateways refuse to read a recorded partition that one on this server overlaps. */
  private void publishRejections(Table table, List<PartitionDrift> drifts) {
    List<Partition> recorded = table.getPartitionsOnShard(shardId);
    List<Partition> rejected =
        drifts.stream()
            .filter(drift -> drift.tableId() == table.tableId())
            .flatMap(
                drift -> Stream.concat(drift.added().stream(), drift.unrecordedRanges().stream()))
            .filter(partition -> !containsPartition(recorded, partition))
            .map(partition -> partition.toPartition(0, shardId))
            .toList();
    if (!rejected.equals(
        table.rejectedPartitions().stream()
            .filter(partition -> partition.shardId() == shardId)
            .toList())) {
      executeCommand(
          new CatalogCommand.SetRejectedPartitions(
              UUID.randomUUID().toString(), table.tableId(), shardId, rejected));
    }
  }

  private static boolean containsPartition(
      List<Partition> partitions, CatalogCommand.NewPartition expected) {
    return partitions.stream().anyMatch(expected::matchesPartition);
  }

  private List<Partition> getCatalogPartitions(long tableId) {
    return catalogs
        .getCatalog()
        .findTable(tableId)
        .map(table -> table.getPartitionsOnShard(shardId))
        .orElse(List.of());
  }

  /** Returns whether the metadata accepted {@code command}; throws if it must be repeated later. */
  private boolean executeCommand(CatalogCommand command) {
    if (metadata.execute(command) instanceof CommandResult.Rejected rejection) {
      if (rejection.code() == RejectionCode.VOTE_OPEN
          || rejection.code() == RejectionCode.DROP_PENDING) {
        throw new RequestDeclinedException(rejection.message());
      }
      LOG.warn("shard={} cannot follow direct partition DDL: {}", shardId, rejection.message());
      return false;
    }
    LOG.info("shard={} followed direct partition DDL: {}", shardId, command);
    return true;
  }

  private <T> T callWithConnection(Jdbc.TransactionBody<T> body) {
    try {
      return store.callWithConnection(body);
    } catch (SQLException failure) {
      throw new LinkException(
          LinkException.Kind.ABORTED,
          "the partitions of shard %d cannot be read: %s".formatted(shardId, failure.getMessage()));
    }
  }

  @Override
  public void close() throws SQLException {
    polling.close();
    store.close();
  }
}
