package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOperation;
import org.postgresql.copy.CopyOut;

/** One binary {@code COPY ... FREEZE} whose input is the output of several queries. */
final class BinaryCopy implements AutoCloseable {
  /** The signature, the flags and the length of the empty header extension. */
  private static final int HEADER_BYTES = 19;

  private static final byte[] TRAILER = {-1, -1};
  private static final int MAX_EXPORT_BYTES = 4 << 20;

  private final Connection connection;
  private final CopyIn input;
  private boolean headerWritten;

  /** Starts the COPY into {@code target}, a table with a column list. */
  BinaryCopy(Connection connection, String target) throws SQLException {
    this.connection = connection;
    this.input =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + target + " FROM STDIN (FORMAT binary, FREEZE)");
  }

  /**
   * Returns the rows of {@code query} as a binary COPY file.
   *
   * @throws SQLException with state 54000 if the file exceeds {@link #MAX_EXPORT_BYTES}
   */
  static byte[] exportRows(Connection connection, String query) throws SQLException {
    CopyOut output =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT (FORMAT binary)");
    try {
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      for (byte[] row = output.readFromCopy(); row != null; row = output.readFromCopy()) {
        if (row.length > MAX_EXPORT_BYTES - file.size()) {
          throw new SQLException(
              "the converted rows of one chunk exceed " + MAX_EXPORT_BYTES + " bytes",
              SqlState.PROGRAM_LIMIT_EXCEEDED);
        }
        file.writeBytes(row);
      }
      return file.toByteArray();
    } finally {
      abortIfActive(connection, output);
    }
  }

  /** Appends the rows of {@code file}, a result of {@link #exportRows}. */
  void importRows(byte[] file) throws SQLException {
    int offset = headerWritten ? HEADER_BYTES : 0;
    input.writeToCopy(file, offset, file.length - offset - TRAILER.length);
    headerWritten = true;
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
  private static void abortIfActive(Connection connection, CopyOperation operation)
      throws SQLException {
    if (operation.isActive()) {
      connection.abort(Runnable::run);
    }
  }
}
