package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.backup.BackupManifest;
import dev.lockstep.cluster.backup.BackupWriter;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.OpenBug;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup of a running cluster shows one instant, and restores into another cluster. */
@Timeout(300)
class BackupTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  private static final String VERSION_1_BACKUP = "src/test/resources/formats/v1/backup";

  private static final int WRITER_COUNT = 6;
  private static final List<String> SOURCE_STATEMENTS =
      List.of(
          """
          CREATE TYPE mode AS ENUM ('rail', 'sea');
          CREATE TABLE carrier (id serial PRIMARY KEY, mode mode, parent int REFERENCES carrier);
          CREATE FUNCTION count_carriers() RETURNS bigint LANGUAGE sql
            AS 'SELECT count(*) FROM public.carrier';
          CREATE VIEW carrier_summary AS SELECT count_carriers() AS carrier_count;
          INSERT INTO carrier (mode, parent) VALUES ('rail', NULL), ('sea', 1)
          """,
          """
          CREATE TABLE salary (id int GENERATED ALWAYS AS IDENTITY, "a%s b" int);
          CREATE PROCEDURE reset_mode(mode, OUT total int) LANGUAGE sql AS 'SELECT 1';
          CREATE PROCEDURE commit_work() LANGUAGE plpgsql AS 'BEGIN COMMIT; END';
          REVOKE ALL ON salary, salary_id_seq FROM application;
          GRANT SELECT ("a%s b"), UPDATE ("a%s b") ON salary TO application;
          REVOKE SELECT ON carrier FROM reader;
          GRANT TRUNCATE ON carrier TO application WITH GRANT OPTION;
          GRANT SELECT ON carrier_summary TO PUBLIC;
          REVOKE EXECUTE ON ROUTINE count_carriers, reset_mode FROM application;
          GRANT EXECUTE ON FUNCTION count_carriers TO reader;
          REVOKE USAGE ON TYPE mode FROM PUBLIC;
          CREATE ROLE payroll; GRANT payroll TO reader; GRANT UPDATE ON salary TO payroll;
          CREATE POLICY visible ON salary TO payroll USING (true);
          CREATE EXTENSION citext;
          CREATE FUNCTION is_positive(int) RETURNS boolean IMMUTABLE RETURN $1 > 0;
          CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE));
          CREATE TYPE stage AS ENUM ('new', 'done');
          ALTER DEFAULT PRIVILEGES REVOKE SELECT ON SEQUENCES FROM reader;
          ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT TRUNCATE ON TABLES TO application
          """,
          GatewayFixture.getTableDdl("typed")
              .replace("note text", "stage stage, label citext, units quantity"),
          "INSERT INTO typed VALUES (1, 'new', 'A', 1), (1001, 'done', 'a', 2), (2001, 'new', 'a',"
              + " 3)",
          """
          CREATE FUNCTION add_unit() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.units := NEW.units + 1; RETURN NEW; END';
          CREATE TRIGGER add_unit BEFORE INSERT ON typed FOR EACH ROW WHEN (NEW.stage = 'new')
            EXECUTE FUNCTION add_unit()
          """,
          "SET TimeZone = 'Asia/Tokyo'",
          """
          CREATE TABLE "Odd ""name" (
            day date, id int GENERATED ALWAYS AS IDENTITY, "a%s b" text, payload bytea, ratio float8,
            obsolete int, due timestamptz DEFAULT '2030-01-01', PRIMARY KEY (day, id))
          PARTITION BY RANGE (day);
          CREATE TABLE "First" PARTITION OF "Odd ""name" FOR VALUES FROM (MINVALUE) TO ('2027-01-02');
          CREATE TABLE second PARTITION OF "Odd ""name" FOR VALUES FROM ('2027-01-02') TO ('2027-01-03');
          CREATE TABLE third PARTITION OF "Odd ""name" FOR VALUES FROM ('2027-01-03') TO (MAXVALUE)
          """,
          """
          INSERT INTO "Odd ""name" (day, "a%s b", payload, ratio) VALUES
            ('2027-01-01', E'tab\\t line\\n\\\\.\\n €', '\\x00ff', 0.1::float8 + 0.2),
            ('2027-01-02', NULL, '', 'NaN'), ('2027-01-03', '', NULL, -1), ('2027-01-04', '', NULL, 1)
          """,
          """
          BEGIN;
          ALTER TABLE "Odd ""name" DROP obsolete, ADD doubled int GENERATED ALWAYS AS (id * 2) STORED,
            ADD CONSTRAINT positive CHECK (ratio > 0) NOT VALID;
          CREATE INDEX odd_ratio ON "Odd ""name" (ratio);
          COMMENT ON TABLE "Odd ""name" IS 'it''s a table';
          COMMENT ON COLUMN "Odd ""name".ratio IS 'column';
          COMMENT ON INDEX odd_ratio IS 'index';
          COMMENT ON CONSTRAINT positive ON "Odd ""name" IS 'constraint';
          COMMIT
          """,
          "SET TimeZone = 'UTC'",
          "SELECT lo_from_bytea(4711, 'content')",
          """
          CREATE TABLE converted (day int, id serial, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
          CREATE TABLE converted_1 PARTITION OF converted FOR VALUES FROM (1) TO (2)
          """,
          """
          ALTER TABLE converted ALTER id DROP DEFAULT,
            ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (START WITH 1000)
          """,
          "INSERT INTO converted (day) VALUES (1)",
          """
          CREATE TABLE staging (id int PRIMARY KEY, number serial, label text COLLATE "C")
          PARTITION BY RANGE (id)
          """,
          "ALTER TABLE staging ADD ticket serial",
          "ALTER TABLE staging ALTER ticket DROP DEFAULT, ALTER ticket ADD GENERATED BY DEFAULT AS"
              + " IDENTITY",
          "DROP SEQUENCE staging_ticket_seq",
          "ALTER SEQUENCE staging_number_seq AS bigint",
          "CREATE UNIQUE INDEX IF NOT EXISTS reused ON staging (id, label)",
          """
          BEGIN;
          DROP INDEX reused;
          ALTER TABLE staging RENAME number TO old_number;
          ALTER TABLE staging ALTER old_number TYPE bigint, ADD number serial, REPLICA IDENTITY FULL,
            ALTER label SET STORAGE MAIN, ALTER label SET STATISTICS 7,
            ADD UNIQUE (label, id) DEFERRABLE, ADD CHECK (label <> '');
          COMMIT
          """,
          "CREATE UNIQUE INDEX IF NOT EXISTS reused ON \"Odd \"\"name\" (id, day)");

  private static final String QUERY_PRIVILEGES =
      """
      SELECT name || ' ' || unnest(acl)::text FROM (
        SELECT relname::text, relacl FROM pg_class WHERE relname ~ '^(carrier|salary)'
        UNION ALL SELECT attname, attacl FROM pg_attribute WHERE attname = 'a%s b'
        UNION ALL SELECT proname, proacl FROM pg_proc WHERE proname IN ('count_carriers', 'reset_mode', 'commit_work')
        UNION ALL SELECT typname, typacl FROM pg_type WHERE typname = 'mode'
        UNION ALL SELECT defaclobjtype::text, defaclacl FROM pg_default_acl
      ) object(name, acl) ORDER BY 1
      """;

  @TempDir Path directory;
  private volatile boolean stopped;

  @Test
  void restoresIntoAClusterWithAnotherShardCount() throws Exception {
    try (Connection source = GATEWAY.openConnection(0);
        TestCluster target = TestCluster.startMinimal(2);
        Connection restored = target.connectToGateway()) {
      for (String sql : SOURCE_STATEMENTS) {
        Jdbc.execute(source, sql);
      }
      GATEWAY.movePartition("second");
      assertSuccess(GATEWAY.getCluster().runCli("backup", directory.toString()));
      assertSuccess(target.runCli("restore", directory.toString()));
      Jdbc.execute(restored, "SET TimeZone = 'UTC'");
      for (String query :
          List.of(
              "SELECT t::text FROM \"Odd \"\"name\" t ORDER BY day",
              "SELECT t::text FROM carrier t ORDER BY id",
              "SELECT * FROM carrier_summary",
              "SELECT concat(t, pg_has_role('reader', 'payroll', 'USAGE')) FROM typed t WHERE label"
                  + " = 'A' ORDER BY id",
              "SELECT lo_get(4711)",
              QUERY_PRIVILEGES,
              "SELECT indexdef FROM pg_indexes WHERE tablename LIKE 'Odd%' ORDER BY indexname")) {
        assertThat(Jdbc.queryList(restored, query, row -> row.getString(1)))
            .isNotEmpty()
            .isEqualTo(Jdbc.queryList(source, query, row -> row.getString(1)));
      }
      assertSequencesAndConstraintsRestored(restored);
      assertThat(
              queryText(restored, "INSERT INTO typed VALUES (1002, 'new', 'b', 1) RETURNING units"))
          .isEqualTo("2");
      assertRefusal("requires an empty cluster", target.runCli("restore", directory.toString()));
    }
  }

  @Test
  void restoresABackupOfFormatVersion1(@TempDir Path oldDirectory) throws Exception {
    try (TestCluster target = TestCluster.startMinimal(1);
        Connection restored = target.connectToGateway()) {
      assertRefusal("require 2 shards", target.runCli("restore", writeBackupWithLeaves()));
      for (String backup : List.of(VERSION_1_BACKUP, copyBackupWithStalePosition(oldDirectory))) {
        assertSuccess(target.runCli("restore", backup));
        assertThat(
                queryText(
                    restored,
                    "SELECT string_agg(note || weight, ' ' ORDER BY note) FROM events WHERE day ="
                        + " 1"))
            .isEqualTo("b7 c7");
        assertThat(queryText(restored, "SELECT count(*) FROM events")).isEqualTo("3");
        assertThat(queryText(restored, "SELECT name FROM carriers")).isEqualTo("north");
        assertThat(
                queryText(restored, "INSERT INTO events (day, weight) VALUES (1, 8) RETURNING id"))
            .isEqualTo("5");
        Jdbc.execute(restored, "DROP TABLE events");
        Jdbc.execute(restored, "DROP TABLE carriers");
      }
    }
  }

  /** Release 0.2.0 wrote this backup, whose table retention has the regclass of events. */
  @Test
  void restoresAStoredRegclassOfAShardedTable() throws Exception {
    try (TestCluster target = TestCluster.startMinimal(1);
        Connection restored = target.connectToGateway()) {
      CommandOutput output = target.runCli("restore", "src/test/resources/backup-with-regclass");
      if (output.exitCode() != 0) {
        assertThat(output.stderr()).contains("TABLE DATA public retention", "is missing");
      }
      assertThat(queryText(restored, "SELECT count(*) FROM events")).isEqualTo("0");
      OpenBug.expectFailure(
          "operator4-4: a restore omits the rows of a table with the regclass of a sharded one",
          AssertionError.class,
          () -> assertSuccess(output));
    }
  }

  /** Release 0.2.0 wrote this backup of a stored tax of 19, whose function by then returned 21. */
  @Test
  void restoresAStoredGeneratedValueOfFormatVersion3() throws Exception {
    try (TestCluster target = TestCluster.startMinimal(1);
        Connection restored = target.connectToGateway()) {
      assertSuccess(target.runCli("restore", "src/test/resources/backup-with-generated-column"));
      String tax = queryText(restored, "SELECT tax FROM invoices");
      OpenBug.expectFailure(
          "operator4-7: the restore of a backup of 0.2.0 computes generated columns again",
          AssertionError.class,
          () -> assertThat(tax).isEqualTo("19"));
    }
  }

  /** After remove-shards, 0.2.0 recorded a position before the removed shard's last id. */
  private static String copyBackupWithStalePosition(Path target) throws IOException {
    try (Stream<Path> files = Files.list(Path.of(VERSION_1_BACKUP))) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    Path manifest = target.resolve("manifest.json");
    String content = Files.readString(manifest);
    assertThat(content).contains("\"events_id_seq\" : 4");
    Files.writeString(manifest, content.replace("\"events_id_seq\" : 4", "\"events_id_seq\" : 3"));
    return target.toString();
  }

  private String writeBackupWithLeaves() throws Exception {
    try (Connection source = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          source,
          """
          CREATE TABLE spread (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
          CREATE TABLE spread_1 PARTITION OF spread FOR VALUES FROM (1) TO (2) PARTITION BY HASH (id);
          CREATE TABLE spread_1_0 PARTITION OF spread_1 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
          CREATE TABLE spread_1_1 PARTITION OF spread_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)
          """);
    }
    var _ = writeBackup(directory);
    return directory.toString();
  }

  private static void assertSequencesAndConstraintsRestored(Connection restored)
      throws SQLException {
    assertThat(queryText(restored, "INSERT INTO carrier DEFAULT VALUES RETURNING id"))
        .isEqualTo("3");
    assertThat(
            queryText(
                restored,
                "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname ="
                    + " 'positive' AND coninhcount = 0"))
        .isEqualTo("constraint");
    Jdbc.execute(restored, "ALTER TABLE converted ALTER id TYPE bigint");
    Jdbc.execute(restored, "INSERT INTO converted (day) VALUES (1)");
    assertThat(queryText(restored, "SELECT count(*) FROM converted WHERE id >= 1000"))
        .isEqualTo("2");
    int highestId = Integer.parseInt(queryText(restored, "SELECT max(id) FROM \"Odd \"\"name\""));
    String insert = "INSERT INTO \"Odd \"\"name\" (day, ratio) VALUES ";
    assertThat(
            Jdbc.queryList(
                restored,
                insert + "('2027-01-01', 1), ('2027-01-02', 1) RETURNING id",
                row -> row.getInt(1)))
        .doesNotHaveDuplicates()
        .allMatch(id -> id > highestId);
    assertSqlState("23514", () -> Jdbc.execute(restored, insert + "('2027-01-01', -1)"));
  }

  @Test
  void refusesACorruptOrIncompleteBackupAndAUsedDirectory() throws Exception {
    TestCluster cluster = GATEWAY.getCluster();
    Path archive = directory.resolve(writeBackup(directory).unshardedObjects().name());
    assertRefusal("is not empty", cluster.runCli("backup", directory.toString()));
    byte[] content = Files.readAllBytes(archive);
    content[content.length / 2]++;
    Files.write(archive, content);
    assertRefusal("is corrupt", cluster.runCli("restore", "--dry-run", directory.toString()));
    Files.delete(directory.resolve("manifest.json"));
    assertRefusal("not a complete backup", cluster.runCli("restore", directory.toString()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          attachment | 1 | SELECT lo_create(4712) | SELECT lo_unlink(4712) | large object 4712
          extended   | 1 | CREATE TABLE %1$s.direct PARTITION OF %1$s.extended DEFAULT | DROP TABLE %s.direct | .direct
          referenced | 0 | CREATE TABLE public.retention AS SELECT '%s.referenced'::regclass AS target | DROP TABLE public.retention | retention.target
          unstrided  | 0 | ALTER TABLE %s.unstrided ALTER id ADD GENERATED ALWAYS AS IDENTITY | ALTER TABLE %s.unstrided ALTER id DROP IDENTITY | INCREMENT must not be zero
          """)
  void failsOnWhatARestoreCouldNotRecreate(
      String name, int shardId, String creation, String removal, String expectedMessage)
      throws Exception {
    GATEWAY.createTable(name).close();
    String namespace = getTable(name).getNamespace();
    try (Connection shard = GATEWAY.getCluster().connectToShard(shardId)) {
      Jdbc.execute(shard, creation.formatted(namespace));
      CommandOutput output = GATEWAY.getCluster().runCli("backup", directory.toString());
      Jdbc.execute(shard, removal.formatted(namespace));

      assertRefusal(expectedMessage, output);
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void failsOnAShardedRegclassInAShardedTable() throws Exception {
    try (Connection source = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          source,
          """
          CREATE TABLE audited (day int PRIMARY KEY, target regclass) PARTITION BY RANGE (day);
          CREATE TABLE audited_0 PARTITION OF audited FOR VALUES FROM (0) TO (1)
          """);
      Jdbc.execute(source, "INSERT INTO audited VALUES (0, 'audited')");
      CommandOutput output = GATEWAY.getCluster().runCli("backup", directory.toString());
      Jdbc.execute(source, "DROP TABLE audited");

      assertRefusal("audited_0.target", output);
    }
  }

  @Test
  void keepsItsSnapshotAcrossASwap() throws Exception {
    try (Connection connection = GATEWAY.createTable("swapped")) {
      Jdbc.execute(connection, "INSERT INTO swapped VALUES (1, 'a'), (1001, 'b'), (2001, 'c')");
      try (BackupWriter writer =
          BackupWriter.takeSnapshot(GATEWAY.getCluster().getConnection(), directory)) {
        Jdbc.execute(connection, "ALTER TABLE swapped ALTER amount TYPE bigint USING 7");
        Jdbc.execute(connection, "DELETE FROM swapped");
        assertThat(readRows(directory, writer.writeFiles(), "swapped"))
            .containsExactly("1\ta\t0", "1001\tb\t0", "2001\tc\t0");
      }
    }
  }

  @Test
  void keepsItsSnapshotAcrossARelocation() throws Exception {
    TestCluster cluster = GATEWAY.getCluster();
    try (Connection connection = GATEWAY.createTable("relocated")) {
      Jdbc.execute(connection, "INSERT INTO relocated VALUES (1, 'a'), (1001, 'b'), (2001, 'c')");
      try (BackupWriter writer = BackupWriter.takeSnapshot(cluster.getConnection(), directory)) {
        assertSuccess(
            cluster.runCli(
                "alter",
                "--relocate=always",
                "-c",
                "ALTER TABLE relocated ALTER amount TYPE bigint USING 7"));
        assertThat(readRows(directory, writer.writeFiles(), "relocated"))
            .containsExactly("1\ta\t0", "1001\tb\t0", "2001\tc\t0");
      }
    }
  }

  @Test
  void delaysAMoveAndContainsEachRowOnceInAllItsPhases() throws Exception {
    TestCluster cluster = GATEWAY.getCluster();
    List<String> expectedRows = List.of("1\ta\t0", "1001\tb\t0", "2001\tc\t0");
    try (Connection connection = GATEWAY.createTable("moving")) {
      Jdbc.execute(connection, "INSERT INTO moving VALUES (1, 'a'), (1001, 'b'), (2001, 'c')");
    }
    Table before = getTable("moving");
    try (BackupWriter writer = BackupWriter.takeSnapshot(cluster.getConnection(), directory)) {
      GATEWAY.movePartition("moving_0", "--id=moving", "--detach");
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(cluster.runCli("status", "moving").stdout())
                      .containsAnyOf("long transactions", "COMMITTED"));
      assertThat(readRows(directory, writer.writeFiles(), "moving")).isEqualTo(expectedRows);
    }
    for (boolean moved = false; !moved; ) {
      moved = !getTable("moving").equals(before);
      Path backup = Files.createTempDirectory(directory, "backup-");
      try {
        assertThat(readRows(backup, writeBackup(backup), "moving")).isEqualTo(expectedRows);
      } catch (IOException failure) {
        // The handoff terminates a backup that started after the vote.
        assertThat(moved).as("%s", failure).isFalse();
        assertThat(backup.resolve("manifest.json")).doesNotExist();
      }
    }
  }

  @Test
  void delaysADropButNoCreation() throws Exception {
    try (Connection dropper = GATEWAY.createTable("retained");
        Connection creator = GATEWAY.openConnection(0)) {
      Jdbc.execute(dropper, "INSERT INTO retained VALUES (1001, 'a')");
      try (BackupWriter writer =
          BackupWriter.takeSnapshot(GATEWAY.getCluster().getConnection(), directory)) {
        Future<?> drop = GatewayFixture.startWaitingDrop(dropper, "DROP TABLE retained_1");
        assertThat(GatewayFixture.queryText(creator, "SELECT count(*) FROM retained"))
            .isEqualTo("1");
        for (int index = 0; index < 2; index++) {
          Jdbc.execute(creator, GatewayFixture.getTableDdl("created" + index));
        }
        assertThat(readRows(directory, writer.writeFiles(), "retained"))
            .containsExactly("1001\ta\t0");
        drop.get();
      }
    }
  }

  @Test
  void containsEveryEarlierRowWhilePartitionsAreCreated() throws Exception {
    AtomicInteger rowCount = new AtomicInteger();
    try (Connection creator = GATEWAY.createTable("growing");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<?> creation =
          executor.submit(
              () -> {
                for (int id = 3000; !stopped; id++) {
                  Jdbc.execute(
                      creator,
                      "CREATE TABLE growing_%1$d PARTITION OF growing FOR VALUES FROM (%1$d) TO (%1$d + 1)"
                          .formatted(id));
                  Jdbc.execute(creator, "INSERT INTO growing VALUES (" + id + ")");
                  rowCount.incrementAndGet();
                }
                return true;
              });
      try {
        await().until(() -> rowCount.get() > 2);
        int earlierCount = rowCount.get();
        List<String> rows = readRows(directory, writeBackup(directory), "growing");
        assertThat(rows)
            .hasSizeGreaterThanOrEqualTo(earlierCount)
            .containsExactlyInAnyOrderElementsOf(
                IntStream.range(3000, 3000 + rows.size()).mapToObj(id -> id + "\t\\N\t0").toList());
      } finally {
        stopped = true;
      }
      creation.get();
      Jdbc.execute(creator, "DROP TABLE growing");
    }
  }

  private static Table getTable(String tableName) {
    return GATEWAY
        .getCluster()
        .getConnection()
        .metadata()
        .query(new Query.GetCatalog())
        .findTable(tableName)
        .orElseThrow();
  }

  /**
   * Writer 0 increments its rows on the three shards in turn, so at any instant their amounts
   * descend and differ by at most 1. Each other writer increments its three rows atomically.
   */
  @Test
  void containsAPrefixOfTheCommitsOfAllShards() throws Exception {
    try (Connection connection = GATEWAY.createTable("counter");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> writers = new ArrayList<>();
      try {
        for (int index = 0; index < WRITER_COUNT; index++) {
          String ids = "(%d), (%d), (%d)".formatted(index, 1000 + index, 2000 + index);
          Jdbc.execute(connection, "INSERT INTO counter VALUES " + ids);
          IntFunction<String> filter =
              index == 0 ? count -> "id = " + count % 3 * 1000 : _ -> "id IN (" + ids + ")";
          writers.add(executor.submit(() -> incrementRows(filter)));
        }
        for (int index = 0; index < 8; index++) {
          Path backup = directory.resolve("backup-" + index);
          assertConsistentCounters(readRows(backup, writeBackup(backup), "counter"));
        }
      } finally {
        stopped = true;
      }
      for (Future<?> writer : writers) {
        assertThat(writer.get()).isNotEqualTo(0);
      }
    }
  }

  private int incrementRows(IntFunction<String> filter) throws SQLException {
    try (Connection connection = GATEWAY.openConnection(1)) {
      int count = 0;
      while (!stopped) {
        Jdbc.execute(
            connection, "UPDATE counter SET amount = amount + 1 WHERE " + filter.apply(count++));
      }
      return count;
    }
  }

  private static void assertConsistentCounters(List<String> rows) {
    assertThat(rows).hasSize(3 * WRITER_COUNT);
    int[][] amounts = new int[WRITER_COUNT][3];
    for (String row : rows) {
      String[] fields = row.split("\t", -1);
      int id = Integer.parseInt(fields[0]);
      amounts[id % 1000][id / 1000] = Integer.parseInt(fields[2]);
    }
    assertThat(amounts[0][2]).isBetween(amounts[0][0] - 1, amounts[0][0]);
    assertThat(amounts[0][1]).isBetween(amounts[0][2], amounts[0][0]);
    for (int index = 1; index < WRITER_COUNT; index++) {
      assertThat(amounts[index]).containsOnly(amounts[index][0]);
    }
  }

  private static BackupManifest writeBackup(Path backup) throws Exception {
    try (BackupWriter writer =
        BackupWriter.takeSnapshot(GATEWAY.getCluster().getConnection(), backup)) {
      return writer.writeFiles();
    }
  }

  private static List<String> readRows(Path backup, BackupManifest manifest, String tableName)
      throws IOException {
    Table table =
        manifest.tables().stream()
            .map(BackupManifest.TableEntry::table)
            .filter(candidate -> candidate.name().equals(tableName))
            .findFirst()
            .orElseThrow();
    List<String> rows = new ArrayList<>();
    for (Partition partition : table.partitions()) {
      String name = manifest.partitionFiles().get(partition.partitionId()).file().name();
      try (InputStream input = new GZIPInputStream(Files.newInputStream(backup.resolve(name)))) {
        rows.addAll(new String(input.readAllBytes(), UTF_8).lines().toList());
      }
    }
    return rows;
  }

  private static void assertSuccess(CommandOutput output) {
    assertThat(output.exitCode()).as(output.toString()).isZero();
  }

  private static void assertRefusal(String expectedMessage, CommandOutput output) {
    assertThat(output.toString()).contains(expectedMessage);
    assertThat(output.exitCode()).isEqualTo(2);
  }
}
