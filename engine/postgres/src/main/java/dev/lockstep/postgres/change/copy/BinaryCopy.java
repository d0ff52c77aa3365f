package dev.lockstep.postgres.change.copy;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOperation;
import org.postgresql.copy.CopyOut;

/** One binary {@code COPY ... FREEZE} whose input is the output of several queries. */
final class BinaryCopy implements AutoCloseable {
  /** The signature, the flags and the length of the empty header extension. */
  private static final byte[] HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private static final byte[] TRAILER = {-1, -1};

  private final Connection connection;
  private final CopyIn input;

  /** Starts the COPY into {@code target}, a table with a column list. */
  BinaryCopy(Connection connection, String target) throws SQLException {
    this(connection, target, true);
  }

  /** {@code freeze} requires that the transaction has created or truncated the table. */
  BinaryCopy(Connection connection, String target, boolean freeze) throws SQLException {
    this.connection = connection;
    this.input =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + target + " FROM STDIN (FORMAT binary, FREEZE " + freeze + ")");
    input.writeToCopy(HEADER, 0, HEADER.length);
  }

  /** Receives a binary COPY file with {@code rowCount} rows. */
  @FunctionalInterface
  interface BatchConsumer {
    void acceptBatch(byte[] file, int rowCount) throws SQLException, InterruptedException;
  }

  /**
   * Passes the rows of {@code query} on in nonempty files of about {@code batchBytes}, and returns
   * their number.
   */
  static long exportBatches(
      Connection connection, String query, int batchBytes, BatchConsumer consumer)
      throws SQLException, InterruptedException {
    CopyOut output = startExport(connection, query);
    try {
      // Each message is one row. The first also has the header, and the last is the trailer.
      byte[] row = Objects.requireNonNull(output.readFromCopy());

      ByteArrayOutputStream file = new ByteArrayOutputStream(batchBytes);
      int rowCount = 0;
      for (byte[] next = output.readFromCopy(); next != null; ) {
        file.writeBytes(row);
        rowCount++;
        row = next;
        next = output.readFromCopy();
        if (next == null || file.size() + row.length + TRAILER.length > batchBytes) {
          file.writeBytes(TRAILER);
          consumer.acceptBatch(file.toByteArray(), rowCount);
          file.reset();
          file.writeBytes(HEADER);
          rowCount = 0;
        }
      }
      return output.getHandledRowCount();
    } finally {
      abortIfActive(connection, output);
    }
  }

  private static CopyOut startExport(Connection connection, String query) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)");
  }

  /** Appends the rows of {@code file}, a batch of {@link #exportBatches}. */
  void importRows(byte[] file) throws SQLException {
    input.writeToCopy(file, HEADER.length, file.length - HEADER.length - TRAILER.length);
  }

  /** Ends the COPY. The driver reports a rejected row only here. */
  void finishImport() throws SQLException {
    input.writeToCopy(TRAILER, 0, TRAILER.length);
    input.endCopy();
  }

  @Override
  public void close() throws SQLException {
    abortIfActive(connection, input);
  }

  /** The driver would block a rollback until the COPY ends. */
  static void abortIfActive(Connection connection, CopyOperation operation) throws SQLException {
    if (operation.isActive()) {
      connection.abort(Runnable::run);
    }
  }
}
