package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.copy.BinaryFormat;
import dev.lockstep.gateway.copy.CopyFormat;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Runs one COPY TO STDOUT. For managed tables the gateway formats the rows of the equivalent query,
 * and a COPY of no rows on one shard validates the options and supplies the header.
 */
record CopyOut(Session session, QueryExecutor queries, Statement.CopyTo copy) {
  String executeCopy() {
    Optional<Response> passThrough = session.runWithRetry(this::startIfUnsharded);
    String commandTag = passThrough.isPresent() ? relayOutput(passThrough.get()) : formatRows();
    session.getChannel().sendEmptyMessage(BackendType.COPY_DONE);
    return commandTag;
  }

  private Optional<Response> startIfUnsharded(Router router) {
    // Catalog queries are rewritten, so only the table form can pass through.
    if (copy.table() == null || router.findRelation(copy.table()) != null) {
      return Optional.empty();
    }
    Transaction transaction = session.getTransaction();
    Versions versions = new AnalyzedStatement(copy.query()).planQuery(router).versions();
    Response response =
        transaction
            .getParticipants()
            .getSession(Session.HOME_SHARD_ID, !transaction.isSingleStatement())
            .startCopy(new StatementTemplate(copy.sql(), List.of(), versions, Access.READ, false));
    response.awaitRowDescription();
    return Optional.of(response);
  }

  private String relayOutput(Response response) {
    for (Message message = response.readRow(); message != null; message = response.readRow()) {
      session.getChannel().sendMessage(message);
    }
    return response.awaitCompletion();
  }

  private String formatRows() {
    boolean binary = copy.options().getFormat().equals("binary");
    if (ParsedQuery.parseQuery(copy.query().tokens()).isWrite()) {
      // A batched write would commit before the options are validated.
      session.getTransaction().markMultiStatement();
    }
    Execution execution =
        Execution.ofStatement(buildQuery(), binary ? Formats.BINARY : Formats.TEXT);
    try (Result result = requireNonNull(queries.executeQuery(execution))) {
      Message rowDescription = result.getRowDescription();
      if (rowDescription == null) {
        throw new PostgresException(
            SqlState.FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause");
      }
      List<String> columnNames =
          Field.decodeRowDescription(rowDescription).stream().map(Field::name).toList();
      List<Message> emptyCopy =
          session
              .getServices()
              .emptyCopies()
              .getResponse(session, columnNames, copy.options().text());
      CopyFormat format =
          CopyFormat.fromOptions(
              copy.options(),
              columnNames,
              session.getServices().settingValidator().getServerMajorVersion(session));
      byte[] framing = emptyCopy.size() > 1 ? emptyCopy.getLast().body() : new byte[0];
      int headerLength = framing.length - (binary ? BinaryFormat.TRAILER_BYTES : 0);
      session.getChannel().sendMessage(emptyCopy.getFirst());
      // As in PostgreSQL, a binary header shares its message with the first row.
      PayloadWriter output = new PayloadWriter(1024).writeBytes(framing, 0, headerLength);
      if (!binary) {
        sendData(output);
      }
      AtomicLong rowCount = new AtomicLong();
      result.readRows(
          0,
          row -> {
            format.encodeRow(row, output);
            sendData(output);
            rowCount.incrementAndGet();
          });
      sendData(output.writeBytes(framing, headerLength, framing.length - headerLength));
      return "COPY " + rowCount;
    }
  }

  /** Unlike {@code SELECT *}, a COPY without a column list omits generated columns. */
  private AnalyzedStatement buildQuery() {
    QualifiedName name = copy.table();
    if (name == null || !copy.query().tokens().get(1).isSymbol("*")) {
      return new AnalyzedStatement(copy.query());
    }
    session.refreshCatalog();
    return session.runWithRetry(
        router -> {
          ManagedRelation relation = router.findRelation(name);
          if (relation == null) {
            return new AnalyzedStatement(copy.query());
          }
          session
              .getTransaction()
              .pinVersions(
                  PlannedQuery.getVersions(router.getCatalog(), List.of(relation.table())));
          String columns =
              CopyFormat.getDefaultColumnNames(relation.table()).stream()
                  .map(Sql::quoteIdentifier)
                  .collect(Collectors.joining(", "));
          return new AnalyzedStatement(
              Analyzer.analyzeStatement(
                  "SELECT " + columns + " FROM " + Sql.qualifyName("public", name.name())));
        });
  }

  private void sendData(PayloadWriter output) {
    if (output.size() > 0) {
      session.getChannel().sendMessage(new Message(BackendType.COPY_DATA, output.toByteArray()));
      output.clear();
    }
  }
}
