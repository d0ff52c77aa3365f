package dev.lockstep.gateway.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.DirectPartitions;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.key.RowKey;
import dev.lockstep.wire.PostgresException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Finds the shard of each row of a COPY into a partitioned table. Not thread-safe. */
final class RowRouter {
  private final Session session;
  private final CopyFormat format;
  private final List<String> columnNames;
  private final List<Integer> keyIndexes;
  private final int defaultShardId;
  private final boolean ignoresInvalidRows;
  private Table table;
  private List<Parameter> lastFields = List.of();
  private int lastShardId;
  private boolean catalogRefreshed;

  /** {@code defaultShardId} receives the rows without a partition, so PostgreSQL reports them. */
  RowRouter(Session session, Table table, Statement.CopyFrom copy, int defaultShardId) {
    this.columnNames =
        copy.columns().isEmpty() ? CopyFormat.getDefaultColumnNames(table) : copy.columns();
    this.session = session;
    this.table = table;
    this.defaultShardId = defaultShardId;
    this.lastShardId = defaultShardId;
    this.keyIndexes = table.listKeyColumns().stream().map(columnNames::indexOf).toList();
    if (keyIndexes.contains(-1)) {
      throw SqlException.createUnsupported(
          "COPY into \"%s\" must include the partition key \"%s\""
              .formatted(table.name(), table.listKeyColumns().get(keyIndexes.indexOf(-1))),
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

  /** Returns a splitter that passes each row to the handler of its shard. */
  RowSplitter createSplitter(
      ClockDefaults defaults, IntFunction<RowSplitter.RowHandler> shardHandlers) {
    RowSplitter.RowHandler output =
        defaults.prependValues(
            format,
            (data, start, end) -> shardHandlers.apply(lastShardId).handleRow(data, start, end));
    RowSplitter.RowHandler handler =
        (data, start, end) -> {
          selectShard(data, start, end);
          output.handleRow(data, start, end);
        };
    return new RowSplitter(
        format,
        format instanceof LineFormat lines
            ? new RelativeTimeFields(session, lines, table, columnNames, handler)::handleRow
            : handler);
  }

  /** Assigns the shard of a row to {@link #lastShardId}. */
  private void selectShard(byte[] data, int start, int end) {
    List<Parameter> fields = new ArrayList<>(keyIndexes.size());
    boolean repeatsKey = !lastFields.isEmpty();
    for (int keyIndex : keyIndexes) {
      Parameter field = format.decodeField(data, start, end, keyIndex);
      repeatsKey =
          repeatsKey && Arrays.equals(field.value(), lastFields.get(fields.size()).value());
      fields.add(field);
    }
    if (!repeatsKey) {
      lastShardId =
          evaluateKey(fields)
              .flatMap(this::findPartition)
              .map(Partition::shardId)
              .orElse(defaultShardId);
      lastFields = fields;
    }
  }

  private Optional<RowKey> evaluateKey(List<Parameter> fields) {
    try {
      return Optional.of(RowKey.evaluateFields(table, fields, session));
    } catch (PostgresException | SqlException error) {
      if (ignoresInvalidRows
          && ClientErrors.translateFailure(error).getSqlState().startsWith("22")) {
        return Optional.empty();
      }
      throw error;
    }
  }

  private Optional<Partition> findPartition(RowKey key) {
    Optional<Partition> partition = key.findPartition(table);
    if (partition.isEmpty() && key.rangeKey().isPresent() && !catalogRefreshed) {
      DirectPartitions.followPartitions(session.getServices(), table);
      session.refreshCatalog();
      Table refreshed =
          session
              .getServices()
              .statements()
              .getRouter()
              .getCatalog()
              .findTable(table.tableId())
              .orElse(table);
      if (!refreshed.listKeys().equals(table.listKeys())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the partition keys of \"" + table.name() + "\" changed during the COPY",
            null);
      }
      table = refreshed;
      partition = key.findPartition(table);
      catalogRefreshed = partition.isEmpty();
    }
    return partition;
  }
}
