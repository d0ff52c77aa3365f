package dev.lockstep.sql.mask;

import dev.lockstep.sql.tree.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations that the expressions of one query block can name. Not thread-safe. */
final class BlockScope {
  /** How an item entered the block, which determines the rewrites that are possible for it. */
  enum Role {
    SOURCE,
    TARGET,
    /** {@code excluded}, {@code old} or {@code new}, which {@code *} omits. */
    TARGET_VERSION
  }

  /**
   * A name that qualifies columns.
   *
   * @param name empty for a function or subquery without an alias
   * @param maskedRelation the RELATION node, if it denotes the masked table
   */
  record Item(String name, Role role, @Nullable Node maskedRelation) {
    boolean isMasked() {
      return maskedRelation != null;
    }
  }

  private final @Nullable BlockScope outer;
  private final List<Item> items = new ArrayList<>();
  private boolean mergesColumns;

  BlockScope(@Nullable BlockScope outer) {
    this.outer = outer;
  }

  void addItem(Item item) {
    items.add(item);
  }

  List<Item> getItems() {
    return List.copyOf(items);
  }

  /** Records a join with USING or NATURAL. */
  void markMergedColumns() {
    mergesColumns = true;
  }

  /** Returns whether {@code *} equals the list of {@code name.*} for each item. */
  boolean canExpandWildcard() {
    return !mergesColumns && items.stream().noneMatch(item -> item.name().isEmpty());
  }

  /** Finds the innermost item called {@code name}, if that is the masked table. */
  Optional<Item> findMaskedItem(String name) {
    return streamVisibleItems()
        .filter(item -> item.name().equals(name))
        .findFirst()
        .filter(Item::isMasked);
  }

  /** Returns whether a relation with unknown columns is visible. */
  boolean hasOtherRelations() {
    return !streamVisibleItems().allMatch(Item::isMasked);
  }

  private Stream<Item> streamVisibleItems() {
    return outer == null
        ? items.stream()
        : Stream.concat(items.stream(), outer.streamVisibleItems());
  }
}
