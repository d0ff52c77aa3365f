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
      case TEXT -> "text";
      case UUID -> "uuid";
    };
  }

  public static boolean isInteger(KeyType type) {
    return type == KeyType.SMALLINT || type == KeyType.INTEGER || type == KeyType.BIGINT;
  }

  /** Returns whether the values of {@code type} are represented by their text instead of a long. */
  public static boolean isString(KeyType type) {
    return type == KeyType.TEXT || type == KeyType.UUID;
  }

  static @Nullable KeyType findByOid(int typeOid) {
    return switch (typeOid) {
      case 21 -> KeyType.SMALLINT;
      case 23 -> KeyType.INTEGER;
      case 20 -> KeyType.BIGINT;
      case 1082 -> KeyType.DATE;
      case 1114 -> KeyType.TIMESTAMP;
      case TIMESTAMPTZ_OID -> KeyType.TIMESTAMPTZ;
      case 25, 1043 -> KeyType.TEXT;
      case 2950 -> KeyType.UUID;
      default -> null;
    };
  }

  /** Returns the key type that has {@code name} in {@code pg_type}, or null. */
  public static @Nullable KeyType findByName(String name) {
    return switch (name) {
      case "int2" -> KeyType.SMALLINT;
      case "int4" -> KeyType.INTEGER;
      case "int8" -> KeyType.BIGINT;
      case "date" -> KeyType.DATE;
      case "timestamp" -> KeyType.TIMESTAMP;
      case "timestamptz" -> KeyType.TIMESTAMPTZ;
      case "text", "varchar" -> KeyType.TEXT;
      case "uuid" -> KeyType.UUID;
      default -> null;
    };
  }
}
