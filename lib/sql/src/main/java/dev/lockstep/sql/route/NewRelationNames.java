package dev.lockstep.sql.route;

import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the names that a utility statement gives to relations in schema public. Stateless. */
final class NewRelationNames {
  private static final Set<String> RELATION_KINDS = Set.of("table", "index", "view", "sequence");
  private static final Set<String> MODIFIERS =
      Set.of("or", "replace", "unique", "unlogged", "materialized", "recursive");
  private static final Set<String> INDEXED_CONSTRAINTS = Set.of("primary", "unique", "exclude");

  private NewRelationNames() {}

  /** Returns the explicit names; those that PostgreSQL generates are unknown. */
  static List<String> findNames(TokenRange tokens) {
    int kindIndex = 1;
    while (tokens.get(kindIndex).isAnyWord(MODIFIERS)) {
      kindIndex++;
    }
    boolean creates = tokens.get(0).isWord("create");
    if (!(creates || tokens.get(0).isWord("alter"))
        || !tokens.get(kindIndex).isAnyWord(RELATION_KINDS)) {
      return List.of();
    }
    TokenCursor cursor = new TokenCursor(tokens.sliceFrom(kindIndex + 1));
    cursor.acceptWords("concurrently");
    cursor.acceptWords("if", "not", "exists");
    cursor.acceptWords("if", "exists");
    cursor.acceptWords("only");
    QualifiedName target = cursor.readName();
    boolean namesIndex = cursor.acceptWords("on", "only") || cursor.acceptWords("on");
    if (!(namesIndex ? cursor.readName() : target).isInPublicSchema()) {
      return List.of();
    }
    List<String> names = new ArrayList<>(creates ? List.of(target.name()) : List.of());
    for (int index = kindIndex + 2; index < tokens.size(); index++) {
      if (tokens.matchesWords(index - 2, "rename", "to")
          || (tokens.get(index - 1).isWord("constraint")
              && tokens.get(index + 1).isAnyWord(INDEXED_CONSTRAINTS))) {
        names.add(tokens.get(index).value());
      }
    }
    return names;
  }
}
