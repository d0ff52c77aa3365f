package dev.lockstep.sql.query;

import dev.lockstep.sql.Token;

/** The kind of a query. The name of a constant is its command tag. */
public enum Command {
  SELECT,
  INSERT,
  UPDATE,
  DELETE,
  MERGE;

  /** Returns the command of a query block that starts with {@code first}. */
  public static Command fromToken(Token first) {
    return switch (first.kind() == Token.Kind.WORD ? first.value() : "") {
      case "insert" -> INSERT;
      case "update" -> UPDATE;
      case "delete" -> DELETE;
      case "merge" -> MERGE;
      default -> SELECT;
    };
  }
}
