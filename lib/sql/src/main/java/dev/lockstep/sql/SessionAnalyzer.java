package dev.lockstep.sql;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Statement.Assignment;
import dev.lockstep.sql.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Analyzes transaction control and the statements that read or change session state. */
final class SessionAnalyzer {
  private static final List<String> ISOLATION_LEVELS =
      List.of("serializable", "repeatable read", "read committed", "read uncommitted");

  private SessionAnalyzer() {}

  static Statement analyzeTransactionControl(String sql, String command, TokenCursor cursor) {
    if (command.equals("savepoint")) {
      return new Statement.Savepoint(sql, readLastIdentifier(cursor));
    } else if (command.equals("release")) {
      return new Statement.ReleaseSavepoint(sql, readSavepointName(cursor));
    } else if (command.equals("start")) {
      cursor.expectWords("transaction");
    } else if (cursor.acceptWords("prepared")) {
      throw SqlException.createUnsupported(
          "client-managed prepared transactions are not supported", "Use COMMIT or ROLLBACK.");
    } else if (!cursor.acceptWords("work")) {
      cursor.acceptWords("transaction");
    }
    if (command.equals("begin") || command.equals("start")) {
      String modes = cursor.getRemainder().getText();
      readTransactionModes(cursor);
      return new Statement.Begin(sql, modes);
    } else if (command.equals("rollback") && cursor.acceptWords("to")) {
      return new Statement.RollbackToSavepoint(sql, readSavepointName(cursor));
    }
    boolean chain = !cursor.acceptWords("and", "no", "chain") && cursor.acceptWords("and", "chain");
    cursor.expectEnd();
    return command.equals("commit") || command.equals("end")
        ? new Statement.Commit(sql, chain)
        : new Statement.Rollback(sql, chain);
  }

  private static String readSavepointName(TokenCursor cursor) {
    if (cursor.getRemainder().size() > 1) {
      cursor.expectWords("savepoint");
    }
    return readLastIdentifier(cursor);
  }

  private static String readLastIdentifier(TokenCursor cursor) {
    String name = cursor.readIdentifier();
    cursor.expectEnd();
    return name;
  }

