package dev.lockstep.sql;

import dev.lockstep.core.model.Table;
import org.jspecify.annotations.Nullable;

/**
 * A decoded object name as written in a statement.
 *
 * @param schema null if the name is unqualified
 * @param start offset of the first character, qualifier included, in the statement text
 * @param end offset after the last character in the statement text
 */
public record QualifiedName(@Nullable String schema, String name, int start, int end) {
  /** Returns whether the name is unqualified or qualified with {@code public}. */
  public boolean isInPublicSchema() {
    return schema == null || schema.equals("public");
  }

  /** Returns whether the qualifier, if any, denotes the namespace of {@code table}. */
  public boolean isInSchemaOf(Table table) {
    return isInPublicSchema() || table.getNamespace().equals(schema);
  }

  /** Returns {@code sql}, the text this name was read from, with the name replaced. */
  public String replaceIn(String sql, String replacement) {
    return sql.substring(0, start) + replacement + sql.substring(end);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
