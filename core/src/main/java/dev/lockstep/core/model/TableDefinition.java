package dev.lockstep.core.model;

import java.util.Map;

/**
 * The properties of a managed table that no change modifies.
 *
 * @param createStatement the CREATE TABLE statement of the first schema version
 * @param settings the session settings under which {@code createStatement} runs
 */
public record TableDefinition(
    String name,
    String createStatement,
    Map<String, String> settings,
    String keyColumn,
    KeyType keyType) {}
