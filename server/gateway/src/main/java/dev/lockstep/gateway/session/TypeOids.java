package dev.lockstep.gateway.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.Sql;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Maps the OIDs of user-defined types between shards. Clients see those of shard 0, whose pg_type
 * they read. Thread-safe.
 */
public final class TypeOids {
  private record Key(int oid, int sourceShardId, int targetShardId) {}

  private final Cache<Key, Integer> ownOids = Caffeine.newBuilder().maximumSize(100_000).build();

  /** A direct client can create a type again on one adopted server only. */
  private final Cache<Key, Integer> adoptedOids =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofSeconds(10)).build();

  /** Returns {@code oid} itself unless both shards answer and have committed the type. */
  int translateOid(Session session, int oid, int sourceShardId, int targetShardId) {
    if (sourceShardId == targetShardId) {
      return oid;
    }
    Cache<Key, Integer> oids =
        session.getServices().shards().hasExternalShards() ? adoptedOids : ownOids;
    Key key = new Key(oid, sourceShardId, targetShardId);
    Integer cachedOid = oids.getIfPresent(key);
    if (cachedOid != null) {
      return cachedOid;
    }
    String nameQuery =
        "SELECT pg_catalog.format('%s.%I', typnamespace::pg_catalog.regnamespace, typname)"
            + " FROM pg_catalog.pg_type WHERE oid = ";
    String name = queryValue(session, sourceShardId, nameQuery + Integer.toUnsignedString(oid));
    if (name == null) {
      return oid;
    }
    String oidQuery =
        "SELECT pg_catalog.to_regtype(" + Sql.quoteLiteral(name) + ")::pg_catalog.oid";
    String text = queryValue(session, targetShardId, oidQuery);
    if (text == null) {
      return oid;
    }
    int targetOid = Integer.parseUnsignedInt(text);
    oids.put(key, targetOid);
    oids.put(new Key(targetOid, targetShardId, sourceShardId), oid);
    return targetOid;
  }

  private static @Nullable String queryValue(Session session, int shardId, String sql) {
    try (ShardSession shard = session.openShardSession(shardId)) {
      Response response = shard.executeSql(sql);
      Message row = response.readRow();
      response.awaitCompletion();
      return row == null ? null : DataRows.decodeText(row, 0);
    } catch (LinkException | PostgresException unavailable) {
      // The described statement may have committed, so it must not fail.
      return null;
    }
  }
}
