package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.PointMethods.FinishRequest;
import dev.lockstep.client.repository.PointMethods.Mark;
import dev.lockstep.client.repository.PointMethods.MarkRequest;
import dev.lockstep.client.repository.PointMethods.Outcomes;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.replica.AdminSession;
import dev.lockstep.wire.link.GlobalTransactionId;
import java.sql.Array;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** One replica's part in the restore points. Thread-safe. */
final class PointMarker {
  /** Exceeds the time from the first call of a point to the last. */
  private static final Duration RETENTION_TIMEOUT = Duration.ofSeconds(4);

  /** The first query takes the snapshot. The timeout releases it if the recorder has failed. */
  private static final String BEGIN =
      """
      BEGIN ISOLATION LEVEL REPEATABLE READ;
      SET LOCAL idle_in_transaction_session_timeout = '30s'
      """;

  private static final String MARK =
      """
      SELECT ARRAY(SELECT gid FROM pg_prepared_xacts WHERE gid LIKE 'lockstep:%'),
        pg_create_restore_point('lockstep') - '0/0'
      """;

  private final int shardId;

  /** Stays connected, because a login would lengthen the pause. */
  private final AdminSession session;

  /** The point whose transaction the session has begun, or "". */
  private String openPauseId = "";

  private boolean marked;

  PointMarker(int shardId, PostgresServer server) {
    this.shardId = shardId;
    this.session = new AdminSession(server, WalArchiver.QUERY_TIMEOUT);
  }

  synchronized void preparePoint(String pauseId, Admission admission) throws SQLException {
    if (!openPauseId.isEmpty()) {
      session.close();
    }
    openPauseId = "";
    marked = false;
    session.execute(BEGIN);
    openPauseId = pauseId;
    admission.getCommitBarrier().retainDecisions(pauseId, RETENTION_TIMEOUT);
  }

  synchronized Mark markPoint(MarkRequest request, Admission admission, long term)
      throws SQLException, InterruptedException {
    if (!openPauseId.equals(request.pauseId())) {
      throw createFailure("has not prepared this restore point");
    } else if (!admission
        .getCommitBarrier()
        .pauseCommits(request.pauseId(), Duration.ofMillis(request.timeoutMillis()))) {
      throw createFailure("did not pause its commits within " + request.timeoutMillis() + " ms");
    }
    Mark mark =
        session.queryOne(
            MARK, row -> new Mark(new WalPosition(term, row.getLong(2)), toSet(row.getArray(1))));
    marked = true;
    return mark;
  }

  /** Resumes before it takes the lock, which a late {@link #markPoint} can hold. */
  Outcomes finishPoint(FinishRequest request, Admission admission) throws SQLException {
    boolean retained = admission.getCommitBarrier().releaseDecisions(request.pauseId());
    boolean succeeded = admission.resumeCommits(request.pauseId()) && retained;
    synchronized (this) {
      if (!openPauseId.equals(request.pauseId())) {
        throw createFailure("has not prepared this restore point");
      }
      try {
        if (!succeeded || !marked) {
          throw createFailure("resumed its commits early, or did not replicate");
        }
        return new Outcomes(readCommittedIds(request.preparedIds()));
      } finally {
        openPauseId = "";
        session.execute("ROLLBACK");
      }
    }
  }

  private Set<String> readCommittedIds(Set<String> preparedIds) throws SQLException {
    List<GlobalTransactionId> ownIds =
        preparedIds.stream()
            .flatMap(id -> GlobalTransactionId.parse(id).stream())
            .filter(id -> id.decisionShardId() == shardId)
            .toList();
    if (ownIds.isEmpty()) {
      return Set.of();
    }
    return session
        .queryOne(
            """
            SELECT ARRAY(SELECT token_hash FROM lockstep_transaction.decision_v1
              WHERE committed AND token_hash = ANY (?::text[]))
            """,
            row -> toSet(row.getArray(1)),
            (Object) ownIds.stream().map(GlobalTransactionId::tokenHash).toArray(String[]::new))
        .stream()
        .map(tokenHash -> new GlobalTransactionId(shardId, tokenHash).toString())
        .collect(Collectors.toSet());
  }

  private static Set<String> toSet(Array texts) throws SQLException {
    return Set.copyOf(List.of((String[]) texts.getArray()));
  }

  private RequestDeclinedException createFailure(String problem) {
    return new RequestDeclinedException("shard " + shardId + " " + problem);
  }
}
