package dev.lockstep.gateway.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.Sql;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.RowTranslator;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TypeTranslator;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Maps the OIDs of user-defined types between shards. Clients see those of shard 0, whose pg_type
 * they read. Thread-safe.
 */
public final class TypeOids {
  private record Key(int oid, int sourceShardId, int targetShardId) {}

  private record Translation(int oid, long checkedNanos) {}

  private enum TypeState {
    PRESENT,
    ABSENT,
    UNKNOWN
  }

  /** {@code text} is a remembered name or null, unless the type is PRESENT. */
  private record TypeName(@Nullable String text, TypeState state) {}

  /** A direct client can create a type again on one adopted server only. */
  private static final Duration ADOPTED_CHECK_INTERVAL = Duration.ofSeconds(10);

  private static final String NAME_QUERY =
      "SELECT pg_catalog.format('%s.%I', typnamespace::pg_catalog.regnamespace, typname)"
          + " FROM pg_catalog.pg_type WHERE oid = ";

  /** A domain has the function of its base type. That of a range precedes that of its subtype. */
  private static final String SEND_FUNCTION_QUERY =
      """
      SELECT pg_catalog.concat_ws(' ', t.typsend, subtype.typsend) FROM pg_catalog.pg_type t
      LEFT JOIN pg_catalog.pg_range ON ARRAY[t.oid, t.typbasetype] && ARRAY[rngtypid, rngmultitypid]
      LEFT JOIN pg_catalog.pg_type subtype ON subtype.oid = rngsubtype WHERE t.oid =
      """;

  private static final String ROW_TYPE_QUERY =
      "SELECT 1 FROM pg_catalog.pg_type t JOIN pg_catalog.pg_type e ON e.oid IN (t.oid, t.typelem)"
          + " JOIN pg_catalog.pg_class c ON c.oid = e.typrelid AND c.relkind <> 'c' WHERE t.oid = ";

  private final Cache<Key, Translation> translations = createCache();

  /** The names that replace the answers of shard 0 while it is unavailable, by OID. */
  private final Cache<Integer, String> homeNames = createCache();

  private final Cache<Integer, Boolean> rowTypeFlags = createCache();

  private final Cache<Key, RowTranslator.Layout> layouts = createCache();

  private static <K, V> Cache<K, V> createCache() {
    return Caffeine.newBuilder().maximumSize(100_000).build();
  }

  /**
   * Returns the type to declare for a parameter that shard 0 has just described. A table's row type
   * is inferred again, because a copy replaces it; PostgreSQL checks the fields of a binary row.
   */
  public int getDeclaredOid(Session session, int oid) {
    if (!TypeTranslator.isUserDefined(oid)) {
      return oid;
    }
    Boolean isRowType = rowTypeFlags.getIfPresent(oid);
    if (isRowType == null) {
      String oidText = Integer.toUnsignedString(oid);
      isRowType = queryValue(session, Session.HOME_SHARD_ID, ROW_TYPE_QUERY + oidText) != null;
      if (findName(session, oid, Session.HOME_SHARD_ID).text() != null) {
        rowTypeFlags.put(oid, isRowType);
      }
    }
    return isRowType ? 0 : oid;
  }

  /** Returns {@code oid} itself unless both shards have answered and have committed the type. */
  int translateOid(Session session, int oid, int sourceShardId, int targetShardId) {
    if (sourceShardId == targetShardId) {
      return oid;
    }
    Key key = new Key(oid, sourceShardId, targetShardId);
    Translation known = translations.getIfPresent(key);
    if (known != null) {
      if (!session.getServices().shards().hasExternalShards()
          || System.nanoTime() - known.checkedNanos() < ADOPTED_CHECK_INTERVAL.toNanos()) {
        return known.oid();
      }
      // Other statements use the known OID during the check, and after it has failed.
      translations.put(key, new Translation(known.oid(), System.nanoTime()));
    }
    TypeName sourceName = findName(session, oid, sourceShardId);
    String name = sourceName.text();
    String text =
        name == null
            ? null
            : queryValue(
                session,
                targetShardId,
                "SELECT pg_catalog.to_regtype(" + Sql.quoteLiteral(name) + ")::pg_catalog.oid");
    if (text == null) {
      return known == null ? oid : known.oid();
    }
    int targetOid = Integer.parseUnsignedInt(text);
    translations.put(key, new Translation(targetOid, System.nanoTime()));
    // A remembered name can belong to a dropped type, whose OID no client may receive.
    Key reverseKey = new Key(targetOid, targetShardId, sourceShardId);
    Translation reverse = new Translation(oid, System.nanoTime());
    switch (sourceName.state()) {
      case PRESENT -> translations.put(reverseKey, reverse);
      case UNKNOWN -> translations.asMap().putIfAbsent(reverseKey, reverse);
      case ABSENT -> {}
    }
    return targetOid;
  }

  /** Returns OPAQUE unless the shard has answered and has committed the type. */
  RowTranslator.Layout findLayout(Session session, int oid, int shardId) {
    Key key = new Key(oid, shardId, shardId);
    RowTranslator.Layout layout = layouts.getIfPresent(key);
    if (layout == null) {
      String function =
          queryValue(session, shardId, SEND_FUNCTION_QUERY + Integer.toUnsignedString(oid));
      layout =
          switch (function) {
            case "array_send" -> RowTranslator.Layout.ARRAY;
            case "record_send" -> RowTranslator.Layout.RECORD;
            case "range_send record_send" -> RowTranslator.Layout.RECORD_RANGE;
            case "multirange_send record_send" -> RowTranslator.Layout.RECORD_MULTIRANGE;
            case "range_send array_send" -> RowTranslator.Layout.ARRAY_RANGE;
            case "multirange_send array_send" -> RowTranslator.Layout.ARRAY_MULTIRANGE;
            case null, default -> RowTranslator.Layout.OPAQUE;
          };
      if (function != null) {
        layouts.put(key, layout);
      }
    }
    return layout;
  }

  private TypeName findName(Session session, int oid, int shardId) {
    boolean isHome = shardId == Session.HOME_SHARD_ID;
    TypeState state;
    try {
      String name = executeQuery(session, shardId, NAME_QUERY + Integer.toUnsignedString(oid));
      if (name != null) {
        if (isHome) {
          homeNames.put(oid, name);
        }
        return new TypeName(name, TypeState.PRESENT);
      }
      state = TypeState.ABSENT;
    } catch (LinkException | PostgresException unavailable) {
      state = TypeState.UNKNOWN;
    }
    return new TypeName(isHome ? homeNames.getIfPresent(oid) : null, state);
  }

  private static @Nullable String executeQuery(Session session, int shardId, String sql) {
    try (ShardSession shard = session.openShardSession(shardId)) {
      Response response = shard.executeSql(sql);
      Message row = response.readRow();
      response.awaitCompletion();
      return row == null ? null : DataRows.decodeText(row, 0);
    }
  }

  private static @Nullable String queryValue(Session session, int shardId, String sql) {
    try {
      return executeQuery(session, shardId, sql);

    } catch (LinkException | PostgresException unavailable) {
      // The described statement may have committed, so it must not fail.
      return null;
    }
  }
}
