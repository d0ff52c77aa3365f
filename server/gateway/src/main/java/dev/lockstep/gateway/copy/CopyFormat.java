package dev.lockstep.gateway.copy;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.gateway.session.SettingValidator;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadWriter;
import java.util.List;

/** The row syntax of a COPY stream, as far as routing and merging need it. Immutable. */
public sealed interface CopyFormat permits BinaryFormat, LineFormat {
  /** Returned for a header or row that extends beyond the available bytes. */
  int INCOMPLETE = -1;

  /** PostgreSQL must have accepted {@code options}. */
  static CopyFormat fromOptions(
      Statement.CopyOptions options, List<String> columnNames, int serverMajorVersion) {
    String encoding = options.values().getOrDefault("encoding", "UTF8");
    if (!SettingValidator.isUtf8(encoding)) {
      throw SqlException.createUnsupported(
          "COPY of a sharded table with ENCODING " + encoding + " is not supported", "Use UTF8.");
    }
    return switch (options.getFormat()) {
      case "binary" -> new BinaryFormat();
      case "csv" -> new CsvFormat(options.values(), columnNames, serverMajorVersion < 18);
      default -> new TextFormat(options.values());
    };
  }

  /** Returns the columns of a COPY that has no column list. */
  static List<String> getDefaultColumnNames(Table table) {
    return table.schema().columns().stream()
        .filter(column -> !column.generated())
        .map(TableSchema.Column::name)
        .toList();
  }

  /** Returns the offset after the header at {@code start}, which is {@code start} without one. */
  int findHeaderEnd(byte[] data, int start, int end);

  /** Returns the offset after the row at {@code start}. */
  int findRowEnd(byte[] data, int start, int end);

  boolean isEndMarker(byte[] data, int start, int end);

  /** Returns whether an end marker follows the fields of this row. */
  default boolean hasTrailingEndMarker(byte[] data, int start, int end) {
    return false;
  }

  /** Returns the line break that ends a row that is not empty, or an empty string. */
  default String findLineEnding(byte[] data, int start, int end) {
    return "";
  }

  /** Returns one field of the row from {@code start} to {@code end}; NULL if it is missing. */
  Parameter decodeField(byte[] data, int start, int end, int columnIndex);

  /** Converts a DataRow to a row of this format. */
  void encodeRow(Message dataRow, PayloadWriter output);
}
