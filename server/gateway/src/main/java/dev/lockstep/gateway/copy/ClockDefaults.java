package dev.lockstep.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.tree.Parser;
import dev.lockstep.wire.PayloadWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The values of the date and time columns that a COPY omits and whose defaults read the clock. Each
 * shard would read its own clock, so the gateway prepends these columns to the rows. Immutable.
 *
 * @param valuesByColumn in the COPY's format: text without escapes, or binary with its length
 */
record ClockDefaults(Map<String, byte[]> valuesByColumn) {
  static final ClockDefaults NONE = new ClockDefaults(Map.of());
  private static final Pattern TIME_TYPE =
      Pattern.compile("date|time(stamp)?(\\(\\d\\))? with(out)? time zone");

  /** JSON has the ISO 8601 form under any DateStyle. */
  private static final String TEXT_QUERY = "SELECT pg_catalog.to_json(%s) #>> '{}'";

  /** The header of a one-dimensional array has 20 bytes. */
  private static final String BINARY_QUERY =
      "SELECT pg_catalog.encode(pg_catalog.substr(pg_catalog.array_send(ARRAY[%s]), 21), 'hex')";

  static ClockDefaults evaluateDefaults(
      Session session, ManagedRelation relation, Statement.CopyFrom copy) {
    if (copy.columns().isEmpty()) {
      return NONE;
    }
    Instant startTime = session.getTransaction().getStartTime();
    ClockFunctions clock =
        new ClockFunctions(
            formatConstant(startTime),
            formatConstant(
                session.getTransaction().isSingleStatement() ? startTime : Instant.now()));
    boolean isBinary = copy.options().getFormat().equals("binary");
    Map<String, byte[]> values = new LinkedHashMap<>();
    relation
        .renderClockDefaults(clock)
        .forEach(
            (column, expression) -> {
              String type = requireNonNull(relation.findColumn(column)).type();
              if (!copy.columns().contains(column)
                  && !"match".equalsIgnoreCase(copy.options().values().get("header"))
                  && TIME_TYPE.matcher(type).matches()
                  && Calls.isRepeatable(Parser.parseExpression(expression))) {
                String query =
                    (isBinary ? BINARY_QUERY : TEXT_QUERY)
                        .formatted("(" + expression + ")::" + type);
                List<Parameter> parameters =
                    List.of(
                        Parameter.ofText(relation.getQualifiedName()), Parameter.ofText(column));
                String text =
                    session.evaluateQuery(addPrivilegeCheck(query), parameters, false).getFirst();
                if (text != null) {
                  values.put(
                      column, isBinary ? HexFormat.of().parseHex(text) : text.getBytes(UTF_8));
                }
              }
            });
    return new ClockDefaults(values);
  }

  /** A column in the list of a COPY needs the INSERT privilege, which an omitted one does not. */
  private static String addPrivilegeCheck(String query) {
    return """
    SELECT CASE WHEN pg_catalog.has_column_privilege(
      pg_catalog.to_regclass($1), $2::pg_catalog.text, 'INSERT') THEN (%s) END
    """
        .formatted(query);
  }

  private static String formatConstant(Instant time) {
    return "'" + time.truncatedTo(ChronoUnit.MICROS) + "'";
  }

  /** Returns the text of {@code copy} with the columns at the start of its list. */
  String addColumns(Statement.CopyFrom copy) {
    if (valuesByColumn.isEmpty()) {
      return copy.sql();
    }
    int offset =
        Lexer.tokenize(copy.sql()).stream()
            .filter(token -> token.isSymbol("("))
            .findFirst()
            .orElseThrow()
            .end();
    return new StringBuilder(copy.sql())
        .insert(offset, Sql.joinIdentifiers(List.copyOf(valuesByColumn.keySet())) + ", ")
        .toString();
  }

  /** Returns a handler that writes each row with the values to the byte stream {@code output}. */
  RowSplitter.RowHandler prependValues(CopyFormat format, RowSplitter.RowHandler output) {
    if (valuesByColumn.isEmpty()) {
      return output;
    }
    PayloadWriter fields = new PayloadWriter(64);
    if (format instanceof LineFormat lines) {
      for (byte[] value : valuesByColumn.values()) {
        lines.escapeField(value, 0, fields);
        fields.writeByte(lines.delimiter);
      }
      byte[] prefix = fields.toByteArray();
      return (data, start, end) -> {
        output.handleRow(prefix, 0, prefix.length);
        output.handleRow(data, start, end);
      };
    }
    fields.writeShort(0);
    valuesByColumn.values().forEach(fields::writeBytes);
    byte[] prefix = fields.toByteArray();
    return (data, start, end) -> {
      // PostgreSQL rejects or ignores an incomplete field count.
      if (end - start < Short.BYTES) {
        output.handleRow(data, start, end);
        return;
      }
      int fieldCount = ByteBuffer.wrap(data).getShort(start) + valuesByColumn.size();
      ByteBuffer.wrap(prefix).putShort((short) fieldCount);
      output.handleRow(prefix, 0, prefix.length);
      output.handleRow(data, start + Short.BYTES, end);
    };
  }
}
