package dev.lockstep.gateway.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.RelativeTimeValues;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Replaces the inputs {@code 'now'}, {@code 'today'}, {@code 'tomorrow'} and {@code 'yesterday'},
 * which each shard would resolve by its own clock, by the transaction's values. Only PostgreSQL
 * knows whether a string is read as a time, so it first receives a unique marker for each keyword,
 * and names in its error the one that is an invalid time. Single-use.
 */
public final class RelativeTimeBinder {
  private static final int MAX_PROBE_COUNT = 100;
  private static final String INVALID_DATETIME_FORMAT = "22007";

  private final ShardStatement statement;
  private final TokenRange tokens;
  private final Set<Token> castOperands;
  private final QueryContext context;
  private final Map<String, String> keywordsByMarker = new HashMap<>();
  private final Map<String, String> valuesByMarker = new HashMap<>();
  private final Map<String, String> valuesByKeyword = new HashMap<>();

  /** {@code statement} has the client's text and parameters, and a shard that it is routed to. */
  public RelativeTimeBinder(ShardStatement statement, QueryContext context) {
    this.statement = statement;
    this.tokens = TokenRange.tokenize(statement.sql());
    this.castOperands = findCastOperands(Parser.parseStatement(tokens));
    this.context = context;
  }

  /** A text that is cast to a time is read during execution, so no probe reports its marker. */
  private static Set<Token> findCastOperands(Node tree) {
    Set<Token> operands = new HashSet<>();
    for (Node cast : tree.findNodes(NodeKind.CAST)) {
      Node operand = cast.getChild(0);
      while (isCastTo(operand, "text|varchar|bpchar")) {
        operand = operand.getChild(0);
      }
      if (isCastTo(cast, "date|time(stamp)?(tz)?")
          && (operand.hasKind(NodeKind.STRING) || operand.hasKind(NodeKind.PARAMETER))) {
        operands.add(operand.getTokens().get(0));
      }
    }
    return operands;
  }

  private static boolean isCastTo(Node node, String typePattern) {
    return node.hasKind(NodeKind.CAST)
        && Expressions.getCatalogName(node.getChild(1)).matches(typePattern);
  }

  public static boolean containsKeyword(String sql, List<Parameter> parameters) {
    return RelativeTime.containsConstant(sql)
        || parameters.stream()
            .map(RelativeTimeBinder::decodeText)
            .anyMatch(RelativeTime::containsKeyword);
  }

  private static String decodeText(Parameter parameter) {
    byte[] value = parameter.value();
    return value == null || parameter.binary() ? "" : new String(value, ISO_8859_1);
  }

  /**
   * Returns empty if no keyword is read as a time.
   *
   * @param shardWritten whether the transaction has written on the statement's shard
   * @param planner maps the text of a query to one that every shard can describe
   */
  public Optional<ShardStatement> bindKeywords(
      boolean shardWritten, UnaryOperator<String> planner) {
    if (shardWritten) {
      // Another session would miss the transaction's DDL and wait for its table locks.
      ShardSession session = context.getSessions(List.of(statement.shardId()), true).getFirst();
      session.executeSql("SAVEPOINT lockstep_probe").awaitCompletion();
      resolveMarkers(
          session,
          planner,
          () -> session.executeSql("ROLLBACK TO lockstep_probe").awaitCompletion());
      session.executeSql("RELEASE lockstep_probe").awaitCompletion();
    } else {
      try (ShardSession session = context.openScratchSession(statement.shardId())) {
        resolveMarkers(session, planner, () -> {});
      }
    }
    return keywordsByMarker.entrySet().containsAll(valuesByMarker.entrySet())
        ? Optional.empty()
        : Optional.of(renderStatement(false));
  }

  private void resolveMarkers(
      ShardSession session, UnaryOperator<String> planner, Runnable rollback) {
    for (int probeCount = 0; probeCount <= MAX_PROBE_COUNT; probeCount++) {
      try {
        convertInputs(session, renderStatement(true), planner);
        return;
      } catch (PostgresException error) {
        if (!Rejections.isRejection(error)
            && !error.getSqlState().equals(SqlState.CHECK_VIOLATION)) {
          throw error;
        }
        rollback.run();
        if (!resolveMarker(error)) {
          // An invalid statement fails with its own error.
          convertInputs(session, renderStatement(false), planner);
          break;
        }
      }
    }
    throw SqlException.createUnsupported(
        "the gateway cannot determine which of the statement's inputs 'now', 'today', 'tomorrow'"
            + " and 'yesterday' are times",
        "Use now() or current_date for a time, and cast any other such value to text.");
  }

