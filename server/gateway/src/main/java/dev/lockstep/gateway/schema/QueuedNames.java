package dev.lockstep.gateway.schema;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.IndexNames;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Relates the names that queued DDL defines to those of the relations on shard 0. */
record QueuedNames(Session session) {

  /** Queued DDL does not see that its transaction has freed or taken {@code name} on shard 0. */
  void checkNameUnmodified(String name) {
    if (listHomeWriters().anyMatch(shard -> hasRelation(shard, name) != isCommittedName(name))) {
      throw SqlException.createUnsupported(
          "a sharded relation cannot have the name \"%s\" of a relation that its transaction has created, renamed or dropped"
              .formatted(name),
          "DDL on sharded tables takes effect at COMMIT. Use separate transactions.");
    }
  }

  /** Must follow the last statement that runs before the queued ones. */
  void checkIndexNamesUnmodified() {
    session.getTransaction().getSchemaStatements().stream()
        .flatMap(IndexNames::listExplicitNames)
        .distinct()
        .forEach(this::checkNameUnmodified);
  }

  /** Returns whether {@code name} can denote only an index that queued DDL creates or renames. */
  boolean mayDefineIndex(String name) {
    return session.getTransaction().getSchemaStatements().stream()
            .anyMatch(
                queued ->
                    IndexNames.listExplicitNames(queued).anyMatch(name::equals)
                        || mayDefineIndexName(queued, name))
        && isUnusedName(name);
  }

  /** Returns whether schema public of shard 0 lacks {@code name}, in the transaction's view. */
  boolean isUnusedName(String name) {
    return listHomeWriters()
        .findFirst()
        .map(shard -> !hasRelation(shard, name))
        .orElseGet(() -> !isCommittedName(name));
  }

  private Stream<ShardSession> listHomeWriters() {
    return session.getTransaction().getParticipants().getWrittenSessions().stream()
        .filter(shard -> shard.getShardId() == Session.HOME_SHARD_ID);
  }

  /** Unlike to_regclass, this needs no USAGE on the schema. */
  private static boolean hasRelation(ShardSession shard, String name) {
    String query =
        """
        SELECT FROM pg_catalog.pg_class WHERE relname = %s AND relnamespace = pg_catalog.to_regnamespace('public')
        """
            .formatted(Sql.quoteLiteral(name));
    return !shard.executeSql(query).awaitCompletion().equals("SELECT 0");
  }

  private boolean isCommittedName(String name) {
    return !new CatalogEditor(session).findUnshardedNames(List.of(name)).isEmpty();
  }

  /** Only the change's plan shows a generated name, and whether a constraint has an index. */
  private static boolean mayDefineIndexName(Statement statement, String name) {
    return switch (statement) {
      case Statement.CreateIndex create ->
          create.indexName() == null && isGeneratedName(name, create.table());
      case Statement.AlterTable alter ->
          alter.actions().stream()
                  .anyMatch(
                      action ->
                          (action.containsKeywords("unique") || action.containsKeywords("primary"))
                              && isGeneratedName(name, alter.table()))
              || IndexNames.listRenamedConstraints(alter).anyMatch(name::equals);
      // A change that names only an absent index fails, so this match must be exact.
      case Statement.CreatePartitionedTable create ->
          IndexNames.listElements(create).stream()
              .filter(element -> IndexNames.listConstraintIndexNames(element).findAny().isEmpty())
              .flatMap(QueuedNames::listGeneratedSuffixes)
              .anyMatch(suffix -> name.equals(create.table().name() + "_" + suffix));
      default -> false;
    };
  }

  private static Stream<String> listGeneratedSuffixes(TokenRange element) {
    if (element.containsKeywords("primary", "key")) {
      return Stream.of("pkey");
    } else if (!element.containsKeywords("unique")) {
      return Stream.empty();
    } else if (!element.get(0).isWord("unique")) {
      return Stream.of(element.get(0).value() + "_key");
    }
    int listIndex = element.findTopLevel(index -> element.get(index).isSymbol("("));
    return Stream.of(
        element.getGroupContent(listIndex).asList().stream()
            .filter(Token::isIdentifier)
            .map(Token::value)
            .collect(Collectors.joining("_", "", "_key")));
  }

  private static boolean isGeneratedName(String indexName, QualifiedName table) {
    return indexName.matches(Pattern.quote(table.name()) + "(_pkey|_.+_(idx|key))[0-9]*");
  }
}
