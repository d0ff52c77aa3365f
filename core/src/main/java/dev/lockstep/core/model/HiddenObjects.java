package dev.lockstep.core.model;

import java.util.List;

/**
 * What a retained in-place change drops only logically: its swap hides these objects until the
 * reverse change ends. The names are those before the change.
 */
public record HiddenObjects(List<String> columns, List<String> indexes) {
  public static final HiddenObjects NONE = new HiddenObjects(List.of(), List.of());

  public boolean isEmpty() {
    return columns.isEmpty() && indexes.isEmpty();
  }
}
