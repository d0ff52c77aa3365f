package dev.lockstep.shard.control;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.SharedRead;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.primary.PrimaryContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a primary's view of the metadata. Each read renews its leases. Thread-safe. */
final class ViewReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MetadataClient metadata;
  private final PrimaryContext primary;
  private final LocalState state;
  private final SharedRead<LeasedView> sharedRead = new SharedRead<>(this::queryView);
  private final Queue<String> subscribedChangeIds = new ConcurrentLinkedQueue<>();
  private volatile @Nullable LeasedView latest;
  private volatile boolean partitionNamesRead;
  private long publicationNanos = System.nanoTime();
  private long publishedPosition;

  ViewReader(MetadataClient metadata, PrimaryContext primary, LocalState state) {
    this.metadata = metadata;
    this.primary = primary;
    this.state = state;
  }

  /** Completes a read that starts after this call. */
  void refreshView() {
    sharedRead.read();
  }

  /**
   * Completes a read that ends with the vote on {@code changeId}, or else after a second. Returns
   * whether the vote continues.
   */
  boolean awaitDecision(String changeId) {
    return readView(query -> metadata.awaitDecision(changeId, query))
        .view()
        .findChange(changeId)
        .filter(change -> change.phase() == ChangePhase.VOTING)
        .isPresent();
  }

  /** Returns the newest view, unless there is none or it deposed this primary. */
  Optional<LeasedView> findLatest() {
    return Optional.ofNullable(latest);
  }

  boolean holdsServingLease() {
    LeasedView view = latest;
    return view != null && view.isValid();
  }

  /** Makes later reads request {@code changeId}, until a matching {@link #unsubscribe}. */
  void subscribe(String changeId) {
    subscribedChangeIds.add(changeId);
  }

  void unsubscribe(String changeId) {
    subscribedChangeIds.remove(changeId);
  }

  /** Returns the committed changes that a table lacks, according to the previous view. */
  private Stream<String> listLostChangeIds() {
    return findLatest().map(leased -> leased.view().catalog()).stream()
        .flatMap(catalog -> catalog.tables().stream())
        .flatMap(table -> state.getStored().findMissingRevision(table).stream())
        .map(SchemaRevision::changeId);
  }

  /** The stored catalog of shard 0 lacks the names of the other shards' partitions. */
  boolean lacksPartitionNames() {
    return !partitionNamesRead && primary.shardId() == 0;
  }

  private void readPartitionNames() {
    ShardView view = metadata.query(new Query.GetShardView(0, List.of(), 0), TIMEOUT);
    state
        .getCatalogObserver()
        .getPartitionNames()
        .observePartitions(view.partitionIds(), view.catalogVersion());
    partitionNamesRead = true;
  }

  private LeasedView queryView() {
    if (lacksPartitionNames()) {
      readPartitionNames();
    }
    return readView(query -> metadata.query(query, TIMEOUT));
  }

  private LeasedView readView(Function<Query.GetShardView, ShardView> reader) {
    List<String> changeIds =
        Stream.of(
                subscribedChangeIds.stream(),
                state.getChanges().stream().map(change -> change.getRecord().changeId()),
                listLostChangeIds())
            .flatMap(Function.identity())
            .distinct()
            .toList();
    long sentNanos = System.nanoTime();
    ShardView view =
        reader.apply(
            new Query.GetShardView(
                primary.shardId(), changeIds, state.getStored().catalogVersion()));
    return publishView(new LeasedView(view, changeIds, sentNanos));
  }

  /** Of two overlapping reads, the older result is discarded. */
  private synchronized LeasedView publishView(LeasedView leased) {
    ShardView view = leased.view();
    if (leased.sentNanos() - publicationNanos < 0 && view.position() < publishedPosition) {
      return leased;
    }
    publicationNanos = System.nanoTime();
    publishedPosition = view.position();
    ShardPlacement placement = view.placement();
    if (placement == null || placement.term() != primary.term()) {
      latest = null;
      throw new RequestDeclinedException(
          "term %d of shard %d has ended".formatted(primary.term(), primary.shardId()));
    }
    state.getChanges().forEach(change -> change.observeView(leased));
    state.getCatalogObserver().observeView(view);
    latest = leased;
    state.signalProgress();
    return leased;
  }
}
