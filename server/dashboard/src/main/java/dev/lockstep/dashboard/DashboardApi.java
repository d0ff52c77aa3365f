package dev.lockstep.dashboard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterStatus;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.CoordinatorLease;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The resources under {@code /api}. None writes to the metadata. Each is read on demand and at most
 * once a second, however many browsers are open. Thread-safe.
 */
final class DashboardApi {
  private static final Duration CACHE_LIFETIME = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_CACHED_RESOURCE_COUNT = 32;
  private static final int HISTORY_PAGE_SIZE = 20;
  private static final Pattern HISTORY_PATH = Pattern.compile("history/([0-9]{1,6})");
  private static final String CHANGE_PREFIX = "changes/";
  private static final String IMPACT_PREFIX = "impact/";

  private final ClusterConnection connection;
  private final CatalogCache catalog;
  private final ChangeClient changes;
  private final Cache<String, CompletableFuture<Object>> resources =
      Caffeine.newBuilder()
          .expireAfterWrite(CACHE_LIFETIME)
          .maximumSize(MAX_CACHED_RESOURCE_COUNT)
          .build();

  /**
   * One page of changes, newest first, and all unfinished changes, oldest first. They have no
   * progress.
   */
  record History(
      CoordinatorLease lease,
      List<ChangeStatus> changes,
      boolean hasOlderPage,
      List<ChangeStatus> activeChanges) {}

  DashboardApi(ClusterConnection connection) {
    this.connection = connection;
    catalog = new CatalogCache(connection.metadata());
    changes = new ChangeClient(connection.metadata(), connection.rpcClient(), catalog);
  }

  /** Returns a future that fails with {@link NoSuchElementException} for an unknown path. */
  CompletableFuture<Object> getResource(String path) {
    return resources.get(
        path,
        _ -> CompletableFuture.supplyAsync(() -> readResource(path), Thread::startVirtualThread));
  }

  private Object readResource(String path) {
    if (path.startsWith(CHANGE_PREFIX)) {
      return readChange(path.substring(CHANGE_PREFIX.length()));
    }
    if (path.startsWith(IMPACT_PREFIX)) {
      List<Change> members = readMembers(path.substring(IMPACT_PREFIX.length()));
      return WriteImpact.readImpact(connection.rpcClient(), ChangeStatus.of(members, null), true);
    }
    Matcher historyPath = HISTORY_PATH.matcher(path);
    if (historyPath.matches()) {
      return readHistory(Integer.parseInt(historyPath.group(1)));
    }
    return switch (path) {
      case "ping" -> Map.of();
      case "cluster" -> readClusterStatus();
      case "writes" -> readWrites();
      default -> throw new NoSuchElementException("resource " + path + " does not exist");
    };
  }

  private History readHistory(int pageIndex) {
    int startIndex = pageIndex * HISTORY_PAGE_SIZE;
    int endIndex = startIndex + HISTORY_PAGE_SIZE;
    List<List<Change>> newest = queryMetadata(new Query.ListChanges(endIndex + 1)).listGroups();
    var view = queryMetadata(new Query.GetCoordinatorView());
    return new History(
        view.lease(),
        newest.stream()
            .limit(endIndex)
            .skip(startIndex)
            .map(members -> ChangeStatus.of(members, null))
            .toList(),
        newest.size() > endIndex,
        view.listGroups().stream()
            .map(
                members ->
                    ChangeStatus.of(members.stream().map(ActiveChange::change).toList(), null))
            .sorted(
                Comparator.comparingLong(status -> status.events().getFirst().timestampMillis()))
            .toList());
  }

  /** Unlike a status request, this writes no tombstone for an unknown {@code changeId}. */
  private List<Change> readMembers(String changeId) {
    List<Change> members = queryMetadata(new Query.GetChange(changeId)).changes();
    if (members.isEmpty()) {
      throw new NoSuchElementException("change " + changeId + " is not recorded");
    }
    return members;
  }

  private ChangeView readChange(String changeId) {
    List<Change> members = readMembers(changeId);
    Change first = members.getFirst();
    return ChangeView.of(
        members,
        first.state() == ChangeState.RUNNING ? changes.readProgress(first.changeId(), true) : null,
        catalog.refreshCatalog(),
        System.currentTimeMillis());
  }

  private <R> R queryMetadata(Query<R> query) {
    return connection.metadata().query(query, CALL_TIMEOUT);
  }

  private ClusterStatus readClusterStatus() {
    try {
      return ClusterStatus.readStatus(connection, false, CALL_TIMEOUT);
    } catch (IOException | InterruptedException failure) {
      throw new CompletionException(failure);
    }
  }

  private WriteSeries readWrites() {
    List<CompletableFuture<WriteSampler.Samples>> calls =
        connection.config().getNodes(NodeRole.GATEWAY).stream()
            .map(
                node ->
                    connection
                        .rpcClient()
                        .callAsync(
                            node.name(), WriteSampler.GET_SAMPLES, node.name(), CALL_TIMEOUT))
            .toList();
    return WriteSeries.mergeSamples(
        calls.stream()
            .map(call -> call.exceptionally(_ -> null).join())
            .filter(Objects::nonNull)
            .toList(),
        calls.size());
  }
}
