package dev.lockstep.core.model;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** An abort reason that PostgreSQL caused ends with its SQLSTATE, which a gateway reports. */
public final class AbortReasons {
  /** The normal end of a reverse change. */
  public static final String RETENTION_EXPIRED = "the retention expired";

  private static final Pattern SQLSTATE_SUFFIX = Pattern.compile(" \\(SQLSTATE (\\w{5})\\)\\z");

  private AbortReasons() {}

  public static String formatReason(String message, String sqlState) {
    return message + " (SQLSTATE " + sqlState + ")";
  }

  public static Optional<String> findSqlState(String reason) {
    return SQLSTATE_SUFFIX.matcher(reason).results().map(match -> match.group(1)).findFirst();
  }

  /** Returns a bounded description such as "shards 1, 2, 3, 4, 5 and 7 more". */
  public static String formatShardIds(List<Integer> shardIds) {
    int listedCount = Math.min(shardIds.size(), 5);
    return shardIds.stream()
        .limit(listedCount)
        .map(String::valueOf)
        .collect(
            Collectors.joining(
                ", ",
                shardIds.size() == 1 ? "shard " : "shards ",
                shardIds.size() > listedCount
                    ? " and " + (shardIds.size() - listedCount) + " more"
                    : ""));
  }
}
