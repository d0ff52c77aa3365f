package dev.lockstep.gateway.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds how code can change its session's state, by its tokens and those of the routines that it
 * calls by name. Triggers and dynamic SQL are not examined.
 */
final class RoutineEffects {
  enum Effect {
    SETTING,
    /** The name of the setting is no constant. */
    COMPUTED_SETTING,
    LOCK,
    SESSION_LOCK,
    UNLOCK,
    /** It reads a catalog in which a shard lacks the sharded tables or some of their partitions. */
    CATALOG_READ
  }

  /** {@code schema} is empty if the call is unqualified. */
  record Call(String schema, String name) {}

  /** PostgreSQL restores {@code restoredSettings}, those of the SET clause, on return. */
  private record Body(String source, List<String> restoredSettings) {}

  private static final Set<String> PARTIAL_CATALOGS =
      Set.of("information_schema", "pg_indexes", "pg_inherits", "pg_tables", "to_regclass");
  private static final Pattern LOCK_FUNCTION =
      Pattern.compile("pg_(try_)?advisory_(xact_)?lock(_shared)?");

  /**
   * $1 and $2 are the schemas and names of calls. OFFSET 0 forces an index lookup for each.
   * Deparsing a SQL-standard body locks its tables, so one that does not call set_config is reduced
   * to its calls.
   */
  private static final String QUERY_BODIES =
      """
      SELECT CASE WHEN prosqlbody IS NULL THEN prosrc ELSE (
          SELECT CASE WHEN bool_or(f.proname = 'set_config') THEN pg_get_function_sqlbody(p.oid)
            ELSE concat(string_agg(format('%s.%I()', f.pronamespace::regnamespace, f.proname), ' ')) END
          FROM regexp_matches(p.prosqlbody::text, ':funcid (\\d+) ', 'g') captures, LATERAL (
            SELECT proname, pronamespace FROM pg_catalog.pg_proc WHERE oid = captures[1]::oid OFFSET 0) f) END,
        array_to_string(ARRAY(SELECT lower(split_part(entry, '=', 1)) FROM unnest(proconfig) entry), ',')
      FROM unnest($1::text[], $2::name[]) call(schema_name, routine_name), LATERAL (
        SELECT oid, pronamespace, prosrc, prosqlbody, proconfig FROM pg_catalog.pg_proc
        WHERE proname = routine_name OFFSET 0) p
      JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace
      WHERE p.oid >= 16384 AND nspname !~ '^lockstep(_|$)'
        AND CASE schema_name WHEN '' THEN pg_function_is_visible(p.oid) ELSE nspname = schema_name END
      """;

  private RoutineEffects() {}

  /** Returns the possible calls of user-defined routines in {@code code}. */
  static Set<Call> findCalls(TokenRange code) {
    Set<Call> calls = new HashSet<>();
    for (int index = 0; index < code.size(); index++) {
      if (isCall(code, index)) {
        String schema = code.get(index - 1).isSymbol(".") ? code.get(index - 2).value() : "";
        String name = code.get(index).value();
        if (!schema.equals("pg_catalog")
            && !(schema.isEmpty() && BuiltInFunctions.isBuiltIn(name))) {
          calls.add(new Call(schema, name));
        }
      }
    }
    return calls;
  }

  /**
   * Returns the strings and parameter values that {@code query} passes to user-defined routines.
   */
  static Set<String> findTextArguments(TokenRange query, List<Parameter> parameters) {
    Set<String> texts = new HashSet<>();
    for (Node call : Calls.findCalls(ParsedQuery.parseQuery(query).tree())) {
      for (Token token : Calls.isUnknown(call) ? call.getTokens().asList() : List.<Token>of()) {
        if (token.kind() == Token.Kind.STRING) {
          texts.add(token.value());
        } else if (token.kind() == Token.Kind.PARAMETER) {
          byte[] value = parameters.get(ParameterMapper.parseNumber(token) - 1).value();
          texts.add(value == null ? "" : new String(value, UTF_8));
        }
      }
    }
    return texts;
  }

