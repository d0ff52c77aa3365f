package dev.lockstep.sql.tree;

import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node of a parse tree. As in PostgreSQL's tree, the parentheses around an expression have no
 * node. Immutable, and compared by identity.
 */
public final class Node {
  static {
    if (NodeKind.values().length > Long.SIZE) {
      throw new AssertionError("containedKinds cannot represent more than 64 kinds");
    }
  }

  private final NodeKind kind;
  private final TokenRange tokens;
  private final List<String> names;
  private final List<Node> children;
  private final long containedKinds;
  private final int height;

  Node(NodeKind kind, TokenRange tokens, List<String> names, List<Node> children) {
    this.kind = kind;
    this.tokens = tokens;
    this.names = List.copyOf(names);
    this.children = List.copyOf(children);
    long kinds = getMask(kind);
    int childHeight = 0;
    for (Node child : this.children) {
      kinds |= child.containedKinds;
      childHeight = Math.max(childHeight, child.height);
    }
    this.containedKinds = kinds;
    this.height = ParseCursor.checkDepth(childHeight + 1);
  }

  @SuppressWarnings("EnumOrdinal") // An EnumSet would be one more object per node.
  private static long getMask(NodeKind kind) {
    return 1L << kind.ordinal();
  }

  public NodeKind getKind() {
    return kind;
  }

  public boolean hasKind(NodeKind expectedKind) {
    return kind == expectedKind;
  }

  public TokenRange getTokens() {
    return tokens;
  }

  public List<String> getNames() {
    return names;
  }

  /** Returns the last name, or an empty string if there is none. */
  public String getName() {
    return names.isEmpty() ? "" : names.getLast();
  }

  public List<Node> getChildren() {
    return children;
  }

  public List<Node> getChildren(NodeKind childKind) {
    List<Node> matches = new ArrayList<>();
    for (Node child : children) {
      if (child.kind == childKind) {
        matches.add(child);
      }
    }
    return matches;
  }

  public Node getChild(int index) {
    return children.get(index);
  }

  public @Nullable Node findChild(NodeKind childKind) {
    for (Node child : children) {
      if (child.kind == childKind) {
        return child;
      }
    }
    return null;
  }

  public boolean hasChild(NodeKind childKind) {
    return findChild(childKind) != null;
  }

  /** Returns the children of the clause {@code clauseKind}; none if the clause is absent. */
  public List<Node> getClauseItems(NodeKind clauseKind) {
    Node clause = findChild(clauseKind);
    return clause == null ? List.of() : clause.children;
  }

  /** Returns, in constant time, whether this node or a descendant has {@code expectedKind}. */
  public boolean containsKind(NodeKind expectedKind) {
    return (containedKinds & getMask(expectedKind)) != 0;
  }

  /** Returns whether this node or a descendant satisfies {@code predicate}. */
  public boolean containsNode(Predicate<Node> predicate) {
    if (predicate.test(this)) {
      return true;
    }
    for (Node child : children) {
      if (child.containsNode(predicate)) {
        return true;
      }
    }
    return false;
  }

  /** Returns this node and its descendants that have one of {@code kinds}, in preorder. */
  public List<Node> findNodes(NodeKind... kinds) {
    long mask = 0;
    for (NodeKind expectedKind : kinds) {
      mask |= getMask(expectedKind);
    }
    List<Node> matches = new ArrayList<>();
    collectNodes(mask, matches);
    return matches;
  }

  private void collectNodes(long mask, List<Node> matches) {
    if ((getMask(kind) & mask) != 0) {
      matches.add(this);
    }
    if ((containedKinds & mask) != 0) {
      for (Node child : children) {
        child.collectNodes(mask, matches);
      }
    }
  }

  /** Returns the nodes from {@code descendant} up to this one; none if it is no descendant. */
  public List<Node> findPathFrom(Node descendant) {
    List<Node> path = new ArrayList<>();
    collectPath(descendant, path);
    return path;
  }

  private void collectPath(Node descendant, List<Node> path) {
    if (this != descendant && containsKind(descendant.kind)) {
      for (int index = 0; index < children.size() && path.isEmpty(); index++) {
        children.get(index).collectPath(descendant, path);
      }
    }
    if (this == descendant || !path.isEmpty()) {
      path.add(this);
    }
  }

  public boolean hasSameTokens(Node other) {
    return kind == other.kind && tokens.hasSameTokens(other.tokens);
  }

  /** Returns the source text. */
  @Override
  public String toString() {
    return tokens.getText();
  }
}
