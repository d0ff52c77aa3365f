package dev.lockstep.core.model;

import java.util.Optional;
import java.util.regex.Pattern;

/** An abort reason that PostgreSQL caused ends with its SQLSTATE, which a gateway reports. */
public final class AbortReasons {
  private static final Pattern SQLSTATE_SUFFIX = Pattern.compile(" \\(SQLSTATE (\\w{5})\\)\\z");

  private AbortReasons() {}

  public static String formatReason(String message, String sqlState) {
    return message + " (SQLSTATE " + sqlState + ")";
  }

  public static Optional<String> findSqlState(String reason) {
    return SQLSTATE_SUFFIX.matcher(reason).results().map(match -> match.group(1)).findFirst();
  }
}
