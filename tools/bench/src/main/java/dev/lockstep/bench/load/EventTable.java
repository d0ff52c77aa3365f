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
 */
public record EventTable(String name, int partitionCount, int rowsPerPartition) {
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
    if (!name.matches("[a-z][a-z0-9_]{0,39}") || partitionCount < 1 || rowsPerPartition < 0) {
      throw new IllegalArgumentException(
          "invalid table: name=%s, partitionCount=%d, rowsPerPartition=%d"
              .formatted(name, partitionCount, rowsPerPartition));
    }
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
    Table table = cluster.metadata().query(new Query.GetCatalog()).findTable(name).orElseThrow();
    Parallel.forEach(
        table.partitions().stream().map(Partition::shardId).distinct().toList(),
        shardId -> {
          try (Connection connection = cluster.connectToPrimary(shardId)) {
            for (Partition partition : table.getPartitionsOnShard(shardId)) {
              String relation = Sql.qualifyName(table.getNamespace(), partition.name());
              LocalDate date =
                  LocalDate.parse(
                      partition.name().substring(name.length() + 1),
                      DateTimeFormatter.BASIC_ISO_DATE);
              for (long first = 1; first <= rowsPerPartition; first += ROWS_PER_STATEMENT) {
                Jdbc.update(
                    connection,
                    "INSERT INTO " + relation + " (" + Event.COLUMNS + ") " + Event.GENERATOR_QUERY,
                    date,
                    first,
                    Math.min(rowsPerPartition, first + ROWS_PER_STATEMENT - 1));
              }
              Jdbc.execute(connection, "VACUUM (FREEZE, ANALYZE) " + relation);
            }
          }
        });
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
    return "CREATE TABLE %1$s_%2$tY%2$tm%2$td PARTITION OF %1$s FOR VALUES FROM ('%2$s') TO ('%3$s')"
        .formatted(name, Event.getDate(age), Event.getDate(age - 1));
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
