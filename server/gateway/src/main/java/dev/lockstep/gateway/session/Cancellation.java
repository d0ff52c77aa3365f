package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Delivers a client's cancel request to the statement that its session is running. Thread-safe. */
public final class Cancellation {
  private final List<ShardSession> shardSessions = new ArrayList<>();
  private volatile boolean requested;

  public void requestCancel() {
    List<ShardSession> targets;
    synchronized (this) {
      requested = true;
      targets = List.copyOf(shardSessions);
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      targets.forEach(target -> executor.execute(target::cancelStatement));
    }
  }

  /** Discards a request that arrived while no statement was running. */
  public void clearRequest() {
    requested = false;
  }

  public boolean isRequested() {
    return requested;
  }

  public void checkNotRequested() {
    if (requested) {
      throw new PostgresException(
          SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  synchronized void registerSession(ShardSession shardSession) {
    shardSessions.removeIf(ShardSession::isClosed);
    shardSessions.add(shardSession);
  }

  synchronized int countOpenSessions() {
    shardSessions.removeIf(ShardSession::isClosed);
    return shardSessions.size();
  }

  synchronized void closeSessions() {
    shardSessions.forEach(ShardSession::close);
  }
}
