package dev.lockstep.testkit.chaos;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.testkit.history.ChangeReply;
import dev.lockstep.testkit.history.Row;
import dev.lockstep.testkit.history.ShardContents;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The table under test and its keys. Every change redefines the column {@code marker} as its own
 * number, so each returned row identifies the schema of the shard that produced it. Some changes
 * also redefine {@code group_marker} in this table and in the table {@code paired}. Thread-safe.
 */
final class ChaosTable {
  /**
   * A key is {@code sequence * DAY_LIMIT + day}. Each initial partition has a row of sequence 0.
   */
  static final int DAY_LIMIT = 1_000_000;

  static final int INITIAL_ROWS_PER_PARTITION = 100;

  private static final int PAIRED_PARTITION_COUNT = 3;
  private static final int PINNED_KEY_COUNT = 3;
  private static final int HOT_PARTITION_COUNT = 12;
  private static final int HOT_KEYS_PER_PARTITION = 2;

  private static final List<List<Integer>> GROUP_DAYS =
      List.of(List.of(0, 1), List.of(1, 2), List.of(2, 0), List.of(1, 0, 2));

  /** Changes cycle through both lists, whose sizes are coprime. No write violates a rule. */
  private static final List<String> CONSTANT_DEFINITIONS =
      List.of(
          "NOT NULL DEFAULT %d",
          "DEFAULT %d CHECK (marker + value >= 0)",
          "DEFAULT %d; ALTER TABLE chaos ALTER marker SET NOT NULL");

  private static final List<String> INDEX_DEFINITIONS =
      List.of(
          "CREATE INDEX %s ON chaos (value, marker)",
          "CREATE INDEX %s ON chaos ((value + marker))",
          "CREATE INDEX %s ON chaos (value)",
          "CREATE UNIQUE INDEX %s ON chaos (value, id, day)");

  private final int initialPartitionCount;
  private final AtomicInteger partitionCount;
  private final AtomicLong writeCount = new AtomicLong();
  private final AtomicLong sequence = new AtomicLong(INITIAL_ROWS_PER_PARTITION);

  ChaosTable(int initialPartitionCount) {
    this.initialPartitionCount = initialPartitionCount;
    this.partitionCount = new AtomicInteger(initialPartitionCount);
  }

