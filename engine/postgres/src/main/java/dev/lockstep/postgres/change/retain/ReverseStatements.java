package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.build.replay.ReplayStatements;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.retain.ReverseMapping.Column;
import dev.lockstep.postgres.change.retain.ReverseMapping.Effect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The SQL that replays a batch of log entries on a retained partition.
 *
 * <p>A batch has the entries and, with the first entry of each key, the live row. The retained rows
 * of its keys are deleted, and inserted again with the live values. A dropped column, and a
 * converted one that no entry has written, takes its value from the deleted row.
 *
 * <p>A key's state is 'p' if its row is present, and 'a' if it is absent. It is 'd' if an entry
 * after the batch gives the row another key: the old values then wait in the pending table, as do
 * those of a rejected row. A write_mask is null if the row was inserted after the commit. It is
 * negative if the row came from another partition: its old values are unknown, so it is rejected.
 *
 * @param definitions the columns of the retained table, by name
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record ReverseStatements(
    RetentionState state, ReverseMapping mapping, Map<String, ColumnDefinition> definitions) {
  static final String BATCH_TABLE = "pg_temp.lockstep_batch";

  /** Statistics of a log and of a temporary table are always outdated. */
  static final String USE_INDEX_SCANS =
      ReplayStatements.USE_INDEX_LOOKUPS + " SET LOCAL enable_bitmapscan = off;";

  private static final String CREATE_PENDING_TABLE =
      """
      CREATE TABLE %1$s AS
        SELECT NULL::text AS partition_name, NULL::"char" AS state, NULL::bigint AS write_mask, %2$s,
          NULL::text AS sql_state, NULL::text AS message, NULL::timestamptz AS attempted_at
        FROM ONLY %3$s live, ONLY %4$s retained WITH NO DATA;
      CREATE UNIQUE INDEX ON %1$s (%5$s, partition_name);
      CREATE INDEX ON %1$s (partition_name, attempted_at NULLS FIRST)
      """;

  private static final String CREATE_TEMPORARY_TABLES =
      """
      CREATE TEMP TABLE IF NOT EXISTS lockstep_batch ON COMMIT DELETE ROWS AS
        SELECT 0::bigint AS position, state AS kind, write_mask, 0::bigint AS key_number, state%2$s%3$s
        FROM %1$s WITH NO DATA;
      CREATE TEMP TABLE IF NOT EXISTS lockstep_origins ON COMMIT DELETE ROWS AS
        SELECT 0::bigint AS key_number, write_mask%4$s FROM %1$s WITH NO DATA;
      """;

  /** The two entries of a key update have the same position. */
  private static final String QUERY_BATCH =
      """
      WITH lockstep_entry AS MATERIALIZED (
        SELECT *, dense_rank() OVER keys AS key_number, row_number() OVER keys = rank() OVER keys AS is_first
        FROM (SELECT * FROM %1$s WHERE partition_oid = %2$d::oid ORDER BY position FETCH FIRST %3$d ROWS WITH TIES) oldest
        WINDOW keys AS (ORDER BY %4$s))
      SELECT position, kind, write_mask, key_number,
        CASE WHEN NOT is_first THEN NULL
          WHEN EXISTS (SELECT FROM %1$s later WHERE later.kind = 'o' AND %5$s
            AND later.position > (SELECT max(position) FROM lockstep_entry) OFFSET 0) THEN 'd'
          WHEN is_present THEN 'p' ELSE 'a' END::"char" AS state, %4$s%6$s
      FROM lockstep_entry entry LEFT JOIN LATERAL (
        SELECT true AS is_present%7$s FROM %8$s live WHERE entry.is_first AND %9$s OFFSET 0) found ON true
      """;

  private static final String REMOVE_ROWS =
      """
      WITH removed AS (
        DELETE FROM %1$s retained USING pg_temp.lockstep_batch batch WHERE batch.state IS NOT NULL AND %2$s
        RETURNING batch.key_number, 0::bigint AS write_mask%3$s),
      resumed AS (
        DELETE FROM %4$s pending USING pg_temp.lockstep_batch batch
        WHERE batch.state IS NOT NULL AND %5$s AND (pending.partition_name = %6$s) IS TRUE
        RETURNING batch.key_number, pending.write_mask%7$s)
      INSERT INTO pg_temp.lockstep_origins
      SELECT * FROM (
        SELECT %8$s[key_number] AS final_key, write_mask | %9$s[key_number]%7$s
        FROM (TABLE removed UNION ALL TABLE resumed) origin) followed WHERE final_key > 0;
      INSERT INTO pg_temp.lockstep_origins (write_mask, key_number)
      SELECT * FROM unnest(%10$s) WITH ORDINALITY moved(write_mask) WHERE write_mask < 0;
      SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off;
      """;

  private static final String QUERY_ROWS =
      """
      SELECT %s AS partition_name, state, origin.write_mask%s
      FROM pg_temp.lockstep_batch LEFT JOIN pg_temp.lockstep_origins origin USING (key_number) WHERE %s
      """;

  private static final String INSERT_PENDING_ROWS =
      """
      DECLARE
        lockstep_location tid;
        lockstep_lacks_old_values boolean;
      BEGIN
        FOR lockstep_location, lockstep_lacks_old_values IN
          SELECT ctid, %7$s FROM %1$s WHERE partition_name = %2$s AND state = 'p' AND %3$s
          ORDER BY attempted_at NULLS FIRST LIMIT %4$d
        LOOP
          BEGIN
            IF lockstep_lacks_old_values THEN
              RAISE data_exception USING MESSAGE =
                'an UPDATE moved the row from another partition, so its old values are unknown; %8$s';
            END IF;
            %5$s;
            DELETE FROM %1$s WHERE ctid = lockstep_location;
          EXCEPTION WHEN %6$s THEN
            UPDATE %1$s SET sql_state = SQLSTATE, message = left(SQLERRM, 500), attempted_at = clock_timestamp()
            WHERE ctid = lockstep_location;
          END;
        END LOOP;
      END
      """;

  /** Reads the definitions after the swap, when their defaults name the right sequences. */
  static ReverseStatements readStatements(Connection connection, RetentionState state)
      throws SQLException {
    return new ReverseStatements(
        state,
        state.readMapping(connection),
        ColumnDefinition.readColumns(connection, state.layout().getShadowTable()).stream()
            .collect(Collectors.toMap(ColumnDefinition::name, column -> column)));
  }

  /** COALESCE with NULL gives a domain's base type, whose columns can be null. */
  String buildPendingTable(String newTable, String oldTable) {
    String fields =
        listFields(
                "key",
                (column, name) ->
                    "coalesce(live.%s, NULL) AS %s".formatted(column.quoteNewName(), name))
            + listFields(
                "new",
                (column, name) ->
                    "coalesce(live.%s, NULL) AS %s".formatted(column.quoteNewName(), name))
            + listFields(
                "old",
                (column, name) ->
                    "coalesce(retained.%s, NULL) AS %s"
                        .formatted(quoteIdentifier(column.oldName()), name));
    return CREATE_PENDING_TABLE.formatted(
        state.getPendingTable(), fields.substring(1), newTable, oldTable, joinKeyFields());
  }

  String buildTemporaryTables() {
    return CREATE_TEMPORARY_TABLES.formatted(
        state.getPendingTable(), listNames("key"), listNames("new"), listNames("old"));
  }

  /** Returns the query, on the shard of the live partition, for the rows of the batch table. */
  String buildBatchQuery(String name, long liveOid, int maxEntryCount) {
    return QUERY_BATCH.formatted(
        state.getLogTable(),
        liveOid,
        maxEntryCount,
        joinKeyFields(),
        buildKeyMatch(column -> "later." + mapping.getFieldName("key", column), "entry"),
        listNames("new"),
        listFields("new", (column, field) -> "live." + column.quoteNewName() + " AS " + field),
        state.layout().qualifyLive(name),
        buildKeyMatch(column -> "live." + column.quoteNewName(), "entry"));
  }

  /** {@code positions} is an int8multirange. */
  String buildLogDelete(long liveOid, String positions) {
    return "DELETE FROM %1$s WHERE partition_oid = %2$d::oid AND position >= lower(%3$s) AND position < upper(%3$s) AND position <@ %3$s"
        .formatted(state.getLogTable(), liveOid, quoteLiteral(positions) + "::int8multirange");
  }

  /** Returns a script that deletes the rows of the batch's keys, and saves their old values. */
  String buildRemoval(String name, RowHistory history) {
    return REMOVE_ROWS.formatted(
        state.layout().qualifyShadow(name),
        buildKeyMatch(column -> "retained." + quoteIdentifier(column.oldName()), "batch"),
        listFields(
            "old",
            (column, field) -> "retained." + quoteIdentifier(column.oldName()) + " AS " + field),
        state.getPendingTable(),
        buildKeyMatch(column -> "pending." + mapping.getFieldName("key", column), "batch"),
        quoteLiteral(name),
        listNames("old"),
        history.formatFinalKeys(),
        history.formatWriteMasks(),
        history.formatMovedRowMasks());
  }

  /** Returns the statement that inserts the batch's present rows into the retained partition. */
  String buildBatchInsert(String name) {
    return buildInsert(
        name,
        "("
            + buildRowQuery(name, "state = 'p' AND NOT " + buildMissingValuesCondition("origin."))
            + ") batch");
  }

  /** Returns the statement that stores the rows that the batch insert omits, or else all rows. */
  String buildPostponement(String name, boolean includesPresentRows) {
    return "INSERT INTO "
        + state.getPendingTable()
        + " "
        + buildRowQuery(
            name,
            "state = 'd' OR state = 'p' AND "
                + (includesPresentRows ? "true" : buildMissingValuesCondition("origin.")));
  }

  /** Returns a statement that inserts pending rows one by one, and records each rejection. */
  String buildPendingInsert(String name, boolean includesRejectedRows, int maxRowCount) {
    return "DO "
        + quoteLiteral(
            INSERT_PENDING_ROWS.formatted(
                state.getPendingTable(),
                quoteLiteral(name),
                includesRejectedRows ? "true" : "attempted_at IS NULL",
                maxRowCount,
                buildInsert(name, state.getPendingTable() + " WHERE ctid = lockstep_location"),
                SqlFailures.buildRowRejectionCondition(),
                buildMissingValuesCondition(""),
                mapping.hasDroppedColumns()
                    ? "delete it and insert it again"
                    : "assign each of its converted columns"));
  }

  /** Returns a query for the key, the SQLSTATE and the message of the first rejected rows. */
  String buildRejectionQuery(String name) {
    return "SELECT %s || concat_ws(', ', %s) || ')', sql_state, message FROM %s WHERE partition_name = %s AND attempted_at IS NOT NULL LIMIT %d"
        .formatted(
            quoteLiteral("(" + mapping.joinKey(column -> requireNonNull(column.newName())) + ")=("),
            joinKeyFields(),
            state.getPendingTable(),
            quoteLiteral(name),
            InvalidRow.MAX_LISTED_COUNT);
  }

  /** Returns whether a row came from another partition and requires one of its old values. */
  private String buildMissingValuesCondition(String qualifier) {
    long convertedMask = mapping.columns().stream().mapToLong(Column::writeMask).sum();
    return "((%1$swrite_mask < 0 AND (%2$b OR %1$swrite_mask & %3$d <> %3$d)) IS TRUE)"
        .formatted(qualifier, mapping.hasDroppedColumns(), convertedMask);
  }

  private String buildRowQuery(String name, String condition) {
    return QUERY_ROWS.formatted(
        quoteLiteral(name) + "::text",
        listNames("key") + listNames("new") + listNames("old"),
        condition);
  }

  private String buildInsert(String name, String from) {
    return "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s"
        .formatted(
            state.layout().qualifyShadow(name),
            Sql.joinIdentifiers(mapping.columns().stream().map(Column::oldName).toList()),
            mapping.columns().stream().map(this::buildValue).collect(joining(", ")),
            from);
  }

  private String buildValue(Column column) {
    ColumnDefinition definition = requireNonNull(definitions.get(column.oldName()));
    String oldValue = mapping.getFieldName("old", column);
    String newValue = column.buildCast(definition, mapping.getFieldName("new", column));
    return switch (column.effect()) {
      case PRESERVED -> newValue;
      case CONVERTED ->
          "CASE WHEN write_mask & %d = 0 THEN %s ELSE %s END"
              .formatted(column.writeMask(), oldValue, newValue);
      case DROPPED ->
          "CASE WHEN write_mask IS NOT NULL THEN %s ELSE %s END"
              .formatted(
                  oldValue,
                  definition.buildAssignmentCast(
                      Objects.requireNonNullElse(definition.expression(), "NULL")));
    };
  }

  private String buildKeyMatch(Function<Column, String> leftValue, String rightAlias) {
    return mapping.selectColumns(Column::isKey).stream()
        .map(
            column ->
                leftValue.apply(column)
                    + " = "
                    + rightAlias
                    + "."
                    + mapping.getFieldName("key", column))
        .collect(joining(" AND "));
  }

  private String joinKeyFields() {
    return mapping.joinKey(column -> mapping.getFieldName("key", column));
  }

  private String listNames(String prefix) {
    return listFields(prefix, (_, field) -> field);
  }

  /** Formats the key, new or old fields of the work tables, each with a leading comma. */
  private String listFields(String prefix, BiFunction<Column, String, String> formatter) {
    Predicate<Column> filter =
        switch (prefix) {
          case "key" -> Column::isKey;
          case "new" -> column -> column.effect() != Effect.DROPPED;
          default -> column -> column.effect() != Effect.PRESERVED;
        };
    return mapping.selectColumns(filter).stream()
        .map(column -> ", " + formatter.apply(column, mapping.getFieldName(prefix, column)))
        .collect(joining());
  }
}
