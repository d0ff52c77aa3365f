package dev.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.ConnectionReservation;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shard sessions of one client transaction. A shard joins at its first statement and replays
 * the transaction's control statements. Not thread-safe.
 */
public final class Participants {
  private static final class Participant {
    final ShardSession session;
    final int joinAttempt;
    List<Response> replayResponses = List.of();
    int lastAttempt;
    boolean inTransaction;
    boolean written;
    boolean mayHaveUsedSequence;

    Participant(ShardSession session, int joinAttempt) {
      this.session = session;
      this.joinAttempt = joinAttempt;
    }

    boolean isWriter() {
      return written || session.hasTransactionId();
    }

    /** Returns whether a control statement failed when it joined, so that nothing has run since. */
    boolean hasFailedReplay() {
      try {
        session.discardResponses();
        replayResponses.forEach(Response::awaitCompletion);
        return false;
      } catch (PostgresException error) {
        return true;
      }
    }
  }

  /** The random suffix prevents a conflict with a client's savepoint. */
  private static final String ACCESS_MODE_SAVEPOINT =
      "SAVEPOINT \"lockstep_" + UUID.randomUUID() + "\"";

  private static final String FIND_ADVISORY_LOCKS =
      "SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND locktype ="
          + " 'advisory'";

  private final Session session;
  private final LostPartitions lostPartitions;
  private final Map<Integer, Participant> participants = new TreeMap<>();
  private final List<String> controlStatements = new ArrayList<>();
  private @Nullable IntPredicate attemptSequenceShards;
  private @Nullable TransactionSnapshot snapshot;
  private boolean attemptReadsRows = true;
  private int attempt;
  private int attemptWriteCount;
  private boolean attemptUndoable = true;
  private boolean writesPrepared;
  private boolean pinProvisional;

  Participants(Session session) {
    this.session = session;
    this.lostPartitions = new LostPartitions(session);
  }

  public LostPartitions getLostPartitions() {
    return lostPartitions;
  }

  /** Returns the session on a shard, in a transaction block if {@code needsTransaction}. */
  public ShardSession getSession(int shardId, boolean needsTransaction) {
    if (requiresSnapshot()) {
      getSnapshot().addShards(List.of(shardId));
    }
    return beginSession(shardId, needsTransaction);
  }

  /**
   * Declares that the current attempt only appends rows, so its shards' snapshots do not matter.
   */
  public void markAppendOnly() {
    attemptReadsRows = false;
  }

  private boolean requiresSnapshot() {
    return attemptReadsRows && session.getTransaction().isRepeatableRead();
  }

