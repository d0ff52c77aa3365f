package dev.lockstep.metadata;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.server.leader.LogAppender;

/**
 * The leader's view of its followers. It sends the commit index to a follower on demand. Ratis
 * sends it only with the next entry or heartbeat, which delays a follower's reads by up to 200 ms
 * after each command. Thread-safe.
 */
final class FollowerRegistry {
  /** Five heartbeat intervals. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 1_000;

  private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();

  /** Registers the appender of the current term, and returns it. */
  LogAppender registerAppender(LogAppender appender) {
    appenders.put(appender.getFollowerId().toString(), appender);
    return appender;
  }

  long countFollowersWithEntry(long index) {
    return appenders.values().stream()
        .filter(appender -> appender.getFollower().getMatchIndex() >= index)
        .count();
  }

  long countResponsiveFollowers() {
    return appenders.values().stream()
        .map(appender -> appender.getFollower().getLastRpcResponseTime())
        .filter(responseTime -> responseTime.elapsedTimeMs() < RESPONSE_TIMEOUT_MILLIS)
        .count();
  }

  void notifyFollower(String followerName, long commitIndex) {
    LogAppender appender = appenders.get(followerName);
    if (appender != null && appender.getFollower().getCommitIndex() < commitIndex) {
      appender.triggerHeartbeat();
    }
  }
}
