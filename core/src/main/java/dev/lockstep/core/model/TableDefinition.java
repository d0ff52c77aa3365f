package dev.lockstep.core.model;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.OptionalField;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a managed table that no change modifies.
 *
 * @param createStatement the CREATE TABLE statement of the first schema version
 * @param settings the session settings under which {@code createStatement} runs
 * @param adoptedNamespace the schema of a table on external servers, which has no {@code
 *     createStatement}; otherwise null
 */
public record TableDefinition(
    String name,
    String createStatement,
    Map<String, String> settings,
    String keyColumn,
    KeyType keyType,
    @Nullable String adoptedNamespace,
    @OptionalField @Nullable PartitionMethod method) {
  public TableDefinition {
    method = Objects.requireNonNullElse(method, PartitionMethod.RANGE);
  }

  public TableDefinition(
      String name,
      String createStatement,
      Map<String, String> settings,
      PartitionKey key,
      @Nullable String adoptedNamespace) {
    this(name, createStatement, settings, key.column(), key.type(), adoptedNamespace, key.method());
  }

  /** Defines a range-partitioned table that Lockstep creates. */
  public TableDefinition(
      String name,
      String createStatement,
      Map<String, String> settings,
      String keyColumn,
      KeyType keyType) {
    this(name, createStatement, settings, keyColumn, keyType, null, PartitionMethod.RANGE);
  }

  public PartitionKey getKey() {
    return new PartitionKey(requireNonNull(method), keyColumn, keyType);
  }
}
