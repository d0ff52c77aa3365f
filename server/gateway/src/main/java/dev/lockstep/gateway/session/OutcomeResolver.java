package dev.lockstep.gateway.session;

import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Receipt;
import dev.lockstep.wire.link.ReceiptKey;

/** Determines the outcome of a request that commits and whose reply was lost. */
public final class OutcomeResolver {
  private OutcomeResolver() {}

  /**
   * Returns the receipt of the request that started at {@code startNanos} and ended in {@code
   * failure}, if it has committed. Waits through a failover of {@code shardId}.
   *
   * @throws LinkException if the request has not committed and never will
   * @throws dev.lockstep.wire.PostgresException 40003 if no primary can prove the outcome
   */
  public static Receipt resolveOutcome(
      ShardDirectory shards, int shardId, long startNanos, LinkException failure) {
    ReceiptKey key = failure.getReceiptKey();
    if (key == null) {
      throw ClientErrors.translateCommitFailure(failure);
    }
    Receipt receipt = awaitReceipt(shards, shardId, key, new Backoff(startNanos, failure), failure);
    return switch (receipt.outcome()) {
      case COMMITTED -> receipt;
      case NOT_COMMITTED ->
          throw new LinkException(LinkException.Kind.ABORTED, String.valueOf(failure.getMessage()));
      case UNKNOWN -> throw ClientErrors.createUnknownOutcome(failure);
    };
  }

  private static Receipt awaitReceipt(
      ShardDirectory shards, int shardId, ReceiptKey key, Backoff backoff, LinkException failure) {
    while (true) {
      try {
        return shards.getLink(shardId).readReceipt(key);
      } catch (LinkException unavailable) {
        if (!backoff.awaitRetry()) {
          throw ClientErrors.createUnknownOutcome(
              new LinkException(
                  failure.getKind(),
                  "%s, and the shard did not report it within %d s: %s"
                      .formatted(
                          failure.getMessage(),
                          Backoff.RETRY_TIMEOUT.toSeconds(),
                          unavailable.getMessage())));
        }
      }
    }
  }
}
