package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.backup.ArchiveLoader;
import dev.lockstep.cluster.backup.BackupWriter;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A week of short days, beside late writes, readers, a backup, a change and faults. */
@Tag("slow")
class PolicyWeekTest {
  private static final int DAY_SECONDS = 3;
  private static final int PREMAKE_COUNT = 3;
  private static final int KEPT_COUNT = 2;
  private static final long MICROS_PER_HOUR = 3_600_000_000L;

  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> refusedIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastId = new AtomicLong();
  private final AtomicLong scanCount = new AtomicLong();
  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void endsWithTheRightRangesAndEveryAcknowledgedRow() throws Exception {
    Path backup = directory.resolve("backup");
    try (OperatorFixture fixture = OperatorFixture.startCluster(3)) {
      PolicyTable table = new PolicyTable(fixture, "events");
      table.executeSql(
          "CREATE TABLE events (time timestamptz, id int, PRIMARY KEY (time, id)) PARTITION BY"
              + " RANGE (time)");
      table.runCommand(
          0,
          "--interval=" + DAY_SECONDS + "s",
          "--premake=" + PREMAKE_COUNT,
          "--keep-partitions=" + KEPT_COUNT,
          "--archive=" + directory.resolve("archive"));
      try (var writer = new PeriodicTask("writer", Duration.ofMillis(20), () -> insertRows(table));
          var reader = new PeriodicTask("reader", Duration.ofMillis(500), () -> scanTable(table))) {
        writer.start();
        reader.start();
        waitForNextDrop(table);
        takeBackupBesideAReader(table, backup);
        runChangeThroughFaults(table);
        stopTime(table);
      }
      checkRows(table);
      fixture.runCli(0, "verify", "events");
    }
    checkRestoredPolicy(backup);
  }

  /** Drops wait for both without an effect, while clients and creations continue. */
  private void takeBackupBesideAReader(PolicyTable table, Path backup) throws Exception {
    BackupWriter writer;
    try (Connection _ = openBlockingReader(table)) {
      writer = BackupWriter.takeSnapshot(table.fixture().cluster().getConnection(), backup);
    }
    try (writer) {
      table.waitUntilBlockedOn("lockstep_backup");
      List<TableRange> before = table.listRanges();
      long earlierScanCount = scanCount.get();
      int earlierRowCount = acknowledgedIds.size();
      POLLING.until(
          () ->
              table.listRanges().size() > before.size()
                  && scanCount.get() > earlierScanCount + 1
                  && acknowledgedIds.size() > earlierRowCount + 1);
      assertThat(table.listRanges()).startsWith(before.getFirst());
      assertThat(table.readCatalog().listPendingDrops()).isEmpty();
      writer.writeFiles();
    }
    waitForNextDrop(table);
  }

  /** A drop terminates a reader that begins just after its vote. */
  private static Connection openBlockingReader(PolicyTable table) throws Exception {
    while (true) {
      TableRange oldest = table.listRanges().getFirst();
      Connection reader = POLLING.ignoreExceptions().until(table::openIdleReader, _ -> true);
      POLLING.until(
          () ->
              !table.listRanges().contains(oldest) || table.isWaitingFor("application \"report\""));
      if (table.listRanges().contains(oldest) && table.readCatalog().listPendingDrops().isEmpty()) {
        return reader;
      }
      reader.close();
    }
  }

  private void runChangeThroughFaults(PolicyTable table) throws Exception {
    OperatorFixture fixture = table.fixture();
    fixture.submitCopy("widen", "ALTER TABLE events ALTER id TYPE bigint", "--postpone");
    waitForNextDrop(table);

    fixture.forceTakeover();
    waitForNextDrop(table);

    int shardId = table.listRanges().getFirst().leaves().getFirst().shardId();
    String primary = readPrimary(fixture, shardId);
    fixture.cluster().getNode(primary).kill();
    POLLING.until(
        () -> readPrimary(fixture, shardId), name -> name != null && !name.equals(primary));
    fixture.cluster().startNodes(primary);
    waitForNextDrop(table);

    fixture.runCli(0, "cutover", "widen");
    fixture.runCli(0, "wait", "widen");
    waitForNextDrop(table);

    fixture.cluster().getNode("metadata-0").kill();
    fixture.cluster().startNodes("metadata-0");
    waitForNextDrop(table);
  }

