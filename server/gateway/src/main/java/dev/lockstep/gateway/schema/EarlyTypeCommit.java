package dev.lockstep.gateway.schema;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.ReplayableDdl;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.ShardSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the new types of a transaction that uses them both in its own statements and in queued
 * DDL on a sharded table, for which agents must see them. A rollback drops them again.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
record EarlyTypeCommit(Session session) {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyTypeCommit.class);
  private static final String SAVEPOINT = "lockstep_replayable_ddl";
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_DROP_ATTEMPT_COUNT = 3;
  private static final Set<String> TYPE_KINDS = Words.parseSet("type domain");
  private static final Set<String> REPLAYABLE_COMMANDS =
      Words.parseSet("alter comment create drop");

  /** A query has reported a row count, and the gateway rewrites SET UNLOGGED. */
  private static final Set<String> UNREPEATABLE_WORDS = Words.parseSet("execute select unlogged");

  /** DROP TYPE would not undo these commands of a DO block. */
  private static final Set<String> OTHER_COMMANDS =
      Words.parseSet("alter comment drop execute grant perform revoke");

  private static final String QUERY_TYPES =
      """
      SELECT pg_catalog.format('%%s.%%I', typnamespace::regnamespace, typname)
      FROM pg_catalog.pg_type WHERE typname = ANY (%s::name[])
      """;

  private static final String QUERY_TABLE_USE =
      """
      SELECT FROM pg_catalog.pg_type t
      JOIN pg_catalog.pg_depend ON refclassid = t.tableoid AND refobjid IN (t.oid, t.typarray)
      WHERE t.oid IN (SELECT pg_catalog.to_regtype(name) FROM pg_catalog.unnest(%s::text[]) name)
        AND (classid, objid) IN (
          SELECT tableoid, oid FROM pg_catalog.pg_class WHERE relkind <> 'c'
          UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_constraint WHERE conrelid <> 0
          UNION ALL SELECT tableoid, oid FROM pg_catalog.pg_attrdef)
      LIMIT 1
      """;

  /** Must precede {@code ddl}, which runs on {@code shards} in the client's transaction. */
  void recordSharedDdl(
      Statement.Utility ddl, List<ShardSession> shards, List<Integer> joiningShardIds) {
    Transaction transaction = session.getTransaction();
    ReplayableDdl replayable = transaction.getReplayableDdl();
    if (!createsOnlyTypes(ddl)) {
      transaction.setReplayableDdl(null);
    } else if (replayable != null) {
      replayable.creations().add(ddl);
    } else if (!transaction.hasDeferrableDdl()
        && !transaction.retainsSharedDdl()
        && !transaction.hasSavepoints()) {
      shards.forEach(shard -> shard.executeSql("SAVEPOINT " + SAVEPOINT));
      transaction.setReplayableDdl(
          new ReplayableDdl(new ArrayList<>(List.of(ddl)), new ArrayList<>(), joiningShardIds));
    }
  }

  /** Must precede each other {@code statement} that has an effect in the client's transaction. */
  void recordStatement(Statement statement) {
    ReplayableDdl replayable = session.getTransaction().getReplayableDdl();
    if (replayable == null) {
      return;
    }
    TokenRange tokens = TokenRange.tokenize(statement.sql());
    if (tokens.get(0).isAnyWord(REPLAYABLE_COMMANDS)
        && tokens.asList().stream()
            .noneMatch(
                token ->
                    token.isAnyWord(UNREPEATABLE_WORDS) || token.kind() == Token.Kind.PARAMETER)) {
      session.getTransaction().reserveStatementMemory(statement);
      replayable.unshardedStatements().add(statement);
    } else {
      session.getTransaction().setReplayableDdl(null);
    }
  }

  /**
   * Rolls the transaction back to its first new type, commits the types, and repeats the DDL on
   * unpartitioned relations. Returns false, without an effect, if other statements have run since.
   */
  boolean tryCommitExecutedTypes() {
    Transaction transaction = session.getTransaction();
    ReplayableDdl replayable = transaction.getReplayableDdl();
    if (replayable == null) {
      return false;
    }
    replayable.creations().forEach(new DdlOrder(session)::checkQueueable);
    Participants participants = transaction.getParticipants();
    participants.broadcastSql("ROLLBACK TO " + SAVEPOINT);
    participants.rollBackShards(replayable.joinedShardIds());
    transaction.clearSharedDdl();
    commitTypes(
        replayable.creations().stream()
            .map(ddl -> new QueuedStatement(ddl, session.getSessionSettings()))
            .toList());
    ShardSession shard = participants.getWriteSession(Session.HOME_SHARD_ID);
    participants.markWritten(Session.HOME_SHARD_ID);
    SharedObjectDdl ddl = new SharedObjectExecutor(session).createDdl(List.of(shard));
    shard.setNoticesMuted(true);
    try {
      replayable
          .unshardedStatements()
          .forEach(statement -> ddl.sendStatement(shard, statement.sql()).awaitCompletion());
    } finally {
      shard.setNoticesMuted(false);
    }
    return true;
  }

  /** Commits the types at the start of the queue if {@code statement} names one of them. */
  void commitQueuedTypes(Statement statement) {
    Transaction transaction = session.getTransaction();
    List<Statement> creations =
        transaction.getSchemaStatements().stream()
            .filter(SharedObjectExecutor::isShared)
            .takeWhile(EarlyTypeCommit::createsOnlyTypes)
            .toList();
    List<String> names = listTypeNames(creations);
    if (!names.isEmpty()
        && !transaction.hasSavepoints()
        && listTokens(statement).stream()
            .anyMatch(token -> token.isIdentifier() && names.contains(token.value()))) {
      commitTypes(transaction.removeSchemaStatements(creations));
    }
  }

  private void commitTypes(List<QueuedStatement> creations) {
    String names =
        Sql.quoteLiteral(
            Sql.formatArray(
                listTypeNames(creations.stream().map(QueuedStatement::statement).toList())));
    String query = QUERY_TYPES.formatted(names);
    List<@Nullable String> earlierTypes = session.evaluateQuery(query, List.of(), true);
    commitStatements(creations);
    List<String> newTypes =
        session.evaluateQuery(query, List.of(), true).stream()
            .filter(type -> !earlierTypes.contains(type))
            .map(Objects::requireNonNull)
            .toList();
    if (!newTypes.isEmpty()) {
      SessionSettings settings = creations.getFirst().settings();
      session.getTransaction().addRollbackAction(() -> dropTypes(newTypes, settings));
    }
  }

  private void dropTypes(List<String> names, SessionSettings settings) {
    String sql = "DROP TYPE IF EXISTS " + String.join(", ", names);
    QueuedStatement drop =
        new QueuedStatement(new Statement.Utility(sql, TokenRange.tokenize(sql)), settings);
    for (int attempt = 1; ; attempt++) {
      try {
        awaitCleanup(names);
        commitStatements(List.of(drop));
        return;
      } catch (RuntimeException failure) {
        // A slow shard can commit the aborted change's Begin after awaitCleanup has queried it.
        if (attempt == MAX_DROP_ATTEMPT_COUNT
            || !(failure instanceof PostgresException error
                && error.getSqlState().equals(SqlState.DEPENDENT_OBJECTS_STILL_EXIST))) {
          LOG.warn("a rollback could not drop the new types {}: {}", names, failure.toString());
          return;
        }
      }
    }
  }

  /**
   * An abort is reported before the shards have dropped the change's columns. Until then DROP TYPE
   * would lock their tables and fail.
   */
  private void awaitCleanup(List<String> names) {
    String query = QUERY_TABLE_USE.formatted(Sql.quoteLiteral(Sql.formatArray(names)));
    long deadlineNanos = System.nanoTime() + CLEANUP_TIMEOUT.toNanos();
    for (int shardId : session.getServices().shards().listShardIds()) {
      try (ShardSession shard = session.openShardSession(shardId)) {
        while (shard.executeSql(query).awaitCompletion().equals("SELECT 1")) {
          if (System.nanoTime() - deadlineNanos >= 0) {
            throw new IllegalStateException(
                "a table of shard %d still uses them after %s".formatted(shardId, CLEANUP_TIMEOUT));
          }
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      }
    }
  }

  private void commitStatements(List<QueuedStatement> statements) {
    SessionSettings currentSettings = session.getSessionSettings();
    try {
      new SharedObjectExecutor(session).commitStatements(statements);
    } finally {
      session.setSessionSettings(currentSettings);
    }
  }

  private static boolean createsOnlyTypes(Statement ddl) {
    List<Token> tokens = listTokens(ddl);
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index - 1).isWord("create") && !tokens.get(index).isAnyWord(TYPE_KINDS)) {
        return false;
      }
    }
    return tokens.getFirst().isWord("create")
        || (tokens.getFirst().isWord("do")
            && tokens.stream().noneMatch(token -> token.isAnyWord(OTHER_COMMANDS)));
  }

  private static List<String> listTypeNames(List<Statement> creations) {
    return creations.stream()
        .flatMap(
            ddl -> ObjectModification.listModifications(TokenRange.tokenize(ddl.sql())).stream())
        .map(ObjectModification::name)
        .toList();
  }

  private static List<Token> listTokens(Statement statement) {
    return ObjectModification.listCode(TokenRange.tokenize(statement.sql())).stream()
        .flatMap(code -> code.asList().stream())
        .toList();
  }
}
