package dev.lockstep.sql.key;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.KeyValue;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Applies the modifier of a {@code timestamp(p)} or {@code varchar(n)} key, as an assignment does.
 */
public final class KeyPrecision {
  private static final String TYPE_PREFIX = "timestamp(";
  private static final String VARCHAR_PREFIX = "character varying(";
  private static final int MAX_PRECISION = 6;

  private KeyPrecision() {}

  /**
   * Returns the value that {@code table} stores for {@code key}. Ties round away from 2000-01-01.
   */
  static long roundKey(Table table, long key) {
    boolean isTimestamp =
        table.keyType() == KeyType.TIMESTAMP || table.keyType() == KeyType.TIMESTAMPTZ;
    if (!isTimestamp || key == Long.MIN_VALUE || key == Long.MAX_VALUE) {
      return key;
    }
    long unitMicros = Math.powExact(10L, MAX_PRECISION - getPrecision(table));
    return Long.signum(key) * ((Math.abs(key) + unitMicros / 2) / unitMicros * unitMicros);
  }

  /**
   * Removes the spaces beyond the length of a varchar column, and throws 22001 for other
   * characters.
   */
  static @Nullable KeyValue truncateValue(Table table, PartitionKey key, @Nullable KeyValue value) {
    if (value == null || key.type() != KeyType.TEXT) {
      return value;
    }
    for (TableSchema.Column column : table.schema().columns()) {
      String type = column.type();
      if (type.startsWith(VARCHAR_PREFIX) && column.name().equals(key.column())) {
        String text = value.text();
        int maxLength = Integer.parseInt(type, VARCHAR_PREFIX.length(), type.indexOf(')'), 10);
        if (text.codePointCount(0, text.length()) > maxLength) {
          int end = text.offsetByCodePoints(0, maxLength);
          if (text.chars().skip(end).anyMatch(character -> character != ' ')) {
            throw new SqlException(
                SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type, null);
          }
          return PartitionHash.hashText(text.substring(0, end));
        }
      }
    }
    return value;
  }

  private static int getPrecision(Table table) {
    for (TableSchema.Column column : table.schema().columns()) {
      if (column.type().startsWith(TYPE_PREFIX) && column.name().equals(table.keyColumn())) {
        return column.type().charAt(TYPE_PREFIX.length()) - '0';
      }
    }
    return MAX_PRECISION;
  }
}
