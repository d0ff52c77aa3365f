package dev.lockstep.gateway.query;

import dev.lockstep.gateway.session.MemoryBudget;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.route.ArrayInsert;
import dev.lockstep.sql.route.OrderedSequences;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.sql.route.Route;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of an {@code INSERT ... SELECT} to statements whose parameters have the query's
 * column types, so the shards apply the same assignment casts. Where an {@link ArrayInsert} is
 * impossible, they have a VALUES list.
 */
final class InsertBatcher {
  private static final int BIGINT_OID = 20;

  private static final int FIRST_BATCH_ROW_COUNT = 32;
  private static final int MAX_BATCH_VALUE_COUNT = 16_384;
  private static final int MAX_ARRAY_VALUE_COUNT = 131_072;
  private static final int MAX_BATCH_ROW_COUNT = 16_384;
  private static final long TARGET_BATCH_BYTES = 2 << 20;

  private final QueryContext context;
  private final List<Parameter> clientParameters;
  private final PreparedRead source;
  private final List<ColumnTransfer> transfers;
  private final Formats formats;
  private final OrderedSequences sequences;

  /** The sequence columns whose values are appended to each source row. */
  private final List<String> drawnColumns;

  private final Set<Integer> writtenShardIds = new HashSet<>();
  private Route.InsertSelect route;
  private @Nullable ArrayInsert arrayInsert;
  private @Nullable QueryPlan batchPlan;
  private int plannedRowCount;

  InsertBatcher(
      Route.InsertSelect route,
      QueryContext context,
      List<Parameter> clientParameters,
      PreparedRead source) {
    this.sequences = OrderedSequences.findColumns(route.target(), source.fields().size());
    // The sequences of adopted servers can overlap, so each server must draw its own values.
    this.drawnColumns = route.target().getTable().isAdopted() ? List.of() : sequences.columns();
    this.route =
        drawnColumns.isEmpty()
            ? route
            : new Route.InsertSelect(
                route.router(), route.statement(), sequences.extendTarget(), route.source());
    this.context = context;
    this.clientParameters = clientParameters;
    this.source = source;
    this.arrayInsert = planArrayInsert();
    this.transfers = ColumnTransfer.planColumns(route, source.fields(), context);
    this.formats = new Formats(transfers.stream().map(ColumnTransfer::binary).toList());
  }

  private @Nullable ArrayInsert planArrayInsert() {
    return ArrayInsert.planInsert(
        route.target(),
        Stream.concat(
                source.fields().stream().map(Field::typeOid),
                drawnColumns.stream().map(_ -> BIGINT_OID))
            .toList(),
        clientParameters,
        context);
  }

  void writeBatches(Consumer<Route> batchWriter) {
    int maxRowCount =
        Math.min(
            MAX_BATCH_ROW_COUNT,
            (arrayInsert == null ? MAX_BATCH_VALUE_COUNT : MAX_ARRAY_VALUE_COUNT)
                / Math.max(1, source.fields().size() + drawnColumns.size()));
    try (RowCursor cursor =
        new CrossShardRead(route.source(), context, source, formats, FIRST_BATCH_ROW_COUNT)
            .openCursor()) {
      List<Message> rows = new ArrayList<>();
      fillBatch(cursor, rows, Math.min(FIRST_BATCH_ROW_COUNT, maxRowCount));
      // The first rows only give the row size.
      int rowCount = cursor.isExhausted() ? rows.size() : computeBatchSize(rows, maxRowCount);
      RepeatedKeyCheck keyCheck = null;
      do {
        fillBatch(cursor, rows, rowCount);
        if (!cursor.isExhausted()
            && keyCheck == null
            && RepeatedKeyCheck.hasConflictUpdate(route)) {
          keyCheck = enableKeyCheck();
        }
        if (!rows.isEmpty()) {
          writeBatch(rows, keyCheck, batchWriter);
          rowCount = computeBatchSize(rows, maxRowCount);
          rows.clear();
        }
      } while (!cursor.isExhausted());
      if (keyCheck != null) {
        keyCheck.releaseSavepoints();
      }
    }
  }

