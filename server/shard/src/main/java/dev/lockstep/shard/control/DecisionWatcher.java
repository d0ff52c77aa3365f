package dev.lockstep.shard.control;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.rpc.RequestDeclinedException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a read open at the metadata leader during a handoff, so that its sources and targets learn
 * the decision together with the last voter. After a failure their polls learn it. Thread-safe.
 */
final class DecisionWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(DecisionWatcher.class);

  private final ViewReader views;
  private final Runnable endListener;
  private final Set<String> watchedChangeIds = ConcurrentHashMap.newKeySet();

  DecisionWatcher(ViewReader views, Runnable endListener) {
    this.views = views;
    this.endListener = endListener;
  }

  /** Watches a change until its vote ends, unless an earlier call does so. Never blocks. */
  void startWatching(String changeId) {
    if (watchedChangeIds.add(changeId)) {
      Thread.startVirtualThread(
          () -> {
            try {
              while (views.awaitDecision(changeId)) {
                // The leader answers at least once a second.
              }
              endListener.run();
            } catch (MetadataUnavailableException | RequestDeclinedException failure) {
              LOG.debug("change={} cannot watch the vote", changeId, failure);
            } finally {
              watchedChangeIds.remove(changeId);
            }
          });
    }
  }
}
