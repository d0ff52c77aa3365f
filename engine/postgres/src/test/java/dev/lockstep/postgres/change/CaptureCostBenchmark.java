package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints the backend CPU time and the WAL bytes per written row of one busy partition, without a
 * change, while it is READY and while it is PREPARED. It runs only on Linux, and only if it is
 * named: {@code -Dtest=CaptureCostBenchmark}.
 */
class CaptureCostBenchmark {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES =
      new TemporaryPostgres(
          Map.of(
              "shared_buffers",
              "1GB",
              "max_wal_size",
              "4GB",
              "checkpoint_timeout",
              "1h",
              "autovacuum",
              "off"));

  private static final int CLIENT_COUNT = 5;
  private static final int TRANSACTIONS_PER_CLIENT = 1_000;
  private static final Duration TRANSACTION_INTERVAL = Duration.ofMillis(5);
  private static final int ROWS_PER_INSERT = 46;
  private static final int HOT_KEYS_PER_CLIENT = 200;

  private static final String COLUMNS =
      """
      day int, shipment_id bigint, event_id bigint, occurred_at timestamptz NOT NULL, carrier_code text NOT NULL,
      location text NOT NULL, payload jsonb, revision bigint NOT NULL DEFAULT 1, PRIMARY KEY (day, shipment_id, event_id)
      """;

  private static final String LOAD_SCRIPT =
      "INSERT INTO t SELECT 0, i, 0, now(), 'UPS', 'DE Berlin' FROM generate_series(0, 50000) i";

  private static final String SCHEMA =
      "CREATE TABLE t (%s) PARTITION BY RANGE (day); CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1); %s"
          .formatted(COLUMNS, LOAD_SCRIPT);

  private static final String DDL =
      "ALTER TABLE t ADD region text GENERATED ALWAYS AS (left(location, 2)) STORED; CREATE INDEX"
          + " ON t (region, occurred_at)";

  private static final String INSERT =
      """
      INSERT INTO t SELECT 0, hashint8(i) & 1048575, i, now(), 'UPS', (ARRAY['DE Berlin', 'US Memphis', 'CN Shenzhen'])[1 + i %% 3],
        to_jsonb(to_hex(hashint8extended(i, 0))) FROM generate_series(1, %d) n, LATERAL (SELECT n + ?::bigint) id(i)
      """
          .formatted(ROWS_PER_INSERT);

  private static final String UPDATE =
      "UPDATE t SET revision = revision + 1 WHERE day = 0 AND shipment_id = ? AND event_id = 0";

  private static final String UPSERT =
      "INSERT INTO t VALUES (0, ?, 0, now(), 'UPS', 'DE Berlin') ON CONFLICT (day, shipment_id,"
          + " event_id) DO UPDATE SET revision = t.revision + 1";

  private final AtomicLong nextEventId = new AtomicLong();
  private final List<Connection> clients = new ArrayList<>();

  /**
   * With 8 updates and upserts per transaction, the load is 54,000 writes/s, 85% of them inserts.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void measureCapture(int updateCount) throws Exception {
    try (TableFixture table = openClients(new TableFixture(POSTGRES, "t", SCHEMA))) {
      measureLoad(table, "no change", updateCount, table.getLayout().getLiveTable());
      ChangeExecution change = table.buildChange(DDL);
      String shadow = table.getLayout().getShadowTable();
      measureLoad(table, "READY", updateCount, shadow);
      change.prepare(NO_HOOK);
      measureLoad(table, "PREPARED", updateCount, shadow);
    }
  }

  /**
   * Measures the same load before a conversion, while its old tables are retained, and after that.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void measureRetention(int updateCount) throws Exception {
    try (RetentionFixture fixture = new RetentionFixture(List.of(POSTGRES), COLUMNS, LOAD_SCRIPT)) {
      TableFixture table = openClients(fixture.getTable());
      measureLoad(table, "no change", updateCount, table.getLayout().getLiveTable());
      fixture.commitChange("ALTER TABLE t ALTER occurred_at TYPE timestamptz(0)");
      fixture.startReplay();
      measureLoad(table, "retained", updateCount, fixture.getRetainedNamespace() + ".t");
      fixture.abortAndCleanUp();
      measureLoad(table, "expired", updateCount, table.getLayout().getLiveTable());
    }
  }

  private TableFixture openClients(TableFixture table) throws SQLException {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Connection client = table.openTransaction("SET application_name = client");
      client.commit();
      clients.add(client);
    }
    return table;
  }

  private void measureLoad(TableFixture table, String label, int updateCount, String copy)
      throws Exception {
    runLoad(TRANSACTIONS_PER_CLIENT / 4, updateCount);
    waitUntilEqual(table, copy);
    String queryWalBytes = "SELECT pg_current_wal_insert_lsn() - '0/0'";
    long walBytes = table.queryNumber(queryWalBytes);
    long clientNanos = readCpuNanos(table, "client");
    String replayName = table.getLiveNamespace() + "_w%";
    long replayNanos = readCpuNanos(table, replayName);
    long startNanos = System.nanoTime();
    runLoad(TRANSACTIONS_PER_CLIENT, updateCount);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    waitUntilEqual(table, copy);
    double rowCount = CLIENT_COUNT * TRANSACTIONS_PER_CLIENT * (ROWS_PER_INSERT + updateCount);
    System.out.printf(
        "%-10s %d updates: %6.0f writes/s; per write: client %5.1f us, replay %5.1f us, WAL %4.0f"
            + " bytes%n",
        label,
        updateCount,
        rowCount / seconds,
        (readCpuNanos(table, "client") - clientNanos) / 1e3 / rowCount,
        (readCpuNanos(table, replayName) - replayNanos) / 1e3 / rowCount,
        (table.queryNumber(queryWalBytes) - walBytes) / rowCount);
  }

  private void runLoad(int transactionCount, int updateCount) throws Exception {
    long startNanos = System.nanoTime();
    ParallelTasks.runTasks(
        CLIENT_COUNT,
        index -> {
          Connection client = clients.get(index);
          Random random = new Random(index);
          for (int transaction = 0; transaction < transactionCount; transaction++) {
            Thread.sleep(
                TRANSACTION_INTERVAL
                    .multipliedBy(transaction)
                    .minusNanos(System.nanoTime() - startNanos));
            StringBuilder script = new StringBuilder(INSERT);
            List<Long> parameters =
                new ArrayList<>(List.of(nextEventId.getAndAdd(ROWS_PER_INSERT)));
            for (int update = 0; update < updateCount; update++) {
              script.append(';').append(update % 3 == 0 ? UPSERT : UPDATE);
              parameters.add(random.nextLong(HOT_KEYS_PER_CLIENT) * CLIENT_COUNT + index);
            }
            Jdbc.update(client, script.toString(), parameters.toArray());
            client.commit();
          }
        });
  }

  private static void waitUntilEqual(TableFixture table, String copy) throws Exception {
    String query = "SELECT sum(hashint8(shipment_id * revision + event_id)) FROM ";
    long expectedChecksum = table.queryNumber(query + "t");
    TableFixture.waitUntil(() -> table.queryNumber(query + copy) == expectedChecksum);
  }

  private static long readCpuNanos(TableFixture table, String applicationName)
      throws SQLException, IOException {
    long nanos = 0;
    for (String pid :
        table.queryValues(
            "SELECT pid FROM pg_stat_activity WHERE application_name LIKE '"
                + applicationName
                + "'")) {
      String statistics = Files.readString(Path.of("/proc", pid, "schedstat"));
      nanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
    }
    return nanos;
  }
}
