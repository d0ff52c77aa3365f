package dev.lockstep.gateway.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardClient;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.route.Router;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The router of the newest known catalog, and analyzed statements by text. Thread-safe. */
public final class StatementCache {
  private static final long MAX_CACHED_CHARACTERS = 256 << 10;
  private static final int MAX_CACHED_STATEMENT_LENGTH = 32 << 10;

  private final CatalogCache catalogs;
  private final PendingPartitions pendingPartitions;
  private final PendingDrops pendingDrops;
  private final Cache<String, AnalyzedStatement> statements =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<String, AnalyzedStatement>weigher((sql, _) -> sql.length())
          .build();
  private final AtomicReference<@Nullable CompletableFuture<Router>> runningRefresh =
      new AtomicReference<>();
  private volatile Router router = new Router(Catalog.EMPTY);

  public StatementCache(CatalogCache catalogs, ShardClient shards) {
    this.pendingPartitions = new PendingPartitions(shards);
    this.pendingDrops = new PendingDrops(shards);
    this.catalogs = catalogs;
  }

  public PendingDrops getPendingDrops() {
    return pendingDrops;
  }

  public AnalyzedStatement analyzeStatement(String sql) {
    boolean cacheable = sql.length() <= MAX_CACHED_STATEMENT_LENGTH;
    AnalyzedStatement statement = cacheable ? statements.getIfPresent(sql) : null;
    if (statement == null) {
      statement = new AnalyzedStatement(Analyzer.analyzeStatement(sql));
      if (cacheable) {
        statements.put(sql, statement);
      }
    }
    return statement;
  }

  /** Returns the current router; its catalog version never decreases. */
  public Router getRouter() {
    Router current = router;
    return current.getCatalog().version() == catalogs.getCatalog().version()
        ? current
        : rebuildRouter();
  }

  /** Returns the router for the first attempt of {@code query}; see {@link PendingPartitions}. */
  public Router selectRouter(AnalyzedStatement query, Router newest) {
    return pendingPartitions.selectRouter(query, newest);
  }

  /** Records that all shards have the partitions of a table as of {@code catalogVersion}. */
  public void markPartitionsApplied(long tableId, long catalogVersion) {
    pendingPartitions.markApplied(tableId, catalogVersion);
  }

  /** Returns the router of the newest catalog, by a linearizable read. */
  public Router refreshRouter() {
    catalogs.refreshCatalog();
    return getRouter();
  }

  /**
   * Tries to replace the catalog {@code staleVersion}, which a shard has refused. A swap makes all
   * clients call this at once, so they share one read. It may have started before the refusal; the
   * shard then refuses again.
   */
  public void refreshStaleCatalog(long staleVersion) {
    CompletableFuture<Router> refresh = new CompletableFuture<>();
    CompletableFuture<Router> running = runningRefresh.compareAndExchange(null, refresh);
    if (running != null) {
      running.join();
      return;
    }
    try {
      if (getRouter().getCatalog().version() == staleVersion) {
        catalogs.replaceStaleCatalog(staleVersion);
        getRouter();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (MetadataUnavailableException unavailable) {
      // The caller retries until its timeout.
    } finally {
      runningRefresh.set(null);
      refresh.complete(router);
    }
  }

  private synchronized Router rebuildRouter() {
    Catalog catalog = catalogs.getCatalog();
    if (router.getCatalog().version() != catalog.version()) {
      pendingPartitions.observeCatalog(router, catalog);
      pendingDrops.observeCatalog(catalog);
      router = new Router(catalog);
      // A cached plan would keep its whole catalog reachable.
      statements.invalidateAll();
    }
    return router;
  }
}
