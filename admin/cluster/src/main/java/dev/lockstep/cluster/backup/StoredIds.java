package dev.lockstep.cluster.backup;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import java.io.IOException;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Scans {@code table} for ids at most {@code maxStepCount} increments beyond the known positions of
 * its sequences.
 */
public record StoredIds(List<Connection> shards, Table table, long maxStepCount) {
  private static final String QUERY_SEQUENCES =
      """
      SELECT relname, attname, seqincrement, seqstart::numeric - seqincrement,
        CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END
      FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
        JOIN pg_depend ON (classid, objid, refclassid) = (c.tableoid, c.oid, c.tableoid)
        JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
      WHERE refobjid = to_regclass(?) AND NOT seqcycle
        AND atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype)
      """;

  /**
   * A sequence that {@code column} owns.
   *
   * @param origin one step before the start value
   */
  private record Sequence(
      String name, String column, long increment, BigInteger origin, BigInteger limit) {
    boolean isAscending() {
      return increment > 0;
    }
  }

  private record StoredId(Sequence sequence, long value) {}

  /**
   * Returns {@code positions}, advanced to the stored ids. Those in the last eighth of a sequence's
   * remaining range count as explicit, so that a sentinel value does not exhaust the sequence.
   */
  public Map<String, Long> extendPositions(Map<String, Long> positions)
      throws IOException, InterruptedException {
    Map<String, Long> extended = new TreeMap<>(positions);
    for (List<StoredId> ids : Parallel.map(shards, shard -> scanShard(shard, positions))) {
      for (StoredId id : ids) {
        extended.merge(
            id.sequence().name(), id.value(), id.sequence().isAscending() ? Math::max : Math::min);
      }
    }
    return extended;
  }

  private List<StoredId> scanShard(Connection shard, Map<String, Long> positions)
      throws SQLException {
    String relation = Sql.qualifyName(table.getNamespace(), table.name());
    List<StoredId> ids = new ArrayList<>();
    for (Sequence sequence : readSequences(shard, relation)) {
      Long position = positions.get(sequence.name());
      BigInteger start = position == null ? sequence.origin() : BigInteger.valueOf(position);
      BigInteger remaining = sequence.limit().subtract(start).abs();
      BigInteger distance =
          remaining
              .subtract(remaining.shiftRight(3))
              .min(
                  BigInteger.valueOf(sequence.increment())
                      .abs()
                      .multiply(BigInteger.valueOf(maxStepCount)));
      BigInteger end = sequence.isAscending() ? start.add(distance) : start.subtract(distance);
      ids.addAll(
          VerbatimSql.queryList(
              shard,
              "SELECT %2$s FROM %1$s WHERE %2$s BETWEEN %3$s AND %4$s AND %2$s <> %5$s ORDER BY 1 %6$s LIMIT 1"
                  .formatted(
                      relation,
                      Sql.quoteIdentifier(sequence.column()),
                      start.min(end),
                      start.max(end),
                      start,
                      sequence.isAscending() ? "DESC" : "ASC"),
              row -> new StoredId(sequence, row.getLong(1))));
    }
    return ids;
  }

  private static List<Sequence> readSequences(Connection shard, String relation)
      throws SQLException {
    return Jdbc.queryList(
        shard,
        QUERY_SEQUENCES,
        row ->
            new Sequence(
                row.getString(1),
                row.getString(2),
                row.getLong(3),
                new BigInteger(row.getString(4)),
                new BigInteger(row.getString(5))),
        relation);
  }
}
