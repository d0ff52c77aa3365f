package dev.lockstep.cluster.backup;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Carries the sequences of a sharded table to a cluster that may have another shard count. */
public final class SequencePositions {
  private record Position(String name, long value, boolean ascending) {}

  private SequencePositions() {}

  /**
   * Returns for each used sequence the last value before the most advanced next one of {@code
   * shards}. A shard that was advanced to another shard's value stands up to one step before it.
   */
  public static Map<String, Long> readPositions(List<Connection> shards, Table table)
      throws IOException, InterruptedException {
    Map<String, Long> values = new TreeMap<>();
    for (List<Position> positions : Parallel.map(shards, shard -> readShard(shard, table))) {
      for (Position position : positions) {
        values.merge(
            position.name(), position.value(), position.ascending() ? Math::max : Math::min);
      }
    }
    return values;
  }

  private static List<Position> readShard(Connection shard, Table table) throws SQLException {
    return Jdbc.queryList(
        shard,
        """
        WITH owned AS MATERIALIZED (SELECT * FROM pg_sequences WHERE schemaname = ?)
        SELECT sequencename, greatest(min_value, least(max_value,
          last_value::numeric + increment_by - sign(increment_by::numeric)))::bigint, increment_by > 0
        FROM owned WHERE last_value IS NOT NULL
        """,
        row -> new Position(row.getString(1), row.getLong(2), row.getBoolean(3)),
        table.getNamespace());
  }

  /** Makes each sequence continue with the shard's first own value beyond its position. */
  public static void applyPositions(Connection shard, Table table, Map<String, Long> positions)
      throws SQLException {
    for (Map.Entry<String, Long> position : positions.entrySet()) {
      Jdbc.queryList(
          shard,
          """
          SELECT setval(seqrelid, (seqstart + step_count * seqincrement)::bigint)
          FROM pg_sequence, div(?::numeric - seqstart, seqincrement) step_count
          WHERE seqrelid = to_regclass(?) AND step_count >= 0
          """,
          row -> row.getLong(1),
          position.getValue(),
          Sql.qualifyName(table.getNamespace(), position.getKey()));
    }
  }
}
