package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * A row that the new schema rejects.
 *
 * @param key the primary key, as {@code (day, id)=(1, 7)}; null if no scan has found the row
 */
public record InvalidRow(String partition, @Nullable String key, String sqlState, String message) {
  /** The largest number of rows that a data check or a status lists. */
  public static final int MAX_LISTED_COUNT = 100;

  public String formatText() {
    return "partition %s: %s%s (SQLSTATE %s)"
        .formatted(partition, key == null ? "" : "row " + key + ": ", message, sqlState);
  }
}
