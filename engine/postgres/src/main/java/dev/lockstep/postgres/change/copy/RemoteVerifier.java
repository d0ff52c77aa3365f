package dev.lockstep.postgres.change.copy;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.common.Polling;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Compares an incoming partition with its source by ranges of keys, in short snapshots and beside
 * the replay. An instance is used for one pass.
 */
final class RemoteVerifier {
  private static final long MAX_RANGE_ROW_COUNT = 100_000;
  private static final long MAX_RANGE_BYTES = 32L << 20;
  private static final Duration MAX_SNAPSHOT_TIME = Duration.ofMillis(600);
  private static final String USE_KEY_ORDER =
      "SET LOCAL enable_sort = off; SET LOCAL enable_seqscan = off; SET LOCAL"
          + " max_parallel_workers_per_gather = 0;";

  private record SnapshotRequest(BlockingQueue<String> name, CountDownLatch imported) {}

  private record Checksum(long rowCount, String hashSum) {}

  private final IncomingContext context;
  private final MoveTemplate template;
  private final long rangeRowCount;
  private final Queue<SnapshotRequest> requests = new ConcurrentLinkedQueue<>();

  /** The SQL literals of the last verified key. */
  private @Nullable String lastKey;

  private volatile boolean finished;

  RemoteVerifier(IncomingContext context) throws SQLException, InterruptedException {
    this.context = context;
    this.template = context.source().template();
    double rowsPerByte =
        context
            .connections()
            .callWithConnection(
                connection ->
                    Jdbc.queryOne(
                        connection,
                        "SELECT greatest(reltuples, 1) / greatest(pg_table_size(oid), 1) FROM"
                            + " pg_class WHERE oid = ?::regclass",
                        row -> row.getDouble(1),
                        context.getTable()));
    this.rangeRowCount =
        Math.clamp((long) (rowsPerByte * MAX_RANGE_BYTES), 100, MAX_RANGE_ROW_COUNT);
  }

  boolean isFinished() {
    return finished;
  }

  /**
   * The replay calls this in the snapshot of each complete round, in which both sides are equal.
   */
  void offerSnapshot(Connection source) throws SQLException, InterruptedException {
    SnapshotRequest request = requests.poll();
    if (request != null) {
      request
          .name()
          .add(Jdbc.queryOne(source, "SELECT pg_export_snapshot()", row -> row.getString(1)));
      request.imported().await();
    }
  }

  /** Verifies as many ranges as one pair of snapshots permits. Throws XX001 if one differs. */
  void verifyRanges() throws SQLException, InterruptedException {
    finished =
        context
            .source()
            .connections()
            .callInSnapshot(
                Durability.ASYNCHRONOUS,
                source ->
                    context
                        .connections()
                        .callInSnapshot(
                            Durability.ASYNCHRONOUS,
                            target -> {
                              SnapshotRequest request =
                                  new SnapshotRequest(
                                      new ArrayBlockingQueue<>(1), new CountDownLatch(1));
                              requests.add(request);
                              Jdbc.execute(
                                  source,
                                  "SET TRANSACTION SNAPSHOT "
                                      + quoteLiteral(request.name().take()));
                              Jdbc.execute(target, "SELECT");
                              request.imported().countDown();
                              long deadlineNanos = System.nanoTime() + MAX_SNAPSHOT_TIME.toNanos();
                              boolean last = false;
                              while (!last && System.nanoTime() - deadlineNanos < 0) {
                                last = verifyNextRange(source, target);
                              }
                              return last;
                            }));
  }

  /** Waits for {@code timeout}, or until the verifier needs a round. */
  void awaitRequest(Duration timeout) throws InterruptedException {
    var _ =
        Polling.waitUntil(timeout, Duration.ofMillis(10), () -> finished || !requests.isEmpty());
  }

  /** Returns whether the range was the last. */
  private boolean verifyNextRange(Connection source, Connection target)
      throws SQLException, InterruptedException {
    String sourceRows = buildRemainingRows(context.source().getTable(), template.sourceKey());
    String targetRows = buildRemainingRows(context.getTable(), template.targetKey());
    String limit = " LIMIT " + rangeRowCount;
    Checksum[] checksums = new Checksum[2];
    ParallelTasks.runTasks(
        2,
        index -> {
          if (index == 0) {
            checksums[0] = readChecksum(source, template.verified().applyTo(sourceRows + limit));
          } else {
            checksums[1] = readChecksum(target, targetRows + limit);
            readLastKey(target, targetRows);
          }
        });
    if (!checksums[0].equals(checksums[1])) {
      throw new SQLException(
          "verification failed: a range of the source has %s, and its copy %s"
              .formatted(checksums[0], checksums[1]),
          SqlState.DATA_CORRUPTED);
    }
    return checksums[0].rowCount() < rangeRowCount;
  }

  private Checksum readChecksum(Connection connection, String rows) throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        USE_KEY_ORDER
            + "SELECT count(*), coalesce(sum(%s), 0) FROM (%s) converted"
                .formatted(template.rowHash(), rows),
        row -> new Checksum(row.getLong(1), row.getString(2)));
  }

  private void readLastKey(Connection connection, String rows) throws SQLException {
    String literals =
        template.targetKey().stream()
            .map(name -> "format('%L', " + quoteIdentifier(name) + ")")
            .collect(joining(" || ', ' || "));
    VerbatimSql.queryList(
            connection,
            USE_KEY_ORDER
                + "SET LOCAL extra_float_digits = 3; SELECT %s FROM (%s OFFSET %d LIMIT 1) last_row"
                    .formatted(literals, rows, rangeRowCount - 1),
            row -> row.getString(1))
        .forEach(key -> lastKey = key);
  }

  private String buildRemainingRows(String table, List<String> keyColumns) {
    String key = joinIdentifiers(keyColumns);
    return "SELECT * FROM %s WHERE %s ORDER BY %s"
        .formatted(table, lastKey == null ? "true" : "(" + key + ") > (" + lastKey + ")", key);
  }
}
