package dev.lockstep.gateway.execution;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.schema.SchemaExecutor;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SearchPath;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs {@code SELECT setval(...)} and {@code ALTER SEQUENCE} on a {@link ShardedSequence}. */
record SequenceExecutor(Session session, QueryExecutor queries) {
  /** Returns the index of the argument list of the first call of setval, or -1. */
  static int findSetvalArguments(TokenRange tokens) {
    return findNextCall(tokens, 0);
  }

  private static int findNextCall(TokenRange tokens, int startIndex) {
    for (int index = startIndex; index < tokens.size(); index++) {
      if (tokens.get(index).value().equals("setval") && Expressions.isCall(tokens, index)) {
        return index + 1;
      }
    }
    return -1;
  }

  /** Returns whether the call with the arguments at {@code listIndex} is the only output column. */
  private static boolean isOnlyOutput(TokenRange tokens, int listIndex) {
    boolean isQualified = tokens.get(1).isWord("pg_catalog") && tokens.get(2).isSymbol(".");
    Token next = tokens.get(tokens.skipGroup(listIndex));
    return tokens.get(0).isWord("select")
        && listIndex == (isQualified ? 4 : 2)
        && (next.kind() == Token.Kind.END || next.isWord("from"));
  }

  /** Returns the first argument without a cast to regclass. */
  private static TokenRange getSequenceArgument(TokenRange tokens, int listIndex) {
    TokenRange arguments = tokens.getGroupContent(listIndex);
    TokenRange name = arguments.isEmpty() ? arguments : arguments.splitAtCommas().getFirst();
    return name.get(name.size() - 2).isSymbol("::") && name.get(name.size() - 1).isWord("regclass")
        ? name.slice(0, name.size() - 2)
        : name;
  }

  /** The text of such a column may be a number, which the shard that has read it must resolve. */
  private static boolean isOidColumn(TokenRange name) {
    return name.get(name.size() - 1).isWord("oid")
        && (name.size() == 1 || (name.size() == 3 && name.get(1).isSymbol(".")));
  }

  private static boolean isUnshardedLiteral(Session session, TokenRange name) {
    return name.size() == 1
        && name.get(0).kind() == Token.Kind.STRING
        && ShardedSequence.findSequence(session, name.get(0).value()).isEmpty();
  }

  /** An adopted server would run such a call by itself; Lockstep's own deny it. */
  private void checkNoShardedCall(TokenRange tokens) {
    for (int index = findNextCall(tokens, 0); index >= 0; index = findNextCall(tokens, index)) {
      if (!isUnshardedLiteral(session, getSequenceArgument(tokens, index))) {
        throw SqlException.createUnsupported(
            "this call of setval could modify a sharded sequence on one server only",
            "Make it the only output column, without an alias.");
      }
    }
  }

  /**
   * Runs a query that {@link #findSetvalArguments} accepts. Any query can compute its arguments.
   */
  @Nullable Result executeSetval(Execution execution, TokenRange tokens) {
    int listIndex = findSetvalArguments(tokens);
    if (!isOnlyOutput(tokens, listIndex)) {
      if (session.getServices().shards().hasExternalShards()) {
        checkNoShardedCall(tokens);
      }
      return queries.executeQuery(execution);
    }
    List<TokenRange> arguments = tokens.getGroupContent(listIndex).splitAtCommas();
    TokenRange name = getSequenceArgument(tokens, listIndex);
    if ((arguments.size() != 2 && arguments.size() != 3) || isUnshardedLiteral(session, name)) {
      return queries.executeQuery(execution);
    }
    String argumentQuery =
        "SELECT (%s)::text AS name, (%s)::int8 AS value, (%s)::bool AS is_called %s"
            .formatted(
                isOidColumn(name)
                    ? "CASE WHEN %1$s::text ~ '^[0-9]+$' THEN (%1$s::regclass)::text ELSE %1$s::text END"
                        .formatted(name)
                    : name,
                arguments.get(1),
                arguments.size() == 3 ? arguments.get(2) : "true",
                tokens.sliceFrom(tokens.skipGroup(listIndex)));
    return getCalls().evaluateCalls(argumentQuery, execution, "int8", this::callSetval);
  }

  private GatewayCalls getCalls() {
    return new GatewayCalls(session, queries, "setval");
  }