  /** Reads transaction modes as assignments to the corresponding session defaults. */
  private static List<Assignment> readTransactionModes(TokenCursor cursor) {
    List<Assignment> modes = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      if (!modes.isEmpty()) {
        cursor.acceptSymbol(",");
      }
      modes.add(readTransactionMode(cursor));
    }
    return List.copyOf(modes);
  }

  private static Assignment readTransactionMode(TokenCursor cursor) {
    if (cursor.acceptWords("read", "only")) {
      return new Assignment("default_transaction_read_only", "on");
    } else if (cursor.acceptWords("read", "write")) {
      return new Assignment("default_transaction_read_only", "off");
    } else if (cursor.acceptWords("deferrable")) {
      return new Assignment("default_transaction_deferrable", "on");
    } else if (cursor.acceptWords("not", "deferrable")) {
      return new Assignment("default_transaction_deferrable", "off");
    }
    cursor.expectWords("isolation", "level");
    for (String level : ISOLATION_LEVELS) {
      if (cursor.acceptWords(level.split(" ", -1))) {
        return new Assignment("default_transaction_isolation", level);
      }
    }
    throw cursor.createSyntaxError();
  }

  static Statement analyzeSet(String sql, TokenCursor cursor) {
    if (cursor.acceptWords("session", "characteristics", "as", "transaction")) {
      return new Statement.SetSetting(sql, false, readTransactionModes(cursor));
    }
    boolean isQualified = cursor.getRemainder().get(1).isSymbol(".");
    boolean local = !isQualified && cursor.acceptWords("local");
    if (!local && !isQualified && !cursor.getRemainder().matchesWords(1, "authorization")) {
      cursor.acceptWords("session");
    }
    if (!isQualified && (cursor.acceptWords("transaction") || cursor.acceptWords("constraints"))) {
      return new Statement.SetTransaction(sql);
    }
    return new Statement.SetSetting(sql, local, List.of(readAssignment(cursor)));
  }

  private static Assignment readAssignment(TokenCursor cursor) {
    if (cursor.acceptWords("time", "zone")) {
      return new Assignment("timezone", readTimeZone(cursor));
    } else if (cursor.acceptWords("names")) {
      return new Assignment("client_encoding", cursor.isAtEnd() ? null : readValues(cursor, false));
    } else if (cursor.acceptWords("schema")) {
      return new Assignment("search_path", readValues(cursor, true));
    } else if (cursor.acceptWords("xml", "option")) {
      return new Assignment("xmloption", readValues(cursor, false));
    }
    String name = readSettingName(cursor);
    boolean hasOperator = cursor.acceptWords("to") || cursor.acceptSymbol("=");
    if (!hasOperator && !name.equals("role") && !name.equals("session_authorization")) {
      throw cursor.createSyntaxError();
    }
    return new Assignment(name, readValues(cursor, name.equals("search_path")));
  }

  private static @Nullable String readTimeZone(TokenCursor cursor) {
    if (cursor.acceptWords("local")) {
      cursor.expectEnd();
      return null;
    } else if (cursor.acceptWords("interval")) {
      String interval = cursor.readToken().value();
      cursor.acceptWords("hour", "to", "minute");
      String unit = cursor.acceptWords("hour") ? " hours" : "";
      cursor.expectEnd();
      return "INTERVAL " + Sql.quoteLiteral(interval + unit);
    }
    return readValues(cursor, false);
  }

  private static @Nullable String readValues(TokenCursor cursor, boolean areIdentifiers) {
    if (cursor.acceptWords("default")) {
      cursor.expectEnd();
      return null;
    }
    List<String> values = new ArrayList<>();
    do {
      String sign = !cursor.acceptSymbol("+") && cursor.acceptSymbol("-") ? "-" : "";
      if (cursor.peekToken().kind() == Kind.SYMBOL || cursor.peekToken().kind() == Kind.PARAMETER) {
        throw cursor.createSyntaxError();
      }
      String value = sign + cursor.readToken().value();
      boolean needsQuotes = areIdentifiers && !value.matches("[a-z_][a-z0-9_]*");
      values.add(needsQuotes ? Sql.quoteIdentifier(value) : value);
    } while (cursor.acceptSymbol(","));
    cursor.expectEnd();
    return String.join(", ", values);
  }

  /** Reads the argument of SHOW or RESET; returns null for ALL. */
  static @Nullable String readSettingOrAll(TokenCursor cursor) {
    String name = cursor.acceptWords("all") ? null : readSettingName(cursor);
    cursor.expectEnd();
    return name;
  }

  private static String readSettingName(TokenCursor cursor) {
    if (cursor.acceptWords("time", "zone")) {
      return "timezone";
    } else if (cursor.acceptWords("transaction", "isolation", "level")) {
      return "transaction_isolation";
    } else if (cursor.acceptWords("session", "authorization")) {
      return "session_authorization";
    }
    StringBuilder name = new StringBuilder(cursor.readIdentifier());
    while (cursor.acceptSymbol(".")) {
      name.append('.').append(cursor.readIdentifier());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }

  static Statement analyzeDiscard(String sql, TokenCursor cursor) {
    SqlException invalidTarget = cursor.createSyntaxError();
    String target = readLastIdentifier(cursor);
    return switch (target) {
      case "all", "plans", "sequences", "temp" -> new Statement.Discard(sql, target);
      case "temporary" -> new Statement.Discard(sql, "temp");
      default -> throw invalidTarget;
    };
  }

  static Statement analyzeDeallocate(String sql, TokenCursor cursor) {
    cursor.acceptWords("prepare");
    String name = cursor.acceptWords("all") ? null : cursor.readIdentifier();
    cursor.expectEnd();
    return new Statement.Deallocate(sql, name);
  }
}
