package dev.lockstep.postgres.definition;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.sql.key.KeyTypes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads how a table is partitioned. Each {@code table} is a quoted, qualified name. */
public final class PartitionKeys {
  private static final Map<String, PartitionMethod> METHODS =
      Map.of("r", PartitionMethod.RANGE, "h", PartitionMethod.HASH, "l", PartitionMethod.LIST);

  private static final Set<KeyType> DISCRETE_TYPES =
      Set.of(KeyType.SMALLINT, KeyType.INTEGER, KeyType.BIGINT, KeyType.TEXT, KeyType.UUID);

  private static final String QUERY_KEY =
      """
      SELECT partstrat, attname, CASE typnamespace WHEN 'pg_catalog'::regnamespace THEN typname::text
          ELSE typnamespace::regnamespace || '.' || typname END,
        partclass[0] IN (SELECT oid FROM pg_opclass WHERE opcdefault)
          AND NOT EXISTS (SELECT FROM pg_collation WHERE oid IN (partcollation[0], attcollation) AND NOT collisdeterministic)
      FROM pg_partitioned_table
        JOIN pg_attribute ON attrelid = partrelid AND attnum = partattrs[0]
        JOIN pg_type t ON t.oid = atttypid
      WHERE partrelid = ?::regclass AND partnatts = 1
      """;

  private record KeyRow(
      PartitionMethod method, String column, String typeName, boolean comparesBytes) {}

  private PartitionKeys() {}

  /** Throws 0A000 unless the table has a supported partition key and a primary key. */
  public static PartitionKey readKey(Connection connection, String table) throws SQLException {
    KeyRow key =
        Jdbc.queryOptional(
                connection,
                QUERY_KEY,
                row ->
                    new KeyRow(
                        requireNonNull(METHODS.get(row.getString(1))),
                        row.getString(2),
                        row.getString(3),
                        row.getBoolean(4)),
                table)
            .orElseThrow(
                () -> SqlFailures.createRefusal(table + " is not partitioned on one column"));
    Optional<String> nameWithoutKey =
        Jdbc.queryOptional(
            connection,
            "SELECT relname FROM pg_class c WHERE oid = ?::regclass AND NOT EXISTS (SELECT FROM"
                + " pg_index WHERE indrelid = c.oid AND indisprimary)",
            row -> row.getString(1),
            table);
    if (nameWithoutKey.isPresent()) {
      throw SqlFailures.createRefusal(
          "partitioned table \"" + nameWithoutKey.get() + "\" requires a primary key");
    }
    KeyType type = KeyTypes.findByName(key.typeName());
    boolean isRange = key.method() == PartitionMethod.RANGE;
    if (type == null || (isRange ? KeyTypes.isString(type) : !DISCRETE_TYPES.contains(type))) {
      throw SqlFailures.createRefusal(
          "the partition key has type %s; expected %s"
              .formatted(
                  key.typeName(),
                  isRange ? "a date, timestamp or integer" : "an integer, text, varchar or uuid"));
    } else if (!isRange && !key.comparesBytes()) {
      throw SqlFailures.createRefusal(
          "partition key \"%s\" requires a deterministic collation and the default operator class"
              .formatted(key.column()));
    }
    return new PartitionKey(key.method(), key.column(), type);
  }

  /** Creates the only partition of {@code table}, which accepts every row. */
  public static void createUnboundedPartition(Connection connection, String table, String partition)
      throws SQLException {
    boolean isHash =
        Jdbc.queryOne(
            connection,
            "SELECT partstrat = 'h' FROM pg_partitioned_table WHERE partrelid = ?::regclass",
            row -> row.getBoolean(1),
            table);
    Jdbc.execute(
        connection,
        "CREATE TABLE %s PARTITION OF %s %s"
            .formatted(
                partition, table, isHash ? "FOR VALUES WITH (MODULUS 1, REMAINDER 0)" : "DEFAULT"));
  }
}
