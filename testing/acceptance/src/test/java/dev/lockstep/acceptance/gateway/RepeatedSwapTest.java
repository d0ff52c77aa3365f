package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Inserts through gateways and an agent while the table is swapped 100 times. */
class RepeatedSwapTest {
  private static final int SWAP_COUNT = 100;
  private static final int INSERTER_COUNT = 64;
  private static final int TRANSACTION_CLIENT_COUNT = 2;

  private final AtomicInteger lastId = new AtomicInteger();
  private final Set<Integer> acknowledgedIds = new ConcurrentSkipListSet<>();
  private final AtomicInteger committedTransactionCount = new AtomicInteger();
  private volatile boolean swapsFinished;
  @AutoClose private TestCluster cluster;

  @Test
  void noInsertFailsOrReachesOnlyARetiredTable() throws Exception {
    cluster = TestCluster.startMinimal(1);
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(
          connection,
          """
          CREATE TABLE t (day int, id int, marker int DEFAULT 0, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
          CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);
          CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2);
          CREATE TABLE p2 PARTITION OF t FOR VALUES FROM (2) TO (3)
          """);
      Jdbc.execute(connection, "INSERT INTO t VALUES (0, 0)");
      List<Parallel.Action<Connection>> clients = new ArrayList<>();
      clients.add(_ -> runSwaps());
      for (int index = 0; index < INSERTER_COUNT; index++) {
        Random random = new Random(index);
        clients.add(client -> runInserts(client, random));
      }
      for (int index = 0; index < TRANSACTION_CLIENT_COUNT; index++) {
        clients.add(this::runTransactions);
      }
      List<SqlEndpoint> gateways = cluster.getConnection().getApplicationEndpoints();
      Parallel.forEach(
          clients,
          client -> {
            try (Connection session =
                gateways.get(clients.indexOf(client) % gateways.size()).openConnection()) {
              client.run(session);
            }
          });

      assertThat(committedTransactionCount).hasPositiveValue();
      assertThat(
              Jdbc.queryList(
                  connection, "SELECT id FROM t WHERE id > 0 ORDER BY id", row -> row.getInt(1)))
          .hasSizeGreaterThan(committedTransactionCount.get())
          .isEqualTo(List.copyOf(acknowledgedIds));
    }
  }

  /** Each change gives every row its own number as the marker. */
  private void runSwaps() throws InterruptedException {
    MetadataClient metadata = cluster.getConnection().metadata();
    var changes =
        new ChangeClient(metadata, cluster.getConnection().rpcClient(), new CatalogCache(metadata));
    var options =
        new ChangeOptions(
            Strategy.COPY,
            RecoveryPolicy.RESUME,
            ChangeOptions.DEFAULT.shardTimeoutMillis(),
            ChangeControls.DEFAULT);
    for (int number = 1; number <= SWAP_COUNT; number++) {
      String changeId = "swap-" + number;
      String ddl = "ALTER TABLE t DROP marker, ADD marker int DEFAULT " + number;
      changes.submitChange(new ChangeRequest(changeId, List.of(ddl), Map.of(), options), () -> {});
      ChangeStatus status =
          changes.awaitOutcome(changeId, ChangeClient.DEFAULT_QUORUM_TIMEOUT, _ -> {});
      assertThat(status.state()).as("%s", status).isEqualTo(ChangeState.COMMITTED);
    }
    swapsFinished = true;
  }

  /** Tolerates no error. */
  private void runInserts(Connection client, Random random) throws Exception {
    try (PreparedStatement insert =
        client.prepareStatement("INSERT INTO t (day, id) VALUES (?, ?)")) {
      while (!swapsFinished) {
        Thread.sleep(random.nextInt(400));
        int id = lastId.incrementAndGet();
        if (random.nextBoolean()) {
          insert.setInt(1, id % 3);
          insert.setInt(2, id);
          insert.executeUpdate();
        } else {
          Jdbc.execute(client, "INSERT INTO p0 (day, id) VALUES (0, " + id + ")");
        }
        acknowledgedIds.add(id);
      }
    }
  }

  /** An insert that follows a read must reach the table that was read, or fail with 40001. */
  private void runTransactions(Connection client) throws SQLException {
    client.setAutoCommit(false);
    while (!swapsFinished) {
      int id = lastId.incrementAndGet();
      try {
        String expectedMarker = queryText(client, "SELECT marker FROM t WHERE day = 0 AND id = 0");
        assertThat(queryText(client, "INSERT INTO t VALUES (0, " + id + ") RETURNING marker"))
            .as("the schema that the insert of a transaction reached")
            .isEqualTo(expectedMarker);
        client.commit();
        acknowledgedIds.add(id);
        committedTransactionCount.incrementAndGet();
      } catch (SQLException failure) {
        if (!SqlState.SERIALIZATION_FAILURE.equals(failure.getSQLState())) {
          throw failure;
        }
        client.rollback();
      }
    }
  }
}