  private static String readPrimary(OperatorFixture fixture, int shardId) {
    return fixture
        .cluster()
        .getConnection()
        .metadata()
        .query(new Query.GetTopology())
        .getShard(shardId)
        .primary();
  }

  private static void waitForNextDrop(PolicyTable table) {
    TableRange oldest =
        POLLING.ignoreExceptions().until(table::listRanges, ranges -> !ranges.isEmpty()).getFirst();
    POLLING.ignoreExceptions().until(() -> !table.listRanges().contains(oldest));
  }

  /** Once the current range is a real day, the ranges stay as they are. */
  private static void stopTime(PolicyTable table) throws Exception {
    table.runCommand(0, "--interval=1d", "--max-drops-per-day=100000");
    List<TableRange> ranges =
        POLLING.until(
            table::listRanges,
            current ->
                current.size() == KEPT_COUNT + 1 + PREMAKE_COUNT
                    && isLong(current.get(KEPT_COUNT)));
    assertThat(ranges.subList(0, KEPT_COUNT)).noneMatch(PolicyWeekTest::isLong);
    for (int index = KEPT_COUNT + 1; index < ranges.size(); index++) {
      assertThat(ranges.get(index).lowerBound()).isEqualTo(ranges.get(index - 1).upperBound());
    }
  }

  private static boolean isLong(TableRange range) {
    return range.upperBound() - range.lowerBound() > MICROS_PER_HOUR;
  }

  /** Half of the rows are late, up to the range that is being dropped. */
  private void insertRows(PolicyTable table) throws SQLException, InterruptedException {
    try (Connection gateway = table.fixture().cluster().connectToGateway()) {
      while (true) {
        long id = lastId.incrementAndGet();
        int ageMillis =
            random.nextBoolean() ? 0 : random.nextInt((KEPT_COUNT + 2) * DAY_SECONDS * 1_000);
        try {
          Jdbc.execute(
              gateway,
              "INSERT INTO events VALUES ('%s', %d)"
                  .formatted(Instant.now().minusMillis(ageMillis), id));
          acknowledgedIds.add(id);
        } catch (SQLException failure) {
          if (!List.of("55000", "23514").contains(failure.getSQLState())) {
            throw failure;
          }
          refusedIds.add(id);
        }
        Thread.sleep(10);
      }
    }
  }

  private void scanTable(PolicyTable table) throws SQLException {
    table.queryTexts("SELECT count(*) FROM events");
    scanCount.incrementAndGet();
  }

  private void checkRows(PolicyTable table) throws Exception {
    List<String> ids = new ArrayList<>(table.queryTexts("SELECT id FROM events"));
    List<String> archivedNames;
    try (Stream<Path> ranges = Files.list(directory.resolve("archive/partitions"))) {
      archivedNames = ranges.map(range -> range.getFileName().toString()).toList();
    }
    for (String name : archivedNames) {
      new ArchiveLoader(directory.resolve("archive").toString(), name, null, _ -> {})
          .restoreInto(table.fixture().cluster().getConnection(), "old_" + name);
      ids.addAll(table.queryTexts("SELECT id FROM old_" + name));
    }
    System.out.printf(
        "%d ranges were archived, %d rows acknowledged and %d refused%n",
        archivedNames.size(), acknowledgedIds.size(), refusedIds.size());
    assertThat(archivedNames).hasSizeGreaterThanOrEqualTo(7);
    assertThat(ids.stream().map(Long::valueOf).toList())
        .doesNotHaveDuplicates()
        .containsAll(acknowledgedIds)
        .noneMatch(refusedIds::contains);
  }

  private void checkRestoredPolicy(Path backup) throws Exception {
    try (var fixture =
        new OperatorFixture(new TestCluster(ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1)))) {
      fixture.runCli(0, "restore", backup.toString());
      PolicyTable table = new PolicyTable(fixture, "events");
      table.waitUntilBlockedOn("a restore has suspended the drops");
      TableRange newest = table.listRanges().getLast();
      POLLING.until(() -> !table.listRanges().getLast().equals(newest));

      assertThat(table.runCommand(2, "--keep-partitions=1").stderr())
          .contains("belongs to cluster");
      table.runCommand(0, "--keep-partitions=1", "--archive=" + directory.resolve("new-archive"));
      waitForNextDrop(table);
    }
  }
}
