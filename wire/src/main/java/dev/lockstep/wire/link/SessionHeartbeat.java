package dev.lockstep.wire.link;

import dev.lockstep.rpc.PeriodicTask;
import dev.lockstep.wire.MessageWriter;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells an agent which session links are in use, on a connection that no statement can block. A
 * paused gateway's kernel still answers TCP keepalives, so nothing else distinguishes its sessions
 * from those of idle clients. Thread-safe.
 */
final class SessionHeartbeat implements AutoCloseable {
  private final ShardLink link;
  private final Set<Long> linkIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask task;

  /** Used only by the task's thread. */
  private @Nullable LinkConnection connection;

  SessionHeartbeat(ShardLink link) {
    this.link = link;
    task =
        new PeriodicTask(
            "shard=" + link.getShardId() + " session heartbeat",
            LinkProtocol.HEARTBEAT_INTERVAL,
            this::sendHeartbeats);
    task.start();
  }

  void addLink(long linkId) {
    linkIds.add(linkId);
  }

  void removeLink(long linkId) {
    linkIds.remove(linkId);
  }

  private void sendHeartbeats() throws IOException {
    if (linkIds.isEmpty()) {
      return;
    }
    if (connection == null) {
      connection = link.openConnection(LinkProtocol.OPEN_HEARTBEATS, 0);
    }
    MessageWriter writer = new MessageWriter(connection.output());
    linkIds.forEach(
        linkId -> writer.beginMessage(LinkProtocol.HEARTBEAT).writeLong(linkId).endMessage());
    try {
      writer.flush();
    } catch (IOException failure) {
      link.closeSocket(connection.socket());
      connection = null;
      throw failure;
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
