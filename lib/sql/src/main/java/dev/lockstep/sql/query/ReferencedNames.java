package dev.lockstep.sql.query;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A superset of the names that PostgreSQL can look up for some SQL text. Immutable.
 *
 * @param mayWrite whether the text can fire triggers or evaluate defaults and table constraints
 */
public record ReferencedNames(Set<Name> names, boolean mayWrite) {
  /** The catalog in which a name is looked up. */
  public enum Kind {
    /** A relation of the statement itself, which a gateway has routed. */
    RELATION,
    /** A relation in the body of a routine. */
    NESTED_RELATION,
    TYPE,
    ROUTINE,
    /** The name in {@code row.name}, which is a column or a routine that accepts the row. */
    FIELD,
    OPERATOR,
    /** The sequence of a routine's setval, or its table; empty unless a constant names it. */
    SET_SEQUENCE
  }

  /** One name, without its schema. */
  public record Name(Kind kind, String text) {}

  private static final Set<String> WRITE_WORDS =
      Words.parseSet("insert update delete merge truncate stdin");

  private static final Set<String> PATTERN_WORDS = Words.parseSet("like ilike similar");
  private static final Set<String> PATTERN_OPERATORS = Words.parseSet("~~ !~~ ~~* !~~* ~ !~");

  /** IN, BETWEEN, CASE, USING and other syntax resolve these operators without naming them. */
  public static final Set<String> IMPLIED_OPERATORS = Words.parseSet("= <> < <= > >=");

  public static ReferencedNames scanQuery(ParsedQuery query) {
    Set<Name> names = new HashSet<>();
    query
        .relations()
        .forEach(relation -> names.add(new Name(Kind.RELATION, relation.name().name())));
    return new ReferencedNames(names, false).addTokens(query.tokens(), List.of(Kind.TYPE));
  }

  public static ReferencedNames scanUtilityStatement(TokenRange tokens) {
    return new ReferencedNames(Set.of(), false)
        .addTokens(tokens, List.of(Kind.TYPE, Kind.RELATION));
  }

  /** Returns only the routines that {@code tokens} call by name. */
  public static ReferencedNames scanCalls(TokenRange tokens) {
    Set<Name> calls = new HashSet<>(scanUtilityStatement(tokens).names());
    calls.removeIf(name -> name.kind() != Kind.ROUTINE);
    return new ReferencedNames(calls, false);
  }

  /** Returns these names and those of a routine body in SQL or PL/pgSQL. */
  public ReferencedNames addRoutineBody(TokenRange body) {
    Set<Name> union = new HashSet<>(names);
    for (int index = 0; index < body.size(); index++) {
      if (body.get(index).value().equals("setval") && Expressions.isCall(body, index)) {
        union.add(new Name(Kind.SET_SEQUENCE, findSequenceName(body.getGroupContent(index + 1))));
      }
    }
    return new ReferencedNames(union, mayWrite)
        .addTokens(body, List.of(Kind.TYPE, Kind.NESTED_RELATION));
  }

  private static String findSequenceName(TokenRange arguments) {
    if (arguments.isEmpty()) {
      return "";
    }
    TokenRange name = arguments.splitAtCommas().getFirst();
    if (name.get(name.size() - 2).isSymbol("::")) {
      name = name.slice(0, name.size() - 2).stripParentheses();
    }
    int callIndex = name.get(1).isSymbol(".") ? 2 : 0;
    if (name.get(callIndex).isWord("pg_get_serial_sequence")
        && name.skipGroup(callIndex + 1) == name.size()) {
      return findSequenceName(name.getGroupContent(callIndex + 1));
    } else if (name.size() != 1 || name.get(0).kind() != Token.Kind.STRING) {
      return "";
    }
    TokenRange parts = TokenRange.tokenize(name.get(0).value());
    Token last = parts.get(parts.size() - 1);
    return last.isIdentifier() ? last.value() : "";
  }

  public List<String> getNames(Kind kind) {
    return names.stream().filter(name -> name.kind() == kind).map(Name::text).toList();
  }

  private ReferencedNames addTokens(TokenRange tokens, List<Kind> identifierKinds) {
    Set<Name> union = new HashSet<>(names);
    boolean hasWriteWord = mayWrite;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.kind() == Token.Kind.SYMBOL) {
        union.add(new Name(Kind.OPERATOR, token.value()));
        if (tokens.get(index - 1).isSymbol(":")) {
          // The lexer joins the end of a PL/pgSQL assignment to a following prefix operator.
          union.add(new Name(Kind.OPERATOR, token.value().substring(1)));
        }
      } else if (token.isIdentifier()) {
        hasWriteWord |= token.isAnyWord(WRITE_WORDS);
        if (token.isAnyWord(PATTERN_WORDS)) {
          PATTERN_OPERATORS.forEach(operator -> union.add(new Name(Kind.OPERATOR, operator)));
        }
        identifierKinds.forEach(kind -> union.add(new Name(kind, token.value())));
        boolean followsDot = tokens.get(index - 1).isSymbol(".");
        if (tokens.get(index + 1).isSymbol("(")
            || (followsDot && !tokens.get(index - 2).isIdentifier())) {
          union.add(new Name(Kind.ROUTINE, token.value()));
        } else if (followsDot) {
          union.add(new Name(Kind.FIELD, token.value()));
        }
      }
    }
    return new ReferencedNames(Set.copyOf(union), hasWriteWord);
  }
}
