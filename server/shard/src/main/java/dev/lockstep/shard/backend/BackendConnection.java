package dev.lockstep.shard.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.Sockets;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A protocol-level connection to the local PostgreSQL, with a cache of prepared statements. Only
 * {@link #close} and {@link #cancelStatement} are thread-safe.
 */
public final class BackendConnection implements AutoCloseable {

  private static final List<String> LEXICAL_SETTINGS =
      List.of("standard_conforming_strings", "client_encoding");

  /** Above the size of any RowDescription or ParameterDescription. */
  private static final int MAX_MESSAGE_BYTES = 320 << 10;

  private final PostgresLogin login;
  private final TableGate gate;
  private final Socket socket;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final byte[] cancelKey;

  /** Whether the connection uses loopback without TLS, which would hide input that has arrived. */
  private final BackendSettings settings = new BackendSettings();

  private final BackendStatementCache statements;
  private long lastSwapCount;
  private byte transactionStatus = 'I';
  private boolean replicationWaitCancelled;
  private boolean lexicalSettingChanged;
  private boolean beginUnconfirmed;

  BackendConnection(PostgresLogin login, TableGate gate) throws IOException {
    this.gate = gate;
    this.lastSwapCount = gate.getSwapCount();
    this.login = login;
    this.socket = BackendStartup.openSocket(login);
    try {
      Socket transport = BackendStartup.negotiateTls(socket, login);
      reader = new MessageReader(transport.getInputStream());
      writer = new MessageWriter(transport.getOutputStream());
      statements = new BackendStatementCache(writer);
      cancelKey = BackendStartup.logIn(login, reader, writer);
      socket.setSoTimeout(0);
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }

  String getUser() {
    return login.user();
  }

  public int getBackendPid() {
    return new PayloadReader(cancelKey).readInt();
  }

  public boolean isInTransaction() {
    return transactionStatus != 'I';
  }

  public boolean isTransactionFailed() {
    return transactionStatus == 'E';
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  /** Like {@link #pollUnreplicatedCommit}, but does not reset the result. */
  public boolean hasUnreplicatedCommit() {
    return replicationWaitCancelled;
  }

  /** Records that the last statement may have committed without waiting for a standby. */
  public void markUnreplicatedCommit() {
    replicationWaitCancelled = true;
  }

  /** Returns whether a commit since the last call became visible without having replicated. */
  boolean pollUnreplicatedCommit() {
    boolean cancelled = replicationWaitCancelled;
    replicationWaitCancelled = false;
    return cancelled;
  }

  public void applySettings(Map<String, String> clientSettings, List<String> namespaces)
      throws IOException {
    if (isTransactionFailed()) {
      return;
    }
    long swapCount = gate.getSwapCount();
    if (swapCount != lastSwapCount) {
      // A backend that resolved its path while the namespaces were renamed can keep the retired
      // one.
      acceptInvalidations();
      settings.invalidateSearchPath();
      lastSwapCount = swapCount;
    }
    String script = settings.buildUpdateScript(clientSettings, namespaces);
    if (!script.isEmpty()) {
      runScript(script);
    }
  }

  public boolean hasSetting(String name) {
    return settings.mayBeSet(name);
  }

  /**
   * Makes the next statement see all committed DDL, without taking a snapshot. A backend processes
   * cache invalidations when a transaction starts, and when it takes a lock that it does not hold.
   */
  public void acceptInvalidations() throws IOException {
    if (isInTransaction()) {
      runScript(
          "SAVEPOINT lockstep_refresh; LOCK pg_catalog.pg_ts_template IN ACCESS SHARE MODE;"
              + " ROLLBACK TO lockstep_refresh; RELEASE lockstep_refresh");
    }
  }

  /** Makes PostgreSQL split the next statement into the same tokens as the gateway did. */
  public void restoreLexicalSettings() throws IOException {
    if (lexicalSettingChanged && !isTransactionFailed()) {
      runScript("SET standard_conforming_strings = on; SET client_encoding = UTF8");
      lexicalSettingChanged = false;
    }
  }

  /** Removes the session state that a statement can leave behind, also through a function. */
  public void resetSession() throws IOException {
    runScript(
        "RESET ROLE;RESET ALL;CLOSE ALL;UNLISTEN *;DISCARD TEMP;DISCARD SEQUENCES;SELECT"
            + " pg_catalog.pg_advisory_unlock_all();"
            + settings.buildRestoreScript());
  }

  /** Runs {@code script}, discards its rows and throws {@link PostgresException} for its error. */
  public void runScript(String script) throws IOException {
    sendQuery(script);
    awaitReady();
  }

  /** Like {@link #runScript}, for statements that reference no table. It takes one round trip. */
  public void runStatements(List<BoundStatement> script) throws IOException {
    for (BoundStatement statement : script) {
      sendBind(statement.template(), 0, "", statement.bindings());
      sendExecute("", 0);
    }
    sendSync();
    awaitReady();
  }

  /** Returns the first column of the result of {@code sql}, which must contain no NULL. */
  public List<String> queryValues(String sql) throws IOException {
    List<String> values = new ArrayList<>();
    sendQuery(sql);
    readResponse(row -> values.add(requireNonNull(DataRows.decodeText(row, 0))));
    return values;
  }

  /** Reads up to ReadyForQuery, then throws {@link PostgresException} if there was an error. */
  public void awaitReady() throws IOException {
    readResponse(_ -> {});
  }

  /** Like {@link #awaitReady}, and passes each DataRow to {@code rowConsumer}. */
  public void readResponse(Consumer<Message> rowConsumer) throws IOException {
    Message error = null;
    for (Message message = readMessage();
        message.type() != BackendType.READY_FOR_QUERY;
        message = readMessage()) {
      if (message.type() == BackendType.DATA_ROW) {
        rowConsumer.accept(message);
      } else if (message.type() == BackendType.ERROR_RESPONSE) {
        error = message;
      }
    }
    if (error != null) {
      throw PostgresException.decode(error);
    }
  }

  /** Discards the pending responses of a pipeline and rolls back its transaction. */
  public void rollBackPipeline() throws IOException {
    sendSync();
    while (readMessage().type() != BackendType.READY_FOR_QUERY) {
      // The rollback makes results and errors irrelevant.
    }
    runScript("ROLLBACK");
  }

  /** Causes an error, after which the open transaction accepts only a rollback. */
  public void failTransaction() throws IOException {
    sendQuery("SELECT 'the last statement was refused'::pg_catalog.int4");
    while (readMessage().type() != BackendType.READY_FOR_QUERY) {
      // The error is the expected response.
    }
  }

  /** Opens a transaction in the round trip of the next statement, which fails if BEGIN does. */
  public void sendBegin() {
    sendTransactionStart("BEGIN");
    transactionStatus = 'T';
  }

  /** Makes the implicit transaction of the next statement read-only, in the same round trip. */
  public void sendReadOnlyStart() {
    sendTransactionStart("SET transaction_read_only = on");
  }

  private void sendTransactionStart(String sql) {
    BoundStatement begin = BoundStatement.ofSql(sql);
    sendBind(begin.template(), 0, "", begin.bindings());
    sendExecute("", 0);
    beginUnconfirmed = true;
  }

  private void confirmBegin() throws IOException {
    beginUnconfirmed = false;
    for (Message message = readMessage();
        message.type() != BackendType.COMMAND_COMPLETE;
        message = readMessage()) {
      if (message.type() == BackendType.ERROR_RESPONSE) {
        throw new IOException("BEGIN failed: " + PostgresException.decode(message).getMessage());
      }
    }
  }

  public void sendQuery(String sql) {
    writer.beginMessage(FrontendType.QUERY).writeString(sql).endMessage();
  }

  /** Sends Bind, preceded by Parse unless the statement is cached. */
  public void sendBind(
      StatementTemplate template, long ddlGeneration, String portalName, byte[] bindings) {
    String statementName =
        statements.prepareStatement(
            gate.getMasker().maskTemplate(template), ddlGeneration, settings);
    writer.beginMessage(FrontendType.BIND).writeString(portalName).writeString(statementName);
    writer.writeBytes(bindings).endMessage();
  }

  public void sendUnnamedParse(StatementTemplate template) {
    statements.sendUnnamedParse(gate.getMasker().maskTemplate(template));
  }

  public void sendDescribe(byte target, String name) {
    writer.beginMessage(FrontendType.DESCRIBE).writeByte(target).writeString(name).endMessage();
  }

  public void sendClose(byte target, String name) {
    writer.beginMessage(FrontendType.CLOSE).writeByte(target).writeString(name).endMessage();
  }

  public void sendExecute(String portalName, int rowLimit) {
    writer
        .beginMessage(FrontendType.EXECUTE)
        .writeString(portalName)
        .writeInt(rowLimit)
        .endMessage();
  }

  public void sendFlush() {
    writer.writeEmptyMessage(FrontendType.FLUSH);
  }

  public void sendSync() {
    writer.writeEmptyMessage(FrontendType.SYNC);
  }

  public void sendMessage(Message message) throws IOException {
    writer.writeMessage(message);
    writer.flushIfFull();
  }

  public void flush() throws IOException {
    writer.flush();
  }

  public boolean hasAvailableInput() throws IOException {
    return reader.hasAvailableInput();
  }

  /** Sends the buffered messages, and returns whether {@link #readMessage} would truncate a row. */
  public boolean isLargeRowNext() throws IOException {
    writer.flush();
    return reader.peekBodyLength() > MAX_MESSAGE_BYTES
        && (reader.peekType() == BackendType.DATA_ROW
            || reader.peekType() == BackendType.COPY_DATA);
  }

  /** Copies the next message to {@code output} in constant memory. */
  public void transferMessage(MessageWriter output) throws IOException {
    output.writeByte(reader.peekType()).writeInt(Integer.BYTES + reader.peekBodyLength());
    reader.readChunks(
        chunk -> {
          output.writeBytes(chunk);
          output.flushIfFull();
        });
  }

  /** Reads a message of which only the first {@link #MAX_MESSAGE_BYTES} are kept. */
  private Message readTruncatedMessage() throws IOException {
    byte type = reader.peekType();
    PayloadWriter prefix = new PayloadWriter(MAX_MESSAGE_BYTES);
    reader.readChunks(
        chunk ->
            prefix.writeBytes(chunk, 0, Math.min(chunk.length, MAX_MESSAGE_BYTES - prefix.size())));
    if (type != BackendType.ERROR_RESPONSE && type != BackendType.NOTICE_RESPONSE) {
      return new Message(type, prefix.toByteArray());
    }
    byte[] fields = (new String(prefix.toByteArray(), UTF_8) + "\0\0").getBytes(UTF_8);
    return PostgresException.decode(new Message(type, fields)).toMessage(type);
  }

  /** Sends the buffered messages and reads one. A FATAL error is an IOException. */
  public Message readMessage() throws IOException {
    if (beginUnconfirmed) {
      confirmBegin();
    }
    writer.flush();
    return receiveMessage();
  }

  /** Waits for the next message, and returns whether it is a notice or a setting's new value. */
  public boolean isAsynchronousMessageNext() throws IOException {
    return reader.peekType() == BackendType.NOTICE_RESPONSE
        || reader.peekType() == BackendType.PARAMETER_STATUS;
  }

  /** Reads one message. If {@link #isAsynchronousMessageNext}, another thread may be writing. */
  public Message receiveMessage() throws IOException {
    Message message =
        reader.peekBodyLength() > MAX_MESSAGE_BYTES ? readTruncatedMessage() : reader.readMessage();
    switch (message.type()) {
      case BackendType.READY_FOR_QUERY -> {
        transactionStatus = message.body()[0];
        stopIdleTimer();
      }
      case BackendType.PARAMETER_STATUS ->
          lexicalSettingChanged |= LEXICAL_SETTINGS.contains(message.openPayload().readString());
      case BackendType.PARSE_COMPLETE -> statements.recordParseComplete();
      case BackendType.ERROR_RESPONSE -> {
        recordError(PostgresException.decode(message));
        message = gate.getMasker().maskError(message);
      }
      case BackendType.NOTICE_RESPONSE ->
          replicationWaitCancelled |=
              "SyncRepWaitForLSN"
                  .equals(
                      PostgresException.decode(message).getField(PostgresException.ROUTINE_FIELD));
      default -> {}
    }
    return message;
  }

  /**
   * The gateway applies the client's timeout. Any message stops PostgreSQL's timer until the next
   * ReadyForQuery, and the setting keeps its visible value.
   */
  private void stopIdleTimer() throws IOException {
    if (isInTransaction() && hasSetting("idle_in_transaction_session_timeout")) {
      sendFlush();
      writer.flush();
    }
  }

  public void recordRollback() {
    settings.recordRollback();
  }

  private void recordError(PostgresException error) throws IOException {
    if (error.isFatal()) {
      throw new IOException(error.getMessage(), error);
    }
    statements.recordError(error);
  }

  /** Returns once PostgreSQL has signalled the backend. */
  public void cancelStatement() throws IOException {
    BackendStartup.sendCancelRequest(login, cancelKey);
  }

  @Override
  public void close() {
    Sockets.closeQuietly(socket);
  }
}
