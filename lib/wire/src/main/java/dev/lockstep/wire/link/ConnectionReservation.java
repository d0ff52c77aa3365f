package dev.lockstep.wire.link;

import java.util.Comparator;
import java.util.List;

/**
 * Gives each of a client's sessions a PostgreSQL connection. The pools are free of deadlocks only
 * if a session holds none while a session that the client opened earlier waits for one.
 */
public final class ConnectionReservation {
  private ConnectionReservation() {}

  /** Takes one round trip unless a pool is exhausted. */
  public static void reserveConnections(List<ShardSession> sessions) {
    List<Response> responses =
        sessions.stream().map(session -> session.reserveConnection(false)).toList();
    if (responses.stream().map(Response::awaitCompletion).toList().contains("")) {
      reserveInOrder(sessions);
    }
  }

  static void reserveInOrder(List<ShardSession> sessions) {
    sessions.forEach(session -> session.releaseBarrier(false));
    sessions.stream()
        .sorted(Comparator.comparingInt(ShardSession::getHeldSessionCount))
        .forEachOrdered(session -> session.reserveConnection(true).awaitCompletion());
  }
}
