package dev.lockstep.gateway.frontend;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.execution.Description;
import dev.lockstep.gateway.execution.Execution;
import dev.lockstep.gateway.execution.PrefetchedResult;
import dev.lockstep.gateway.execution.Result;
import dev.lockstep.gateway.execution.StatementExecutor;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.session.ClientChannel;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The extended query protocol of one client. Statements and portals live in the gateway, and a
 * shard first sees a statement at Execute, which also answers a directly preceding Describe. An
 * Execute that is alone before Sync is an autocommit statement. Not thread-safe.
 */
final class ExtendedProtocol {
  private static final int MAX_PREPARED_STATEMENTS = 2000;
  private static final int PARAMETER_TYPE_BYTES = 24;
  private static final int MAX_PORTALS = 100;

  private final Session session;
  private final ClientChannel channel;
  private final StatementExecutor executor;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private @Nullable Transaction portalTransaction;
  private @Nullable Portal portalToDescribe;

  ExtendedProtocol(Session session, StatementExecutor executor) {
    this.session = session;
    this.channel = session.getChannel();
    this.executor = executor;
  }

  void handleParse(PayloadReader payload) {
    String name = payload.readString();
    String sql = payload.readString();
    List<Integer> declaredTypes = payload.readList(PayloadReader::readInt);
    payload.expectEnd();
    if (name.isEmpty()) {
      removeStatement(name);
    } else {
      // If an earlier write fails, the client assumes that this statement does not exist.
      session.completeDeferredWrites();
      checkNewName(
          statements,
          name,
          "prepared statement",
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          MAX_PREPARED_STATEMENTS);
    }
    AnalyzedStatement statement = session.getServices().statements().analyzeStatement(sql);
    executor.checkTransactionState(statement.getStatement());
    if (channel.peekType() == FrontendType.SYNC || channel.peekType() == FrontendType.FLUSH) {
      // No later message would report that the statement is invalid.
      executor.describeStatement(statement, declaredTypes);
    }
    channel.extendReservation((long) statement.getParameterCount() * PARAMETER_TYPE_BYTES);
    statements.put(
        name,
        new PreparedStatement(statement, declaredTypes, !name.isEmpty(), channel.retainMessage()));
    channel.sendEmptyMessage(BackendType.PARSE_COMPLETE);
  }

  void handleBind(PayloadReader payload) {
    String portalName = payload.readString();
    String statementName = payload.readString();
    PreparedStatement prepared = getStatement(statementName);
    List<Parameter> parameters =
        readParameters(payload, statementName, prepared.getParameterTypes());
    Formats resultFormats = Formats.decode(payload);
    payload.expectEnd();
    executor.checkTransactionState(prepared.statement.getStatement());
    if (portalName.isEmpty()) {
      closePortal(portalName);
    } else {
      checkNewName(portals, portalName, "cursor", SqlState.DUPLICATE_CURSOR, MAX_PORTALS);
    }
    Transaction transaction = session.getTransaction();
    if (!transaction.equals(portalTransaction)) {
      portalTransaction = transaction;
      transaction.addEndListener(this::releasePortals);
    }
    portals.put(
        portalName, new Portal(prepared, parameters, resultFormats, channel.retainMessage()));
    prepared.referenceCount++;
    channel.sendEmptyMessage(BackendType.BIND_COMPLETE);
  }

