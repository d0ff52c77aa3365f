package dev.lockstep.gateway.frontend;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Cancellation;
import dev.lockstep.gateway.session.ClientChannel;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.GatewayServices;
import dev.lockstep.gateway.session.MemoryBudget;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.SocketListener;
import dev.lockstep.wire.Sockets;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Takes client connections through TLS negotiation, cancel requests and login. Thread-safe. */
public final class ClientServer implements SocketListener.Handler {
  public static final int MAX_CONNECTIONS = 4000;

  /** The sockets allowed beyond the limit, for cancel requests and for reporting the refusal. */
  private static final int MAX_EXCESS_SOCKETS = 500;

  private static final int READ_BUFFER_BYTES = 4 << 10;
  private static final int MAX_STARTUP_PACKET_BYTES = 10_000;

  /**
   * libpq can have only 8 KiB of buffer free for a read. The rest of a larger record stays in its
   * TLS library, while the client waits for the socket to become readable.
   */
  private static final int MAX_TLS_RECORD_BYTES = 8 << 10;

  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(60);

  private static final Set<InetAddress> LOOPBACK_ADDRESSES =
      Set.of(InetAddress.ofLiteral("127.0.0.1"), InetAddress.ofLiteral("::1"));

  private final GatewayServices services;
  private final SSLContext sslContext;
  private final Authenticator authenticator;
  private final SecureRandom random = new SecureRandom();
  private final AtomicInteger socketCount = new AtomicInteger();
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);

  /** The key is the process id and the secret of BackendKeyData. */
  private final Map<Long, Cancellation> cancellations = new ConcurrentHashMap<>();

  public ClientServer(GatewayServices services, Credentials credentials) {
    this.services = services;
    this.sslContext = credentials.getSslContext();
    this.authenticator = new Authenticator(credentials::getPasswords);
  }

  public int getConnectionCount() {
    return cancellations.size();
  }

  @Override
  public void serveConnection(Socket socket) throws IOException {
    CompletableFuture<Boolean> login = new CompletableFuture<>();
    var _ =
        login
            .orTimeout(LOGIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(
                _ -> {
                  Sockets.closeQuietly(socket);
                  return false;
                });
    try {
      if (socketCount.incrementAndGet() <= MAX_CONNECTIONS + MAX_EXCESS_SOCKETS) {
        serveStartupPackets(socket, () -> login.complete(true));
      }
    } finally {
      login.complete(false);
      socketCount.decrementAndGet();
    }
  }

  private void serveStartupPackets(Socket plainSocket, Runnable loginListener) throws IOException {
    Socket socket = plainSocket;
    try {
      while (true) {
        PayloadReader packet = readStartupPacket(socket.getInputStream());
        int code = packet.readInt();
        if (code == FrontendType.SSL_REQUEST_CODE && !(socket instanceof SSLSocket)) {
          socket.getOutputStream().write('S');
          socket = startTls(socket);
        } else if (code == FrontendType.GSS_REQUEST_CODE) {
          socket.getOutputStream().write('N');
        } else if (code == FrontendType.CANCEL_REQUEST_CODE) {
          Optional.ofNullable(cancellations.get(packet.readLong()))
              .ifPresent(Cancellation::requestCancel);
          return;
        } else if (!(socket instanceof SSLSocket) && !isLoopbackPeer(socket)) {
          throw new SqlException(
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
              "the connection from %s must use TLS"
                  .formatted(socket.getInetAddress().getHostAddress()),
              "Connect with sslmode=verify-full and the cluster's ca.crt as sslrootcert.");
        } else {
          serveClient(socket, code, packet, loginListener);
          return;
        }
      }
    } catch (PostgresException | SqlException failure) {
      MessageWriter writer = new MessageWriter(socket.getOutputStream());
      writer.writeMessage(
          ClientErrors.translateFailure(failure)
              .withSeverity("FATAL")
              .toMessage(BackendType.ERROR_RESPONSE));
      writer.flush();
    }
  }

  private SSLSocket startTls(Socket socket) throws IOException {
    SSLSocket tls = Sockets.acceptTls(socket, sslContext, false);
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setMaximumPacketSize(MAX_TLS_RECORD_BYTES);
    tls.setSSLParameters(parameters);
    return tls;
  }

  /** Accepts 127.0.0.1 and ::1, like PostgreSQL's default rules. */
  private static boolean isLoopbackPeer(Socket socket) {
    return LOOPBACK_ADDRESSES.contains(socket.getInetAddress());
  }

  /**
   * Reads without buffering, so that plaintext sent before a TLS handshake is never interpreted.
   */
  private static PayloadReader readStartupPacket(InputStream input) throws IOException {
    var data = new DataInputStream(input);
    int length = data.readInt();
    if (length < 2 * Integer.BYTES || length > MAX_STARTUP_PACKET_BYTES) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION, "invalid length of startup packet: " + length);
    }
    byte[] body = new byte[length - Integer.BYTES];
    data.readFully(body);
    return new PayloadReader(body);
  }

  private void serveClient(
      Socket socket, int protocolVersion, PayloadReader packet, Runnable loginListener)
      throws IOException {
    if (protocolVersion >>> 16 != 3) {
      throw new PostgresException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: server supports 3.0 to 3.0"
              .formatted(protocolVersion >>> 16, protocolVersion & 0xffff));
    }
    StartupRequest request = StartupRequest.decode(packet);
    if (!connectionPermits.tryAcquire()) {
      throw new PostgresException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many clients: a gateway accepts " + MAX_CONNECTIONS + " connections");
    }
    try (MemoryBudget.Account memory = services.memory().openAccount()) {
      MessageReader reader = new MessageReader(socket.getInputStream(), READ_BUFFER_BYTES);
      MessageWriter writer = new MessageWriter(socket.getOutputStream());
      if (protocolVersion != FrontendType.PROTOCOL_3_0 || !request.protocolOptions().isEmpty()) {
        writer
            .beginMessage(BackendType.NEGOTIATE_PROTOCOL_VERSION)
            .writeInt(FrontendType.PROTOCOL_3_0)
            .writeInt(request.protocolOptions().size());
        request.protocolOptions().forEach(writer::writeString);
        writer.endMessage();
      }
      authenticator.authenticateLogin(request.login(), reader, writer);
      loginListener.run();
      serveSession(request, new ClientChannel(socket, reader, writer, memory));
    } finally {
      connectionPermits.release();
    }
  }

  private void serveSession(StartupRequest request, ClientChannel channel) {
    long cancelKey = random.nextLong(Long.MAX_VALUE);
    try (Session session =
        new Session(services, channel, ClientLogin.findByName(request.login()).orElseThrow())) {
      cancellations.put(cancelKey, session.getCancellation());
      request.settings().forEach((name, value) -> session.assignSetting(name, value, false));
      session.setSessionSettings(new SessionSettings(session.getSettings()));
      channel.sendMessage(
          Message.encode(BackendType.BACKEND_KEY_DATA, payload -> payload.writeLong(cancelKey)));
      new MessageLoop(session).serveMessages();
    } finally {
      cancellations.remove(cancelKey);
    }
  }
}
