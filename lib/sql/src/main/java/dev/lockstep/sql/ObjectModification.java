package dev.lockstep.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The effect of a {@link SharedObjectStatement} on the objects that have {@code name}. */
public record ObjectModification(String name, Kind kind) {
  /** Determines which earlier and later statements give the same result in either order. */
  public enum Kind {
    /** A statement that uses a new type or collation before it exists fails. */
    CREATION,
    /** A new owner, or an enum's new value, which no statement of the transaction can use. */
    NEUTRAL,
    /** A routine gets a body or attribute, or a name gets another overload. */
    DEFINITION,
    /** The object is dropped, or altered in another way. */
    ALTERATION
  }

  private static final Set<String> ROUTINE_KINDS = Words.parseSet("function procedure routine");
  private static final Set<String> OTHER_KINDS = Words.parseSet("type domain collation");

  /** Returns the modifications of {@code ddl}, including those in the strings of a DO block. */
  public static List<ObjectModification> listModifications(TokenRange ddl) {
    List<ObjectModification> modifications = new ArrayList<>();
    for (TokenRange code : listCode(ddl)) {
      for (int index = 0; index < code.size(); index++) {
        addModifications(code.sliceFrom(index), modifications);
      }
    }
    return modifications;
  }

  /** Returns {@code statement}, and the body that it has as a DO block or routine definition. */
  public static List<TokenRange> listCode(TokenRange statement) {
    List<TokenRange> code = new ArrayList<>(List.of(statement));
    boolean isBlock = statement.get(0).isWord("do");
    boolean isRoutine =
        statement.get(0).isWord("create")
            && statement.get(statement.matchesWords(1, "or") ? 3 : 1).isAnyWord(ROUTINE_KINDS);
    for (int index = 1; index < statement.size(); index++) {
      if (statement.get(index).kind() == Token.Kind.STRING
          && (isBlock || (isRoutine && statement.get(index - 1).isWord("as")))) {
        code.add(TokenRange.tokenize(statement.get(index).value()));
      }
    }
    return code;
  }

  /** {@code command} starts with the kind of object. */
  private static Kind classifyCommand(Token verb, TokenRange command) {
    boolean isRoutine = command.get(0).isAnyWord(ROUTINE_KINDS);
    if (verb.isWord("create")) {
      return isRoutine ? Kind.DEFINITION : Kind.CREATION;
    } else if (verb.isWord("drop")
        || command.containsKeywords("rename")
        || command.containsKeywords("set", "schema")) {
      return Kind.ALTERATION;
    } else if (command.containsKeywords("add", "value")
        || command.containsKeywords("owner", "to")) {
      return Kind.NEUTRAL;
    }
    return isRoutine ? Kind.DEFINITION : Kind.ALTERATION;
  }

  private static void addModifications(TokenRange code, List<ObjectModification> modifications) {
    boolean creates = code.get(0).isWord("create");
    if (!creates && !code.get(0).isWord("alter") && !code.get(0).isWord("drop")) {
      return;
    }
    TokenRange command =
        code.slice(
            code.matchesWords(1, "or", "replace") ? 3 : 1,
            code.findTopLevel(index -> code.get(index).isSymbol(";")));
    TokenRange names = command.sliceFrom(command.isEmpty() ? 0 : 1);
    if (names.matchesWords(0, "if")) {
      names = names.sliceFrom(names.findKeywords("exists") + 1);
    }
    if (command.get(0).isWord("cast") && names.get(0).isSymbol("(")) {
      names.getGroupContent(0).asList().stream()
          .filter(token -> token.isIdentifier() && !token.isWord("as"))
          .forEach(
              type -> modifications.add(new ObjectModification(type.value(), Kind.ALTERATION)));
    } else if (command.get(0).isAnyWord(ROUTINE_KINDS) || command.get(0).isAnyWord(OTHER_KINDS)) {
      Kind kind = classifyCommand(code.get(0), command);
      List<TokenRange> targets =
          new ArrayList<>(code.get(0).isWord("drop") ? names.splitAtCommas() : List.of(names));
      if (!creates && names.containsKeywords("rename", "to")) {
        targets.add(names.sliceFrom(names.findKeywords("rename", "to") + 2));
      }
      targets.stream()
          .map(target -> target.get(target.get(1).isSymbol(".") ? 2 : 0))
          .filter(Token::isIdentifier)
          .forEach(name -> modifications.add(new ObjectModification(name.value(), kind)));
    }
  }
}
