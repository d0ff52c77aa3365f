package dev.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.SessionOwner;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the table OID and column number of a result column to those of shard 0, whose catalog
 * clients read. It loads them in the background, so no read depends on shard 0. Thread-safe.
 */
public final class ColumnOrigins {
  private record Origin(int shardId, int tableOid, int columnNumber) {}

  private record LoadKey(int shardId, long tableId, long schemaVersion) {}

  /** {@code awaited} completes with {@code success}, or after the time that reads wait for it. */
  private record Load(
      long startNanos, CompletableFuture<Boolean> success, CompletableFuture<Boolean> awaited) {
    boolean isOutdated() {
      return success.isDone()
          && System.nanoTime() - startNanos
              > (success.join() ? REFRESH_INTERVAL : RETRY_INTERVAL).toNanos();
    }
  }

  private record Loader(ClientLogin login, long clientId) implements SessionOwner {
    @Override
    public Map<String, String> getSettings() {
      return Map.of(ClientLogin.SETTING_NAME, login.getName());
    }

    @Override
    public long getClientId() {
      return clientId;
    }

    @Override
    public void handleNotice(Message notice) {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(ColumnOrigins.class);
  private static final Duration WAIT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** A shard that has lost its data gets other OIDs for the same schema version. */
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);

  private static final Duration RETENTION = Duration.ofMinutes(5);

  private static final String QUERY_COLUMNS =
      """
      SELECT pg_catalog.concat_ws(' ', attrelid, attnum, attname) FROM pg_catalog.pg_attribute
      WHERE attrelid = pg_catalog.to_regclass($1) AND NOT attisdropped
      """;

  private final ShardDirectory shards;
  private final Cache<LoadKey, Load> loads =
      Caffeine.newBuilder().expireAfterWrite(RETENTION).build();
  private final Cache<Origin, Origin> homeOrigins =
      Caffeine.newBuilder().expireAfterWrite(RETENTION).maximumSize(100_000).build();

  public ColumnOrigins(ShardDirectory shards) {
    this.shards = shards;
  }

  /** Returns {@code field} without a table if its origin on shard 0 is unknown. */
  Field translateField(Field field, int shardId) {
    Origin home =
        homeOrigins.getIfPresent(new Origin(shardId, field.tableOid(), field.columnNumber()));
    return home == null
        ? field.withOrigin(0, 0)
        : field.withOrigin(home.tableOid(), home.columnNumber());
  }

  /**
   * Precedes a read of {@code table} on {@code shardId}. Only a version's first load is awaited.
   */
  public void loadOrigins(Table table, int shardId, long catalogVersion, ClientLogin login) {
    if (shardId == Session.HOME_SHARD_ID) {
      return;
    }
    LoadKey key = new LoadKey(shardId, table.tableId(), table.schemaVersion());
    Load load = loads.getIfPresent(key);
    if (load == null || load.isOutdated()) {
      load =
          loads
              .asMap()
              .compute(
                  key,
                  (_, previous) ->
                      previous != null && !previous.isOutdated()
                          ? previous
                          : startLoad(table, shardId, catalogVersion, login, previous == null));
    }
    load.awaited().join();
  }

  private Load startLoad(
      Table table, int shardId, long catalogVersion, ClientLogin login, boolean isAwaited) {
    List<Parameter> name =
        List.of(Parameter.ofText(new ManagedRelation(table, null).getParentName()));
    // The version gate refuses the query on a shard that has not swapped yet.
    Versions versions =
        new Versions(
            catalogVersion,
            List.of(new Versions.TableVersion(table.tableId(), table.schemaVersion())));
    BoundStatement query =
        new BoundStatement(
            new StatementTemplate(
                QUERY_COLUMNS, BoundStatement.getTypes(name), versions, Access.READ, false),
            BoundStatement.encodeBindings(name, Formats.TEXT));
    CompletableFuture<Boolean> success =
        CompletableFuture.supplyAsync(
            () -> tryLoadOrigins(query, shardId, login), Thread::startVirtualThread);
    return new Load(
        System.nanoTime(),
        success,
        isAwaited
            ? success.copy().completeOnTimeout(false, WAIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
            : CompletableFuture.completedFuture(false));
  }

  private boolean tryLoadOrigins(BoundStatement query, int shardId, ClientLogin login) {
    try {
      Map<String, Origin> homeColumns = readColumns(query, Session.HOME_SHARD_ID, login);
      Map<String, Origin> columns = readColumns(query, shardId, login);
      columns.keySet().retainAll(homeColumns.keySet());
      columns.forEach(
          (name, origin) -> homeOrigins.put(origin, requireNonNull(homeColumns.get(name))));
      return true;
    } catch (RuntimeException failure) {
      LOG.debug("shard={} the table OIDs of results cannot be translated", shardId, failure);
      return false;
    }
  }

  private Map<String, Origin> readColumns(BoundStatement query, int shardId, ClientLogin login) {
    Map<String, Origin> originsByName = new HashMap<>();
    Loader owner = new Loader(login, UUID.randomUUID().getLeastSignificantBits());
    try (ShardSession shard = shards.getLink(shardId).openSession(owner)) {
      for (String row : new EvaluationQuery(shard, query).readValues()) {
        String[] parts = requireNonNull(row).split(" ", 3);
        originsByName.put(
            parts[2],
            new Origin(shardId, Integer.parseUnsignedInt(parts[0]), Integer.parseInt(parts[1])));
      }
    }
    return originsByName;
  }
}
