package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.SnapshotBarrier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes the shards' snapshots agree on every cross-shard transaction: those of one statement in
 * READ COMMITTED, and those of the whole transaction in REPEATABLE READ. Not thread-safe.
 */
public final class TransactionSnapshot {
  private final Session session;
  private final Participants participants;

  /** The shards whose REPEATABLE READ snapshots agree. */
  private final Set<Integer> memberIds = new HashSet<>();

  /** The members that a statement has used, as opposed to the predicted ones. */
  private final Set<Integer> usedIds = new HashSet<>();

  /** A catalog that was current before the first snapshot; null in READ COMMITTED. */
  private @Nullable Catalog initialCatalog;

  TransactionSnapshot(Session session, Participants participants) {
    this.session = session;
    this.participants = participants;
  }

  /**
   * Must directly precede the statements of a cross-shard read.
   *
   * @param shardIds the shards on which the client's session starts one statement each
   * @param scratchSessions sessions outside the transaction that start one statement each
   */
  public void synchronizeStatements(List<Integer> shardIds, List<ShardSession> scratchSessions) {
    if (session.getTransaction().isRepeatableRead()) {
      addShards(shardIds);
    } else if (shardIds.size() + scratchSessions.size() > 1) {
      List<ShardSession> sessions = new ArrayList<>(scratchSessions);
      shardIds.stream().sorted().map(participants::joinShard).forEachOrdered(sessions::add);
      new SnapshotBarrier(sessions, Map.of()).acquireBarrier();
    }
  }

  /**
   * Adds the shards of a query in REPEATABLE READ; the first query also adds the predicted ones.
   */
  void addQueryShards(Collection<Integer> shardIds) {
    if (memberIds.isEmpty()) {
      Set<Integer> initialIds = new TreeSet<>(shardIds);
      initialIds.addAll(
          session.getSnapshotShards().getShardIds(session.getServices().shards()::listShardIds));
      extendSnapshot(initialIds);
    }
    addShards(shardIds);
  }

  /** Throws ABORTED if {@code shardIds} cannot have snapshots that agree with the earlier ones. */
  void addShards(Collection<Integer> shardIds) {
    usedIds.addAll(shardIds);
    if (!memberIds.containsAll(shardIds)) {
      Set<Integer> allIds = new TreeSet<>(shardIds);
      allIds.addAll(memberIds);
      extendSnapshot(allIds);
    }
  }

  /** Must precede each attempt in REPEATABLE READ. An INSERT also takes its shard's snapshot. */
  void observeCatalog(Catalog catalog) {
    if (initialCatalog == null || participants.isEmpty()) {
      initialCatalog = catalog;
    }
  }

  /**
   * Throws 40001 if a change has moved or copied rows of {@code tables} since the first snapshot.
   * That was no cross-shard commit, so a later snapshot on another shard can be too new.
   */
  public void checkNotCopied(List<Table> tables) {
    if (initialCatalog == null || !session.getTransaction().isRepeatableRead()) {
      return;
    }
    for (Table table : tables) {
      long initialVersion =
          initialCatalog.findTable(table.tableId()).map(Table::schemaVersion).orElse(0L);
      if (table.schemaVersion() > initialVersion
          && table.history().stream()
              .anyMatch(
                  revision ->
                      revision.schemaVersion() > initialVersion
                          && (!revision.plan().moves().isEmpty()
                              || revision.plan().strategy() == Strategy.COPY))) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: rows of \"%s\" were moved or copied since the snapshot"
                .formatted(table.name()),
            "Retry the transaction.");
      }
    }
  }

  private void extendSnapshot(Set<Integer> allIds) {
    if (initialCatalog == null) {
      initialCatalog = session.getServices().statements().getRouter().getCatalog();
    }
    Set<Integer> joiningIds = new HashSet<>(allIds);
    joiningIds.removeAll(memberIds);
    memberIds.addAll(joiningIds);
    try {
      if (allIds.size() <= 1 || synchronizeShards(allIds, joiningIds)) {
        return;
      }
    } catch (RuntimeException failure) {
      memberIds.removeAll(joiningIds);
      if (!(failure instanceof LinkException refusal && refusal.keepsTransaction())) {
        // The unavailable shard may be one that the transaction does not need.
        session.getSnapshotShards().clearPrediction();
      }
      throw failure;
    }
    memberIds.removeAll(joiningIds);
    session
        .getSnapshotShards()
        .recordLateJoin(allIds, session.getServices().shards().listShardIds());
    throw new LinkException(
        LinkException.Kind.ABORTED,
        "could not serialize access to shards %s: a cross-shard transaction has committed since the snapshot"
            .formatted(joiningIds));
  }

  private boolean synchronizeShards(Set<Integer> allIds, Set<Integer> joiningIds) {
    participants.completeDeferredWrites();
    List<ShardSession> sessions = new ArrayList<>();
    Map<ShardSession, BitSet> newPeerIds = new HashMap<>();
    for (int shardId : allIds) {
      ShardSession shardSession = participants.joinShard(shardId);
      sessions.add(shardSession);
      if (participants.isInTransaction(shardId)) {
        BitSet peerIds = new BitSet();
        (joiningIds.contains(shardId) ? allIds : joiningIds).forEach(peerIds::set);
        peerIds.clear(shardId);
        newPeerIds.put(shardSession, peerIds);
      }
    }
    if (!new SnapshotBarrier(sessions, newPeerIds).acquireBarrier()) {
      return false;
    }
    takeSnapshots(
        allIds.stream().map(shardId -> participants.beginSession(shardId, true)).toList());
    return true;
  }

  /** The catalog version makes each shard confirm that it is still the primary. */
  private void takeSnapshots(List<ShardSession> sessions) {
    BoundStatement query = session.bindQuery("SELECT WHERE false", List.of(), true);
    List<Response> responses = new ArrayList<>();
    for (ShardSession shardSession : sessions) {
      responses.add(shardSession.executeStatement(query));
      shardSession.flush();
    }
    responses.forEach(Response::awaitCompletion);
  }

  /** Forgets the shards that have left the transaction. */
  void retainShards(Set<Integer> shardIds) {
    memberIds.retainAll(shardIds);
  }

  void endTransaction() {
    if (usedIds.size() == 1) {
      session.getSnapshotShards().clearPrediction();
    }
  }
}
