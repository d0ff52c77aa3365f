package dev.lockstep.sql;

import dev.lockstep.core.Sql;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Translates role DDL to calls of lockstep_roles.edit_roles. No client has CREATEROLE, with which
 * PostgreSQL 15 would let it join any role.
 */
final class RoleStatements {
  private static final Set<String> ROLE_KINDS = Words.parseSet("role group user");
  private static final Set<String> DEFAULT_OPTIONS =
      Words.parseSet(
          "with nologin inherit nosuperuser nocreatedb nocreaterole noreplication nobypassrls");

  private RoleStatements() {}

  static Optional<SharedObjectStatement> translateStatement(TokenRange tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    String command = cursor.readToken().value();
    boolean isMembership = command.matches("grant|revoke") && !tokens.containsKeywords("on");
    if (!isMembership
        && !(command.matches("create|drop")
            && cursor.readToken().isAnyWord(ROLE_KINDS)
            && !tokens.matchesWords(1, "user", "mapping"))) {
      return Optional.empty();
    }
    boolean ifExists = command.equals("drop") && cursor.acceptWords("if", "exists");
    String roles = readNameArray(cursor);
    String members = "NULL";
    if (isMembership) {
      cursor.expectWords(command.equals("grant") ? "to" : "from");
      members = readNameArray(cursor);
    }
    while (command.equals("create") && cursor.peekToken().isAnyWord(DEFAULT_OPTIONS)) {
      cursor.readToken();
    }
    if (!cursor.isAtEnd() || tokens.matchesWords(0, "create", "user")) {
      throw SqlException.createUnsupported(
          "role option %s is not supported"
              .formatted(
                  cursor.isAtEnd() ? "LOGIN" : cursor.peekToken().value().toUpperCase(Locale.ROOT)),
          "Create a role without options, and grant it to the login application or reader.");
    }
    return Optional.of(
        new SharedObjectStatement(
            "SELECT lockstep_roles.edit_roles('%s', %s, %s, %s)"
                .formatted(command, roles, members, ifExists),
            command.toUpperCase(Locale.ROOT) + " ROLE",
            false));
  }

  private static String readNameArray(TokenCursor cursor) {
    StringJoiner names = new StringJoiner(", ", "ARRAY[", "]");
    do {
      names.add(Sql.quoteLiteral(cursor.readIdentifier()));
    } while (cursor.acceptSymbol(","));
    return names.toString();
  }
}
