package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;

/** A moving partition on its source shard, as the target reads it. */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record SourcePartition(
    RemoteRowSource rows,
    TableLayout layout,
    Move move,
    MoveTemplate template,
    CaptureOwnership ownership) {

  private static final String QUERY_CAPTURE =
      """
      SELECT relation::bigint, %s, pg_relation_filenode(relation),
        pg_relation_size(relation) / current_setting('block_size')::integer
      FROM lockstep.managed_partition, to_regclass(format('%%I.%%I', ?::text, partition_name)) relation
      WHERE partition_id = ? AND NOT pg_is_in_recovery() AND %s
        AND to_regclass(format('%%I.log_%%s', ?::text, relation::oid)) IS NOT NULL
      """;

  /** Each key occurs once, so the rows can be applied in any order. */
  private static final String QUERY_CHANGES =
      """
      WITH lockstep_entry AS (%1$s), lockstep_logged AS MATERIALIZED (SELECT DISTINCT * FROM lockstep_entry)
      SELECT true, converted.%2$s IS NOT NULL, %3$s
      FROM lockstep_logged, LATERAL (%4$s) locator LEFT JOIN LATERAL (%5$s) converted ON true
      UNION ALL SELECT false, true, * FROM (%6$s) converted
      """;

  /** The captured partition at one instant. */
  record Capture(PartitionTables tables, String serverRun, long filenode, long blockCount) {
    /** While this is unchanged, no row has moved and no commit was lost. */
    String getIncarnation() {
      return serverRun + "/" + filenode;
    }
  }

  /** Throws 40001 unless the source's triggers follow the partition. */
  Capture readCapture(Connection connection) throws SQLException {
    return Jdbc.queryOptional(
            connection,
            QUERY_CAPTURE.formatted(SourceChange.SERVER_RUN, ownership.buildCondition(move)),
            row ->
                new Capture(
                    new PartitionTables(
                        layout, row.getLong(1), layout.liveNamespace(), move.partition().name()),
                    row.getString(2),
                    row.getLong(3),
                    row.getLong(4)),
            layout.liveNamespace(),
            move.partition().partitionId(),
            layout.workNamespace())
        .orElseThrow(
            () ->
                new SQLException(
                    "shard %d does not capture partition %s yet"
                        .formatted(move.getSourceShardId(), move.partition().name()),
                    SqlState.SERIALIZATION_FAILURE));
  }

  /** Returns the server run as an expression that is null once another move owns the log. */
  String buildOwnedServerRun() {
    return "CASE WHEN %s THEN %s END"
        .formatted(ownership.buildCondition(move), SourceChange.SERVER_RUN);
  }

  /** Returns the connections to the source's primary. */
  ChangeConnections getPrimary() {
    return rows.getPrimary();
  }

  String getTable() {
    return layout.qualifyLive(move.partition().name());
  }

  /** Returns a query for the converted rows that satisfy {@code condition}. */
  String buildRowQuery(String condition) {
    return BinaryCopy.limitRowSize(
        template.row().applyTo("SELECT * FROM " + getTable() + " live WHERE " + condition));
  }

  /**
   * Returns a query for the current state of the keys in {@code entryQuery}, and for the other rows
   * in {@code blocks}. Two columns precede each row: whether its key was logged, and whether the
   * row exists. A row at or after {@code endBlock} counts as missing, because a later round copies
   * it.
   */
  String buildChangeQuery(String entryQuery, BlockRange blocks, long endBlock) {
    return QUERY_CHANGES.formatted(
        entryQuery,
        quoteIdentifier(template.targetKey().getFirst()),
        buildChangeColumns(),
        template.locator().applyTo("SELECT lockstep_logged.*"),
        buildRowQuery(
            "%s AND (ctid < '(%d,0)') IS TRUE OFFSET 0".formatted(buildKeyMatch(), endBlock)),
        buildUnloggedRowQuery("lockstep_logged", blocks));
  }

  /** Returns a query like {@link #buildChangeQuery} in which each key of {@code log} is missing. */
  String buildLoggedKeyQuery(String log) {
    return "SELECT true, false, %s FROM (SELECT DISTINCT * FROM (%s) converted) locator LEFT JOIN (%s) converted ON false"
        .formatted(
            buildChangeColumns(),
            template.locator().applyTo("SELECT * FROM " + log),
            template.row().applyTo("SELECT * FROM " + getTable()));
  }

  /** A logged key can equal the row's and have another representation. */
  private String buildChangeColumns() {
    return template.row().columns().stream()
        .map(
            name ->
                (template.targetKey().contains(name)
                        ? "coalesce(converted.%1$s, locator.%1$s)"
                        : "converted.%s")
                    .formatted(quoteIdentifier(name)))
        .collect(joining(", "));
  }

  /**
   * Returns a query for the converted rows in {@code blocks} whose keys are not in {@code
   * keyRelation}.
   */
  String buildUnloggedRowQuery(String keyRelation, BlockRange blocks) {
    return buildRowQuery(
        "%s AND NOT EXISTS (SELECT FROM %s lockstep_logged WHERE %s)"
            .formatted(blocks.buildCondition(), keyRelation, buildKeyMatch()));
  }

  private String buildKeyMatch() {
    return template.sourceKey().stream()
        .map(name -> "live.%1$s = lockstep_logged.%1$s".formatted(quoteIdentifier(name)))
        .collect(joining(" AND "));
  }
}
