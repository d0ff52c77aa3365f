package dev.lockstep.core.model;

import java.util.Map;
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
    @Nullable String adoptedNamespace) {
  /** Defines a table that Lockstep creates. */
  public TableDefinition(
      String name,
      String createStatement,
      Map<String, String> settings,
      String keyColumn,
      KeyType keyType) {
    this(name, createStatement, settings, keyColumn, keyType, null);
  }
}
