package dev.lockstep.core.recovery;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The parts of one timeline that are archived. A deposed primary can have archived WAL beyond its
 * successor's fork, which does not count. Immutable.
 */
public final class WalCoverage {
  private final Timeline timeline;
  private final List<WalRange> chunks;

  /** The end LSN of each maximal contiguous interval, by its start LSN. */
  private final NavigableMap<Long, Long> intervals = new TreeMap<>();

  /** {@code archivedChunks} can be of any term, and can overlap. */
  public WalCoverage(Timeline timeline, Collection<WalRange> archivedChunks) {
    this.timeline = timeline;
    this.chunks =
        archivedChunks.stream()
            .filter(chunk -> chunk.startLsn() < getUsableEndLsn(chunk))
            .sorted(Comparator.comparingLong(WalRange::startLsn))
            .toList();
    for (WalRange chunk : chunks) {
      Map.Entry<Long, Long> last = intervals.lastEntry();
      boolean continuesLast = last != null && last.getValue() >= chunk.startLsn();
      intervals.merge(
          continuesLast ? intervals.lastKey() : chunk.startLsn(),
          getUsableEndLsn(chunk),
          Math::max);
    }
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Returns the LSN up to which {@code chunk} belongs to the timeline. */
  public long getUsableEndLsn(WalRange chunk) {
    return Math.min(chunk.endLsn(), timeline.getSharedEndLsn(chunk.term()));
  }

  /** Returns the WAL after the last gap. */
  public Optional<WalRange> findLastInterval() {
    return Optional.ofNullable(intervals.lastEntry())
        .map(last -> new WalRange(timeline.term(), last.getKey(), last.getValue()));
  }

  /** Returns the first range between {@code startLsn} and {@code endLsn} that is not archived. */
  public Optional<WalRange> findGap(long startLsn, long endLsn) {
    Map.Entry<Long, Long> first = intervals.floorEntry(startLsn);
    long gapStartLsn = first == null ? startLsn : Math.max(startLsn, first.getValue());
    Long nextLsn = intervals.higherKey(gapStartLsn);
    return gapStartLsn >= endLsn
        ? Optional.empty()
        : Optional.of(
            new WalRange(
                timeline.term(),
                gapStartLsn,
                nextLsn == null ? endLsn : Math.min(nextLsn, endLsn)));
  }

  /** Returns the newest backup of the timeline that is consistent before {@code lsn}. */
  public Optional<BaseBackup> findNewestBackup(Collection<BaseBackup> backups, long lsn) {
    return backups.stream()
        .filter(backup -> backup.wal().endLsn() < lsn)
        .filter(backup -> getUsableEndLsn(backup.wal()) == backup.wal().endLsn())
        .max(
            Comparator.<BaseBackup>comparingLong(backup -> backup.wal().startLsn())
                .thenComparingLong(BaseBackup::endTimeMillis));
  }

  /** Returns the first LSN that a restore of {@code backup} reads. */
  public long getReplayStartLsn(BaseBackup backup) {
    return timeline.getSegmentStartLsn(backup.wal().startLsn());
  }

  /** Returns the chunks that overlap the range, in ascending order of their start. */
  public List<WalRange> listChunks(long startLsn, long endLsn) {
    return chunks.stream()
        .filter(chunk -> chunk.startLsn() < endLsn && getUsableEndLsn(chunk) > startLsn)
        .toList();
  }
}
