package dev.lockstep.gateway.schema;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.AtomicCommit;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.gateway.session.Transaction.DeferrableDdl;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.SharedObjectStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.route.Router;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Selects the transaction for {@link SharedObjectDdl}. That is the client's, unless queued DDL on a
 * sharded table names the new object: agents see only committed objects.
 */
public record SharedObjectExecutor(Session session) {
  private static final String QUERY_ROUTINES =
      "SELECT proname FROM pg_catalog.pg_proc WHERE pronamespace = 'public'::regnamespace AND"
          + " proname IN ";
  private static final String QUERY_DOMAINS_WITH_CALLS =
      "SELECT typname FROM pg_catalog.pg_type WHERE typdefault LIKE '%(%' AND typname IN ";

  /** Returns the command tag, or empty if the statement concerns no shared object. */
  public Optional<String> executeIfShared(Statement.Utility utility) {
    return session.getServices().shards().hasExternalShards()
        ? Optional.empty()
        : SharedObjectStatement.parseStatement(utility.tokens())
            .map(
                parsed ->
                    session.runWithRetry(router -> executeOrEnqueue(utility, parsed, router)));
  }

  private String executeOrEnqueue(
      Statement.Utility utility, SharedObjectStatement parsed, Router router) {
    router.checkUnmanaged(utility);
    Transaction transaction = session.getTransaction();
    if (transaction.getSchemaStatements().stream().anyMatch(SharedObjectExecutor::isShared)) {
      checkNoQueuedCaller(utility.tokens());
      transaction.addSchemaStatement(utility);
      return parsed.commandTag() == null ? getCommandTag(utility.tokens()) : parsed.commandTag();
    }
    transaction.setReplacesRoutine(
        transaction.replacesRoutine() || replacesRoutine(utility.tokens()));
    Participants participants = transaction.getParticipants();
    List<Integer> joiningIds =
        getShardIds().stream().filter(shardId -> !participants.hasJoined(shardId)).toList();
    participants.joinForWrites(getShardIds());
    List<ShardSession> shards = getShardIds().stream().map(participants::getWriteSession).toList();
    getShardIds().forEach(participants::markWritten);
    DeferrableDdl deferrable = transaction.removeDeferrableDdl();
    if (deferrable == null) {
      deferrable = new DeferrableDdl(new ArrayList<>(), joiningIds);
      shards.forEach(shard -> shard.executeSql("SAVEPOINT lockstep_deferrable_ddl"));
    }
    String commandTag = createDdl(shards).executeStatement(parsed);
    deferrable.statements().add(utility);
    transaction.setDeferrableDdl(deferrable);
    return commandTag;
  }

  /** Queued DDL on shared objects runs before all other queued statements. */
  private void checkNoQueuedCaller(TokenRange ddl) {
    if (!isRoutineReplacement(ddl)) {
      return;
    }
    List<TokenRange> newFunctions = new ArrayList<>();
    List<Statement> alterations = new ArrayList<>();
    for (Statement queued : session.getTransaction().getSchemaStatements()) {
      if (queued instanceof Statement.AlterTable) {
        alterations.add(queued);
      } else if (queued instanceof Statement.Utility utility
          && utility.tokens().slice(0, 4).containsKeywords("function")) {
        newFunctions.add(utility.tokens());
      }
    }
    boolean hasCaller =
        alterations.stream()
            .anyMatch(
                alter ->
                    newFunctions.stream()
                            .anyMatch(
                                function ->
                                    mayDefineName(function, TokenRange.tokenize(alter.sql())))
                        || callsRoutine(alter));
    if (hasCaller
        && (replacesRoutine(ddl)
            || newFunctions.stream().anyMatch(function -> mayDefineName(ddl, function)))) {
      throw SqlException.createUnsupported(
          "a function cannot be replaced or dropped after DDL on a sharded table that may call it",
          "Use a later transaction.");
    }
  }

  private static boolean isRoutineReplacement(TokenRange ddl) {
    return ddl.matchesWords(0, "create", "or", "replace", "function")
        || (ddl.get(0).isAnyWord(Set.of("alter", "drop"))
            && ddl.get(1).isAnyWord(Set.of("function", "routine")));
  }

  /** Returns whether {@code ddl}, which has not run yet, modifies a committed function. */
  private boolean replacesRoutine(TokenRange ddl) {
    if (!isRoutineReplacement(ddl)) {
      return false;
    }
    List<String> names =
        ddl.matchesWords(0, "drop")
            ? listIdentifiers(ddl, _ -> true)
            : List.of(
                new TokenCursor(ddl.sliceFrom(ddl.matchesWords(0, "create") ? 4 : 2))
                    .readName()
                    .name());
    return existsInCatalog(QUERY_ROUTINES, names);
  }

  /** Returns whether {@code statement} can run a user's function, and so any other, on rows. */
  private boolean callsRoutine(Statement statement) {
    if (!(statement instanceof Statement.AlterTable
        || statement instanceof Statement.CreateIndex)) {
      return false;
    }
    TokenRange tokens = TokenRange.tokenize(statement.sql());
    return existsInCatalog(
            QUERY_ROUTINES, listIdentifiers(tokens, index -> tokens.get(index + 1).isSymbol("(")))
        || existsInCatalog(QUERY_DOMAINS_WITH_CALLS, listIdentifiers(tokens, _ -> true));
  }

