package dev.lockstep.sql.catalog;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The columns of system tables that a query uses and that only a partition's own shard knows. All
 * other columns of a remote row come from the metadata, or PostgreSQL keeps them equal to the
 * parent's.
 *
 * @param adopted whether direct clients can alter single partitions
 */
record StoredColumns(ParsedQuery query, boolean adopted) {
  private static final Map<String, Set<String>> COLUMNS_BY_TABLE =
      Map.of(
          "pg_class",
          Words.parseSet(
              """
              relowner relam relfilenode reltablespace relpages reltuples relallvisible reltoastrelid
              relhasindex relpersistence relnatts relchecks relhasrules relhastriggers relrowsecurity
              relforcerowsecurity relreplident relfrozenxid relminmxid relacl reloptions
              """),
          "pg_index",
          Words.parseSet(
              """
              indisclustered indisvalid indcheckxmin indisready indislive indisreplident indkey indnatts
              indnkeyatts indisunique indnullsnotdistinct indisprimary indisexclusion indimmediate indoption
              """),
          "pg_attribute",
          Words.parseSet(
              """
              attnum attstattarget attndims attstorage attcompression attnotnull atthasdef atthasmissing
              attidentity attislocal attinhcount attacl attoptions
              """));

  /** Lockstep creates every partition as a permanent heap with the owner of its parent. */
  private static final Set<String> FIXED_COLUMNS = Words.parseSet("relowner relam relpersistence");

  private static final Set<String> WORDS_BEFORE_STAR = Words.parseSet("select distinct all");

  /** Returns the stored columns of {@code table} that the query can read, sorted. */
  List<String> getColumns(String table) {
    return COLUMNS_BY_TABLE.getOrDefault(table, Set.of()).stream()
        .filter(
            column -> (adopted || !FIXED_COLUMNS.contains(column)) && readsColumn(table, column))
        .sorted()
        .toList();
  }

  boolean isEmpty() {
    return COLUMNS_BY_TABLE.keySet().stream().allMatch(table -> getColumns(table).isEmpty());
  }

  boolean readsColumn(String table, String column) {
    return readsWholeRow(table)
        || (streamReferences(table).findAny().isPresent()
            && query.tokens().asList().stream()
                .anyMatch(token -> token.isIdentifier() && token.value().equals(column)));
  }

  boolean readsWholeRow(String table) {
    return streamReferences(table)
        .anyMatch(
            reference ->
                reference.columnsRenamed()
                    || query.tokens().containsIndex(index -> isWholeRow(reference, index)));
  }

  private Stream<RelationReference> streamReferences(String table) {
    return query.relations().stream().filter(reference -> reference.name().name().equals(table));
  }

  /** Returns whether the token at {@code index} selects all columns of {@code reference}. */
  private boolean isWholeRow(RelationReference reference, int index) {
    TokenRange tokens = query.tokens();
    Token token = tokens.get(index);
    Token previous = tokens.get(index - 1);
    if (token.isSymbol("*")) {
      return previous.isSymbol(".")
          ? tokens.get(index - 2).value().equals(reference.getExposedName())
          : reference.block().tokens().containsToken(token)
              && (previous.isAnyWord(WORDS_BEFORE_STAR)
                  || previous.isSymbol(",")
                  || previous.isSymbol(")"));
    } else if (reference.tokens().containsToken(token)) {
      return previous.isWord("table");
    }
    return token.isIdentifier()
        && token.value().equals(reference.getExposedName())
        && !tokens.get(index + 1).isSymbol(".")
        && !previous.isWord("as")
        && !reference.tokens().containsToken(previous);
  }
}
