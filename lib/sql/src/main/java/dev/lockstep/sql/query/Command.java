package dev.lockstep.sql.query;

import dev.lockstep.sql.tree.Node;

/** The kind of a query. The name of a constant is its command tag. */
public enum Command {
  SELECT,
  INSERT,
  UPDATE,
  DELETE,
  MERGE;

  static Command fromStatement(Node statement) {
    return switch (statement.getKind()) {
      case INSERT -> INSERT;
      case UPDATE -> UPDATE;
      case DELETE -> DELETE;
      case MERGE -> MERGE;
      default -> SELECT;
    };
  }
}
