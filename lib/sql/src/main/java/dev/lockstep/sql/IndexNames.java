package dev.lockstep.sql;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the names that DDL gives to indexes. */
public final class IndexNames {
  private static final Set<String> INDEX_CONSTRAINTS = Set.of("unique", "primary");

  private IndexNames() {}

  /** Returns the index names that {@code statement} gives explicitly. */
  public static Stream<String> listExplicitNames(Statement statement) {
    return switch (statement) {
      case Statement.CreateIndex create -> Stream.ofNullable(create.indexName());
      case Statement.AlterIndex alter when alter.action().matchesWords(0, "rename") ->
          Stream.of(alter.action().get(2).value());
      case Statement.AlterTable alter ->
          alter.actions().stream().flatMap(IndexNames::listConstraintIndexNames);
      case Statement.CreatePartitionedTable create ->
          listElements(create).stream().flatMap(IndexNames::listConstraintIndexNames);
      default -> Stream.empty();
    };
  }

  public static Stream<String> listConstraintIndexNames(TokenRange definition) {
    return IntStream.range(0, definition.size())
        .filter(
            index ->
                definition.get(index).isWord("constraint")
                    && definition.get(index + 2).isAnyWord(INDEX_CONSTRAINTS))
        .mapToObj(index -> definition.get(index + 1).value());
  }

  /**
   * Returns the new names of the constraints that {@code statement} renames, with their indexes.
   */
  public static Stream<String> listRenamedConstraints(Statement statement) {
    return statement instanceof Statement.AlterTable alter
        ? alter.actions().stream()
            .filter(action -> action.matchesWords(0, "rename", "constraint"))
            .map(action -> action.get(4).value())
        : Stream.empty();
  }

  /** Returns the columns and constraints of {@code create}. */
  public static List<TokenRange> listElements(Statement.CreatePartitionedTable create) {
    TokenRange tokens = TokenRange.tokenize(create.sql());
    int listIndex = tokens.findTopLevel(index -> tokens.get(index).isSymbol("("));
    return tokens.getGroupContent(listIndex).splitAtCommas();
  }
}
