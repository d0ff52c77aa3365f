package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Prints the cost per row of a whole build, streamed and in chunks. It runs only on Linux, and only
 * if it is named: {@code -Dtest=FrozenCopyBenchmark}.
 */
class FrozenCopyBenchmark {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES =
      new TemporaryPostgres(
          Map.of("shared_buffers", "128MB", "max_wal_size", "1GB", "autovacuum", "off"));

  private static final int ROW_COUNT = 3_000_000;

  private static final String SCHEMA =
      """
      CREATE TABLE t (day int, shipment_id bigint, event_id bigint, occurred_at timestamptz NOT NULL,
        carrier_code text NOT NULL, location text NOT NULL, payload jsonb, revision bigint NOT NULL DEFAULT 1,
        PRIMARY KEY (day, shipment_id, event_id)) PARTITION BY RANGE (day);
      CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);
      CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2);
      CREATE TABLE p2 PARTITION OF t FOR VALUES FROM (2) TO (3)
      """;

  private static final String INSERT =
      """
      INSERT INTO t SELECT i / 1000000, i / 8, i, now() + i * interval '1 ms', 'UPS',
        (ARRAY['DE Berlin', 'US Memphis', 'CN Shenzhen'])[1 + i %% 3], jsonb_build_object('scan', i)
      FROM generate_series(0, %d - 1) i
      """
          .formatted(ROW_COUNT);

  private static final String DDL =
      "ALTER TABLE t ADD region text GENERATED ALWAYS AS (left(location, 2)) STORED; CREATE INDEX"
          + " ON t (region, occurred_at)";

  private record Usage(
      double backendMicros, double agentMicros, double walBytes, double diskBytes) {}

  @Test
  void measureBuilds() throws Exception {
    try (TableFixture table = new TableFixture(POSTGRES, "t", SCHEMA)) {
      Connection admin = table.openSession(POSTGRES.getAdminLogin());
      Jdbc.execute(admin, INSERT);
      Jdbc.execute(admin, "VACUUM t");
      for (int run = 0; run < 8; run++) {
        measureBuild(table, admin, run % 2 == 0, run >= 6);
      }
    }
  }

  /** With {@code restarts}, the agent restarts after 800,000 rows. */
  private static void measureBuild(
      TableFixture table, Connection admin, boolean streams, boolean restarts) throws Exception {
    // Any rate limit selects chunks.
    ChangeControls controls = new ChangeControls(false, streams ? 0 : 1_000_000_000, false);
    Usage before = readUsage(table, admin);
    ChangeExecution change = table.beginChange(DDL);
    long startNanos = System.nanoTime();
    change.setControls(controls);
    change.startBuild();
    if (restarts) {
      while (TableFixture.countCopiedRows(change) < 800_000) {
        Thread.sleep(5);
      }
      change.close();
      change = table.reopenChange();
      change.setControls(controls);
      change.startBuild();
    }
    TableFixture.waitUntilReady(change);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    change.close();
    Usage after = readUsage(table, admin);
    System.out.printf(
        "%s%s: %.1f s; per row: backends %.2f us, agent %.2f us, WAL %.0f bytes, disk %.0f bytes%n",
        streams ? "stream" : "chunks",
        restarts ? " with a restart" : "",
        seconds,
        (after.backendMicros() - before.backendMicros()) / ROW_COUNT,
        (after.agentMicros() - before.agentMicros()) / ROW_COUNT,
        (after.walBytes() - before.walBytes()) / ROW_COUNT,
        (after.diskBytes() - before.diskBytes()) / ROW_COUNT);
    change = table.reopenChange();
    change.abort(NO_HOOK);
    table.cleanUpChange(change);
  }

  /** The postmaster's counters include those of the backends that have exited. */
  private static Usage readUsage(TableFixture table, Connection admin) throws Exception {
    Jdbc.execute(admin, "SELECT pg_sleep(0.2); CHECKPOINT");
    ProcessHandle postmaster =
        ProcessHandle.of(table.queryNumber("SELECT pg_backend_pid()"))
            .flatMap(ProcessHandle::parent)
            .orElseThrow();
    long diskBytes = readWrittenBytes(postmaster);
    for (ProcessHandle child : postmaster.children().toList()) {
      diskBytes += readWrittenBytes(child);
    }
    long childTicks = readCounter(postmaster, "stat", 15) + readCounter(postmaster, "stat", 16);
    return new Usage(
        childTicks * 1e4,
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3,
        (double) table.queryNumber("SELECT pg_current_wal_insert_lsn() - '0/0'"),
        (double) diskBytes);
  }

  /** Returns write_bytes, which includes the temporary files of sorts. */
  private static long readWrittenBytes(ProcessHandle process) throws Exception {
    return readCounter(process, "io", 11);
  }

  private static long readCounter(ProcessHandle process, String fileName, int fieldIndex)
      throws Exception {
    Path file = Path.of("/proc", Long.toString(process.pid()), fileName);
    return Long.parseLong(Files.readString(file).split("\\s+", -1)[fieldIndex]);
  }
}
