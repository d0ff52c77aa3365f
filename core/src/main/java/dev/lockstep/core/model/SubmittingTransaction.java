package dev.lockstep.core.model;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client's write transaction that stays open during its change, because its server cannot prepare
 * it. The change id names it, and its shard votes no once it has ended. Only gateways of earlier
 * releases submit such a change, which can outlast an upgrade.
 *
 * @param transactionId its xid8 on that shard
 */
public record SubmittingTransaction(int shardId, long transactionId) {
  /** The application_name of its backend during the change. */
  public static final String APPLICATION_NAME = "lockstep_migration";

  private static final Pattern CHANGE_ID = Pattern.compile("[0-9a-f-]{36}-s(\\d{1,4})x(\\d{1,18})");

  public static Optional<SubmittingTransaction> parseChangeId(String changeId) {
    Matcher fields = CHANGE_ID.matcher(changeId);
    return fields.matches()
        ? Optional.of(
            new SubmittingTransaction(
                Integer.parseInt(fields.group(1)), Long.parseLong(fields.group(2))))
        : Optional.empty();
  }
}
