package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a table at one schema version, as read from PostgreSQL's catalog.
 *
 * @param columns in attribute order, without dropped columns
 * @param hasTriggers whether the parent has a client's trigger; can be outdated for an adopted
 *     table
 */
public record TableSchema(
    List<Column> columns, List<Index> indexes, @OptionalField boolean hasTriggers) {
  public static final TableSchema EMPTY = new TableSchema(List.of(), List.of());

  public TableSchema(List<Column> columns, List<Index> indexes) {
    this(columns, indexes, false);
  }

  /** A column; {@code type} is the output of format_type. */
  public record Column(
      String name,
      String type,
      boolean notNull,
      @Nullable String defaultExpression,
      boolean generated) {}

  /** An index of the parent table; {@code definition} is its CREATE INDEX statement. */
  public record Index(String name, String definition) {}
}
