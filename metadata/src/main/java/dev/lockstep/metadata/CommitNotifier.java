package dev.lockstep.metadata;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Sends the leader's commit index to a follower on demand. Ratis sends it only with the next entry
 * or heartbeat, which delays a follower's reads by up to 200 ms after each command. Thread-safe.
 */
final class CommitNotifier {
  private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();

  /** Registers the appender of the current term, and returns it. */
  LogAppender registerAppender(LogAppender appender) {
    appenders.put(appender.getFollowerId().toString(), appender);
    return appender;
  }

  void notifyFollower(String followerName, long commitIndex) {
    LogAppender appender = appenders.get(followerName);
    if (appender != null && appender.getFollower().getCommitIndex() < commitIndex) {
      appender.triggerHeartbeat();
    }
  }
}
