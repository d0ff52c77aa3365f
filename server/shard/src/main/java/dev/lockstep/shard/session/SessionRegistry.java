package dev.lockstep.shard.session;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.link.LinkProtocol;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The session links of one shard. It expires those of a silent gateway. Thread-safe. */
public final class SessionRegistry {
  /**
   * Above the time after which a gateway closes an idle link. Until then an expired session keeps
   * its socket, so that a gateway that resumes learns of a rollback, not of an unknown outcome.
   */
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(3);

  public record Registration(GatedSession session, Socket socket) {}

  private final Map<Long, Registration> registrations = new ConcurrentHashMap<>();

  public void addSession(long linkId, Registration registration) {
    registrations.put(linkId, registration);
  }

  public void removeSession(long linkId) {
    registrations.remove(linkId);
  }

  public Optional<GatedSession> findSession(long linkId) {
    return Optional.ofNullable(registrations.get(linkId)).map(Registration::session);
  }

  public List<GatedSession> getSessions() {
    return registrations.values().stream().map(Registration::session).toList();
  }

  /** Runs until the link fails or closes. */
  public void serveHeartbeats(MessageReader reader, MessageWriter writer) throws IOException {
    while (true) {
      Message message = reader.readMessage();
      if (message.type() == LinkProtocol.PING) {
        writer.writeMessage(message);
        writer.flush();
      } else {
        findSession(message.openPayload().readLong()).ifPresent(GatedSession::recordHeartbeat);
      }
    }
  }

  /**
   * Called once per {@code interval}. Silence is counted in calls, not by the clock, so that a
   * pause of this process expires no session.
   */
  public void expireSilentSessions(Duration interval) {
    for (Registration registration : registrations.values()) {
      if (registration
              .session()
              .addSilence(interval, LinkProtocol.HEARTBEAT_TIMEOUT)
              .compareTo(SOCKET_TIMEOUT)
          > 0) {
        Sockets.closeQuietly(registration.socket());
      }
    }
  }
}
