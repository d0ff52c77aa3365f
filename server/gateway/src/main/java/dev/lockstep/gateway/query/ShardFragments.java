package dev.lockstep.gateway.query;

import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one shard contributes to the fragments of a merge. One statement returns all of
 * them, so they share a snapshot in READ COMMITTED too.
 */
final class ShardFragments {
  private final ShardPortal portal;
  private final List<Integer> fragmentIndexes;
  private @Nullable Message nextRow;

  /**
   * Starts the statement.
   *
   * @param queries the shard's queries by fragment index
   * @param portalOpener starts a query with binary results
   */
  ShardFragments(SortedMap<Integer, String> queries, Function<String, ShardPortal> portalOpener) {
    fragmentIndexes = List.copyOf(queries.keySet());
    portal =
        portalOpener.apply(
            queries.size() == 1
                ? queries.firstEntry().getValue()
                : queries.entrySet().stream()
                    .map(query -> buildTaggedQuery(query.getKey(), query.getValue()))
                    .collect(Collectors.joining(" UNION ALL ")));
  }

  /** The LIMIT prevents a Parallel Append, which would interleave the fragments. */
  private static String buildTaggedQuery(int fragmentIndex, String query) {
    return "(SELECT %s, pg_catalog.record_send(ROW(f.*)) FROM (%s) AS f LIMIT %s)"
        .formatted(fragmentIndex, query, Long.MAX_VALUE);
  }

  /** Returns a supplier of one fragment's rows on all {@code shards}, and of null after them. */
  static Supplier<@Nullable Message> concatenateRows(
      List<ShardFragments> shards, int fragmentIndex) {
    Deque<ShardFragments> unreadShards = new ArrayDeque<>(shards);
    return () -> {
      for (; !unreadShards.isEmpty(); unreadShards.remove()) {
        Message row = unreadShards.element().readRow(fragmentIndex);
        if (row != null) {
          return row;
        }
      }
      return null;
    };
  }

  /** Requires that all fragments with a lower index have been read to their end. */
  private @Nullable Message readRow(int fragmentIndex) {
    if (!fragmentIndexes.contains(fragmentIndex)) {
      return null;
    } else if (fragmentIndexes.size() == 1) {
      return portal.readRow();
    }
    Message row = nextRow == null ? portal.readRow() : nextRow;
    if (row == null) {
      return null;
    }
    List<byte @Nullable []> values = DataRows.decodeValues(row);
    int rowFragmentIndex = new PayloadReader(Objects.requireNonNull(values.getFirst())).readInt();
    if (rowFragmentIndex < fragmentIndex) {
      throw new IllegalStateException(
          "a row of fragment %d follows fragment %d".formatted(rowFragmentIndex, fragmentIndex));
    }
    nextRow = rowFragmentIndex == fragmentIndex ? null : row;
    return nextRow == null ? decodeRecord(Objects.requireNonNull(values.getLast())) : null;
  }

  /** A binary record has a column count, and then the type OID and the value of each column. */
  private static Message decodeRecord(byte[] record) {
    PayloadReader reader = new PayloadReader(record);
    List<byte @Nullable []> values = new ArrayList<>();
    for (int columnCount = reader.readInt(); values.size() < columnCount; ) {
      reader.readInt();
      values.add(reader.readValue());
    }
    return DataRows.encodeValues(values);
  }
}
