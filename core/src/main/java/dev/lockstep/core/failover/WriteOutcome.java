package dev.lockstep.core.failover;

/**
 * What a primary can prove about a request whose reply was lost. A commit stores a <em>receipt</em>
 * in its own transaction, so every failover keeps both or neither. The primary answers after these
 * steps, in this order:
 *
 * <ol>
 *   <li>It commits a fence, on which every later attempt to store the request's receipt fails.
 *   <li>It waits for the transactions that have stored a receipt before the fence.
 *   <li>It reads the receipt, and then the horizon.
 *   <li>It confirms that what it has read and written has replicated.
 * </ol>
 */
public enum WriteOutcome {
  COMMITTED,
  /** The request has no effect and will have none, so it can be repeated. */
  NOT_COMMITTED,
  /** A receipt of the request may have been deleted. */
  UNKNOWN;

  /**
   * Timestamps come from the clocks of gateways, but no value of a clock can make the result wrong.
   *
   * @param requestTimestamp at most the timestamp of any receipt of the request
   * @param horizon the highest timestamp of a deleted receipt
   */
  public static WriteOutcome fromReceipt(boolean hasReceipt, long requestTimestamp, long horizon) {
    if (hasReceipt) {
      return COMMITTED;
    }
    return requestTimestamp > horizon ? NOT_COMMITTED : UNKNOWN;
  }
}
