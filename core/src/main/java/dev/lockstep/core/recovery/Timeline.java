package dev.lockstep.core.recovery;

import java.util.Map;

/**
 * The WAL of one term of a shard, including what it inherited.
 *
 * @param forkLsns for each ancestor's term, the LSN at which its successor branched
 */
public record Timeline(long term, long segmentBytes, Map<Long, Long> forkLsns) {
  /** Returns the LSN up to which the WAL of {@code otherTerm} belongs to this timeline, or 0. */
  public long getSharedEndLsn(long otherTerm) {
    return otherTerm == term ? Long.MAX_VALUE : forkLsns.getOrDefault(otherTerm, 0L);
  }

  public long getSegmentStartLsn(long lsn) {
    return lsn - lsn % segmentBytes;
  }

  /**
   * Returns the term in the name of the segment file that contains {@code lsn}. A promotion copies
   * the start of its first segment, so that is the newest term that wrote to the segment.
   */
  public long getSegmentTerm(long lsn) {
    long segmentEndLsn = getSegmentStartLsn(lsn) + segmentBytes;
    return forkLsns.entrySet().stream()
        .filter(fork -> fork.getValue() >= segmentEndLsn)
        .mapToLong(Map.Entry::getKey)
        .min()
        .orElse(term);
  }
}
