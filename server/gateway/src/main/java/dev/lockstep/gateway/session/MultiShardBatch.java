package dev.lockstep.gateway.session;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ConnectionReservation;
import dev.lockstep.wire.link.InsertMergerCache;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.SessionOwner;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Commits the inserts of different clients in one cross-shard transaction. After an SQL error it
 * repeats each half, so that only the inserts which fail alone are returned to their sessions. No
 * client receives an SQL error from here. Not thread-safe.
 */
final class MultiShardBatch implements SessionOwner {
  private final ShardDirectory shards;
  private final InsertMergerCache mergers;
  private final Map<String, String> settings;
  private final long clientId = ThreadLocalRandom.current().nextLong();
  private final List<ShardSession> sessions = new ArrayList<>();
  private boolean noticeReceived;

  /** {@code batchValues} come from {@link SessionSettings#getBatchValues}. */
  MultiShardBatch(
      ShardDirectory shards, InsertMergerCache mergers, Map<String, String> batchValues) {
    this.shards = shards;
    this.mergers = mergers;
    Map<String, String> values = new HashMap<>(batchValues);
    values.putIfAbsent(ClientLogin.SETTING_NAME, ClientLogin.APPLICATION.getName());
    values.put("lock_timeout", "50ms");
    values.put("statement_timeout", "500ms");
    values.put("plan_cache_mode", "force_generic_plan");
    this.settings = Map.copyOf(values);
  }

  /** Completes all {@code inserts}, or throws {@link LinkException} for the remaining ones. */
  void commitInserts(List<PendingInsert> inserts) {
    boolean committed;
    try {
      committed = tryCommitTransaction(inserts);
    } catch (PostgresException unknownOutcome) {
      inserts.forEach(insert -> insert.committed().completeExceptionally(unknownOutcome));
      return;
    } finally {
      sessions.forEach(ShardSession::close);
      sessions.clear();
    }
    if (committed || inserts.size() == 1) {
      inserts.forEach(insert -> insert.committed().complete(committed));
    } else {
      commitInserts(inserts.subList(0, inserts.size() / 2));
      commitInserts(inserts.subList(inserts.size() / 2, inserts.size()));
    }
  }

  private boolean tryCommitTransaction(List<PendingInsert> inserts) {
    try {
      noticeReceived = false;
      long rowCount = executeInserts(inserts);
      if (!noticeReceived
          && rowCount == inserts.stream().mapToLong(PendingInsert::rowCount).sum()) {
        new AtomicCommit(shards, this::openSession).commitSessions(sessions);
        return true;
      }
    } catch (PostgresException error) {
      if (ClientErrors.isUnknownOutcome(error)) {
        throw error;
      }
    } catch (LinkException failure) {
      if (failure.keepsTransaction()) {
        rollBackSessions();
      }
      throw failure;
    }
    rollBackSessions();
    return false;
  }

  /** Closing a session in a transaction would discard its link and its PostgreSQL connection. */
  private void rollBackSessions() {
    sessions.forEach(session -> session.endTransaction(TransactionAction.ROLLBACK, ""));
    sessions.forEach(ShardSession::discardResponses);
  }

  /** Returns the number of inserted rows. */
  private long executeInserts(List<PendingInsert> inserts) {
    Map<Integer, List<BoundStatement>> statements = new TreeMap<>();
    for (PendingInsert insert : inserts) {
      insert
          .statementsByShardId()
          .forEach(
              (shardId, parts) ->
                  statements.computeIfAbsent(shardId, _ -> new ArrayList<>()).addAll(parts));
    }
    statements.keySet().forEach(shardId -> sessions.add(openSession(shardId)));
    ConnectionReservation.reserveConnections(sessions);
    List<Response> responses = new ArrayList<>();
    for (ShardSession session : sessions) {
      session.executeSql("BEGIN");
      for (BoundStatement statement :
          mergers.mergeStatements(statements.getOrDefault(session.getShardId(), List.of()))) {
        responses.add(session.executeStatement(statement));
      }
      session.flush();
    }
    return responses.stream()
        .mapToLong(response -> CommandTags.parseRowCount(response.awaitCompletion()))
        .sum();
  }

  private ShardSession openSession(int shardId) {
    return shards.getLink(shardId).openSession(this);
  }

  @Override
  public Map<String, String> getSettings() {
    return settings;
  }

  @Override
  public long getClientId() {
    return clientId;
  }

  @Override
  public int countOpenSessions() {
    return sessions.size();
  }

  @Override
  public void handleNotice(Message notice) {
    noticeReceived = true;
  }
}
