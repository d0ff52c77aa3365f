package dev.lockstep.sql;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.PartitionMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the PARTITION BY and FOR VALUES clauses of CREATE TABLE. */
final class PartitionClauses {
  private PartitionClauses() {}

  /** Reads the text that follows PARTITION BY. */
  static Statement.KeyClause readKey(TokenCursor cursor) {
    String method = cursor.readIdentifier();
    TokenRange key = cursor.readGroup();
    if (!List.of("range", "hash", "list").contains(method)
        || key.size() != 1
        || !key.get(0).isIdentifier()) {
      throw SqlException.createUnsupported(
          "PARTITION BY %s (%s) is not supported".formatted(method, key.getText()),
          "Use PARTITION BY RANGE, HASH or LIST on one column.");
    }
    return new Statement.KeyClause(
        PartitionMethod.valueOf(method.toUpperCase(Locale.ROOT)), key.get(0).value());
  }

  static BoundClause readBound(TokenCursor cursor) {
    cursor.expectWords("for", "values");
    if (cursor.acceptWords("in")) {
      return new BoundClause.Values(readItems(cursor).stream().map(TokenRange::getText).toList());
    } else if (cursor.acceptWords("with")) {
      return new BoundClause.Hash(readHashBound(cursor));
    }
    cursor.expectWords("from");
    String lowerBound = readRangeBound(cursor, "minvalue");
    cursor.expectWords("to");
    return new BoundClause.Range(lowerBound, readRangeBound(cursor, "maxvalue"));
  }

  private static List<TokenRange> readItems(TokenCursor cursor) {
    TokenRange group = cursor.readGroup();
    List<TokenRange> items = group.splitAtCommas();
    if (group.isEmpty() || items.stream().anyMatch(TokenRange::isEmpty)) {
      throw group.createSyntaxError(group.size());
    }
    return items;
  }

  private static DiscreteBound.Hash readHashBound(TokenCursor cursor) {
    Map<String, Integer> options = new HashMap<>();
    for (TokenRange item : readItems(cursor)) {
      String name = item.get(0).value();
      if (!item.get(0).isIdentifier() || !List.of("modulus", "remainder").contains(name)) {
        throw item.createSyntaxError(0);
      } else if (item.size() != 2
          || item.get(1).kind() != Token.Kind.NUMBER
          || !item.get(1).value().matches("[0-9]{1,9}")) {
        throw item.createSyntaxError(1);
      } else if (options.put(name, Integer.valueOf(item.get(1).value())) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT, "the hash bound has more than one " + name, null);
      }
    }
    Integer modulus = options.get("modulus");
    Integer remainder = options.get("remainder");
    if (modulus == null || remainder == null) {
      throw SqlException.createSyntaxError("a hash bound requires MODULUS and REMAINDER");
    } else if (remainder >= modulus) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "remainder %d must be less than modulus %d".formatted(remainder, modulus),
          null);
    }
    return new DiscreteBound.Hash(modulus, remainder);
  }

  private static @Nullable String readRangeBound(TokenCursor cursor, String unboundedKeyword) {
    TokenRange bound = cursor.readGroup();
    if (bound.isEmpty()) {
      throw bound.createSyntaxError(0);
    } else if (bound.splitAtCommas().size() > 1) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "partition bound (" + bound.getText() + ") must have exactly one value",
          null);
    } else if (bound.size() == 1 && bound.get(0).isWord(unboundedKeyword)) {
      return null;
    } else if (bound.get(0).isWord("minvalue") || bound.get(0).isWord("maxvalue")) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "partition bound (" + bound.getText() + ") specifies an empty range",
          null);
    }
    return bound.getText();
  }
}
