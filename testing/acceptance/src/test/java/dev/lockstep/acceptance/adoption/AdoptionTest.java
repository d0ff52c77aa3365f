package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.adoption.Adoption;
import dev.lockstep.cluster.adoption.FleetCheck;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adopts plain PostgreSQL servers through the command line, changes their table and releases it.
 */
@Timeout(600)
class AdoptionTest {
  private static final int SHARD_COUNT = 3;
  private static final String REWRITE =
      "ALTER TABLE %1$s ALTER amount TYPE bigint, ADD doubled bigint GENERATED ALWAYS AS (id * 2)"
          + " STORED; CREATE INDEX events_doubled ON %1$s (doubled);";
  private static final String IN_PLACE =
      "ALTER TABLE %1$s ADD priority int DEFAULT 3; CREATE INDEX events_ticket ON %1$s (ticket);";

  /** The last statement fails unless it reads the table that received the insert. */
  private static final String PGBENCH_SCRIPT =
      """
      \\set bucket :first + random(0, 1)
      \\set target -random(1, 2000)
      BEGIN;
      INSERT INTO public.events (bucket) VALUES (:bucket) RETURNING id::text \\gset
      UPDATE public.events SET amount = amount + 1 WHERE bucket = :bucket AND id = :target;
      END;
      SELECT 1 / count(*) FROM public.events WHERE bucket = :bucket AND id = :id;
      """;

  private static final String DEPENDENT_OBJECTS =
      """
      CREATE PUBLICATION changes FOR TABLE public.events;
      ALTER PUBLICATION changes OWNER TO events_owner;
      SET ROLE events_owner; SET search_path = public;
      CREATE TYPE state AS ENUM ('open', 'closed');
      CREATE DOMAIN code AS int CHECK (VALUE > 0);
      INSERT INTO neighbour VALUES (1);
      ALTER TABLE events ADD state state DEFAULT 'open', ADD code code DEFAULT 1 REFERENCES neighbour;
      CREATE TABLE audit (transaction_id xid8 DEFAULT pg_current_xact_id());
      CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
        AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; RETURN NULL; END';
      CREATE TRIGGER audit AFTER INSERT ON events EXECUTE FUNCTION write_audit();
      CREATE VIEW open_events AS SELECT id, note FROM events WHERE state = 'open';
      ALTER TABLE events ENABLE ROW LEVEL SECURITY;
      CREATE POLICY recent ON events USING (id > -1000);
      CREATE STATISTICS correlation ON id, note FROM events;
      """;

  /** Bucket 1000 + n is in the DEFAULT partition of the server whose first bucket is n. */
  private static final String IRREGULAR_PARTITIONS =
      """
      ALTER PUBLICATION changes SET (publish_via_partition_root);
      CREATE TABLE events_default PARTITION OF events DEFAULT;
      INSERT INTO events (bucket, id, note) SELECT 1000 + %1$d, n, 'default' FROM generate_series(1, 500) n;
      TRUNCATE audit;
      RESET ROLE; CREATE SCHEMA archive AUTHORIZATION events_owner;
      ALTER TABLE events_%1$d SET SCHEMA archive;
      ALTER POLICY recent ON events USING (id > -3000);
      """;

  @TempDir Path directory;
  private final List<PlainServer> servers = new ArrayList<>();
  private TestCluster cluster;
  private String shardFile;