  private static List<String> listIdentifiers(TokenRange tokens, IntPredicate filter) {
    return IntStream.range(0, tokens.size())
        .filter(index -> tokens.get(index).isIdentifier() && filter.test(index))
        .mapToObj(index -> tokens.get(index).value())
        .toList();
  }

  private boolean existsInCatalog(String query, List<String> names) {
    String list = names.stream().map(Sql::quoteLiteral).collect(Collectors.joining(",", "(", ")"));
    return !names.isEmpty() && !session.evaluateQuery(query + list, List.of(), true).isEmpty();
  }

  /** Must precede every statement that is neither queued nor DDL on a shared object. */
  public void prepareForStatement(Statement statement) {
    Transaction transaction = session.getTransaction();
    if (transaction.hasDeferrableDdl() && !isCatalogRead(statement)) {
      transaction.retainDeferrableDdl();
    }
  }

  /** Migration tools check whether a type exists. Such a query has no effect to roll back. */
  private static boolean isCatalogRead(Statement statement) {
    if (!(statement instanceof Statement.Query query) || !query.tokens().get(0).isWord("select")) {
      return false;
    }
    ParsedQuery parsed = ParsedQuery.parseQuery(query.tokens());
    return parsed.relations().stream()
            .map(RelationReference::name)
            .allMatch(
                name -> name.name().startsWith("pg_") || "information_schema".equals(name.schema()))
        && parsed.tree().findNodes(NodeKind.CALL).stream()
            .noneMatch(
                call -> BuiltInFunctions.getVolatility(call.getName()) == Volatility.VOLATILE);
  }

  private static String getCommandTag(TokenRange tokens) {
    String command = tokens.get(0).value();
    String kind = tokens.get(tokens.matchesWords(1, "or", "replace") ? 3 : 1).value();
    return (command.matches("create|alter|drop") ? command + " " + kind : command)
        .toUpperCase(Locale.ROOT);
  }

  /** Undoes and queues the directly preceding shared DDL if {@code dependent} may need it. */
  void deferDependencies(Statement dependent) {
    Transaction transaction = session.getTransaction();
    DeferrableDdl deferrable = transaction.removeDeferrableDdl();
    if (!(transaction.replacesRoutine() && callsRoutine(dependent))) {
      if (deferrable == null) {
        return;
      }
      TokenRange tokens = TokenRange.tokenize(dependent.sql());
      if (deferrable.statements().stream().noneMatch(ddl -> mayDefineName(ddl.tokens(), tokens))) {
        transaction.setDeferrableDdl(deferrable);
        return;
      }
    }
    if (deferrable == null || transaction.retainsSharedDdl()) {
      // The queued statements would wait for the lock that the earlier ones hold until they end.
      throw SqlException.createUnsupported(
          "DDL on a sharded table cannot use a new or replaced object after earlier DDL on types,"
              + " routines, extensions or roles in its transaction",
          "Create these objects in an earlier transaction, or all directly before the table's"
              + " DDL.");
    }
    transaction.getParticipants().broadcastSql("ROLLBACK TO lockstep_deferrable_ddl");
    transaction.getParticipants().rollBackShards(deferrable.joinedShardIds());
    deferrable.statements().forEach(transaction::addSchemaStatement);
    transaction.setReplacesRoutine(false);
  }

  private static boolean mayDefineName(TokenRange ddl, TokenRange dependent) {
    if (ddl.matchesWords(0, "do") || ddl.matchesWords(0, "create", "extension")) {
      return true;
    } else if (!ddl.matchesWords(0, "create") && !ddl.matchesWords(0, "alter")) {
      return false;
    }
    TokenRange name = ddl.sliceFrom(ddl.matchesWords(1, "or", "replace") ? 4 : 2);
    return name.get(0).isIdentifier()
        && dependent.asList().stream()
            .anyMatch(token -> token.value().equals(new TokenCursor(name).readName().name()));
  }

  static boolean isShared(Statement statement) {
    return parseShared(statement).isPresent();
  }

  private static Optional<SharedObjectStatement> parseShared(Statement statement) {
    return statement instanceof Statement.Utility utility
        ? SharedObjectStatement.parseStatement(utility.tokens())
        : Optional.empty();
  }

  /** Runs {@code statements} in a transaction of their own. The caller restores the settings. */
  void commitStatements(List<QueuedStatement> statements) {
    List<ShardSession> shards = new ArrayList<>();
    try {
      for (int shardId : getShardIds()) {
        shards.add(session.openShardSession(shardId));
        shards.getLast().executeSql("BEGIN ISOLATION LEVEL READ COMMITTED");
      }
      for (QueuedStatement queued : statements) {
        session.setSessionSettings(queued.settings());
        createDdl(shards).executeStatement(parseShared(queued.statement()).orElseThrow());
      }
      new AtomicCommit(session::openShardSession).commitSessions(shards);
    } finally {
      shards.forEach(ShardSession::close);
    }
  }

  private SharedObjectDdl createDdl(List<ShardSession> shards) {
    Router router = session.getServices().statements().getRouter();
    return new SharedObjectDdl(
        shards,
        PlannedQuery.getVersions(router.getCatalog(), List.of()),
        session.getServices().metadata());
  }

  private List<Integer> getShardIds() {
    return session.getServices().shards().listShardIds();
  }
}
