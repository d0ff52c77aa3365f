package dev.lockstep.gateway.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.key.RelativeTimeValues;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Replaces {@code now}, {@code today}, {@code tomorrow} and {@code yesterday} in the date and time
 * fields of a COPY by the transaction's values. Each shard would read its own clock. Not
 * thread-safe.
 */
final class RelativeTimeFields {
  /** The common types that contain no time. */
  private static final Pattern OTHER_TYPE =
      Pattern.compile(
          "(smallint|integer|bigint|real|double precision|numeric|boolean|uuid|bytea|jsonb?|text"
              + "|character( varying)?)([(\\[].*)?");

  /** Has a row for a date or time type, also inside domains, arrays and ranges. */
  private static final String TIME_TYPE_QUERY =
      """
      WITH RECURSIVE part (oid) AS (
        SELECT pg_catalog.to_regtype($1)::pg_catalog.oid
        UNION SELECT child FROM part JOIN pg_catalog.pg_type t USING (oid)
          LEFT JOIN pg_catalog.pg_range ON t.oid IN (rngtypid, rngmultitypid),
          pg_catalog.unnest(ARRAY[typbasetype, typelem, rngsubtype]) AS child)
      SELECT oid FROM part WHERE oid IN (1082, 1083, 1114, 1184, 1266)
      """;

  private final Session session;
  private final LineFormat format;
  private final Map<Integer, String> typesByFieldIndex = new LinkedHashMap<>();
  private final Map<String, Boolean> timeFlagsByType = new HashMap<>();
  private final Map<String, String> valuesByKeyword = new HashMap<>();
  private final RowSplitter.RowHandler handler;

  RelativeTimeFields(
      Session session,
      LineFormat format,
      Table table,
      List<String> columnNames,
      RowSplitter.RowHandler handler) {
    this.session = session;
    this.format = format;
    this.handler = handler;
    for (TableSchema.Column column : table.schema().columns()) {
      if (columnNames.contains(column.name()) && !OTHER_TYPE.matcher(column.type()).matches()) {
        typesByFieldIndex.put(columnNames.indexOf(column.name()), column.type());
      }
    }
  }

  /** Passes the row to the handler, with its keywords replaced. */
  void handleRow(byte[] data, int start, int end) {
    if (typesByFieldIndex.isEmpty()
        || !RelativeTime.containsKeyword(new String(data, start, end - start, ISO_8859_1))) {
      handler.handleRow(data, start, end);
      return;
    }
    byte[] row = Arrays.copyOfRange(data, start, end);
    for (Map.Entry<Integer, String> field : typesByFieldIndex.entrySet()) {
      row = format.replaceField(row, field.getKey(), text -> bindKeywords(text, field.getValue()));
    }
    handler.handleRow(row, 0, row.length);
  }

  private String bindKeywords(String text, String type) {
    return RelativeTime.containsKeyword(text)
            && timeFlagsByType.computeIfAbsent(type, this::isTimeType)
        ? RelativeTime.replaceKeywords(
            text, keyword -> valuesByKeyword.computeIfAbsent(keyword, this::evaluateKeyword))
        : text;
  }

  private boolean isTimeType(String type) {
    return !session
        .evaluateQuery(TIME_TYPE_QUERY, List.of(Parameter.ofText(type)), false)
        .isEmpty();
  }

  private String evaluateKeyword(String keyword) {
    return RelativeTimeValues.evaluateKeyword(
        keyword, session.getTransaction().getStartTime(), session);
  }
}
