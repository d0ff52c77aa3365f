package dev.lockstep.postgres.change.build.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.SqlFailures;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOperation;
import org.postgresql.copy.CopyOut;

/** One binary {@code COPY ... FREEZE} whose input is the output of several queries. */
public final class BinaryCopy implements AutoCloseable {
  /** The signature, the flags and the length of the empty header extension. */
  private static final byte[] HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private static final byte[] TRAILER = {-1, -1};

  private static final int MAX_ROW_BYTES = 32 << 20;
  private static final String LARGE_ROW_MARKER = "lockstep_large_row";

  /**
   * pg_column_size can count compressed bytes, of which 8 kB expand to at most 2 MB. The failing
   * cast depends on the row, so that the planner does not evaluate it.
   */
  private static final String CHECK_ROW_SIZE =
      """
      SELECT * FROM (SELECT * FROM (%%s) lockstep_source OFFSET 0) lockstep_row WHERE CASE
        WHEN pg_column_size(lockstep_row.*) <= 8192 THEN true
        WHEN octet_length(record_send(lockstep_row.*)) <= %d THEN true
        ELSE ('%s ' || pg_column_size(lockstep_row.*))::boolean END
      """
          .formatted(MAX_ROW_BYTES, LARGE_ROW_MARKER);

  private final Connection connection;
  private final CopyIn input;

  /** Starts the COPY into {@code target}, a table with a column list. */
  public BinaryCopy(Connection connection, String target) throws SQLException {
    this(connection, target, true);
  }

  /** {@code freeze} requires that the transaction has created or truncated the table. */
  public BinaryCopy(Connection connection, String target, boolean freeze) throws SQLException {
    this.connection = connection;
    this.input =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + target + " FROM STDIN (FORMAT binary, FREEZE " + freeze + ")");
    input.writeToCopy(HEADER, 0, HEADER.length);
  }

  /** Receives {@code rowCount} rows in the binary format, without a header or trailer. */
  @FunctionalInterface
  public interface BatchConsumer {
    void acceptBatch(byte[] rows, int rowCount) throws SQLException, InterruptedException;
  }

  /**
   * Passes the rows of {@code query} on in nonempty batches of about {@code batchBytes}, and
   * returns their number.
   */
  public static long exportBatches(
      Connection connection, String query, int batchBytes, BatchConsumer consumer)
      throws SQLException, InterruptedException {
    try {
      return transferRows(connection, query, batchBytes, consumer);
    } catch (SQLException failure) {
      if (!SqlFailures.describeFailure(failure).contains('"' + LARGE_ROW_MARKER)) {
        throw failure;
      }
      throw new SQLException(
          "a row of over %d MiB cannot move to another shard; shorten it, or use --relocate never"
              .formatted(MAX_ROW_BYTES >> 20),
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          failure);
    }
  }

  private static long transferRows(
      Connection connection, String query, int batchBytes, BatchConsumer consumer)
      throws SQLException, InterruptedException {
    CopyOut output = startExport(connection, query);
    try {
      // Each message is one row. The first also has the header, and the last is the trailer.
      ByteBuffer rows = ByteBuffer.allocate(batchBytes);
      int rowCount = 0;
      int offset = HEADER.length;
      for (byte[] row = output.readFromCopy(); row != null; row = output.readFromCopy()) {
        int length = row.length - offset;
        boolean isTrailer = Arrays.equals(row, offset, row.length, TRAILER, 0, TRAILER.length);
        if (rowCount > 0 && (isTrailer || length > rows.remaining())) {
          consumer.acceptBatch(Arrays.copyOf(rows.array(), rows.position()), rowCount);
          rows.clear();
          rowCount = 0;
        }
        if (length > batchBytes) {
          consumer.acceptBatch(Arrays.copyOfRange(row, offset, row.length), 1);
        } else if (!isTrailer) {
          rows.put(row, offset, length);
          rowCount++;
        }
        offset = 0;
      }
      return output.getHandledRowCount();
    } finally {
      abortIfActive(connection, output);
    }
  }

  /**
   * Returns a form of {@code query} for which {@link #exportBatches} fails with 54000 before the
   * driver allocates a row above {@link #MAX_ROW_BYTES}.
   */
  public static String limitRowSize(String query) {
    return CHECK_ROW_SIZE.formatted(query);
  }

  private static CopyOut startExport(Connection connection, String query) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)");
  }

  /** Appends {@code rows}, a batch of {@link #exportBatches}. */
  public void importRows(byte[] rows) throws SQLException {
    input.writeToCopy(rows, 0, rows.length);
  }

  /** Ends the COPY. The driver reports a rejected row only here. */
  public void finishImport() throws SQLException {
    input.writeToCopy(TRAILER, 0, TRAILER.length);
    input.endCopy();
  }

  @Override
  public void close() throws SQLException {
    abortIfActive(connection, input);
  }

  /** The driver would block a rollback until the COPY ends. */
  public static void abortIfActive(Connection connection, CopyOperation operation)
      throws SQLException {
    if (operation.isActive()) {
      connection.abort(Runnable::run);
    }
  }
}
