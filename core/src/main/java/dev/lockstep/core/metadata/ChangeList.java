package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeGroup;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The changes that match a query, newest first. */
public record ChangeList(List<Change> changes) {
  /** Returns the changes that share a decision, each group in the order of its members. */
  public List<List<Change>> listGroups() {
    return ChangeGroup.groupMembers(changes, Function.identity());
  }

  public Optional<Change> findFirst() {
    return changes.stream().findFirst();
  }
}