  public TransactionSnapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = new TransactionSnapshot(session, this);
      session.getTransaction().addEndListener(snapshot::endTransaction);
    }
    return snapshot;
  }

  /** Must precede a query on {@code shardIds}, so that they join a snapshot together. */
  public void joinForQuery(Collection<Integer> shardIds) {
    if (requiresSnapshot()) {
      getSnapshot().addQueryShards(shardIds);
    }
  }

  /** Must precede writes that run concurrently on {@code shardIds}. */
  public void joinForWrites(Collection<Integer> shardIds) {
    joinForQuery(shardIds);
    List<Integer> joiningIds =
        shardIds.stream().filter(shardId -> !hasJoined(shardId)).distinct().sorted().toList();
    if (joiningIds.size() > 1) {
      ConnectionReservation.reserveConnections(joiningIds.stream().map(this::joinShard).toList());
    }
  }

  /** Like {@link #getSession}, without regard to snapshots. */
  ShardSession beginSession(int shardId, boolean needsTransaction) {
    joinShard(shardId);
    Participant participant = requireNonNull(participants.get(shardId));
    participant.mayHaveUsedSequence |=
        attemptSequenceShards != null && attemptSequenceShards.test(shardId);
    if ((needsTransaction || participant.mayHaveUsedSequence) && !participant.inTransaction) {
      List<String> replayed =
          controlStatements.stream().flatMap(sql -> restrictToShard(sql, shardId)).toList();
      participant.inTransaction = true;
      participant.session.executeSql("BEGIN");
      session.getTransaction().findInitialModes().ifPresent(participant.session::executeSql);
      participant.replayResponses = replayed.stream().map(participant.session::executeSql).toList();
    }
    return participant.session;
  }

  private Stream<String> restrictToShard(String sql, int shardId) {
    return NamedConstraints.parseStatement(sql)
        .map(constraints -> constraints.restrictToShard(session, shardId).stream())
        .orElseGet(() -> Stream.of(sql));
  }

  /** Returns the session for a statement that can modify or lock rows. */
  public ShardSession getWriteSession(int shardId) {
    ShardSession shardSession = getSession(shardId, true);
    attemptWriteCount++;
    return shardSession;
  }

  /** Returns the session on a shard without sending a request. */
  ShardSession joinShard(int shardId) {
    Participant participant = participants.get(shardId);
    if (participant == null) {
      participant = addParticipant(shardId);
    }
    session.getCancellation().checkNotRequested();
    participant.lastAttempt = attempt;
    return participant.session;
  }

  boolean isInTransaction(int shardId) {
    return requireNonNull(participants.get(shardId)).inTransaction;
  }

  /** Releases the barriers that a failed statement has left. */
  void releaseBarriers() {
    participants.values().forEach(participant -> participant.session.releaseBarrier(false));
  }

  private Participant addParticipant(int shardId) {
    if (!participants.isEmpty()
        && session.getTransaction().getIsolationLevel().equals("serializable")) {
      throw SqlException.createUnsupported(
          "a SERIALIZABLE transaction cannot use more than one shard",
          "Restrict it to one partition, or use READ COMMITTED.");
    }
    Participant participant =
        new Participant(
            isPinned(shardId)
                ? requireNonNull(session.getPinnedSession())
                : session.openShardSession(shardId),
            attempt);
    participants.put(shardId, participant);
    return participant;
  }

  /** Includes a shard in the atomic commit. */
  public void markWritten(int shardId) {
    requireNonNull(participants.get(shardId)).written = true;
  }

  /**
   * Declares the shards on which the rest of the current attempt can call nextval. Their sessions
   * end with an explicit commit, which waits until the sequence has replicated.
   */
  public void markSequenceUse(IntPredicate shardFilter) {
    attemptSequenceShards = shardFilter;
  }

  public boolean hasJoined(int shardId) {
    return participants.containsKey(shardId);
  }

  /** Returns whether the transaction is open on a shard, and so can hold table locks there. */
  public boolean hasBegun(int shardId) {
    return hasJoined(shardId) && isInTransaction(shardId);
  }

  /**
   * Pins {@code shardSession} for an advisory lock whose level is unknown. The pin ends with the
   * transaction unless a lock remains.
   */
  public void pinProvisionally(ShardSession shardSession) {
    pinProvisional |= session.getPinnedSession() == null;
    session.pinShardSession(shardSession);
  }

  /** Returns whether the client holds a session on the shard for its advisory locks. */
  public boolean isPinned(int shardId) {
    ShardSession pinned = session.getPinnedSession();
    return pinned != null && pinned.getShardId() == shardId;
  }

  public boolean hasWritten(int shardId) {
    Participant participant = participants.get(shardId);
    return participant != null && participant.written;
  }

  /** Like {@link #hasWritten}, but includes the writes of routines in reads. */
  public boolean isWriter(int shardId) {
    Participant participant = participants.get(shardId);
    return participant != null && participant.isWriter();
  }

  public int getAttemptNumber() {
    return attempt;
  }

  public boolean isEmpty() {
    return participants.isEmpty();
  }

  /** Returns a shard that has joined, or the home shard. */
  public int getAnyShardId() {
    return participants.isEmpty() ? Session.HOME_SHARD_ID : participants.keySet().iterator().next();
  }

  /** Waits for the pipelined writes and sends their results to the client. */
  public void completeDeferredWrites() {
    if (session.getChannel().getDeferredCount() > 0) {
      // Their failure is not the failure of the current attempt.
      attemptUndoable = false;
      flushSessions();
      session.getChannel().sendDeferredOutput();
      attemptUndoable = true;
    }
  }

  public void flushSessions() {
    participants.values().forEach(participant -> participant.session.flush());
  }

  /** Runs a control statement on every shard that has joined or joins later. */
  public void addControlStatement(String sql) {
    if (!hasBegun(Session.HOME_SHARD_ID)) {
      NamedConstraints.parseStatement(sql).ifPresent(names -> names.validateNames(session));
    }
    broadcastSql(sql);
    controlStatements.add(sql);
  }

  /**
   * Must precede SET TRANSACTION READ ONLY. A two-phase commit writes a decision record, and only
   * the end of a subtransaction makes a PostgreSQL transaction writable again.
   */
  void saveAccessMode() {
    if (!getWriters().isEmpty() && !controlStatements.contains(ACCESS_MODE_SAVEPOINT)) {
      addControlStatement(ACCESS_MODE_SAVEPOINT);
    }
  }

  /**
   * They can wait for locks, which no transaction may do once a part of it is prepared, because
   * reads then wait for it. They must also run in the client's access mode.
   */
  private static void runDeferredChecks(List<Participant> writers) {
    List<Response> responses = new ArrayList<>();
    for (Participant writer : writers) {
      // PostgreSQL disables the timeout before it commits.
      responses.add(writer.session.executeSql("SET LOCAL statement_timeout = 0"));
      responses.add(writer.session.executeSql("SET CONSTRAINTS ALL IMMEDIATE"));
      writer.session.flush();
    }
    responses.forEach(Response::awaitCompletion);
  }

  private void restoreAccessMode(ShardSession decider) {
    if (controlStatements.contains(ACCESS_MODE_SAVEPOINT)) {
      decider.executeSql("RELEASE " + ACCESS_MODE_SAVEPOINT).awaitCompletion();
    }
  }

  private List<Participant> getWriters() {
    return participants.values().stream().filter(Participant::isWriter).toList();
  }

  List<String> getControlStatements() {
    return controlStatements;
  }

  public void broadcastSql(String sql) {
    if (session.getTransaction().isFailed()) {
      // Such a shard can lack the savepoint of this ROLLBACK TO. It joins again if it is needed.
      releaseParticipants(
          participants.values().stream().filter(Participant::hasFailedReplay).toList(),
          TransactionAction.ROLLBACK);
    }
    List<Response> responses = new ArrayList<>();
    for (Participant participant : participants.values()) {
      participant.session.discardResponses();
      if (participant.inTransaction) {
        restrictToShard(sql, participant.session.getShardId())
            .forEach(shardSql -> responses.add(participant.session.executeSql(shardSql)));
        participant.session.flush();
      }
    }
    responses.forEach(Response::awaitCompletion);
  }

  /** Records that a write of the current attempt has succeeded and that more may follow. */
  public void markAttemptApplied() {
    attemptWriteCount++;
  }

  void beginAttempt() {
    attempt++;
    attemptSequenceShards = null;
    attemptReadsRows = true;
    attemptWriteCount = 0;
    attemptUndoable = true;
  }

  /** Removes the effects of the current attempt; returns false if that is impossible. */
  boolean undoAttempt(LinkException failure) {
    releaseBarriers();
    boolean refusedWithoutEffect = failure.keepsTransaction() && attemptWriteCount <= 1;
    List<Participant> joined = new ArrayList<>();
    for (Participant participant : participants.values()) {
      if (!attemptUndoable) {
        return false;
      } else if (participant.joinAttempt == attempt) {
        joined.add(participant);
      } else if (participant.lastAttempt == attempt) {
        if (!refusedWithoutEffect) {
          return false;
        }
        participant.session.discardResponses();
      }
    }
    releaseParticipants(joined, TransactionAction.ROLLBACK);
    return true;
  }

  /**
   * Commits the written shards atomically and releases all.
   *
   * @throws LinkException if the transaction did not commit
   * @throws PostgresException 40003 if its outcome is unknown, or the error that rolled it back
   */
  public void commitShards() {
    if (participants.isEmpty()) {
      return;
    }
    List<Participant> writers = getWriters();
    if (writers.size() > 1) {
      runDeferredChecks(writers);
      restoreAccessMode(writers.getFirst().session);
    }
    commitSequenceUse(writers);
    if (writers.size() == 1
        && (session.getTransaction().isReadOnly() || session.getLogin() == ClientLogin.READER)) {
      AtomicCommit.commitReadOnly(writers.getFirst().session);
    } else {
      new AtomicCommit(session.getServices().shards(), session::openShardSession)
          .commitSessions(getWrittenSessions());
    }
    writers.forEach(participant -> participant.inTransaction = false);
    releaseParticipants(List.copyOf(participants.values()), TransactionAction.COMMIT);
  }

  /** Ends the transaction on the shards without writes, so that no swap has to terminate it. */
  public void releaseReaders() {
    List<Participant> writers = getWriters();
    commitSequenceUse(writers);
    releaseParticipants(
        participants.values().stream()
            .filter(participant -> !writers.contains(participant))
            .toList(),
        TransactionAction.COMMIT);
  }

  /** Returns the sessions that the commit will include. */
  public List<ShardSession> getWrittenSessions() {
    return getWriters().stream().map(participant -> participant.session).toList();
  }

  /**
   * Prepares all written shards. The caller finishes them; {@link #commitShards} no longer does.
   */
  public PreparedWrites prepareWrites(DdlTransactionId transactionId, boolean dropsOnly) {
    List<Participant> writers = getWriters();
    List<ShardSession> sessions = getWrittenSessions();
    commitSequenceUse(writers);
    // An earlier change can delay a catalog request for hours. Without rows of a sharded table, its
    // transaction need not delay snapshot barriers meanwhile.
    boolean delaysBarriers =
        dropsOnly || transactionId.isChange() || session.getTransaction().hasUsedAnyTable();
    PreparedWrites prepared =
        new PreparedWrites(
            session::openShardSession,
            sessions,
            transactionId.toString(),
            ShardSession.collectShardIds(delaysBarriers ? sessions : sessions.subList(0, 1)));
    prepared.prepareParts();
    writesPrepared = true;
    for (Participant writer : writers) {
      writer.written = false;
      writer.inTransaction = false;
    }
    participants.values().forEach(participant -> participant.mayHaveUsedSequence = false);
    return prepared;
  }

  public boolean hasPreparedWrites() {
    return writesPrepared;
  }

  /** Must precede the commit of the writers, which may store the sequence values. */
  private void commitSequenceUse(List<Participant> writers) {
    List<Participant> readers =
        participants.values().stream()
            .filter(
                participant -> participant.mayHaveUsedSequence && !writers.contains(participant))
            .toList();
    try {
      List<Response> responses =
          readers.stream()
              .map(reader -> reader.session.endTransaction(TransactionAction.COMMIT, ""))
              .toList();
      responses.forEach(Response::awaitCompletion);
    } catch (LinkException failure) {
      // No row has been committed, so the outcome is known.
      throw new LinkException(LinkException.Kind.ABORTED, String.valueOf(failure.getMessage()));
    }
    readers.forEach(reader -> reader.inTransaction = false);
  }

  /** Removes {@code shardIds}, on which the transaction has no remaining effect. */
  public void rollBackShards(List<Integer> shardIds) {
    releaseParticipants(
        shardIds.stream().map(shardId -> requireNonNull(participants.get(shardId))).toList(),
        TransactionAction.ROLLBACK);
  }

  void rollBackShards() {
    releaseBarriers();
    releaseParticipants(List.copyOf(participants.values()), TransactionAction.ROLLBACK);
  }

  private void releaseParticipants(List<Participant> released, TransactionAction action) {
    participants.values().removeAll(Set.copyOf(released));
    if (snapshot != null) {
      snapshot.retainShards(participants.keySet());
    }
    ShardSession pinned = session.getPinnedSession();
    Map<ShardSession, Response> responses = new HashMap<>();
    for (Participant participant : released) {
      // A session with unread rows is closed instead, which also stops its statement.
      if (participant.inTransaction
          && !participant.session.hasPendingResponses()
          && !participant.session.equals(pinned)) {
        responses.put(participant.session, participant.session.endTransaction(action, ""));
      }
    }
    try {
      for (Participant participant : released) {
        Response response = responses.get(participant.session);
        if (response != null) {
          awaitRelease(response);
        } else if (participant.session.equals(pinned)) {
          releasePinnedSession(
              participant.session, participant.inTransaction ? action : TransactionAction.ROLLBACK);
        }
      }
    } finally {
      released.stream()
          .map(participant -> participant.session)
          .filter(shardSession -> !shardSession.equals(pinned))
          .forEach(ShardSession::close);
    }
    if (pinProvisional && pinned != null && !hasJoined(pinned.getShardId()) && !writesPrepared) {
      pinProvisional = false;
      if (tryUnpinSession(pinned)) {
        session.closePinnedSession();
      }
    }
  }

  /** Returns false if {@code pinned}, whose transaction has ended, may hold an advisory lock. */
  private static boolean tryUnpinSession(ShardSession pinned) {
    boolean isUnlocked = false;
    try {
      isUnlocked = pinned.executeSql(FIND_ADVISORY_LOCKS).awaitCompletion().equals("SELECT 0");
      if (isUnlocked) {
        pinned.unpinConnection();
      }
    } catch (LinkException | PostgresException ignored) {
      // The transaction's outcome stands. Closing the link also releases the connection.
    }
    return isUnlocked;
  }

  private static void awaitRelease(Response response) {
    try {
      response.awaitCompletion();
    } catch (LinkException | PostgresException ignored) {
      // The shard has no write to commit, and closing its session ends the transaction.
    }
  }

  private static void releasePinnedSession(ShardSession pinned, TransactionAction action) {
    try {
      pinned.discardResponses();
      pinned.endTransaction(action, "").awaitCompletion();
    } catch (LinkException failure) {
      throw new PostgresException(
              SqlState.CONNECTION_FAILURE,
              "terminating connection because its advisory locks were lost: "
                  + failure.getMessage())
          .withSeverity("FATAL");
    }
  }
}