  /** Returns the effects of {@code code} without those of the routines that it calls. */
  static Set<Effect> findOwnEffects(TokenRange code, List<String> restoredSettings) {
    Set<Effect> effects = EnumSet.noneOf(Effect.class);
    for (int index = 0; index < code.size(); index++) {
      String function = isCall(code, index) ? code.get(index).value() : "";
      if (LOCK_FUNCTION.matcher(function).matches()) {
        effects.add(Effect.LOCK);
        if (!function.contains("xact")) {
          effects.add(Effect.SESSION_LOCK);
        }
      } else if (function.startsWith("pg_advisory_unlock")) {
        effects.add(Effect.UNLOCK);
      } else if (code.get(index).isAnyWord(PARTIAL_CATALOGS)) {
        effects.add(Effect.CATALOG_READ);
      } else if (function.equals("set_config")) {
        TokenRange arguments = code.getGroupContent(index + 1);
        Token name = arguments.get(0);
        int separatorIndex = arguments.get(1).isSymbol("::") ? 3 : 1;
        if (name.kind() != Token.Kind.STRING || !arguments.get(separatorIndex).isSymbol(",")) {
          effects.addAll(List.of(Effect.SETTING, Effect.COMPUTED_SETTING));
        } else if (!restoredSettings.contains(name.value().toLowerCase(Locale.ROOT))) {
          effects.add(Effect.SETTING);
        }
      } else if (code.matchesWords(index, "set", "local") && code.get(index + 2).isIdentifier()) {
        String suffix = code.get(index + 3).isSymbol(".") ? "." + code.get(index + 4).value() : "";
        if (!restoredSettings.contains(code.get(index + 2).value() + suffix)) {
          effects.add(Effect.SETTING);
        }
      }
    }
    return effects;
  }

  /** Returns the effects of {@code calls}, with one query on {@code shard} per nesting level. */
  static Set<Effect> readEffects(ShardSession shard, Set<Call> calls) {
    Set<Effect> effects = EnumSet.noneOf(Effect.class);
    Set<Call> visitedCalls = new HashSet<>(calls);
    List<Call> pendingCalls = new ArrayList<>(calls);
    while (!pendingCalls.isEmpty()) {
      List<Body> bodies = readBodies(shard, pendingCalls);
      pendingCalls.clear();
      for (Body body : bodies) {
        TokenRange code = tokenizeBody(body.source());
        effects.addAll(findOwnEffects(code, body.restoredSettings()));
        for (Call call : findCalls(code)) {
          if (visitedCalls.add(call)) {
            pendingCalls.add(call);
          }
        }
      }
    }
    return effects;
  }

  private static boolean isCall(TokenRange code, int index) {
    return code.get(index).isIdentifier()
        && code.get(index + 1).isSymbol("(")
        && !code.get(index - 1).isWord("into");
  }

  private static TokenRange tokenizeBody(String source) {
    try {
      return TokenRange.tokenize(source);
    } catch (SqlException invalidSyntax) {
      // The routine has another language, or PostgreSQL reports the error.
      return TokenRange.tokenize("");
    }
  }

  private static List<Body> readBodies(ShardSession shard, List<Call> calls) {
    List<Parameter> parameters =
        List.of(
            Parameter.ofText(Sql.formatArray(calls.stream().map(Call::schema).toList())),
            Parameter.ofText(Sql.formatArray(calls.stream().map(Call::name).toList())));
    StatementTemplate template =
        new StatementTemplate(
            QUERY_BODIES, BoundStatement.getTypes(parameters), Versions.NONE, Access.READ, true);
    Response response =
        shard.executeStatement(
            new BoundStatement(template, BoundStatement.encodeBindings(parameters, Formats.TEXT)));
    List<Body> bodies = new ArrayList<>();
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      bodies.add(
          new Body(
              requireNonNull(DataRows.decodeText(row, 0)),
              List.of(requireNonNull(DataRows.decodeText(row, 1)).split(",", -1))));
    }
    response.awaitCompletion();
    return bodies;
  }
}
