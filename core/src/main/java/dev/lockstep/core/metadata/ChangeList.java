package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;
import java.util.List;
import java.util.Optional;

/** The changes that match a query, newest first. */
public record ChangeList(List<Change> changes) {
  public Optional<Change> findFirst() {
    return changes.stream().findFirst();
  }
}