  /** The size of earlier rows is only an estimate, so the batch also ends at its byte limit. */
  private static void fillBatch(RowCursor cursor, List<Message> rows, int rowCount) {
    long missingBytes = TARGET_BATCH_BYTES - countBytes(rows);
    if (!cursor.isExhausted() && rows.size() < rowCount && missingBytes > 0) {
      cursor.readRows(rowCount - rows.size(), missingBytes, rows::add);
    }
  }

  private void writeBatch(
      List<Message> rows, @Nullable RepeatedKeyCheck keyCheck, Consumer<Route> batchWriter) {
    long reservedBytes = countBytes(rows) * MemoryBudget.DATA_EXPANSION_FACTOR;
    context.reserveMemory(reservedBytes);
    try {
      if (keyCheck == null) {
        batchWriter.accept(routeBatch(rows));
      } else {
        keyCheck.writeBatch(routeBatch(rows), batchWriter);
      }
    } finally {
      context.reserveMemory(-reservedBytes);
    }
  }

  private static long countBytes(List<Message> rows) {
    return rows.stream().mapToLong(row -> row.body().length).sum();
  }

  /** Must precede the first batch. Within one batch, PostgreSQL detects a repeated key. */
  private RepeatedKeyCheck enableKeyCheck() {
    route = RepeatedKeyCheck.addCondition(route);
    arrayInsert = planArrayInsert();
    return new RepeatedKeyCheck(context);
  }

  private static int computeBatchSize(List<Message> sampleRows, int maxRowCount) {
    return Math.clamp(
        TARGET_BATCH_BYTES * sampleRows.size() / countBytes(sampleRows), 1, maxRowCount);
  }

  private Route routeBatch(List<Message> messages) {
    List<List<byte @Nullable []>> rows = new ArrayList<>(messages.size());
    messages.forEach(message -> rows.add(new ArrayList<>(DataRows.decodeValues(message))));
    for (String column : drawnColumns) {
      List<@Nullable String> values =
          context.evaluateVolatileQuery(sequences.renderDrawQuery(column, rows.size()), List.of());
      for (int index = 0; index < rows.size(); index++) {
        rows.get(index).add(encodeBigint(values.get(index)));
      }
    }
    Route batch = routeRows(rows);
    if (drawnColumns.size() < sequences.columns().size()
        && route.target().insert().hasReturning()) {
      checkSingleShard(batch);
    }
    return batch;
  }

  private static byte @Nullable [] encodeBigint(@Nullable String text) {
    return text == null
        ? null
        : ByteBuffer.allocate(Long.BYTES).putLong(Long.parseLong(text)).array();
  }

  private void checkSingleShard(Route batch) {
    Route.getWriteStatements(batch).forEach(statement -> writtenShardIds.add(statement.shardId()));
    if (writtenShardIds.size() > 1) {
      throw SqlException.createUnsupported(
          "INSERT ... SELECT ... ORDER BY ... RETURNING cannot generate column \"%s\" in row order on several adopted servers"
              .formatted(sequences.columns().getFirst()),
          "Use INSERT ... VALUES, or omit ORDER BY. In SQLAlchemy, set"
              + " use_insertmanyvalues=False.");
    }
  }

  private Route routeRows(List<List<byte @Nullable []>> rows) {
    if (arrayInsert != null) {
      return arrayInsert.routeRows(rows, context);
    }
    List<Field> fields = source.fields();
    if (batchPlan == null || plannedRowCount != rows.size()) {
      plannedRowCount = rows.size();
      batchPlan =
          route.planBatch(
              rows.size(),
              Stream.concat(
                      transfers.stream().map(ColumnTransfer::castSuffix),
                      drawnColumns.stream().map(_ -> ""))
                  .toList());
    }
    List<Parameter> parameters = new ArrayList<>(clientParameters);
    for (List<byte @Nullable []> values : rows) {
      for (int index = 0; index < fields.size(); index++) {
        parameters.add(transfers.get(index).createParameter(values.get(index)));
      }
      values
          .subList(fields.size(), values.size())
          .forEach(value -> parameters.add(new Parameter(BIGINT_OID, true, value)));
    }
    return batchPlan.resolveRoute(parameters, context);
  }
}
