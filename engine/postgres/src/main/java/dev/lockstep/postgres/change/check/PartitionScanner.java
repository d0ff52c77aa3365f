package dev.lockstep.postgres.change.check;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Lists the live rows that a change would reject. It reads a partition in key order, one throttled
 * batch per transaction, and writes only to a {@link RowProbe}. Thread-safe. See
 * journal/invalid-rows.md.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record PartitionScanner(
    TableLayout layout, ChangePlan plan, ChangeConnections connections, Throttle throttle) {
  private static final Duration TARGET_BATCH_TIME = Duration.ofMillis(100);
  private static final long INITIAL_BATCH_ROW_COUNT = 100;
  private static final long MAX_BATCH_ROW_COUNT = 10_000;

  /** Returns the size and the last key of a batch, unless it is empty. */
  private static final String SELECT_EXTENT =
      """
      %1$s SELECT size.*, %3$s
      FROM (SELECT pg_catalog.count(*), pg_catalog.sum(pg_catalog.pg_column_size(%2$s.*)) FROM %2$s)
          size(row_count, byte_count)
        CROSS JOIN (SELECT * FROM %2$s ORDER BY %4$s LIMIT 1) lockstep_row
      """;

  private static final String CHECK_EACH_ROW =
      """
      #variable_conflict use_column
      DECLARE
        lockstep_row %s%%ROWTYPE;
        lockstep_detail pg_catalog.text;
        lockstep_count integer := 0;
      BEGIN
        FOR lockstep_row IN EXECUTE %s LOOP
          BEGIN
            %s SELECT NULL INTO lockstep_detail;
          EXCEPTION WHEN %s THEN
            GET STACKED DIAGNOSTICS lockstep_detail = PG_EXCEPTION_DETAIL;
            INSERT INTO pg_temp.lockstep_rejected VALUES (%s, SQLSTATE, SQLERRM, lockstep_detail);
            lockstep_count := lockstep_count OPERATOR(pg_catalog.+) 1;
            EXIT WHEN lockstep_count OPERATOR(pg_catalog.=) %d;
          END;
        END LOOP;
      END
      """;

  private static final String CREATE_REJECTED_ROWS =
      """
      CREATE TABLE pg_temp.lockstep_rejected (key text, state text, message text, detail text) ON COMMIT DELETE ROWS
      """;

  private static final String QUERY_REJECTED_ROWS =
      """
      SELECT pg_catalog.left(key, 500), state,
        pg_catalog.left(pg_catalog.concat_ws(': ', message, nullif(detail, '')), 500)
      FROM pg_temp.lockstep_rejected
      """;

  /** {@code lastKey} is a list of SQL literals. */
  private record Extent(long rowCount, long byteCount, String lastKey) {}

  private record Batch(Extent extent, List<InvalidRow> invalidRows) {}

  /**
   * Returns the first {@code maxCount} invalid rows. Of rows with one unique value, all but the
   * first are invalid.
   *
   * @param progressListener receives the row count of each batch
   */
  public List<InvalidRow> scanPartition(String name, int maxCount, LongConsumer progressListener)
      throws SQLException, InterruptedException {
    return throttle.callIsolated(
        () ->
            connections.callWithConnection(
                connection -> {
                  try {
                    return new Scan(this, connection, name).scanRows(maxCount, progressListener);
                  } finally {
                    if (!connection.isClosed() && connection.getAutoCommit()) {
                      Jdbc.execute(connection, "DISCARD TEMP");
                    }
                  }
                }));
  }

  /** One pass over one partition. */
  private static final class Scan {
    private final TableLayout layout;
    private final Throttle throttle;
    private final Connection connection;
    private final String partitionName;
    private final String table;
    private final List<String> keyColumns;
    private final RowProbe probe;

    Scan(PartitionScanner scanner, Connection connection, String partitionName)
        throws SQLException {
      this.layout = scanner.layout();
      this.throttle = scanner.throttle();
      this.connection = connection;
      this.partitionName = partitionName;
      this.table =
          PartitionNamespaces.readNamespaces(connection, layout).qualifyRelation(partitionName);
      this.keyColumns = TableIndexes.readKeyColumns(connection, table);
      this.probe = RowProbe.createProbe(connection, layout, scanner.plan(), partitionName);
      Jdbc.execute(connection, CREATE_REJECTED_ROWS);
    }

    List<InvalidRow> scanRows(int maxCount, LongConsumer progressListener)
        throws SQLException, InterruptedException {
      List<InvalidRow> invalidRows = new ArrayList<>();
      String key = joinIdentifiers(keyColumns);
      String condition = "true";
      long batchRowCount = INITIAL_BATCH_ROW_COUNT;
      while (invalidRows.size() < maxCount) {
        long limit = Math.clamp((long) throttle.getRowBudget(TARGET_BATCH_TIME), 1, batchRowCount);
        String rows =
            "SELECT * FROM %s WHERE %s ORDER BY %s LIMIT %d"
                .formatted(table, condition, key, limit);
        throttle.getDiskGuard().requireSpace();
        long startNanos = System.nanoTime();
        Batch batch = checkBatch(rows, maxCount - invalidRows.size());
        long fittingCount = limit * TARGET_BATCH_TIME.toNanos() / (System.nanoTime() - startNanos);
        batchRowCount = Math.clamp(fittingCount, INITIAL_BATCH_ROW_COUNT, MAX_BATCH_ROW_COUNT);
        Extent extent = batch.extent();
        invalidRows.addAll(batch.invalidRows());
        progressListener.accept(extent.rowCount());
        throttle.awaitRowBudget(extent.rowCount());
        throttle.awaitChunk(extent.byteCount());
        if (extent.rowCount() < limit) {
          break;
        }
        condition = "(%s) > (%s)".formatted(key, extent.lastKey());
      }
      return invalidRows;
    }

    private Batch checkBatch(String rows, int maxCount) throws SQLException {
      try {
        return callReadOnly(_ -> new Batch(readExtent(probe.buildCheck(rows)), List.of()));
      } catch (SQLException failure) {
        if (!SqlFailures.isRowRejection(failure)) {
          throw failure;
        }
        return callReadOnly(
            _ ->
                new Batch(
                    readExtent("WITH %s AS (%s)".formatted(RowProbe.INPUT, rows)),
                    checkEachRow(rows, maxCount)));
      }
    }

    /** In a read-only transaction, a function of the user can write only temporary tables. */
    private Batch callReadOnly(Jdbc.TransactionBody<Batch> body) throws SQLException {
      return Jdbc.callInTransaction(
          connection,
          _ -> {
            Jdbc.execute(
                connection,
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL enable_sort"
                    + " = off");
            return ClientSearchPath.callWithPath(connection, layout, body);
          });
    }

    private Extent readExtent(String withClause) throws SQLException {
      return VerbatimSql.queryList(
              connection,
              SELECT_EXTENT.formatted(
                  withClause,
                  RowProbe.INPUT,
                  buildKeyText("%L"),
                  keyColumns.stream()
                      .map(name -> quoteIdentifier(name) + " DESC")
                      .collect(joining(", "))),
              row -> new Extent(row.getLong(1), row.getLong(2), row.getString(3)))
          .stream()
          .findFirst()
          .orElseGet(() -> new Extent(0, 0, ""));
    }

    private List<InvalidRow> checkEachRow(String rows, int maxCount) throws SQLException {
      String body =
          CHECK_EACH_ROW.formatted(
              table,
              quoteLiteral(rows),
              probe.buildCheck("SELECT lockstep_row.*"),
              SqlFailures.buildRowRejectionCondition(),
              buildKeyText("%s"),
              maxCount);
      return VerbatimSql.queryList(
          connection,
          "DO " + quoteLiteral(body) + ";" + QUERY_REJECTED_ROWS,
          row ->
              new InvalidRow(
                  partitionName,
                  "(%s)=(%s)".formatted(String.join(", ", keyColumns), row.getString(1)),
                  row.getString(2),
                  RowProbe.translateMessage(row.getString(3), partitionName)));
    }

    /** Returns an expression that formats each key column with {@code specifier}. */
    private String buildKeyText(String specifier) {
      return keyColumns.stream()
          .map(
              name ->
                  "pg_catalog.format('%s', lockstep_row.%s)"
                      .formatted(specifier, quoteIdentifier(name)))
          .collect(joining(", ", "pg_catalog.concat_ws(', ', ", ")"));
    }
  }
}
