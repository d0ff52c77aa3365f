package dev.lockstep.gateway.copy;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.DirectPartitions;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyPrecision;
import dev.lockstep.wire.PostgresException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Finds the shard of each row of a COPY into a partitioned table. Not thread-safe. */
final class RowRouter {
  private final Session session;
  private final CopyFormat format;
  private final int keyIndex;
  private final int defaultShardId;
  private final boolean ignoresInvalidRows;
  private Table table;
  private byte @Nullable [] lastKey;
  private int lastShardId;
  private boolean catalogRefreshed;

  /** {@code defaultShardId} receives the rows without a partition, so PostgreSQL reports them. */
  RowRouter(Session session, Table table, Statement.CopyFrom copy, int defaultShardId) {
    List<String> columnNames =
        copy.columns().isEmpty() ? CopyFormat.getDefaultColumnNames(table) : copy.columns();
    this.session = session;
    this.table = table;
    this.defaultShardId = defaultShardId;
    this.lastShardId = defaultShardId;
    this.keyIndex = columnNames.indexOf(table.keyColumn());
    if (keyIndex < 0) {
      throw SqlException.createUnsupported(
          "COPY into \"%s\" must include the partition key \"%s\""
              .formatted(table.name(), table.keyColumn()),
          "Add the column, or copy into one partition.");
    }
    if (copy.options().values().containsKey("reject_limit")) {
      throw SqlException.createUnsupported(
          "COPY into \"%s\" cannot count rejected rows across shards".formatted(table.name()),
          "Omit REJECT_LIMIT, or copy into one partition.");
    }
    this.ignoresInvalidRows = "ignore".equalsIgnoreCase(copy.options().values().get("on_error"));
    this.format =
        CopyFormat.fromOptions(
            copy.options(),
            columnNames,
            session.getServices().settingValidator().getServerMajorVersion(session));
  }

  CopyFormat getFormat() {
    return format;
  }

  int findShardId(byte[] data, int start, int end) {
    Parameter field = format.decodeField(data, start, end, keyIndex);
    if (!Arrays.equals(field.value(), lastKey)) {
      OptionalLong key = evaluateKey(field);
      lastShardId =
          key.isEmpty()
              ? defaultShardId
              : findPartition(KeyPrecision.roundKey(table, key.getAsLong()))
                  .map(Partition::shardId)
                  .orElse(defaultShardId);
      lastKey = field.value();
    }
    return lastShardId;
  }

  private OptionalLong evaluateKey(Parameter field) {
    try {
      return KeyEvaluator.evaluateValue(field, table.keyType(), session);
    } catch (PostgresException error) {
      if (ignoresInvalidRows && error.getSqlState().startsWith("22")) {
        return OptionalLong.empty();
      }
      throw error;
    }
  }

  private Optional<Partition> findPartition(long key) {
    Optional<Partition> partition = table.findPartition(key);
    if (partition.isEmpty() && !catalogRefreshed) {
      DirectPartitions.followPartitions(session.getServices(), table);
      session.refreshCatalog();
      table =
          session
              .getServices()
              .statements()
              .getRouter()
              .getCatalog()
              .findTable(table.tableId())
              .orElse(table);
      partition = table.findPartition(key);
      catalogRefreshed = partition.isEmpty();
    }
    return partition;
  }
}
