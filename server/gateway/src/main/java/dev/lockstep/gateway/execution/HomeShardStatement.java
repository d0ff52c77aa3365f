package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.DoBlocks;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.Set;

/**
 * A utility statement for the home shard. It runs in a transaction block unless PostgreSQL forbids
 * that, because only the agent's own commit has a known outcome in a drain or after a cancellation.
 */
record HomeShardStatement(Session session, BoundStatement statement, int rowLimit) {
  private static final Set<String> AUTOCOMMIT_COMMANDS = Set.of("vacuum", "reindex", "cluster");

  Result executeStatement() {
    TokenRange tokens = TokenRange.tokenize(statement.template().sql());
    if (!session.getTransaction().isSingleStatement()) {
      return executeInBlock();
    } else if (tokens.get(0).isWord("call")
        && !session.getServices().shards().hasExternalShards()) {
      return executeCall();
    }
    // The agent of an adopted server does not know which procedures can commit.
    boolean commitsItself =
        tokens.get(0).isWord("call")
            || tokens.get(0).isAnyWord(AUTOCOMMIT_COMMANDS)
            || tokens.containsKeywords("concurrently")
            || (tokens.get(0).isWord("do") && DoBlocks.mayCommit(statement.template().sql()));
    return commitsItself ? executeWithoutBlock() : executeInBlock();
  }

  private Result executeCall() {
    try {
      return executeInBlock();
    } catch (PostgresException error) {
      // The agent refuses a procedure that can commit before it runs, and names no routine.
      if (!error.getSqlState().equals(SqlState.INVALID_TRANSACTION_TERMINATION)
          || error.getField(PostgresException.ROUTINE_FIELD) != null) {
        throw error;
      }
    }
    getParticipants().rollBackShards(List.of(Session.HOME_SHARD_ID));
    return executeWithoutBlock();
  }

  private Result executeInBlock() {
    checkRoutineState(false);
    ShardSession shardSession = getParticipants().getWriteSession(Session.HOME_SHARD_ID);
    getParticipants().markWritten(Session.HOME_SHARD_ID);
    String sql = statement.template().sql();
    return new ShardResult(
        shardSession,
        statement,
        rowLimit,
        () -> {
          if (isInvocation()) {
            new RoutineStateFollower(session, shardSession).adoptState(sql);
          }
        });
  }

  private Result executeWithoutBlock() {
    checkRoutineState(true);
    return SelfCommittedResult.startStatement(
        getParticipants().getSession(Session.HOME_SHARD_ID, false), statement);
  }

  /** Returns whether the statement is DO or CALL, or creates a relation from a query. */
  private boolean isInvocation() {
    TokenRange tokens = TokenRange.tokenize(statement.template().sql());
    return tokens.get(0).isAnyWord(Set.of("do", "call"))
        || (tokens.get(0).isWord("create")
            && (tokens.slice(1, 3).containsKeywords("table")
                || tokens.get(1).isWord("materialized"))
            && tokens.findTopLevel(index -> tokens.get(index).isWord("as")) < tokens.size());
  }

  /** A single statement that runs in a block leaves only locks, which the follower finds. */
  private void checkRoutineState(boolean commitsItself) {
    if (isInvocation() && (commitsItself || !session.getTransaction().isSingleStatement())) {
      new RoutineStateGuard(session)
          .checkInvocation(TokenRange.tokenize(statement.template().sql()), commitsItself);
    }
  }

  private Participants getParticipants() {
    return session.getTransaction().getParticipants();
  }
}
