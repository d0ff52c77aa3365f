package dev.lockstep.shard.transaction;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.rpc.NodeContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the outcomes of DDL in the background, so that a lost quorum delays no other resolution.
 * Not thread-safe.
 */
final class DdlOutcomes {
  private static final Logger LOG = LoggerFactory.getLogger(DdlOutcomes.class);

  private final MetadataClient metadata;
  private final ChangeClient changes;
  private final Map<String, FutureTask<Optional<Boolean>>> lookups = new HashMap<>();

  DdlOutcomes(NodeContext node) {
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
    lookup = new FutureTask<>(() -> transactionId.resolveOutcome(metadata, changes));
    lookups.put(transactionId.toString(), lookup);
    Thread.startVirtualThread(lookup);
    return Optional.empty();
  }

  void retainLookups(Set<String> globalIds) {
    lookups.keySet().retainAll(globalIds);
  }
}
