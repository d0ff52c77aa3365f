package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Gives each shard every n-th value of a sequence, so that no two collide. The stride n is {@code
 * shardCount}, the initial number of shards, until {@link #widenStride} stores a multiple of it.
 */
public record SequenceStride(int shardId, int shardCount) {
  /**
   * Restricts the unused sequence with the quoted, qualified name {@code sequence}. It continues at
   * the first of this shard's values from its position, which the option RESTART can have set. The
   * skipped values count as drawn, because only then does pg_sequences show the position.
   */
  public void restrictSequence(Connection connection, String sequence) throws SQLException {
    Jdbc.execute(
        connection,
        Jdbc.queryOne(
            connection,
            """
            SELECT format('ALTER SEQUENCE %s INCREMENT %s START %s RESTART %s;', seqrelid::regclass, step, start, position)
              || format('SELECT setval(%s, %s) WHERE %L', seqrelid, position - step, (position - start) / step > 0)
            FROM {name} state JOIN pg_sequence ON seqrelid = state.tableoid,
              LATERAL (SELECT seqincrement * ?, seqstart::numeric + seqincrement * ?) stride (step, start),
              LATERAL (SELECT last_value + mod(mod(start - last_value, step) + step, step)) target (position)
            """
                .replace("{name}", sequence),
            row -> row.getString(1),
            readStride(connection),
            shardId));
  }

  public int readStride(Connection connection) throws SQLException {
    return Jdbc.queryOne(
            connection,
            "SELECT to_regclass('lockstep.sequence_stride_v1') IS NULL",
            row -> row.getBoolean(1))
        ? shardCount
        : Jdbc.queryOne(
            connection, "SELECT stride FROM lockstep.sequence_stride_v1", row -> row.getInt(1));
  }

  /**
   * Restricts the sequences of all sharded tables to every {@code stride}-th value, in the caller's
   * transaction. Fails with 55P03 rather than delay inserts behind a long transaction.
   *
   * @return false if the shard already has that stride
   */
  public boolean widenStride(Connection connection, int stride) throws SQLException {
    Jdbc.execute(
        connection,
        "SET LOCAL lock_timeout = '100ms'; LOCK lockstep.managed_table IN SHARE ROW EXCLUSIVE"
            + " MODE");
    int factor = stride / readStride(connection);
    if (factor <= 1) {
      return false;
    }
    Jdbc.execute(
        connection,
        """
        CREATE TABLE IF NOT EXISTS lockstep.sequence_stride_v1 (stride int NOT NULL);
        DELETE FROM lockstep.sequence_stride_v1; INSERT INTO lockstep.sequence_stride_v1 VALUES (%d)
        """
            .formatted(stride));
    // The position advances to the next value that the shard keeps, or exhausts the sequence.
    alterSequences(
        connection,
        """
        ALTER SEQUENCE {name} INCREMENT {value};
        SELECT setval(seqrelid, greatest(seqmin, least(position, seqmax))::bigint,
                      is_called OR position NOT BETWEEN seqmin AND seqmax)
        FROM {name} state JOIN pg_sequence ON seqrelid = state.tableoid,
          mod(mod(seqstart::numeric - last_value, seqincrement) + seqincrement, seqincrement) gap,
          LATERAL (SELECT last_value + gap) target(position)
        """,
        "seqincrement * " + factor);
    return true;
  }

  /** Assigns to this shard the unused sequences that were copied from shard 0. */
  public void shiftCopiedSequences(Connection connection) throws SQLException {
    alterSequences(
        connection,
        "ALTER SEQUENCE {name} START {value} RESTART",
        "seqstart + seqincrement / %d * %d".formatted(readStride(connection), shardId));
  }

  /** Runs {@code template} for each sequence, with its name and the value of {@code expression}. */
  private static void alterSequences(Connection connection, String template, String expression)
      throws SQLException {
    VerbatimSql.executeAll(
        connection,
        Jdbc.queryList(
            connection,
            """
            SELECT seqrelid::regclass, %s FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
              JOIN lockstep.managed_table ON relnamespace = to_regnamespace('lockstep_t' || table_id)
            """
                .formatted(expression),
            row ->
                template.replace("{value}", row.getString(2)).replace("{name}", row.getString(1))));
  }
}
