package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.common.Polling;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.build.verify.PartitionVerifier;
import dev.lockstep.postgres.change.build.verify.PartitionVerifier.KeyedTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Runs a {@link PartitionVerifier} on an incoming partition beside the replay, which exports the
 * snapshots. An instance is used for one pass.
 */
final class RemoteVerifier {
  private static final long MAX_RANGE_ROW_COUNT = 100_000;
  private static final Duration MAX_SNAPSHOT_TIME = Duration.ofMillis(600);

  /** Below the source's timeout for idle transactions, which would restart the whole pass. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private record SnapshotRequest(BlockingQueue<String> name, CountDownLatch imported) {}

  private final IncomingContext context;
  private final PartitionVerifier verifier;
  private final Queue<SnapshotRequest> requests = new ConcurrentLinkedQueue<>();

  private volatile boolean finished;

  RemoteVerifier(IncomingContext context) throws SQLException, InterruptedException {
    this.context = context;
    MoveTemplate template = context.source().template();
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
    this.verifier =
        new PartitionVerifier(
            new KeyedTable(context.source().getTable(), template.sourceKey()),
            new KeyedTable(context.getTable(), template.targetKey()),
            template.verified(),
            template.rowHash(),
            Math.clamp(
                (long) (rowsPerByte * PartitionVerifier.MAX_RANGE_BYTES),
                100,
                MAX_RANGE_ROW_COUNT));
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

  /**
   * Verifies as many ranges as one pair of snapshots permits, or none if the replay has fallen
   * behind. Throws XX001 if one differs.
   */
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
                            target ->
                                importSnapshots(source, target) && verifyRanges(source, target)));
  }

  /** Returns false if no round was complete within {@link #REQUEST_TIMEOUT}. */
  private boolean importSnapshots(Connection source, Connection target)
      throws SQLException, InterruptedException {
    SnapshotRequest request =
        new SnapshotRequest(new ArrayBlockingQueue<>(1), new CountDownLatch(1));
    requests.add(request);
    String name = request.name().poll(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    if (name == null && requests.remove(request)) {
      return false;
    }
    Jdbc.execute(
        source,
        "SET TRANSACTION SNAPSHOT " + quoteLiteral(name == null ? request.name().take() : name));
    Jdbc.execute(target, "SELECT");
    request.imported().countDown();
    return true;
  }

  /** Returns whether it has verified the last range. */
  private boolean verifyRanges(Connection source, Connection target)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + MAX_SNAPSHOT_TIME.toNanos();
    boolean last = false;
    while (!last && System.nanoTime() - deadlineNanos < 0) {
      last = verifier.verifyNextRange(source, target);
    }
    return last;
  }

  /** Waits for {@code timeout}, or until the verifier needs a round. */
  void awaitRequest(Duration timeout) throws InterruptedException {
    var _ =
        Polling.waitUntil(timeout, Duration.ofMillis(10), () -> finished || !requests.isEmpty());
  }
}
