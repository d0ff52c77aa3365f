package dev.lockstep.bench.load;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * A table of shipment events with daily partitions. Each partition starts with the events 1 to
 * {@code rowsPerPartition}.
 *
 * @param name a lower-case identifier
 * @param leafCount the hash partitions of each of the two newest days; 1 leaves them whole
 */
public record EventTable(String name, int partitionCount, int rowsPerPartition, int leafCount) {
  /** The days before and after midnight. */
  private static final int SPREAD_DAY_COUNT = 2;

  private static final int LOADER_COUNT = 24;

  private static final int ROWS_PER_STATEMENT = 50_000;
  private static final String DEFINITION =
      """
      (
        event_date date NOT NULL,
        shipment_id bigint NOT NULL,
        event_id bigint NOT NULL,
        occurred_at timestamptz NOT NULL,
        carrier_code text NOT NULL,
        location text NOT NULL,
        payload jsonb,
        revision bigint NOT NULL DEFAULT 1,
        PRIMARY KEY (event_date, shipment_id, event_id)
      ) PARTITION BY RANGE (event_date)
      """;

  public EventTable {
    if (!name.matches("[a-z][a-z0-9_]{0,39}")
        || partitionCount < 1
        || rowsPerPartition < 0
        || leafCount < 1) {
      throw new IllegalArgumentException(
          "invalid table: name=%s, partitionCount=%d, rowsPerPartition=%d, leafCount=%d"
              .formatted(name, partitionCount, rowsPerPartition, leafCount));
    }
  }

  public EventTable(String name, int partitionCount, int rowsPerPartition) {
    this(name, partitionCount, rowsPerPartition, 1);
  }

  private boolean isSpread(int age) {
    return leafCount > 1 && age < Math.min(SPREAD_DAY_COUNT, partitionCount);
  }

  /** Creates the table and its partitions, and loads the initial rows. */
  public void createAndLoad(List<? extends ConnectionSource> servers)
      throws SQLException, IOException, InterruptedException {
    createPartitions(servers.getFirst());
    AtomicInteger nextAge = new AtomicInteger();
    Parallel.forEach(
        IntStream.range(0, Math.min(LOADER_COUNT, partitionCount)).boxed().toList(),
        index -> {
          try (Connection connection = servers.get(index % servers.size()).openConnection()) {
            for (int age = nextAge.getAndIncrement();
                age < partitionCount;
                age = nextAge.getAndIncrement()) {
              loadPartition(connection, age);
            }
          }
        });
  }

  /**
   * Creates the table and its partitions, and generates the initial rows on the shards. As in a
   * table that has existed for long, they are frozen and analyzed.
   */
  public void createAndGenerate(ClusterConnection cluster)
      throws SQLException, IOException, InterruptedException {
    createPartitions(cluster.getOperatorEndpoints().getFirst());
    try (Connection gateway = cluster.getOperatorEndpoints().getFirst().openConnection()) {
      for (int age = 0; isSpread(age); age++) {
        loadPartition(gateway, age);
      }
    }
    Table table = cluster.metadata().query(new Query.GetCatalog()).findTable(name).orElseThrow();
    Parallel.forEach(
        table.partitions().stream().map(Partition::shardId).distinct().toList(),
        shardId -> {
          for (Partition partition : table.getPartitionsOnShard(shardId)) {
            String relation = Sql.qualifyName(table.getNamespace(), partition.name());
            FailoverRetry.executeWork(
                isRepeated -> {
                  try (Connection connection = cluster.connectToPrimary(shardId)) {
                    if (partition.parent() == null) {
                      if (isRepeated) {
                        Jdbc.execute(connection, "DELETE FROM " + relation);
                      }
                      generateRows(connection, partition, relation);
                    }
                    Jdbc.execute(connection, "VACUUM (FREEZE, ANALYZE) " + relation);
                  }
                });
          }
        });
  }

  private void generateRows(Connection connection, Partition partition, String relation)
      throws SQLException {
    LocalDate date =
        LocalDate.parse(
            partition.name().substring(name.length() + 1), DateTimeFormatter.BASIC_ISO_DATE);
    for (long first = 1; first <= rowsPerPartition; first += ROWS_PER_STATEMENT) {
      Jdbc.update(
          connection,
          "INSERT INTO " + relation + " (" + Event.COLUMNS + ") " + Event.GENERATOR_QUERY,
          date,
          first,
          Math.min(rowsPerPartition, first + ROWS_PER_STATEMENT - 1));
    }
  }

  private void createPartitions(ConnectionSource server) throws SQLException {
    try (Connection connection = server.openConnection()) {
      Jdbc.execute(connection, "CREATE TABLE " + name + DEFINITION);
      // One script is one metadata command, which places the newest partition on shard 0.
      Jdbc.execute(
          connection,
          IntStream.range(0, partitionCount)
              .mapToObj(this::buildCreatePartition)
              .collect(Collectors.joining(";")));
    }
  }

  private String buildCreatePartition(int age) {
    String dayName = name + "_" + Event.getDate(age).format(DateTimeFormatter.BASIC_ISO_DATE);
    StringBuilder script =
        new StringBuilder(
            "CREATE TABLE %s PARTITION OF %s FOR VALUES FROM ('%s') TO ('%s')"
                .formatted(dayName, name, Event.getDate(age), Event.getDate(age - 1)));
    if (isSpread(age)) {
      script.append(" PARTITION BY HASH (shipment_id)");
      for (int remainder = 0; remainder < leafCount; remainder++) {
        script.append(
            ";CREATE TABLE %1$s_%3$d PARTITION OF %1$s FOR VALUES WITH (MODULUS %2$d, REMAINDER %3$d)"
                .formatted(dayName, leafCount, remainder));
      }
    }
    return script.toString();
  }

  private void loadPartition(Connection connection, int age) throws SQLException, IOException {
    String copy = "COPY " + name + " (" + Event.COLUMNS + ") FROM STDIN";
    try (Writer writer =
        new BufferedWriter(
            new OutputStreamWriter(
                new PGCopyOutputStream(connection.unwrap(PGConnection.class), copy),
                StandardCharsets.UTF_8))) {
      for (long eventId = 1; eventId <= rowsPerPartition; eventId++) {
        writer.write(new Event(age, eventId).formatCopyLine());
      }
    }
  }
}
