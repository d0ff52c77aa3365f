package dev.lockstep.gateway.execution;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a routine that looks a sharded relation up in the catalog of one shard. An adopted table
 * has its own name in the catalog of each server.
 */
record RoutineCatalogCheck(Catalog catalog) {
  private static final Set<String> TABLE_COLUMNS = Set.of("table_name", "tablename");

  /** {@code texts} are the arguments of a routine that reads such a catalog. */
  void checkArguments(Set<String> texts) {
    checkNames(texts, true);
  }

  /** Examines the constants that the statements of {@code code} look up. */
  void checkCode(TokenRange code) {
    int startIndex = 0;
    for (int index = 0; index <= code.size(); index++) {
      if (index == code.size() || code.get(index).isSymbol(";")) {
        checkStatement(code.slice(startIndex, index));
        startIndex = index + 1;
      }
    }
  }

  private void checkStatement(TokenRange statement) {
    if (!statement.containsIndex(
        index -> statement.get(index).isAnyWord(RoutineEffects.PARTIAL_CATALOGS))) {
      return;
    }
    // Without a condition on the schema, a view has the rows of a parent in its internal schema.
    boolean selectsSchema =
        statement.asList().stream()
            .anyMatch(
                token ->
                    token.isWord("current_schema")
                        || (token.kind() == Token.Kind.STRING && token.value().equals("public")));
    for (int index = 2; index < statement.size(); index++) {
      Token name = statement.get(index);
      if (name.kind() != Token.Kind.STRING || statement.get(index + 1).isSymbol("||")) {
        continue;
      }
      if (statement.get(index - 2).isWord("to_regclass")) {
        checkNames(Set.of(name.value()), true);
      } else if (statement.get(index - 2).isAnyWord(TABLE_COLUMNS)
          && statement.get(index - 1).isSymbol("=")) {
        checkNames(Set.of(name.value()), selectsSchema);
      }
    }
  }

  private void checkNames(Set<String> names, boolean includesParents) {
    for (Table table : catalog.tables()) {
      if (!table.isAdopted()
          && Stream.concat(
                  includesParents ? Stream.of(table.name()) : Stream.empty(),
                  table.partitions().stream().map(Partition::name))
              .anyMatch(name -> names.contains(name) || names.contains("public." + name))) {
        throw SqlException.createUnsupported(
            "a routine of this statement reads the catalog of one shard, which does not describe sharded table \"%s\""
                .formatted(table.name()),
            "Send the routine's catalog query as a statement.");
      }
    }
  }
}
