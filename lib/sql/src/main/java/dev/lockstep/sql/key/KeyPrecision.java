package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;

/** Applies the precision of a {@code timestamp(p)} partition key, as an assignment does. */
public final class KeyPrecision {
  private static final String TYPE_PREFIX = "timestamp(";
  private static final int MAX_PRECISION = 6;

  private KeyPrecision() {}

  /**
   * Returns the value that {@code table} stores for {@code key}. Ties round away from 2000-01-01.
   */
  public static long roundKey(Table table, long key) {
    boolean isTimestamp =
        table.keyType() == KeyType.TIMESTAMP || table.keyType() == KeyType.TIMESTAMPTZ;
    if (!isTimestamp || key == Long.MIN_VALUE || key == Long.MAX_VALUE) {
      return key;
    }
    long unitMicros = Math.powExact(10L, MAX_PRECISION - getPrecision(table));
    return Long.signum(key) * ((Math.abs(key) + unitMicros / 2) / unitMicros * unitMicros);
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
