package dev.lockstep.gateway.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Temporary tables that hold the fragments of one query. They exist in a transaction of their own
 * that is never committed, so they need no replication and no cleanup after a failure.
 */
final class MergeTables {
  private static final long MAX_TOTAL_BYTES = 1L << 30;
  private static final int CHUNK_BYTES = 32 << 10;
  private static final byte[] COPY_SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);

  private final ShardSession session;
  private int tableCount;
  private long totalBytes;
  private boolean writable = true;

  /** {@code session} must be in one of the {@link ScratchTransactions}. */
  MergeTables(ShardSession session) {
    this.session = session;
  }

  ShardSession getSession() {
    return session;
  }

  /** Copies binary rows to a new table and returns its name. */
  String createTable(
      Fragment fragment,
      StatementBinder binder,
      List<Message> firstRows,
      Supplier<@Nullable Message> otherRows) {
    String name = "pg_temp.lockstep_fragment_" + tableCount++;
    String createSql = "CREATE TABLE " + name + " AS " + fragment.emptyQuery() + " WITH NO DATA";
    session.executeStatement(binder.bindStatement(createSql, Formats.TEXT)).awaitCompletion();
    Response copy =
        session.startCopy(StatementTemplate.ofSql("COPY " + name + " FROM STDIN (FORMAT binary)"));
    PayloadWriter chunk = new PayloadWriter(2 * CHUNK_BYTES);
    chunk.writeBytes(COPY_SIGNATURE).writeInt(0).writeInt(0);
    firstRows.forEach(row -> appendRow(chunk, row));
    for (Message row = otherRows.get(); row != null; row = otherRows.get()) {
      appendRow(chunk, row);
    }
    session.sendCopyData(chunk.writeShort(-1).toByteArray());
    session.endCopy();
    copy.awaitCompletion();
    return name;
  }

  /** The body of a binary DataRow has the layout of a binary COPY tuple. */
  private void appendRow(PayloadWriter chunk, Message row) {
    totalBytes += row.body().length;
    if (totalBytes > MAX_TOTAL_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows to merge across shards exceed the limit of " + MAX_TOTAL_BYTES + " bytes",
          "Add conditions to the WHERE clause or select fewer columns.");
    }
    if (chunk.writeBytes(row.body()).size() >= CHUNK_BYTES) {
      session.sendCopyData(chunk.toByteArray());
      chunk.clear();
    }
  }

  /**
   * Must precede the final query, because the rollback would discard a routine's writes. READ ONLY
   * forbids nextval, so a query that calls it is refused if it names a VOLATILE routine, and
   * otherwise relies on {@link #checkNoWrites}.
   */
  void preventWrites(Volatility volatility, boolean callsNextval) {
    writable = callsNextval;
    if (!writable) {
      session.executeSql("SET TRANSACTION READ ONLY");
    } else if (volatility == Volatility.VOLATILE) {
      throw SqlException.createUnsupported(
          "a cross-shard query of this size cannot combine nextval with a VOLATILE routine",
          "Declare the routine STABLE if it does not write, or call it in a separate statement.");
    }
  }

  /** Throws 0A000 if the final query has written so far. */
  void checkNoWrites() {
    if (writable && !session.isClosed() && WriteLocks.holdsWriteLock(session)) {
      throw SqlException.createUnsupported(
          "a routine cannot write in a cross-shard query of this size",
          "Call it in a separate statement, or add conditions to the WHERE clause.");
    }
  }
}
