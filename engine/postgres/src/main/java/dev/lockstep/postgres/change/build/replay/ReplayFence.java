package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One version of a partition's row in table {@code tails}, which stores where its {@link HeapTail}
 * starts. Every replay transaction locks the row and compares the token. So none commits after
 * another agent has taken over, a crash has lost this version, or VACUUM FULL has moved the rows.
 * Every method runs in the caller's transaction.
 *
 * @param startBlock the first block that can hold an uncopied, unlogged row, or null if none can
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record ReplayFence(PartitionTables partition, UUID token, @Nullable Long startBlock) {
  /** The next replay of the partition acquires a new version. */
  public static final class OutdatedFenceException extends SQLException {
    private static final long serialVersionUID = 1;

    OutdatedFenceException(String partitionName) {
      super(
          "the replay position of partition " + partitionName + " was modified concurrently",
          SqlState.SERIALIZATION_FAILURE);
    }
  }

  private static final String IS_CURRENT =
      "partition_oid = ? AND token = ? AND filenode = pg_relation_filenode(partition_oid::oid)";

  /** After a rewrite, an unlogged row can be in any block. */
  private static final String ACQUIRE =
      """
      INSERT INTO %s AS tail VALUES (?, ?, pg_relation_filenode(?::oid), NULL)
      ON CONFLICT (partition_oid) DO UPDATE SET token = excluded.token, filenode = excluded.filenode,
        start_block = CASE WHEN tail.filenode = excluded.filenode OR tail.start_block IS NULL THEN tail.start_block ELSE 0 END
      RETURNING start_block
      """;

  /**
   * Waits for the running replay transactions of {@code partition}, and invalidates their token.
   */
  static ReplayFence acquireFence(Connection connection, PartitionTables partition)
      throws SQLException {
    // Prepare can call it while it blocks writers.
    Jdbc.execute(connection, WriterLocks.SET_SHORT_LOCK_TIMEOUT);
    UUID token = UUID.randomUUID();
    return Jdbc.queryOne(
        connection,
        ACQUIRE.formatted(getTable(partition.layout())),
        row -> new ReplayFence(partition, token, row.getObject(1, Long.class)),
        partition.oid(),
        token,
        partition.oid());
  }

  /** Returns the oids of the partitions that have a tail. */
  static Set<Long> readTailOids(Connection connection, TableLayout layout) throws SQLException {
    return Set.copyOf(
        Jdbc.queryList(
            connection,
            "SELECT partition_oid FROM " + getTable(layout) + " WHERE start_block IS NOT NULL",
            row -> row.getLong(1)));
  }

  /** Keeps this version current until the transaction ends. Throws 40001 if it is outdated. */
  void lockFence(Connection connection) throws SQLException {
    checkCurrent(
        Jdbc.queryList(
                connection,
                "SELECT FROM "
                    + getTable(partition.layout())
                    + " WHERE "
                    + IS_CURRENT
                    + " FOR SHARE",
                _ -> true,
                partition.oid(),
                token)
            .size());
  }

  /** Stores and returns the next version. Throws 40001 if this one is outdated. */
  ReplayFence storeStartBlock(Connection connection, @Nullable Long block) throws SQLException {
    ReplayFence next = new ReplayFence(partition, UUID.randomUUID(), block);
    checkCurrent(
        Jdbc.update(
            connection,
            "UPDATE "
                + getTable(partition.layout())
                + " SET token = ?, start_block = ? WHERE "
                + IS_CURRENT,
            next.token,
            block,
            partition.oid(),
            token));
    return next;
  }

  private static String getTable(TableLayout layout) {
    return layout.qualifyWork("tails");
  }

  private void checkCurrent(long rowCount) throws SQLException {
    if (rowCount != 1) {
      throw new OutdatedFenceException(partition.name());
    }
  }
}