  /** Returns false if {@code error} names no unresolved marker. */
  private boolean resolveMarker(PostgresException error) {
    for (Map.Entry<String, String> entry : keywordsByMarker.entrySet()) {
      if (!valuesByMarker.containsKey(entry.getKey())
          && String.valueOf(error.getMessage()).contains(entry.getKey())) {
        valuesByMarker.put(
            entry.getKey(),
            error.getSqlState().equals(INVALID_DATETIME_FORMAT)
                ? evaluateKeyword(entry.getValue())
                : entry.getValue());
        return true;
      }
    }
    return false;
  }

  private String evaluateKeyword(String keyword) {
    return valuesByKeyword.computeIfAbsent(
        keyword,
        _ -> RelativeTimeValues.evaluateKeyword(keyword, context.getTransactionTime(), context));
  }

  /** Runs the input functions of all constants and parameters, but not the statement. */
  private void convertInputs(
      ShardSession session, ShardStatement probe, UnaryOperator<String> planner) {
    StatementBinder binder = new StatementBinder(context.getVersions(), probe.parameters());
    Response description =
        session.describeStatement(
            binder.createTemplate(planner.apply(probe.sql()), Access.READ, false));
    description.awaitCompletion();
    if (!probe.parameters().isEmpty()) {
      StatementTemplate template =
          new StatementTemplate(
              "SELECT WHERE false",
              description.getParameterTypes(),
              Versions.NONE,
              Access.READ,
              false);
      session.executeStatement(binder.bindTemplate(template, Formats.TEXT)).awaitCompletion();
    }
  }

  /** Gives each unresolved keyword its marker if {@code usesMarkers}, and otherwise keeps it. */
  private ShardStatement renderStatement(boolean usesMarkers) {
    keywordsByMarker.clear();

    SqlEditor editor = new SqlEditor(tokens);
    for (Token token : tokens.asList()) {
      if (RelativeTime.isConstant(token)) {
        String text = replaceKeywords(token.value(), usesMarkers, castOperands.contains(token));
        editor.replaceToken(token, " " + Sql.quoteLiteral(text));
      }
    }
    Set<Integer> timeParameters = findTimeParameters();
    List<Parameter> parameters = new ArrayList<>();
    for (Parameter parameter : statement.parameters()) {
      String text =
          replaceKeywords(
              decodeText(parameter), usesMarkers, timeParameters.contains(parameters.size() + 1));
      parameters.add(
          text.isEmpty()
              ? parameter
              : new Parameter(parameter.typeOid(), false, text.getBytes(ISO_8859_1)));
    }
    return new ShardStatement(statement.shardId(), editor.renderText(), parameters);
  }

  private String replaceKeywords(String text, boolean usesMarkers, boolean isTime) {
    return RelativeTime.replaceKeywords(
        text,
        keyword -> {
          String marker = formatMarker(keywordsByMarker.size());
          keywordsByMarker.put(marker, keyword);
          if (isTime && !valuesByMarker.containsKey(marker)) {
            valuesByMarker.put(marker, evaluateKeyword(keyword));
          }
          return valuesByMarker.getOrDefault(marker, usesMarkers ? marker : keyword);
        });
  }

  /** Returns the numbers of the parameters that occur only in casts to a time. */
  private Set<Integer> findTimeParameters() {
    Set<Integer> numbers = new HashSet<>();
    Set<Integer> otherNumbers = new HashSet<>();
    for (Token token : tokens.asList()) {
      if (token.kind() == Token.Kind.PARAMETER) {
        (castOperands.contains(token) ? numbers : otherNumbers)
            .add(ParameterMapper.parseNumber(token));
      }
    }
    numbers.removeAll(otherNumbers);
    return numbers;
  }

  /** A marker has only letters, because a word with digits can be a POSIX time zone. */
  private static String formatMarker(int index) {
    StringBuilder marker = new StringBuilder("qqq");
    Integer.toString(index).chars().forEach(digit -> marker.append((char) ('a' + digit - '0')));
    return marker.append('q').toString();
  }
}