  void createTable(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE TABLE chaos (
          id bigint, day int, value bigint NOT NULL, marker bigint NOT NULL DEFAULT 0,
          group_marker bigint DEFAULT 0, PRIMARY KEY (id, day)
        ) PARTITION BY RANGE (day)
        """);
    Jdbc.execute(
        connection,
        IntStream.range(0, initialPartitionCount)
            .mapToObj(ChaosTable::formatPartitionSql)
            .collect(Collectors.joining(";")));
    Jdbc.execute(
        connection,
        "CREATE TABLE paired (day int PRIMARY KEY, group_marker bigint DEFAULT 0) PARTITION BY"
            + " RANGE (day)");
    for (int day = 0; day < PAIRED_PARTITION_COUNT; day++) {
      Jdbc.execute(
          connection,
          "CREATE TABLE paired_%1$d PARTITION OF paired FOR VALUES FROM (%1$d) TO (%1$d + 1)"
              .formatted(day));
      Jdbc.execute(connection, "INSERT INTO paired VALUES (" + day + ")");
    }
  }

  /** Adds the next day, which moves most inserts to another shard. Repeatable after a failure. */
  void addPartition(Connection connection) throws SQLException {
    Jdbc.execute(connection, formatPartitionSql(partitionCount.get()));
    partitionCount.incrementAndGet();
  }

  private static String formatPartitionSql(int day) {
    return "CREATE TABLE IF NOT EXISTS chaos_%1$d PARTITION OF chaos FOR VALUES FROM (%1$d) TO (%2$d)"
        .formatted(day, day + 1);
  }

  static List<String> formatChangeSql(
      long number, long committedNumber, ChangeReply.Scenario scenario) {
    String generated = "GENERATED ALWAYS AS (" + number + " + 0 * value) STORED";
    String constant =
        CONSTANT_DEFINITIONS.get((int) (number % CONSTANT_DEFINITIONS.size())).formatted(number);
    String definition =
        switch (scenario) {
          case REWRITE, POSTPONED -> generated;
          case INVALID -> "DEFAULT " + number + ", ADD CHECK (id <> 0)";
          case NO_REWRITE, CANCELLED, COMPETING -> constant;
          case RETAINED, SHARD_LOST, VOTE_LOST -> number % 2 == 0 ? generated : constant;
          case MOVE, REPACK, REVERT, RETENTION_CANCELLED ->
              throw new IllegalArgumentException("scenario " + scenario + " has no statements");
        };
    return StatementSplitter.splitStatements(
        String.join(
            ";",
            "ALTER TABLE chaos DROP COLUMN marker, ADD COLUMN marker bigint " + definition,
            "DROP INDEX IF EXISTS " + ShardContents.formatIndexName(committedNumber),
            getIndexDefinition(number).formatted(ShardContents.formatIndexName(number)),
            formatGroupSql(number)));
  }

  /** Two of five changes include the second table, and one of those rewrites it. */
  private static String formatGroupSql(long number) {
    if (number % 5 >= 2) {
      return "";
    }
    String format = "ALTER TABLE %s DROP COLUMN group_marker, ADD COLUMN group_marker bigint %s;";
    String constant = "DEFAULT " + number;
    return format.formatted("chaos", constant)
        + format.formatted(
            "paired",
            number % 5 == 0 && !createsUniqueIndex(number)
                ? "GENERATED ALWAYS AS (" + number + " + 0 * day) STORED"
                : constant);
  }

  static boolean createsUniqueIndex(long number) {
    return getIndexDefinition(number).contains("UNIQUE");
  }

  private static String getIndexDefinition(long number) {
    return INDEX_DEFINITIONS.get((int) (number % INDEX_DEFINITIONS.size()));
  }

  static List<Row> listInitialRows(int day) {
    return LongStream.range(0, INITIAL_ROWS_PER_PARTITION)
        .mapToObj(index -> new Row(index * DAY_LIMIT + day, 0))
        .toList();
  }

  static int getDay(long key) {
    return (int) (key % DAY_LIMIT);
  }

  /** Returns the day that is {@code age} days older than the newest partition. */
  int getRecentDay(int age) {
    int count = partitionCount.get();
    return Math.floorMod(count - 1 - age, count);
  }

  long allocateKey(int day) {
    return sequence.getAndIncrement() * DAY_LIMIT + day;
  }

  Row createWrite(long key) {
    return new Row(key, writeCount.incrementAndGet());
  }

  /** Returns an upper bound of the number of rows. */
  long estimateRowCount() {
    return (long) initialPartitionCount * INITIAL_ROWS_PER_PARTITION + sequence.get();
  }

  /** Returns a few of the shared keys, on different shards. */
  List<Long> listPinnedKeys() {
    return LongStream.range(0, Math.min(PINNED_KEY_COUNT, initialPartitionCount)).boxed().toList();
  }

  /** Returns a key that all clients update and read, and that is never deleted. */
  long selectSharedKey(Random random) {
    int dayCount =
        random.nextInt(4) == 0
            ? initialPartitionCount
            : Math.min(HOT_PARTITION_COUNT, initialPartitionCount);
    return random.nextLong(HOT_KEYS_PER_PARTITION) * DAY_LIMIT + random.nextInt(dayCount);
  }

  /** Returns the keys of initial rows on different shards that are always written together. */
  List<Long> selectKeyGroup(Random random) {
    int groupIndex = random.nextInt(GROUP_DAYS.size());
    long firstKey = (long) (HOT_KEYS_PER_PARTITION + groupIndex) * DAY_LIMIT;
    return GROUP_DAYS.get(groupIndex).stream()
        .map(day -> firstKey + day % initialPartitionCount)
        .distinct()
        .toList();
  }
}
