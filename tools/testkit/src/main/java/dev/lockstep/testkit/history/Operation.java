package dev.lockstep.testkit.history;

import java.util.List;
import java.util.Set;

/**
 * One statement or transaction as its client saw it.
 *
 * @param error the SQLSTATE and message; empty if the outcome is OK
 * @param writes no two writes of a history have the same key and value
 * @param markers the numbers of the changes whose schemas produced the returned rows
 * @param scannedPartitionCount the number of partitions from which a SCAN received a row
 */
public record Operation(
    int connectionId,
    Kind kind,
    Interval interval,
    Outcome outcome,
    String error,
    List<Row> writes,
    List<Row> reads,
    Set<Long> markers,
    long scannedPartitionCount) {
  /** The shape of the SQL. */
  public enum Kind {
    INSERT,
    LATE_INSERT,
    UPDATE,
    UPSERT,
    DELETE,
    MULTI_ROW_INSERT,
    TRANSACTION,
    READ,
    SCAN,
    CROSS_SHARD_UPSERT,
    /** One query, or a REPEATABLE READ transaction, that reads keys of several shards. */
    SNAPSHOT_READ,
    /** One query on two tables. */
    JOIN
  }

  /** A FAILED operation must have no effect; an UNKNOWN one may take effect at any later time. */
  public enum Outcome {
    OK,
    FAILED,
    UNKNOWN
  }
}
