package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyType;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names and OIDs of the partition key types. */
public final class KeyTypes {
  public static final int TIMESTAMPTZ_OID = 1184;

  private KeyTypes() {}

  /** Returns the type's name in {@code pg_type}. */
  public static String getTypeName(KeyType type) {
    return switch (type) {
      case SMALLINT -> "int2";
      case INTEGER -> "int4";
      case BIGINT -> "int8";
      case DATE -> "date";
      case TIMESTAMP -> "timestamp";
      case TIMESTAMPTZ -> "timestamptz";
    };
  }

  public static boolean isInteger(KeyType type) {
    return type == KeyType.SMALLINT || type == KeyType.INTEGER || type == KeyType.BIGINT;
  }

  static @Nullable KeyType findByOid(int typeOid) {
    return switch (typeOid) {
      case 21 -> KeyType.SMALLINT;
      case 23 -> KeyType.INTEGER;
      case 20 -> KeyType.BIGINT;
      case 1082 -> KeyType.DATE;
      case 1114 -> KeyType.TIMESTAMP;
      case TIMESTAMPTZ_OID -> KeyType.TIMESTAMPTZ;
      default -> null;
    };
  }

  static @Nullable KeyType findByName(String name) {
    return switch (name) {
      case "int2" -> KeyType.SMALLINT;
      case "int4" -> KeyType.INTEGER;
      case "int8" -> KeyType.BIGINT;
      case "date" -> KeyType.DATE;
      case "timestamp" -> KeyType.TIMESTAMP;
      case "timestamptz" -> KeyType.TIMESTAMPTZ;
      default -> null;
    };
  }
}
