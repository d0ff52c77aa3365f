package dev.lockstep.shard.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.ScramKeys;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.io.PolledSocket;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.PGjdbcHostnameVerifier;

/** The client side of PostgreSQL's connection startup, SCRAM exchange and cancel request. */
final class BackendStartup {
  private static final int LOGIN_TIMEOUT_MILLIS = 10_000;

  private BackendStartup() {}

  /** Returns a connected socket whose read timeout is {@link #LOGIN_TIMEOUT_MILLIS}. */
  static Socket openSocket(PostgresLogin login) throws IOException {
    Socket socket = new PolledSocket();
    try {
      socket.connect(
          new InetSocketAddress(InetAddress.getAllByName(login.host())[0], login.port()),
          LOGIN_TIMEOUT_MILLIS);
      Sockets.configureSocket(socket);
      socket.setSoTimeout(LOGIN_TIMEOUT_MILLIS);
      return socket;
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }

  /** Returns once PostgreSQL has signalled the backend that {@code cancelKey} identifies. */
  static void sendCancelRequest(PostgresLogin login, byte[] cancelKey) throws IOException {
    try (Socket socket = openSocket(login)) {
      new PayloadWriter(16)
          .writeInt(2 * Integer.BYTES + cancelKey.length)
          .writeInt(FrontendType.CANCEL_REQUEST_CODE)
          .writeBytes(cancelKey)
          .drainTo(socket.getOutputStream());
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Returns {@code socket}, or a TLS socket over it, as the login's sslmode requires. */
  static Socket negotiateTls(Socket socket, PostgresLogin login) throws IOException {
    Properties properties = new Properties();
    properties.putAll(login.tlsProperties());
    try {
      SslMode mode = SslMode.of(properties);
      if (mode == SslMode.DISABLE) {
        return socket;
      }
      new PayloadWriter(8)
          .writeInt(8)
          .writeInt(FrontendType.SSL_REQUEST_CODE)
          .drainTo(socket.getOutputStream());
      if (socket.getInputStream().read() != 'S') {
        if (mode.requireEncryption()) {
          throw new ProtocolException(login + " does not support TLS");
        }
        return socket;
      }
      SSLSocket tls =
          (SSLSocket)
              new LibPQFactory(properties).createSocket(socket, login.host(), login.port(), true);
      tls.startHandshake();
      if (mode.verifyPeerName()
          && !PGjdbcHostnameVerifier.INSTANCE.verify(login.host(), tls.getSession())) {
        throw new ProtocolException("the certificate of " + login + " does not name its host");
      }
      return tls;
    } catch (SQLException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  /** Logs in and returns the body of BackendKeyData. */
  static byte[] logIn(PostgresLogin login, MessageReader reader, MessageWriter writer)
      throws IOException {
    PayloadWriter startup = new PayloadWriter(128).writeInt(FrontendType.PROTOCOL_3_0);
    startup.writeString("user").writeString(login.user());
    startup.writeString("database").writeString(login.database());
    // Gateways assume these defaults, which an external server may not have.
    startup
        .writeString("TimeZone")
        .writeString("UTC")
        .writeString("DateStyle")
        .writeString("ISO, MDY");
    startup.writeString("IntervalStyle").writeString("postgres");
    startup.writeString("standard_conforming_strings").writeString("on");
    startup.writeString("default_transaction_isolation").writeString("read committed");
    startup.writeString("synchronous_commit").writeString("on");
    startup.writeString("idle_session_timeout").writeString("0");
    // Only a WARNING reports a commit that has not replicated.
    startup.writeString("client_min_messages").writeString("notice");
    startup.writeString("client_encoding").writeString("UTF8").writeByte(0);
    writer.writeInt(Integer.BYTES + startup.size()).writeBytes(startup.toByteArray());
    writer.flush();
    byte[] cancelKey = {};
    for (Message message = readReply(reader);
        message.type() != BackendType.READY_FOR_QUERY;
        message = readReply(reader)) {
      if (message.type() == BackendType.BACKEND_KEY_DATA) {
        cancelKey = message.body();
      } else if (message.type() == BackendType.AUTHENTICATION) {
        int code = message.openPayload().readInt();
        if (code == ScramKeys.SASL_START) {
          exchangeScram(login.password(), reader, writer);
        } else if (code != ScramKeys.AUTHENTICATION_OK) {
          throw new ProtocolException(
              login + " requires unsupported authentication method " + code);
        }
      }
    }
    if (!login.connectScript().isEmpty()) {
      writer.beginMessage(FrontendType.QUERY).writeString(login.connectScript()).endMessage();
      writer.flush();
      while (readReply(reader).type() != BackendType.READY_FOR_QUERY) {
        // Only an error matters.
      }
    }
    return cancelKey;
  }

  private static void exchangeScram(String password, MessageReader reader, MessageWriter writer)
      throws IOException {
    if (password.isEmpty()) {
      throw new ProtocolException("PostgreSQL requires a password, and the login has none");
    }
    ScramClient client =
        ScramClient.builder()
            .advertisedMechanisms(List.of(ScramKeys.MECHANISM))
            .username("*")
            .password(password.toCharArray())
            .stringPreparation(StringPreparation.POSTGRESQL_PREPARATION)
            .build();
    writer.beginMessage(FrontendType.SASL_RESPONSE).writeString(ScramKeys.MECHANISM);
    writer.writeValue(client.clientFirstMessage().toString().getBytes(UTF_8)).endMessage();
    writer.flush();
    try {
      client.serverFirstMessage(readSaslData(reader));
      writer.writeMessage(
          new Message(
              FrontendType.SASL_RESPONSE, client.clientFinalMessage().toString().getBytes(UTF_8)));
      writer.flush();
      client.serverFinalMessage(readSaslData(reader));
    } catch (ScramException failure) {
      throw new IOException("the SCRAM exchange failed: " + failure.getMessage(), failure);
    }
  }

  private static String readSaslData(MessageReader reader) throws IOException {
    PayloadReader payload = readReply(reader).openPayload();
    payload.readInt();
    return new String(payload.readRemainder(), UTF_8);
  }

  private static Message readReply(MessageReader reader) throws IOException {
    Message message = reader.readMessage();
    if (message.type() == BackendType.ERROR_RESPONSE) {
      throw new IOException(
          "PostgreSQL refused the login: " + PostgresException.decode(message).getMessage());
    }
    return message;
  }
}
