package dev.lockstep.postgres.table;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes the generated names of partition indexes unique across shards. PostgreSQL truncates the
 * partition's name in a long one, and numbers it against the local indexes only. Each shard
 * therefore uses every {@code shardCount}-th number for such names.
 */
public record PartitionIndexNames(TableDdl table, SequenceStride stride) {
  /** A generated name is truncated to 63 bytes, less up to 3 for each of its two parts. */
  private static final String QUERY_TRUNCATED_NAMES =
      """
      SELECT c.relname, part[1], part[2] FROM pg_inherits JOIN pg_class p ON p.oid = inhrelid
        JOIN pg_index ON indrelid = p.oid JOIN pg_class c ON c.oid = indexrelid,
        regexp_match(c.relname, '^(.+)(_pkey|_key|_idx|_excl)([0-9]{0,9})$') part
      WHERE {column} = ?::regclass AND c.relispartition AND octet_length(c.relname::text) >= 57
        AND NOT starts_with(c.relname, p.relname || '_') AND ('0' || part[3])::int % ? <> ?
      ORDER BY c.oid
      """;

  /** The cast to name truncates at a character boundary. */
  private static final String QUERY_CANDIDATE =
      """
      SELECT candidate FROM CAST(? AS text) suffix,
        concat(substr((suffix || ?)::name, length(suffix) + 1), suffix) candidate
      WHERE to_regclass(format('%I.%I', ?, candidate)) IS NULL
      """;

  private record TruncatedName(String name, String stem, String label) {}

  /**
   * Renames the indexes of one partition, or of all if {@code partitionName} is null. Blocks no
   * client.
   */
  public void renameIndexes(Connection connection, @Nullable String partitionName)
      throws SQLException {
    int step = stride.readStride(connection);
    for (TruncatedName index :
        Jdbc.queryList(
            connection,
            QUERY_TRUNCATED_NAMES.replace(
                "{column}", partitionName == null ? "inhparent" : "inhrelid"),
            row -> new TruncatedName(row.getString(1), row.getString(2), row.getString(3)),
            partitionName == null
                ? table.getTable()
                : Sql.qualifyName(table.namespace(), partitionName),
            step,
            stride.shardId())) {
      Optional<String> newName = Optional.empty();
      for (int number = stride.shardId(); newName.isEmpty(); number += step) {
        newName =
            Jdbc.queryOptional(
                connection,
                QUERY_CANDIDATE,
                row -> row.getString(1),
                index.label() + (number == 0 ? "" : number),
                index.stem(),
                table.namespace());
      }
      Jdbc.execute(
          connection,
          "ALTER INDEX %s RENAME TO %s"
              .formatted(
                  Sql.qualifyName(table.namespace(), index.name()),
                  Sql.quoteIdentifier(newName.get())));
    }
  }
}
