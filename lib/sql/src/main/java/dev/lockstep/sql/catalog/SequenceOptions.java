package dev.lockstep.sql.catalog;

import java.util.Map;

/**
 * Restores the declared increment and start of a sharded table's sequences. Each shard stores the
 * increment times {@code stride}, and a start that is {@code shardId} increments later.
 */
record SequenceOptions(int shardId, int stride) {
  private record Columns(String namespace, String increment, String start) {}

  private static final Map<String, Columns> COLUMNS_BY_RELATION =
      Map.of(
          "columns", new Columns("table_schema", "identity_increment", "identity_start"),
          "sequences", new Columns("sequence_schema", "increment", "start_value"),
          "pg_sequences", new Columns("schemaname", "increment_by", "start_value"),
          "pg_sequence",
              new Columns(
                  "(SELECT relnamespace::regnamespace FROM pg_catalog.pg_class WHERE oid ="
                      + " seqrelid)",
                  "seqincrement",
                  "seqstart"));

  /** Returns an expression for the corrected {@code row} of the system relation {@code name}. */
  String renderRow(String name, String row) {
    Columns columns = COLUMNS_BY_RELATION.get(name);
    return columns == null
        ? row
        : """
        pg_catalog.jsonb_populate_record(%6$s, CASE WHEN %1$s::text ~ '^lockstep_t[0-9]+$' THEN
          pg_catalog.jsonb_build_object('%2$s', %2$s::int8 / %5$d, '%3$s', %3$s::int8 - %2$s::int8 / %5$d * %4$d) END)
        """
            .formatted(
                columns.namespace(), columns.increment(), columns.start(), shardId, stride, row);
  }
}
