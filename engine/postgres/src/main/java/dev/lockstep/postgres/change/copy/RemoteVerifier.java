package dev.lockstep.postgres.change.copy;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares an incoming partition with its source, one range of keys per snapshot. An instance is
 * used for one pass.
 */
final class RemoteVerifier {
  private static final long MAX_RANGE_ROW_COUNT = 100_000;
  private static final long MAX_RANGE_BYTES = 32L << 20;
  private static final String USE_KEY_ORDER =
      "SET LOCAL enable_sort = off; SET LOCAL enable_seqscan = off; SET LOCAL"
          + " max_parallel_workers_per_gather = 0;";

  private record Checksum(long rowCount, String hashSum) {}

  private final IncomingContext context;
  private final MoveTemplate template;
  private final long rangeRowCount;

  /** The SQL literals of the last verified key. */
  private @Nullable String lastKey;

  private boolean finished;

  RemoteVerifier(IncomingContext context) throws SQLException, InterruptedException {
    this.context = context;
    this.template = context.source().template();
    double rowsPerByte =
        context
            .connections()
            .callWithConnection(
                connection ->
                    Jdbc.queryOne(
                        connection,
                        "SELECT greatest(reltuples, 1) / greatest(pg_table_size(oid), 1) FROM"
                            + " pg_class WHERE oid = ?::regclass",
                        row -> row.getDouble(1),
                        context.getTable()));
    this.rangeRowCount =
        Math.clamp((long) (rowsPerByte * MAX_RANGE_BYTES), 100, MAX_RANGE_ROW_COUNT);
  }

  boolean isFinished() {
    return finished;
  }

  /**
   * Throws XX001 if the next range differs. {@code snapshot} must be that of the latest complete
   * round.
   */
  void verifyNextRange(Connection snapshot) throws SQLException, InterruptedException {
    String sourceRows = buildRemainingRows(context.source().getTable(), template.sourceKey());
    String targetRows = buildRemainingRows(context.getTable(), template.targetKey());
    String limit = " LIMIT " + rangeRowCount;
    Checksum[] checksums = new Checksum[2];
    ParallelTasks.runTasks(
        3,
        index -> {
          switch (index) {
            case 0 ->
                checksums[0] =
                    readChecksum(snapshot, template.verified().applyTo(sourceRows + limit));
            case 1 ->
                checksums[1] =
                    context
                        .connections()
                        .callInTransaction(
                            Durability.ASYNCHRONOUS,
                            connection -> readChecksum(connection, targetRows + limit));
            default ->
                context
                    .connections()
                    .runInTransaction(
                        Durability.ASYNCHRONOUS, connection -> readLastKey(connection, targetRows));
          }
        });
    if (!checksums[0].equals(checksums[1])) {
      throw new SQLException(
          "verification failed: a range of the source has %s, and its copy %s"
              .formatted(checksums[0], checksums[1]),
          SqlState.DATA_CORRUPTED);
    }
    finished = checksums[0].rowCount() < rangeRowCount;
  }

  private Checksum readChecksum(Connection connection, String rows) throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        USE_KEY_ORDER
            + "SELECT count(*), coalesce(sum(%s), 0) FROM (%s) converted"
                .formatted(template.rowHash(), rows),
        row -> new Checksum(row.getLong(1), row.getString(2)));
  }

  private void readLastKey(Connection connection, String rows) throws SQLException {
    String literals =
        template.targetKey().stream()
            .map(name -> "format('%L', " + quoteIdentifier(name) + ")")
            .collect(joining(" || ', ' || "));
    VerbatimSql.queryList(
            connection,
            USE_KEY_ORDER
                + "SET LOCAL extra_float_digits = 3; SELECT %s FROM (%s OFFSET %d LIMIT 1) last_row"
                    .formatted(literals, rows, rangeRowCount - 1),
            row -> row.getString(1))
        .forEach(key -> lastKey = key);
  }

  private String buildRemainingRows(String table, List<String> keyColumns) {
    String key = joinIdentifiers(keyColumns);
    return "SELECT * FROM %s WHERE %s ORDER BY %s"
        .formatted(table, lastKey == null ? "true" : "(" + key + ") > (" + lastKey + ")", key);
  }
}