  private void startFleet(String schema) throws Exception {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      servers.add(new PlainServer(shardId, schema));
    }
    String urls =
        servers.stream()
            .map(PlainServer::formatUrl)
            .collect(Collectors.joining("\r\n", "\uFEFF# comment\r\n", ""));
    shardFile = Files.writeString(directory.resolve("shards.txt"), urls).toString();
    cluster =
        new TestCluster(
            ClusterLayout.ofLocalNodes(SHARD_COUNT, 1, 1, 3, 1),
            Fleet.parseFile(Path.of(shardFile)));
  }

  @AfterEach
  void stopFleet() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    for (PlainServer server : servers) {
      server.close();
    }
  }

  @Test
  void changesAFleetUnderDirectWritesAndCoordinatorKills() throws Exception {
    startFleet("public");
    Path script = Files.writeString(directory.resolve("writes.sql"), PGBENCH_SCRIPT);
    List<Long> writeCounts =
        runUnderDirectWrites(
            script,
            () -> {
              runCli(0, "adopt", shardFile, "events");
              runChangeWithTakeover("committed", REWRITE.formatted("events"), 0);
              runChangeWithTakeover(
                  "aborted", "ALTER TABLE events ADD CHECK (note <> 'invalid')", 1);
              runCli(0, "alter", "--strategy", "in-place", "-c", IN_PLACE.formatted("events"));
              runCli(0, "verify");
              return runCli(0, "release", "events");
            });
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      try (Connection connection = servers.get(shardId).connectAsApplication();
          PlainServer reference = new PlainServer(shardId, "public")) {
        long writeCount = writeCounts.get(shardId);
        assertThat(queryLong(connection, "SELECT count(*) FROM events WHERE note IS NULL"))
            .isPositive()
            .isEqualTo(writeCount);
        assertThat(queryLong(connection, "SELECT sum(amount) FROM events")).isEqualTo(writeCount);
        assertThat(queryLong(connection, "SELECT count(*) FROM events WHERE note = 'loaded'"))
            .isEqualTo(4000);
        reference.executeAsAdmin((REWRITE + IN_PLACE).formatted("events"));
        assertThat(servers.get(shardId).dumpSchema().lines())
            .containsExactlyElementsOf(reference.dumpSchema().lines().toList());
      }
    }
  }

  @Test
  void changesATableWithDependentObjects() throws Exception {
    startFleet("public");
    String localObjects =
        "CREATE INDEX local_index ON events_5 (amount); ALTER TABLE events_5 ADD CHECK (bucket ="
            + " 5);";
    servers.getLast().executeAsAdmin(localObjects);
    for (PlainServer server : servers) {
      server.executeAsAdmin(DEPENDENT_OBJECTS);
    }
    servers
        .getLast()
        .executeAsAdmin("CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM events");
    runCli(0, "adopt", shardFile, "events");
    runCli(0, "alter", "-c", IN_PLACE.formatted("events"));
    assertThat(runCli(2, "alter", "-c", REWRITE.formatted("events")).stderr())
        .contains("materialized view public.totals", "create them again");
    servers.getLast().executeAsAdmin("DROP MATERIALIZED VIEW totals");
    runCli(1, "alter", "-c", "ALTER TABLE events ADD CHECK (bucket < 5)");
    runChangeWithTakeover("committed", REWRITE.formatted("events"), 0);
    runCli(0, "verify");

    Parallel.forEach(IntStream.range(0, 16).boxed().toList(), _ -> insertThroughGateway(50));
    try (Connection gateway = cluster.connectToGateway();
        Connection admin = servers.getLast().connectAsAdmin()) {
      assertThat(queryLong(gateway, "SELECT count(*) FROM events WHERE state = 'open'"))
          .isEqualTo(6 * 999);
      assertThat(queryLong(admin, "SELECT count(DISTINCT transaction_id) FROM public.audit"))
          .isEqualTo(16 * 50);
      assertThatThrownBy(
              () -> Jdbc.execute(gateway, "INSERT INTO events (bucket, code) VALUES (5, 2)"))
          .hasFieldOrPropertyWithValue("SQLState", "23503");
    }
    runCli(0, "release", "events");
    assertSchemaEqualsNative(
        2, localObjects + DEPENDENT_OBJECTS + (IN_PLACE + REWRITE).formatted("events"));
  }

  @Test
  void productionTableWithASubscriberEqualsNativeDdlAfterCoordinatorKills() throws Exception {
    startFleet("public");
    Path script = Files.writeString(directory.resolve("writes.sql"), PGBENCH_SCRIPT);
    try (TemporaryPostgres replica =
            new TemporaryPostgres(
                    Map.of("max_logical_replication_workers", "8", "max_worker_processes", "12"))
                .start();
        Connection subscriber = replica.getAdminLogin().openConnection()) {
      // A repeated insert or a copied row would violate the primary key and stop the replication.
      Jdbc.execute(
          subscriber,
          """
          CREATE TABLE public.events (bucket int, id bigint, ticket int, note text, amount bigint,
            state text, code int, priority int, PRIMARY KEY (bucket, id))
          """);
      for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
        PlainServer server = servers.get(shardId);
        server.executeAsAdmin(DEPENDENT_OBJECTS + IRREGULAR_PARTITIONS.formatted(2 * shardId));
        Jdbc.execute(
            subscriber,
            "CREATE SUBSCRIPTION shard_%d CONNECTION '%s' PUBLICATION changes"
                .formatted(shardId, server.formatConnectionString()));
      }
      waitForSubscriber(subscriber);

      List<Long> writeCounts =
          runUnderDirectWrites(
              script,
              () -> {
                runCli(0, "adopt", shardFile, "events");
                runChangeWithTakeover("committed", REWRITE.formatted("events"), 0);
                runChangeWithTakeover(
                    "aborted", "ALTER TABLE events ADD CHECK (note <> 'invalid')", 1);
                runCli(0, "alter", "--strategy", "in-place", "-c", IN_PLACE.formatted("events"));
                return runCli(0, "verify");
              });

      waitForSubscriber(subscriber);
      for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
        try (Connection admin = servers.get(shardId).connectAsAdmin()) {
          assertThat(queryLong(admin, "SELECT sum(amount) FROM public.events"))
              .isPositive()
              .isEqualTo(writeCounts.get(shardId));
          assertThat(queryLong(admin, "SELECT count(*) FROM public.audit"))
              .isEqualTo(
                  writeCounts.get(shardId)
                      + queryLong(
                          admin, "SELECT count(*) FROM public.events WHERE note = 'invalid'"));
        }
      }
      try (Connection gateway = cluster.connectToGateway()) {
        assertThat(queryLong(gateway, "SELECT count(doubled) FROM events WHERE bucket = 1004"))
            .isEqualTo(500);
        assertThat(queryLong(gateway, "SELECT count(*) FROM events WHERE bucket = 2 AND id < 0"))
            .isEqualTo(2000);
        assertThatThrownBy(() -> Jdbc.execute(gateway, "INSERT INTO events (bucket) VALUES (1004)"))
            .hasFieldOrPropertyWithValue("SQLState", "23514");
        assertThatThrownBy(
                () ->
                    Jdbc.execute(
                        gateway,
                        "CREATE TABLE late PARTITION OF events FOR VALUES FROM (1004) TO (1005)"))
            .hasMessageContaining("has a DEFAULT partition");
      }
    }
    runCli(0, "release", "events");
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      assertSchemaEqualsNative(
          shardId,
          DEPENDENT_OBJECTS
              + IRREGULAR_PARTITIONS.formatted(2 * shardId)
              + (REWRITE + IN_PLACE).formatted("events"));
    }
  }

  private void waitForSubscriber(Connection subscriber) throws SQLException {
    String query = "SELECT (bucket, id, ticket, note, amount)::text FROM public.events";
    Set<String> expected = new HashSet<>();
    for (PlainServer server : servers) {
      try (Connection admin = server.connectAsAdmin()) {
        expected.addAll(Jdbc.queryList(admin, query, row -> row.getString(1)));
      }
    }
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                Set.copyOf(Jdbc.queryList(subscriber, query, row -> row.getString(1)))
                    .equals(expected));
  }

  /** Runs {@code work}, and returns each server's number of acknowledged transactions. */
  private List<Long> runUnderDirectWrites(Path script, Callable<?> work) throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    List<Future<Long>> writers;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      writers =
          servers.stream()
              .map(server -> executor.submit(() -> writeUntilStopped(server, script, stopped)))
              .toList();
      try {
        work.call();
      } finally {
        stopped.set(true);
      }
    }
    List<Long> writeCounts = new ArrayList<>();
    for (Future<Long> writer : writers) {
      writeCounts.add(writer.get());
    }
    return writeCounts;
  }

  @Test
  void convergesAPartiallyMigratedFleetDespiteKills() throws Exception {
    startFleet("public");
    String retype = "ALTER TABLE events ALTER amount TYPE bigint;";
    String migration =
        retype
            + IN_PLACE.formatted("events")
            + "ALTER TABLE events ALTER note SET DEFAULT 'it''s?';";
    servers
        .get(0)
        .executeAsAdmin(
            retype
                + "ALTER INDEX events_by_note RENAME TO old_name; CREATE INDEX ON events (amount)");
    servers.get(1).executeAsAdmin(migration);
    assertThat(runCli(0, "adopt", "--dry-run", "--converge-to", "1", shardFile, "events").stdout())
        .contains(
            "shards [0]: ALTER INDEX",
            "shards [2]: CREATE INDEX events_ticket",
            "ADD COLUMN priority integer DEFAULT 3")
        .doesNotContain("shards [1]");

    String queryFileNode = "SELECT pg_relation_filenode('public.events_2')";
    try (Connection report = servers.get(2).connectAsApplication();
        Connection migrated = servers.get(1).connectAsAdmin();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      long fileNode = queryLong(migrated, queryFileNode);
      // This snapshot delays the vote of the only shard that copies.
      Jdbc.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      Future<?> adoption =
          executor.submit(() -> runCli(0, "adopt", "--converge-to", "1", shardFile, "events"));
      try {
        waitForStatus("snapshots that predate the copy");
        try (Connection gateway = cluster.connectToGateway()) {
          assertThatThrownBy(() -> Jdbc.execute(gateway, "SELECT * FROM events"))
              .hasFieldOrPropertyWithValue("SQLState", "55000");
        }
        assertThat(runCli(2, "adopt", "--converge-to", "1", shardFile, "events").stderr())
            .contains("is running");
        for (String node :
            List.of(
                cluster.findLeader(NodeRole.COORDINATOR).orElseThrow(),
                "shard-0",
                "shard-1",
                "shard-2")) {
          cluster.getNode(node).kill();
        }
        cluster.startNodes("shard-0", "shard-1", "shard-2");
        servers.get(2).executeAsAdmin("INSERT INTO events (bucket) VALUES (5)");
      } finally {
        Jdbc.execute(report, "COMMIT");
      }
      adoption.get();
      assertThat(queryLong(migrated, queryFileNode)).isEqualTo(fileNode);
    }
    try (Connection gateway = cluster.connectToGateway()) {
      assertThat(queryLong(gateway, "SELECT count(*) FROM events WHERE priority = 3"))
          .isEqualTo(12_001);
    }
    String nextChange = "ALTER TABLE events ADD origin text";
    runCli(0, "alter", "-c", nextChange);
    runCli(0, "verify");
    runCli(0, "release", "events");
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      assertSchemaEqualsNative(shardId, migration + nextChange);
    }
  }

  @Test
  void convergenceThatIsRefusedAbortedOrInterruptedModifiesNoServer() throws Exception {
    startFleet("public");
    String extraColumn = "ALTER TABLE events ADD obsolete int DEFAULT 1";
    String notNull = "ALTER TABLE events ALTER note SET NOT NULL";
    servers.get(0).executeAsAdmin(notNull);
    servers.get(1).executeAsAdmin(extraColumn);
    servers.get(2).executeAsAdmin("INSERT INTO events (bucket) VALUES (5)");
    assertThat(runCli(2, "adopt", "--converge-to", "3", shardFile, "events").stderr())
        .contains("from 0 to 2");
    assertThat(runCli(2, "adopt", "--converge-to", "0", shardFile, "events").stdout())
        .contains("shard 1: dropping column obsolete can lose data");
    String[] command = {
      "adopt", "--converge-to", "0", "--allow-data-loss", "--json", shardFile, "events"
    };
    assertThat(runCli(1, command).parseJson().at("/change/reason").toString()).contains("note");
    assertSchemaEqualsNative(1, extraColumn);
    assertSchemaEqualsNative(2, "SELECT");

    // The state that a command leaves if it is killed before it submits the change.
    new Adoption(cluster.getConnection())
        .adoptTable(
            FleetCheck.checkFleet(
                Fleet.parseFile(Path.of(shardFile)),
                cluster.getConnection().config().clusterId(),
                new TableDdl("public", "events"),
                true),
            TableSchema.EMPTY);
    assertThat(runCli(2, "alter", "-c", "ALTER TABLE events ADD x int").stderr())
        .contains("no common schema");
    servers.get(2).executeAsAdmin("DELETE FROM events WHERE note IS NULL");
    for (int shardId : List.of(0, 1)) {
      servers.get(shardId).saveDataDirectory(directory.resolve("standby" + shardId));
    }
    runCli(0, command);
    runCli(0, "verify");

    // Each agent repeats its own statements after a failover has lost them.
    for (int shardId : List.of(0, 1)) {
      servers.get(shardId).restoreDataDirectory(directory.resolve("standby" + shardId));
    }
    try (Connection gateway = cluster.connectToGateway()) {
      assertThat(queryLong(gateway, "SELECT count(*) FROM events")).isEqualTo(12_000);
    }
    runCli(0, "verify");
  }

  private void insertThroughGateway(int rowCount) throws IOException {
    try (Connection gateway = cluster.connectToGateway()) {
      for (int index = 0; index < rowCount; index++) {
        Jdbc.update(gateway, "INSERT INTO events (bucket, state) VALUES (?, 'closed')", 5);
      }
    } catch (SQLException failure) {
      throw new IOException(failure);
    }
  }

  private void assertSchemaEqualsNative(int shardId, String ddl) throws Exception {
    try (PlainServer reference = new PlainServer(shardId, "public")) {
      reference.executeAsAdmin(ddl);
      assertThat(servers.get(shardId).dumpSchema().lines())
          .containsExactlyElementsOf(reference.dumpSchema().lines().toList());
    }
  }

  @Test
  void refusesAnInconsistentFleetWithoutTouchingIt() throws Exception {
    startFleet("public");
    assertThat(runCli(0, "adopt", "--dry-run", shardFile, "events").stdout())
        .contains("can be adopted: 6 partitions on 3 shards");
    servers
        .get(0)
        .executeAsAdmin(
            "CREATE PUBLICATION everything FOR ALL TABLES; REVOKE pg_signal_backend FROM"
                + " lockstep_agent");
    servers
        .get(1)
        .executeAsAdmin(
            "SET ROLE events_owner; CREATE TABLE stray PARTITION OF events FOR VALUES FROM (5) TO"
                + " (9)");
    servers.get(2).executeAsAdmin("ALTER TABLE events ALTER note TYPE varchar(20)");
    servers.get(2).executeAsAdmin("CREATE SCHEMA lockstep_app CREATE TABLE events ()");
    assertThat(runCli(2, "adopt", shardFile, "events").stdout())
        .contains(
            "shard 0: a publication FOR ALL TABLES",
            "shard 0: requires: GRANT pg_signal_backend TO lockstep_agent",
            "\"events_5\" on shard 2 overlaps partition \"stray\" on shard 1",
            "drift: 2 partitions (such as \"events_4\") on shard 2 differ from 5 partitions",
            "shard 2: the default search path has another relation named events",
            "missing column note text",
            "unexpected column note character varying(20)");
    servers
        .get(0)
        .executeAsAdmin(
            "ALTER TABLE events DROP CONSTRAINT events_key; CREATE TABLE other PARTITION OF events"
                + " DEFAULT PARTITION BY RANGE (id)");
    assertThat(runCli(2, "adopt", shardFile, "events").stdout())
        .contains("requires a primary key", "is subpartitioned", "GRANT pg_signal_backend");
    for (PlainServer server : servers) {
      assertThat(server.dumpSchema()).doesNotContain("SCHEMA lockstep;");
    }
  }

  @Test
  void rebuildsCommittedChangesThatAFailoverLost() throws Exception {
    startFleet("freight");
    runCli(0, "adopt", shardFile, "freight.events");
    Path standby = directory.resolve("standby");
    runCli(
        0,
        "alter",
        "--id",
        "first",
        "--detach",
        "--postpone",
        "-c",
        REWRITE.formatted("freight.events"));
    servers.get(1).saveDataDirectory(standby);
    runCli(0, "cutover", "first");
    runCli(0, "wait", "first");
    runCli(0, "alter", "--strategy", "in-place", "-c", IN_PLACE.formatted("freight.events"));
    servers.get(1).restoreDataDirectory(standby);
    try (Connection gateway = cluster.connectToGateway()) {
      assertThat(
              queryLong(
                  gateway,
                  "SELECT count(*) FROM freight.events WHERE doubled = id * 2 AND priority = 3"))
          .isEqualTo(12_000);
    }
    runCli(0, "verify");
  }

  @Test
  void followsPartitionsAndRespectsOtherRelationsOverTls() throws Exception {
    startFleet("public");
    Path credentials = cluster.getConnection().credentials().getDirectory();
    for (PlainServer server : servers) {
      server.enableTls(credentials);
    }
    Files.write(
        Path.of(shardFile),
        servers.stream()
            .map(
                server ->
                    server.formatUrl()
                        + "&sslmode=verify-full&sslrootcert="
                        + credentials.resolve("ca.crt"))
            .toList());
    runCli(0, "adopt", shardFile, "events");
    servers
        .get(2)
        .executeAsAdmin(
            "SET ROLE events_owner; CREATE TABLE events_6 PARTITION OF events FOR VALUES FROM (6)"
                + " TO (7)");
    runCli(0, "adopt", shardFile, "events");
    assertThat(runCli(2, "alter", "-c", "CREATE INDEX neighbour ON events (amount)").stderr())
        .contains("\"neighbour\" already exists");
    try (Connection gateway = cluster.connectToGateway();
        Connection reader = servers.getFirst().connectAsApplication()) {
      Jdbc.execute(gateway, "CREATE TABLE events_7 PARTITION OF events FOR VALUES FROM (7) TO (8)");
      Jdbc.execute(gateway, "INSERT INTO events (bucket, id) VALUES (6, 1)");
      Jdbc.execute(gateway, "INSERT INTO events (bucket, id) VALUES (7, 1)");
      Jdbc.execute(gateway, "DROP TABLE events_5");
      assertThatThrownBy(() -> Jdbc.execute(gateway, "DROP TABLE events"))
          .hasMessageContaining("release");
      Jdbc.execute(reader, "BEGIN; SELECT count(*) FROM events");
      Jdbc.execute(gateway, REWRITE.formatted("events"));
      assertThat(queryLong(gateway, "SELECT count(doubled) FROM events")).isEqualTo(10_002);
      assertThatThrownBy(() -> Jdbc.execute(reader, "SELECT count(*) FROM events"))
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  void createsItsClusterExcludesAnotherAndChecksTheDiskCapacity() throws Exception {
    startFleet("public");
    String newCluster = "--cluster=" + directory.resolve("cluster");
    try {
      runCli(0, "adopt", newCluster, shardFile, "events");
      assertThat(runCli(2, "adopt", shardFile, "events").stdout())
          .contains("the database is shard 1 of cluster");
      runCli(0, "cluster", "kill", newCluster, "shard-1");
      runCli(0, "cluster", "up", newCluster);
      runCli(0, "cluster", "status", newCluster);
      runCli(0, "release", newCluster, "events");
    } finally {
      cluster.runCli("cluster", "down", newCluster);
    }
    // The capacity is added to a running cluster whose table has already been changed.
    runCli(0, "adopt", shardFile, "events");
    runCli(0, "alter", "-c", IN_PLACE.formatted("events"));
    Files.write(
        Path.of(shardFile),
        servers.stream().map(server -> server.formatUrl() + "&disk_capacity=20MB").toList());
    runCli(0, "adopt", shardFile, "events");
    assertThat(runCli(2, "alter", "-c", REWRITE.formatted("events")).toString()).contains("free");
  }

  @Test
  void keepsAPartitionThatIsAttachedDirectlyAfterTheVote() throws Exception {
    startFleet("public");
    runCli(0, "adopt", shardFile, "events");
    try (Connection superuser = servers.getLast().connectAsAdmin()) {
      // Only a swap updates this table, so the shard stays PREPARED.
      Jdbc.execute(superuser, "BEGIN; LOCK TABLE lockstep.managed_table IN SHARE MODE");
      runCli(0, "alter", "-c", "ALTER TABLE events ALTER amount TYPE bigint");
      servers
          .getLast()
          .executeAsAdmin(
              """
              CREATE TABLE events_6 (LIKE events INCLUDING DEFAULTS INCLUDING CONSTRAINTS);
              ALTER TABLE events_6 OWNER TO events_owner;
              ALTER TABLE events ATTACH PARTITION events_6 FOR VALUES FROM (6) TO (7);
              INSERT INTO events (bucket, amount) VALUES (6, 42);
              """);
      Jdbc.execute(superuser, "COMMIT");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  queryLong(superuser, "SELECT pg_column_size(amount) FROM events LIMIT 1")
                      == Long.BYTES);
      assertThat(queryLong(superuser, "SELECT sum(amount) FROM events WHERE bucket = 6"))
          .isEqualTo(42);
    }
  }

  @Test
  void servesGatewaysWhileItWaitsForDirectClients() throws Exception {
    startFleet("public");
    runCli(0, "adopt", shardFile, "events");
    try (Connection report = servers.getFirst().connectAsApplication();
        Connection gateway = cluster.connectToGateway()) {
      Jdbc.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      runCli(0, "alter", "--id", "drained", "--detach", "-c", REWRITE.formatted("events"));
      waitForStatus("snapshots that predate the copy");
      cluster.getNode("shard-0").kill();
      cluster.startNodes("shard-0");
      Jdbc.execute(gateway, "INSERT INTO events (bucket) VALUES (0)");
      waitForStatus("snapshots that predate the copy");
      Jdbc.execute(report, "SELECT 1; COMMIT");
      runCli(0, "wait", "drained");

      Jdbc.execute(report, "BEGIN; SELECT count(*) FROM events");
      try (ExecutorService executor = Executors.newCachedThreadPool();
          Connection operator = cluster.connectToGateway()) {
        Future<?> creation =
            executor.submit(
                () -> {
                  Jdbc.execute(
                      operator,
                      "CREATE TABLE events_6 PARTITION OF events FOR VALUES FROM (6) TO (7)");
                  return true;
                });
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    cluster
                            .getConnection()
                            .metadata()
                            .query(new Query.GetCatalog())
                            .tables()
                            .getFirst()
                            .partitions()
                            .size()
                        == 7);
        try (Connection other = cluster.connectToGateway()) {
          assertThat(queryLong(other, "SELECT count(doubled) FROM events")).isEqualTo(12_001);
        }
        assertThat(creation).isNotDone();
        Jdbc.execute(report, "COMMIT");
        creation.get();
      }
      Jdbc.execute(report, "INSERT INTO events (bucket) VALUES (6)");
    }
  }

  private void waitForStatus(String expectedText) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> assertThat(runCli(0, "status").stdout()).contains("RUNNING", expectedText));
  }

  private void runChangeWithTakeover(String changeId, String ddl, int expectedExitCode)
      throws Exception {
    runCli(
        0,
        "alter",
        "--id",
        changeId,
        "--detach",
        "--postpone",
        "--strategy",
        "copy",
        "--max-rows-per-second",
        "1000",
        "-c",
        ddl);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                runCli(0, "status", "--json", changeId).parseJson().get("percent").asDouble() > 0);
    cluster
        .getNode(
            await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.findLeader(NodeRole.COORDINATOR), Optional::isPresent)
                .orElseThrow())
        .kill();
    if (expectedExitCode == 0) {
      runCli(0, "cutover", changeId);
    } else {
      servers.getLast().executeAsAdmin("INSERT INTO events (bucket, note) VALUES (5, 'invalid')");
    }
    runCli(expectedExitCode, "wait", changeId);
  }

  private static long writeUntilStopped(PlainServer server, Path script, AtomicBoolean stopped)
      throws Exception {
    long writeCount = 0;
    while (!stopped.get()) {
      writeCount += server.runPgbench(script);
    }
    return writeCount;
  }

  private CommandOutput runCli(int expectedExitCode, String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode())
        .as("%s: %s", List.of(arguments), output)
        .isEqualTo(expectedExitCode);
    return output;
  }

  private static long queryLong(Connection connection, String sql) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> row.getLong(1));
  }
}
