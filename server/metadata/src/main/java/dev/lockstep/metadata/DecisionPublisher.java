package dev.lockstep.metadata;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.DecisionWitness;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.ChangeList;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies decisions to the {@link DecisionWitness} of every shard node, because all metadata
 * replicas together can be a minority of the cluster.
 *
 * <p>A final state is reported once a majority of all nodes stores it, or else every shard node
 * that answers. The others count as lost, because P4 requires an answer without them. They receive
 * the decision when they return. Thread-safe.
 */
final class DecisionPublisher {
  static final Duration REPAIR_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(DecisionPublisher.class);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The first call to a restarted node fails while its channel reconnects. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMillis(400);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_BATCH_SIZE =
      RpcMethod.MAX_MESSAGE_BYTES / RaftSettings.MAX_COMMAND_BYTES - 1;

  private final RpcClient rpc;

  /** By change id; each completes when the final state may be reported. */
  private final Map<String, CompletableFuture<Boolean>> publications = new ConcurrentHashMap<>();

  DecisionPublisher(NodeContext context) {
    rpc = context.rpcClient();
  }

  private static List<String> listWitnessNames(ClusterConfig cluster) {
    return cluster.getNodes(NodeRole.SHARD).stream().map(NodeConfig::name).toList();
  }

  /** Returns the {@code result} of a command or query once its final states may be reported. */
  <R> R awaitPublication(R result) throws InterruptedException, ExecutionException {
    List<Change> changes =
        switch (result) {
          case ChangeList list -> list.changes();
          case CommandResult.ChangeResult single -> List.of(single.change());
          default -> List.of();
        };
    List<Change> reported =
        changes.stream().filter(change -> change.state() != ChangeState.RUNNING).toList();
    CompletableFuture<Boolean> publication = new CompletableFuture<>();
    List<Change> unpublished = new ArrayList<>();
    for (Change change : reported) {
      if (publications.putIfAbsent(change.changeId(), publication) == null) {
        unpublished.add(change);
      }
    }
    if (!unpublished.isEmpty()) {
      startPublication(
          unpublished,
          publication.completeOnTimeout(false, REPORT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
    }
    for (Change change : reported) {
      requireNonNull(publications.get(change.changeId())).get();
    }
    return result;
  }

  private void startPublication(List<Change> changes, CompletableFuture<Boolean> publication) {
    ClusterConfig cluster = rpc.getCluster();
    List<String> witnessNames = listWitnessNames(cluster);
    int requiredWitnessCount =
        cluster.nodes().size() / 2 - cluster.getNodes(NodeRole.METADATA).size() / 2;
    AtomicInteger storedCount = new AtomicInteger();
    AtomicInteger pendingCount = new AtomicInteger(witnessNames.size());
    for (String witnessName : witnessNames) {
      Thread.startVirtualThread(
          () -> {
            if (storeWithRetries(witnessName, changes)
                && storedCount.incrementAndGet() >= requiredWitnessCount) {
              publication.complete(true);
            }
            if (pendingCount.decrementAndGet() == 0) {
              publication.complete(false);
            }
          });
    }
  }

  private boolean storeWithRetries(String witnessName, List<Change> changes) {
    long deadline = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        storeMissingChanges(witnessName, changes);
        return true;
      } catch (RpcException failure) {
        if (System.nanoTime() - deadline >= 0) {
          LOG.warn(
              "node={} has not stored a reported decision: {}", witnessName, failure.getMessage());
          return false;
        }
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  /**
   * Sends the decided ones of {@code changes} to the witnesses that were down or lost their disk.
   */
  void repairWitnesses(List<Change> changes) throws IOException, InterruptedException {
    List<Change> decided = changes.stream().filter(change -> change.decision() != null).toList();
    Parallel.forEach(
        listWitnessNames(rpc.getCluster()),
        witnessName -> {
          try {
            int storedCount =
                rpc.call(
                    witnessName, DecisionWitness.STORE, new ChangeList(List.of()), CALL_TIMEOUT);
            if (storedCount != decided.size()) {
              storeMissingChanges(witnessName, decided);
            }
          } catch (RpcException failure) {
            LOG.debug(
                "node={} is repaired in a later round: {}", witnessName, failure.getMessage());
          }
        });
  }

  private void storeMissingChanges(String witnessName, List<Change> changes) {
    var request =
        new DecisionWitness.ChangeIds(
            changes.stream().map(Change::changeId).collect(Collectors.toSet()));
    Set<String> missingIds =
        rpc.call(witnessName, DecisionWitness.FIND_MISSING, request, CALL_TIMEOUT).changeIds();
    changes.stream()
        .filter(change -> missingIds.contains(change.changeId()))
        .gather(Gatherers.windowFixed(MAX_BATCH_SIZE))
        .forEach(
            batch ->
                rpc.call(witnessName, DecisionWitness.STORE, new ChangeList(batch), CALL_TIMEOUT));
  }
}
