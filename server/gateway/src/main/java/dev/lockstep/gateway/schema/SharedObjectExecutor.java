package dev.lockstep.gateway.schema;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.AtomicCommit;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.gateway.session.Transaction.DeferrableDdl;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.SharedObjectStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.route.Router;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Selects the transaction for {@link SharedObjectDdl}. That is the client's, unless queued DDL on a
 * sharded table names the new object: agents see only committed objects.
 */
public record SharedObjectExecutor(Session session) {
  private static final Set<String> DDL_COMMANDS = Words.parseSet("alter call create do drop");

  /** The awaited lock can be one of the client's own transaction, which is prepared meanwhile. */
  private static final String LOCK_TIMEOUT = "5s";

  /** Returns the command tag, or empty if the statement concerns no shared object. */
  public Optional<String> executeIfShared(Statement.Utility utility) {
    if (session.getServices().shards().hasExternalShards()) {
      // It runs at once, on server 0 only, and no queued DDL may depend on it.
      if (utility.tokens().get(0).isAnyWord(DDL_COMMANDS)) {
        new DdlOrder(session).checkSharedDdl(utility);
        session
            .getTransaction()
            .getModifications()
            .addAll(ObjectModification.listModifications(utility.tokens()));
      }
      return Optional.empty();
    }
    return SharedObjectStatement.parseStatement(utility.tokens())
        .map(parsed -> session.runWithRetry(router -> executeOrEnqueue(utility, parsed, router)));
  }

  private String executeOrEnqueue(
      Statement.Utility utility, SharedObjectStatement parsed, Router router) {
    router.checkUnmanaged(utility);
    Transaction transaction = session.getTransaction();
    new DdlOrder(session).checkSharedDdl(utility);
    if (transaction.getSchemaStatements().stream().anyMatch(SharedObjectExecutor::isShared)) {
      enqueueStatement(utility);
      return parsed.commandTag() == null ? getCommandTag(utility.tokens()) : parsed.commandTag();
    }
    Participants participants = transaction.getParticipants();
    List<Integer> joiningIds =
        getShardIds().stream().filter(shardId -> !participants.hasJoined(shardId)).toList();
    participants.joinForWrites(getShardIds());
    List<ShardSession> shards = getShardIds().stream().map(participants::getWriteSession).toList();
    getShardIds().forEach(participants::markWritten);
    new EarlyTypeCommit(session).recordSharedDdl(utility, shards, joiningIds);
    DeferrableDdl deferrable = transaction.removeDeferrableDdl();
    if (deferrable == null) {
      deferrable = new DeferrableDdl(new ArrayList<>(), joiningIds);
      shards.forEach(shard -> shard.executeSql("SAVEPOINT lockstep_deferrable_ddl"));
    }
    String commandTag = createDdl(shards).executeStatement(parsed);
    transaction.getModifications().addAll(ObjectModification.listModifications(utility.tokens()));
    deferrable.statements().add(utility);
    transaction.setDeferrableDdl(deferrable);
    return commandTag;
  }

  private void enqueueStatement(Statement.Utility utility) {
    new DdlOrder(session).checkQueueable(utility);
    session.getTransaction().addSchemaStatement(utility);
  }

  /** Must precede every statement that is neither queued nor DDL on a shared object. */
  public void prepareForStatement(Statement statement) {
    Transaction transaction = session.getTransaction();
    if ((transaction.hasDeferrableDdl() || transaction.getReplayableDdl() != null)
        && !isCatalogRead(statement)) {
      transaction.retainDeferrableDdl();
      new EarlyTypeCommit(session).recordStatement(statement);
    }
    if (Lexer.readFirstToken(statement.sql()).isAnyWord(DDL_COMMANDS)) {
      transaction.markUnshardedDdl();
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
    if (DdlOrder.altersDefaultPrivileges(tokens)) {
      return "ALTER DEFAULT PRIVILEGES";
    }
    String command = tokens.get(0).value();
    String kind = tokens.get(tokens.matchesWords(1, "or", "replace") ? 3 : 1).value();
    return (command.matches("create|alter|drop") ? command + " " + kind : command)
        .toUpperCase(Locale.ROOT);
  }

  /** Undoes and queues the directly preceding shared DDL if {@code dependent} may need it. */
  void deferDependencies(Statement dependent) {
    if (session.getServices().shards().hasExternalShards()) {
      new DdlOrder(session).checkAdoptedTableDdl(dependent);
      return;
    }
    Transaction transaction = session.getTransaction();
    DeferrableDdl deferrable = transaction.removeDeferrableDdl();
    if (!new DdlOrder(session).dependsOnExecutedDdl(dependent)) {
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
      if (new EarlyTypeCommit(session).tryCommitExecutedTypes()) {
        return;
      }
      // The queued statements would wait for the lock that the earlier ones hold until they end.
      throw SqlException.createUnsupported(
          "DDL on a sharded table cannot use a new or modified object after earlier DDL on types,"
              + " routines, extensions or roles in its transaction",
          "Create these objects in an earlier transaction, or all directly before the table's"
              + " DDL.");
    }
    transaction.getParticipants().broadcastSql("ROLLBACK TO lockstep_deferrable_ddl");
    transaction.getParticipants().rollBackShards(deferrable.joinedShardIds());
    transaction.clearSharedDdl();
    deferrable.statements().forEach(this::enqueueStatement);
  }

  private static boolean mayDefineName(TokenRange ddl, TokenRange dependent) {
    return ddl.matchesWords(0, "create", "extension")
        || (ddl.matchesWords(0, "do")
            && ObjectModification.listCode(ddl).stream()
                .anyMatch(
                    code -> code.containsKeywords("execute") || code.containsKeywords("extension")))
        || ObjectModification.listModifications(ddl).stream()
            .anyMatch(
                modification ->
                    dependent.asList().stream()
                        .anyMatch(token -> token.value().equals(modification.name())));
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
        session.setSessionSettings(queued.settings().withValue("lock_timeout", LOCK_TIMEOUT, true));
        createDdl(shards).executeStatement(parseShared(queued.statement()).orElseThrow());
      }
      new AtomicCommit(session.getServices().shards(), session::openShardSession)
          .commitSessions(shards);
    } catch (PostgresException error) {
      throw error.getSqlState().equals(SqlState.LOCK_NOT_AVAILABLE)
          ? error.withField(
              PostgresException.HINT_FIELD,
              "DDL on types and routines ran at COMMIT, and can wait for the rest of its"
                  + " transaction. Retry, or run that DDL in an earlier transaction.")
          : error;
    } finally {
      shards.forEach(ShardSession::close);
    }
  }

  SharedObjectDdl createDdl(List<ShardSession> shards) {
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
