package dev.lockstep.shard.transaction;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.rpc.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the outcomes of DDL in the background, so that a lost quorum delays no other resolution.
 * Only {@link #isRequestAccepted} is thread-safe.
 */
final class DdlOutcomes {
  private static final Logger LOG = LoggerFactory.getLogger(DdlOutcomes.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final MetadataClient metadata;
  private final ChangeClient changes;
  private final Predicate<String> isChangeCommitted;
  private final Runnable outcomeListener;
  private final Map<String, FutureTask<Optional<Boolean>>> lookups = new HashMap<>();

  /** By global id, the newest catalog version that is known to precede a catalog request. */
  private final Map<String, Long> precedingVersions = new ConcurrentHashMap<>();

  /** {@code outcomeListener} runs when {@link #pollOutcome} has a new outcome. */
  DdlOutcomes(NodeContext node, Predicate<String> isChangeCommitted, Runnable outcomeListener) {
    this.isChangeCommitted = isChangeCommitted;
    this.outcomeListener = outcomeListener;
    metadata = new MetadataClient(node.cluster(), node.rpcClient());
    changes = new ChangeClient(metadata, node.rpcClient(), new CatalogCache(metadata));
  }

  /** Returns whether the transaction has committed, if an earlier call has found that out. */
  Optional<Boolean> pollOutcome(DdlTransactionId transactionId) {
    FutureTask<Optional<Boolean>> lookup = lookups.get(transactionId.toString());
    if (lookup != null && lookup.state() == Future.State.FAILED) {
      LOG.warn("transaction {} is unresolved: {}", transactionId, lookup.exceptionNow().toString());
    } else if (lookup != null && !lookup.isDone()) {
      return Optional.empty();
    } else if (lookup != null && lookup.resultNow().isPresent()) {
      return lookup.resultNow();
    }
    FutureTask<Optional<Boolean>> started = new FutureTask<>(() -> readOutcome(transactionId));
    lookups.put(transactionId.toString(), started);
    Thread.startVirtualThread(
        () -> {
          started.run();
          if (started.state() == Future.State.SUCCESS && started.resultNow().isPresent()) {
            outcomeListener.run();
          }
        });
    return Optional.empty();
  }

  /**
   * The metadata reports a commit once no shard serves the old schema. Without a quorum, that holds
   * after the query's timeout, which exceeds the serving leases.
   */
  private Optional<Boolean> readOutcome(DdlTransactionId transactionId)
      throws InterruptedException {
    boolean committed =
        transactionId.isChange() && isChangeCommitted.test(transactionId.decisionId());
    try {
      return transactionId.resolveOutcome(metadata, changes);
    } catch (MetadataUnavailableException failure) {
      if (committed) {
        return Optional.of(true);
      }
      throw failure;
    }
  }

  /**
   * Returns true if {@code catalogVersion} may contain the effect of a catalog request. Decides
   * nothing, and queries the metadata only for a new version.
   *
   * @throws MetadataUnavailableException without a quorum
   */
  boolean isRequestAccepted(DdlTransactionId transactionId, long catalogVersion) {
    if (catalogVersion <= precedingVersions.getOrDefault(transactionId.toString(), -1L)) {
      return false;
    } else if (isRequestAccepted(transactionId)) {
      return true;
    }
    precedingVersions.merge(transactionId.toString(), catalogVersion, Math::max);
    return false;
  }

  /** Always queries the metadata: an accepted request need not create a catalog version. */
  boolean isRequestAccepted(DdlTransactionId transactionId) {
    return metadata.query(new Query.IsRequestAccepted(transactionId.decisionId()), QUERY_TIMEOUT);
  }

  void retainLookups(Set<String> globalIds) {
    precedingVersions.keySet().retainAll(globalIds);
    lookups.keySet().retainAll(globalIds);
  }
}