  private static List<Parameter> readParameters(
      PayloadReader payload, String statementName, List<Integer> types) {
    Formats formats = Formats.decode(payload);
    int count = payload.readUnsignedShort();
    if (!formats.isValidFor(count)) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d parameter formats but %d parameters"
              .formatted(formats.binaryFlags().size(), count));
    } else if (count != types.size()) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(count, statementName, types.size()));
    }
    List<Parameter> parameters = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      parameters.add(new Parameter(types.get(index), formats.isBinary(index), payload.readValue()));
    }
    return parameters;
  }

  void handleDescribe(PayloadReader payload) {
    if (readTarget(payload) == FrontendType.TARGET_STATEMENT) {
      PreparedStatement prepared = getStatement(payload.readString());
      long catalogVersion = getCatalogVersion();
      Description description =
          executor.describeStatement(prepared.statement, prepared.getParameterTypes());
      prepared.fixParameterTypes(
          description.parameterTypes().stream()
              .map(oid -> session.getServices().typeOids().getDeclaredOid(session, oid))
              .toList());
      channel.sendMessage(
          Message.encode(
              BackendType.PARAMETER_DESCRIPTION,
              output -> {
                output.writeShort(description.parameterTypes().size());
                description.parameterTypes().forEach(output::writeInt);
              }));
      sendRowDescription(prepared, description.encodeRowDescription(Formats.TEXT), catalogVersion);
      return;
    }
    String name = payload.readString();
    Message cursorColumns = executor.getCursors().findRowDescription(name);
    if (cursorColumns != null) {
      channel.sendMessage(cursorColumns);
    } else if (channel.peekType() == FrontendType.EXECUTE) {
      portalToDescribe = getPortal(name);
    } else {
      describePortal(getPortal(name));
    }
  }

  private void describePortal(Portal portal) {
    PreparedStatement prepared = portal.prepared;
    long catalogVersion = getCatalogVersion();
    sendRowDescription(
        prepared,
        portal.result != null
            ? portal.result.getRowDescription()
            : executor
                .describeStatement(prepared.statement, prepared.getParameterTypes())
                .encodeRowDescription(portal.resultFormats),
        catalogVersion);
  }

  private void sendRowDescription(
      PreparedStatement prepared, @Nullable Message description, long catalogVersion) {
    prepared.recordDescription(description, catalogVersion);
    if (description == null) {
      channel.sendEmptyMessage(BackendType.NO_DATA);
    } else {
      channel.sendMessage(description);
    }
  }

  void abandonDescribe() {
    portalToDescribe = null;
  }

  void handleExecute(PayloadReader payload) {
    String name = payload.readString();
    int rowLimit = Math.max(0, payload.readInt());
    Portal described = portalToDescribe;
    portalToDescribe = null;
    boolean describes =
        described != null
            && described.equals(portals.get(name))
            && !described.started
            && described.prepared.statement.getTraits().returnsRows();
    if (described != null && !describes) {
      describeBeforeExecute(described);
    }
    Portal portal = getPortal(name);
    executor.checkTransactionState(portal.prepared.statement.getStatement());
    startOtherQueries(portal);
    boolean pipelined = isPipelined(portal);
    if (pipelined) {
      session.getTransaction().markMultiStatement();
    }
    checkRunnable(portal, name);
    if (!portal.started) {
      startPortal(portal, rowLimit, describes, pipelined);
    } else if (portal.result == null) {
      channel.sendCompletion(requireNonNull(portal.exhaustedTag));
    }
    if (portal.result != null) {
      sendRows(portal, portal.result, rowLimit);
    }
  }

  private static void checkRunnable(Portal portal, String name) {
    if (portal.started && portal.result == null && portal.exhaustedTag == null) {
      throw new PostgresException(
          SqlState.NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" cannot be run");
    }
  }

  /**
   * PostgreSQL takes the snapshot of a query at its Bind, so a query without side effects starts
   * before any other statement, and before Sync.
   */
  void startBoundQueries() {
    if (!portals.isEmpty() && session.getTransaction().isExplicit()) {
      startOtherQueries(null);
    }
  }

  private void startOtherQueries(@Nullable Portal executed) {
    if (portals.size() == (executed == null ? 0 : 1) || session.getTransaction().isFailed()) {
      return;
    }
    for (Portal portal : List.copyOf(portals.values())) {
      if (!portal.started && !portal.equals(executed) && hasNoSideEffect(portal)) {
        session.getTransaction().markMultiStatement();
        startPortal(portal, PrefetchedResult.ROW_LIMIT, false, false);
        portal.result = new PrefetchedResult(requireNonNull(portal.result));
      }
    }
  }

  private static boolean hasNoSideEffect(Portal portal) {
    AnalyzedStatement statement = portal.prepared.statement;
    if (!(statement.getStatement() instanceof Statement.Query)
        || statement.getTraits().callsUnknownFunction()) {
      return false;
    }
    ParsedQuery query = ParsedQuery.parseQuery(statement.getStatement().sql());
    return !query.isWrite() && !query.isExplain() && !query.locksRows();
  }

  /** A write without RETURNING is described without asking a shard. */
  private void describeBeforeExecute(Portal portal) {
    AnalyzedStatement statement = portal.prepared.statement;
    if (statement.getStatement() instanceof Statement.Query
        && !statement.getTraits().returnsRows()) {
      channel.sendEmptyMessage(BackendType.NO_DATA);
    } else {
      describePortal(portal);
    }
  }

  /** A client cannot expect results before Flush or Sync, except for CopyInResponse. */
  private boolean isPipelined(Portal portal) {
    return portal.prepared.statement.getStatement() instanceof Statement.CopyFrom
        || channel.peekType() != FrontendType.SYNC;
  }

  private void startPortal(Portal portal, int rowLimit, boolean describes, boolean pipelined) {
    PreparedStatement prepared = portal.prepared;
    long catalogVersion = getCatalogVersion();
    portal.started = true;
    Result result;
    try {
      result =
          executor.executeStatement(
              new Execution(
                  prepared.statement,
                  portal.parameters,
                  portal.resultFormats,
                  rowLimit,
                  prepared.named,
                  describes ? Execution.NOT_DESCRIBED : prepared.getDescribedCatalogVersion(),
                  pipelined));
    } catch (PostgresException | SqlException error) {
      throw prepared.translateError(ClientErrors.translateFailure(error));
    }
    portal.result = result;
    applyDeallocation(prepared.statement.getStatement());
    if (describes) {
      sendRowDescription(prepared, requireNonNull(result).getRowDescription(), catalogVersion);
    } else if (result != null && result.isCommitted()) {
      prepared.checkCommittedDescription(result.getRowDescription());
    } else if (result != null) {
      prepared.checkDescription(result.getRowDescription());
      prepared.recordDescription(result.getRowDescription(), catalogVersion);
    }
  }

  private void sendRows(Portal portal, Result result, int rowLimit) {
    String commandTag = readRows(portal, result, rowLimit, channel::sendMessage);
    if (commandTag == null) {
      channel.sendEmptyMessage(BackendType.PORTAL_SUSPENDED);
      return;
    }
    if (session.getTransaction().isSingleStatement()) {
      executor.commitImplicitTransaction();
    }
    channel.sendCompletion(commandTag);
  }

  /** Returns the command tag, or null if {@code portal} is suspended after {@code rowLimit}. */
  private @Nullable String readRows(
      Portal portal, Result result, int rowLimit, Consumer<Message> consumer) {
    session.completeDeferredWrites();
    String commandTag = result.readRows(rowLimit, consumer);
    if (commandTag != null) {
      portal.result = null;
      portal.exhaustedTag =
          result.getRowDescription() == null ? null : CommandTags.clearRowCount(commandTag);
      result.close();
    }
    return commandTag;
  }

  /** Returns the command tag, or null unless {@code statement} is a MOVE in a query's portal. */
  @Nullable String tryMovePortal(Statement statement) {
    if (!(statement instanceof Statement.FetchCursor fetch) || !fetch.move()) {
      return null;
    }
    Portal portal = portals.get(fetch.name());
    if (portal == null
        || !portal.prepared.statement.getTraits().returnsRows()
        || !session.getTransaction().isExplicit()) {
      return null;
    }
    executor.checkTransactionState(statement);
    checkRunnable(portal, fetch.name());
    AtomicLong rowCount = new AtomicLong();
    while (rowCount.get() < fetch.rowCount() && (!portal.started || portal.result != null)) {
      int rowLimit = Math.clamp(fetch.rowCount() - rowCount.get(), 1, Integer.MAX_VALUE);
      if (!portal.started) {
        startPortal(portal, rowLimit, false, false);
      }
      readRows(portal, requireNonNull(portal.result), rowLimit, _ -> rowCount.incrementAndGet());
    }
    return "MOVE " + rowCount;
  }

  void handleClose(PayloadReader payload) {
    session.completeDeferredWrites();
    if (readTarget(payload) == FrontendType.TARGET_STATEMENT) {
      removeStatement(payload.readString());
    } else {
      closePortal(payload.readString());
    }
    channel.sendEmptyMessage(BackendType.CLOSE_COMPLETE);
  }

  /** A simple query destroys the unnamed statement and portal. */
  void closeUnnamed() {
    removeStatement("");
    closePortal("");
  }

  /** Removes the prepared statements that DEALLOCATE or DISCARD ALL names. */
  void applyDeallocation(Statement statement) {
    if (statement instanceof Statement.Deallocate deallocate && deallocate.name() != null) {
      getStatement(deallocate.name());
      removeStatement(deallocate.name());
    } else if (statement instanceof Statement.Deallocate
        || (statement instanceof Statement.Discard discard && discard.target().equals("all"))) {
      List.copyOf(statements.keySet()).stream()
          .filter(name -> !name.isEmpty())
          .forEach(this::removeStatement);
    }
  }

  private void removeStatement(String name) {
    PreparedStatement removed = statements.remove(name);
    if (removed != null) {
      releaseStatement(removed);
    }
  }

  private void releaseStatement(PreparedStatement prepared) {
    if (--prepared.referenceCount == 0) {
      channel.getMemory().releaseBytes(prepared.reservedBytes);
    }
  }

  private void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal == null) {
      return;
    }
    try {
      if (portal.result != null && !session.getTransaction().isFailed()) {
        session.completeDeferredWrites();
        portal.result.discardRows();
      }
    } finally {
      releasePortal(portal);
    }
  }

  void releasePortals() {
    portals.values().forEach(this::releasePortal);
    portals.clear();
  }

  private void releasePortal(Portal portal) {
    channel.getMemory().releaseBytes(portal.reservedBytes);
    releaseStatement(portal.prepared);
    if (portal.result != null) {
      portal.result.close();
    }
  }

  private PreparedStatement getStatement(String name) {
    PreparedStatement prepared = statements.get(name);
    if (prepared == null) {
      throw new PostgresException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          name.isEmpty()
              ? "unnamed prepared statement does not exist"
              : "prepared statement \"" + name + "\" does not exist");
    }
    return prepared;
  }

  private Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new PostgresException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  private long getCatalogVersion() {
    return session.getServices().statements().getRouter().getCatalog().version();
  }

  private static byte readTarget(PayloadReader payload) {
    byte target = payload.readByte();
    if (target != FrontendType.TARGET_STATEMENT && target != FrontendType.TARGET_PORTAL) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION, "invalid Describe or Close message subtype " + target);
    }
    return target;
  }

  private static void checkNewName(
      Map<String, ?> existing, String name, String kind, String duplicateState, int limit) {
    if (existing.containsKey(name)) {
      throw new PostgresException(duplicateState, kind + " \"" + name + "\" already exists");
    } else if (existing.size() >= limit) {
      throw new PostgresException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection is limited to %d %ss".formatted(limit, kind));
    }
  }
}