  /** Returns the result as an array element. */
  private String callSetval(Message arguments) {
    String name = DataRows.decodeText(arguments, 0);
    String value = DataRows.decodeText(arguments, 1);
    String isCalled = DataRows.decodeText(arguments, 2);
    if (name == null || value == null || isCalled == null) {
      return "NULL";
    }
    ShardedSequence.findSequence(session, name)
        .ifPresentOrElse(
            sequence -> sequence.advanceSequence(Long.parseLong(value), isCalled.equals("t")),
            () ->
                getCalls()
                    .queryRows(
                        "SELECT pg_catalog.setval($1::text, $2::int8, $3::bool)",
                        Stream.of(name, value, isCalled).map(Parameter::ofText).toList()));
    return value;
  }

  /** Returns empty unless {@code statement} is DDL on a sharded sequence. */
  Optional<Result> executeIfSharded(Statement.Utility statement) {
    return restartIfSharded(statement)
        .or(() -> createIfSharded(statement))
        .or(() -> enqueueIfSharded(statement));
  }

  /**
   * Returns empty unless {@code statement} creates a sequence with the name of a sharded one. Shard
   * 0 has that in another namespace, so it would create a second one, which then hides the first.
   */
  private Optional<Result> createIfSharded(Statement.Utility statement) {
    TokenCursor cursor = new TokenCursor(statement.tokens());
    if (session.getServices().shards().hasExternalShards()
        || !(cursor.acceptWords("create", "sequence")
            || cursor.acceptWords("create", "unlogged", "sequence"))) {
      return Optional.empty();
    }
    boolean ifNotExists = cursor.acceptWords("if", "not", "exists");
    QualifiedName name = cursor.readName();
    if (!isCreatedInPublic(name)
        || ShardedSequence.findSequence(session, "public." + Sql.quoteIdentifier(name.name()))
            .isEmpty()) {
      return Optional.empty();
    } else if (mayBeDropped(name.name())) {
      if (ifNotExists) {
        throw SqlException.createUnsupported(
            "DDL that may drop sequence \"%s\" waits for COMMIT".formatted(name.name()),
            "Omit IF NOT EXISTS, or create the sequence in a later transaction.");
      }
      return Optional.empty();
    }
    String message = "relation \"" + name.name() + "\" already exists";
    if (!ifNotExists) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, message, null);
    }
    session.sendNotice("NOTICE", SqlState.DUPLICATE_TABLE, message + ", skipping");
    return Optional.of(BufferedResult.ofTag("CREATE SEQUENCE"));
  }

  private boolean isCreatedInPublic(QualifiedName name) {
    return name.schema() != null
        ? name.isInPublicSchema()
        : SearchPath.parseSchemas(session.getSettings().getOrDefault("search_path", "public"))
            .stream()
            .filter(schema -> !schema.equals("$user"))
            .limit(1)
            .anyMatch("public"::equals);
  }

  /** Returns whether a queued DROP names {@code sequence} or, by its prefix, its table. */
  private boolean mayBeDropped(String sequence) {
    return session.getTransaction().getSchemaStatements().stream()
        .map(queued -> Lexer.tokenize(queued.sql()))
        .filter(tokens -> tokens.stream().anyMatch(token -> token.isWord("drop")))
        .flatMap(List::stream)
        .anyMatch(
            token -> token.isIdentifier() && (sequence + "_").startsWith(token.value() + "_"));
  }

  private Optional<Result> enqueueIfSharded(Statement.Utility statement) {
    SequenceDdl ddl = SequenceDdl.parseStatement(statement.tokens()).orElse(null);
    if (ddl == null
        || ddl.sequences().stream()
            .map(name -> statement.sql().substring(name.start(), name.end()))
            .allMatch(name -> ShardedSequence.findSequence(session, name).isEmpty())) {
      return Optional.empty();
    }
    ddl.checkSupported();
    return new SchemaExecutor(session).enqueueIfManaged(statement).map(BufferedResult::ofTag);
  }

  /** Returns empty unless {@code statement} restarts a sharded sequence with a given value. */
  private Optional<Result> restartIfSharded(Statement.Utility statement) {
    TokenRange tokens = statement.tokens();
    int restartIndex = tokens.findKeywords("restart");
    String value =
        tokens
            .sliceFrom(restartIndex + (tokens.get(restartIndex + 1).isWord("with") ? 2 : 1))
            .getText();
    if (!tokens.matchesWords(0, "alter", "sequence") || !value.matches("[-+]?[0-9]{1,18}")) {
      return Optional.empty();
    }
    new SchemaExecutor(session).prepareForDataAccess(statement);
    TokenRange name = tokens.slice(tokens.matchesWords(2, "if", "exists") ? 4 : 2, restartIndex);
    Optional<ShardedSequence> sequence = ShardedSequence.findSequence(session, name.getText());
    sequence.ifPresent(found -> found.advanceSequence(Long.parseLong(value), false));
    return sequence.map(_ -> BufferedResult.ofTag("ALTER SEQUENCE"));
  }
}
