package dev.lockstep.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.BoundStatement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/**
 * Sends protocol messages on a socket that pgjdbc has authenticated, and transcribes the replies.
 */
public final class ProtocolClient implements AutoCloseable {
  static final Map<String, String> DRIVER_PROPERTIES =
      Map.of(
          "sslmode",
          "disable",
          "assumeMinServerVersion",
          "15",
          "ApplicationName",
          "test",
          "socketFactory",
          CapturingSocketFactory.class.getName());
  private static final ThreadLocal<Socket> LAST_SOCKET = new ThreadLocal<>();

  /** Instantiated by pgjdbc, which calls only the method without parameters. */
  public static final class CapturingSocketFactory extends SocketFactory {
    @Override
    public Socket createSocket() {
      LAST_SOCKET.set(new Socket());
      return LAST_SOCKET.get();
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }
  }

  private final Connection connection;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final List<String> transcript = new ArrayList<>();

  /** {@code connection} is the last that this thread opened with {@link #DRIVER_PROPERTIES}. */
  ProtocolClient(Connection connection) throws IOException {
    this.connection = connection;
    LAST_SOCKET.get().setSoTimeout(60_000);
    reader = new MessageReader(LAST_SOCKET.get().getInputStream());
    writer = new MessageWriter(LAST_SOCKET.get().getOutputStream());
  }

  List<String> getTranscript() {
    return transcript;
  }

  ProtocolClient sendQuery(String sql) {
    transcript.add("> " + sql);
    writer.beginMessage(FrontendType.QUERY).writeString(sql).endMessage();
    return this;
  }

  /** Runs each line as one Query message. */
  ProtocolClient runQueries(String lines) throws IOException {
    for (String sql : lines.lines().toList()) {
      sendQuery(sql).readUntil(BackendType.READY_FOR_QUERY);
    }
    return this;
  }

  ProtocolClient sendParse(String name, String sql) {
    transcript.add("> Parse " + sql);
    writer
        .beginMessage(FrontendType.PARSE)
        .writeString(name)
        .writeString(sql)
        .writeShort(0)
        .endMessage();
    return this;
  }

  ProtocolClient sendBind(String portal, String statement, Formats formats, String... values) {
    writer
        .beginMessage(FrontendType.BIND)
        .writeString(portal)
        .writeString(statement)
        .writeBytes(
            BoundStatement.encodeBindings(
                Stream.of(values).map(Parameter::ofText).toList(), formats))
        .endMessage();
    return this;
  }

  ProtocolClient sendDescribe(char target, String name) {
    writer.beginMessage(FrontendType.DESCRIBE).writeByte(target).writeString(name).endMessage();
    return this;
  }

  ProtocolClient sendClose(char target, String name) {
    writer.beginMessage(FrontendType.CLOSE).writeByte(target).writeString(name).endMessage();
    return this;
  }

  ProtocolClient sendExecute(String portal, int rowLimit) {
    writer.beginMessage(FrontendType.EXECUTE).writeString(portal).writeInt(rowLimit).endMessage();
    return this;
  }

  /** Sends Parse, Bind, Describe and Execute, as libpq does. */
  ProtocolClient sendStatement(String sql, String... values) {
    return sendParse("", sql)
        .sendBind("", "", Formats.TEXT, values)
        .sendDescribe('P', "")
        .sendExecute("", 0);
  }

  ProtocolClient sendMessage(byte type, String body) {
    writer.writeMessage(new Message(type, body.getBytes(UTF_8)));
    return this;
  }

  ProtocolClient sendCopyData(byte[] data) {
    writer.writeMessage(new Message(FrontendType.COPY_DATA, data));
    return this;
  }

  ProtocolClient runSync() throws IOException {
    return sendMessage(FrontendType.SYNC, "").readUntil(BackendType.READY_FOR_QUERY);
  }

  /** Runs a COPY FROM STDIN, with one CopyData message for each character. */
  ProtocolClient runCopy(String sql, String data) throws IOException {
    sendQuery(sql);
    data.chars()
        .forEach(character -> sendMessage(FrontendType.COPY_DATA, Character.toString(character)));
    return sendMessage(FrontendType.COPY_DONE, "").readUntil(BackendType.READY_FOR_QUERY);
  }

  ProtocolClient readUntil(byte type) throws IOException {
    writer.flush();
    Message message;
    int statusCount = 0;
    do {
      message = reader.readMessage();
      transcript.add((char) message.type() + " " + formatBody(message));
      // The order of consecutive ParameterStatus messages is unspecified.
      statusCount = message.type() == BackendType.PARAMETER_STATUS ? statusCount + 1 : 0;
      Collections.sort(transcript.subList(transcript.size() - statusCount, transcript.size()));
    } while (message.type() != type);
    return this;
  }

  private static String formatBody(Message message) {
    return switch (message.type()) {
      case BackendType.ERROR_RESPONSE, BackendType.NOTICE_RESPONSE -> {
        PostgresException error = PostgresException.decode(message);
        String schema =
            Objects.requireNonNullElse(error.getField(PostgresException.SCHEMA_FIELD), "public");
        yield error.getSqlState() + " " + error.getMessage() + " schema=" + schema;
      }
      case BackendType.ROW_DESCRIPTION ->
          Field.decodeRowDescription(message).stream()
              .map(field -> field.name() + ":" + field.typeOid() + ":" + field.binary())
              .toList()
              .toString();
      default ->
          new String(message.body(), UTF_8)
              .chars()
              .mapToObj(
                  character -> character < ' ' ? "\\" + character : Character.toString(character))
              .collect(Collectors.joining());
    };
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
