package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;

/** Gives each shard every {@code shardCount}-th value of a sequence, so that no two collide. */
public record SequenceStride(int shardId, int shardCount) {
  /** Restricts the unused sequence with the quoted, qualified name {@code sequence}. */
  public void restrictSequence(Connection connection, String sequence) throws SQLException {
    Jdbc.execute(
        connection,
        Jdbc.queryOne(
            connection,
            """
            SELECT format('ALTER SEQUENCE %s INCREMENT %s START %s RESTART',
                          seqrelid::regclass, seqincrement * ?, seqstart + seqincrement * ?)
            FROM pg_sequence WHERE seqrelid = ?::regclass
            """,
            row -> row.getString(1),
            shardCount,
            shardId,
            sequence));
  }
}
