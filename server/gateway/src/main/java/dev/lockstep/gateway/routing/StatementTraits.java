package dev.lockstep.gateway.routing;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The lexical properties of a query that select its execution path. Each errs on the side of true.
 *
 * @param callsUnknownFunction whether it calls a function that may write or change session state
 * @param castsToUnknownType whether it has a cast that may run a routine
 * @param locksExistingRows whether it has FOR UPDATE, FOR SHARE, ON CONFLICT, UPDATE or DELETE
 * @param takesSessionLock whether it takes an advisory lock that outlives the transaction
 * @param readsSequenceState whether it calls lastval or currval
 * @param callsNextval whether it calls nextval
 * @param setConfigCalls the argument lists of its calls to set_config
 */
public record StatementTraits(
    boolean callsUnknownFunction,
    boolean castsToUnknownType,
    boolean locksExistingRows,
    boolean returnsRows,
    boolean takesSessionLock,
    boolean readsSequenceState,
    boolean callsNextval,
    List<TokenRange> setConfigCalls) {
  static final StatementTraits NONE =
      new StatementTraits(false, false, false, false, false, false, false, List.of());

  /** Keywords, type names and side-effect-free functions that can precede a parenthesis. */
  private static final Set<String> INERT_WORDS =
      Words.parseSet(
"""
      all and any array as between by case cast coalesce conflict distinct else except exists extract
      filter from greatest group having ilike in intersect join lateral least like limit materialized not
      nullif offset on or over returning row select set some then union using values when where
      bit char character decimal interval numeric time timestamp timestamptz varchar varying
      abs array_agg array_append avg btrim ceil clock_timestamp concat concat_ws count date date_part
      date_trunc decode encode floor format gen_random_uuid json_build_object jsonb_build_array
      jsonb_build_object jsonb_set left length lower lpad make_date make_interval max md5 min mod now
      power random repeat replace right round string_agg substr substring sum to_char to_date to_json
      to_jsonb to_timestamp trim unnest upper
          operator array_to_string array_upper col_description format_type generate_series obj_description
          pg_get_constraintdef pg_get_expr pg_get_indexdef pg_get_partkeydef pg_get_statisticsobjdef_columns
          pg_get_triggerdef pg_get_userbyid pg_partition_ancestors pg_relation_is_publishable
          pg_table_is_visible quote_ident
""");

  /**
   * Built-in type names that are not in {@link #INERT_WORDS}, and keywords that precede a string.
   */
  private static final Set<String> INERT_TYPE_WORDS =
      Words.parseSet(
          """
          bigint bool boolean bpchar bytea cidr double float float4 float8 inet int int2 int4 int8
          integer json jsonb name oid real regclass regtype smallint text timetz uuid
          both escape leading to trailing zone
          """);

  private static final Set<String> WRITE_COMMANDS = Words.parseSet("insert update delete");
  private static final Set<String> LOCKING_WORDS =
      Words.parseSet("update delete merge share conflict");
  private static final Pattern SESSION_LOCK_FUNCTION =
      Pattern.compile("pg_(try_)?advisory_lock(_shared)?");

  static StatementTraits scanTokens(TokenRange tokens) {
    boolean callsUnknownFunction = false;
    boolean takesSessionLock = false;
    boolean readsSequenceState = false;
    boolean callsNextval = false;
    List<TokenRange> setConfigCalls = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (isUnknownCall(tokens, index)) {
        String name = tokens.get(index).value();
        callsUnknownFunction = true;
        takesSessionLock |= SESSION_LOCK_FUNCTION.matcher(name).matches();
        readsSequenceState |= name.equals("lastval") || name.equals("currval");
        callsNextval |= name.equals("nextval");
        if (name.equals("set_config")) {
          setConfigCalls.add(tokens.getGroupContent(index + 1));
        }
      }
    }
    return new StatementTraits(
        callsUnknownFunction,
        tokens.containsIndex(index -> isUnknownCast(tokens, index)),
        tokens.containsIndex(index -> tokens.get(index).isAnyWord(LOCKING_WORDS)),
        !tokens.get(0).isAnyWord(WRITE_COMMANDS) || tokens.containsKeywords("returning"),
        takesSessionLock,
        readsSequenceState,
        callsNextval,
        List.copyOf(setConfigCalls));
  }

  /** A cast to a user-defined type can run a cast function or a domain's constraint. */
  private static boolean isUnknownCast(TokenRange tokens, int index) {
    Token token = tokens.get(index);
    if (token.isSymbol("::")) {
      return isUnknownType(tokens, index + 1);
    } else if (token.isWord("cast") && tokens.get(index + 1).isSymbol("(")) {
      TokenRange content = tokens.getGroupContent(index + 1);
      return isUnknownType(content, content.findKeywords("as") + 1);
    }
    return token.isIdentifier()
        && tokens.get(index + 1).kind() == Token.Kind.STRING
        && isUnknownType(tokens, index);
  }

  private static boolean isUnknownType(TokenRange tokens, int index) {
    Token name = tokens.get(index);
    return tokens.get(index + 1).isSymbol(".")
        ? !name.isWord("pg_catalog")
        : !name.isAnyWord(INERT_WORDS) && !name.isAnyWord(INERT_TYPE_WORDS);
  }

  static boolean isUnknownCall(TokenRange tokens, int index) {
    Token token = tokens.get(index);
    if (!token.isIdentifier() || !tokens.get(index + 1).isSymbol("(")) {
      return false;
    }
    boolean qualified = tokens.get(index - 1).isSymbol(".");
    Token previous = tokens.get(index - (qualified ? 3 : 1));
    return !previous.isWord("into")
        && !previous.isWord("as")
        && ((qualified && !tokens.get(index - 2).isWord("pg_catalog"))
            || !token.isAnyWord(INERT_WORDS));
  }
}
