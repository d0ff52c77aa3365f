package dev.lockstep.testkit.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * All that the clients of one run sent and received, and the final state.
 *
 * @param scannedPartitionCount the number of partitions from which every scan must receive a row
 * @param livenessFailures each recovery that did not complete although no fault prevented it
 */
public record History(
    int formatVersion,
    Interval interval,
    int scannedPartitionCount,
    List<Operation> operations,
    List<ChangeReply> replies,
    List<Fault> faults,
    List<ShardOutage> shardOutages,
    List<ShardContents> shards,
    List<String> livenessFailures) {
  public static final int FORMAT_VERSION = 1;

  /** Returns the replies by change number, each list in order of arrival. */
  public NavigableMap<Long, List<ChangeReply>> groupReplies() {
    return replies.stream()
        .sorted(Comparator.comparingLong(reply -> reply.interval().endNanos()))
        .collect(Collectors.groupingBy(ChangeReply::number, TreeMap::new, Collectors.toList()));
  }

  /** Returns the first final reply of each change that has one, by change number. */
  public List<ChangeReply> listOutcomes() {
    return groupReplies().values().stream()
        .flatMap(group -> group.stream().filter(ChangeReply::isFinal).limit(1))
        .toList();
  }

  /** Returns the length of the longest part of {@code window} with an uninterrupted quorum. */
  long getLongestQuorumNanos(Interval window) {
    List<Interval> outages =
        faults.stream()
            .filter(Fault::removesQuorum)
            .map(Fault::interval)
            .filter(
                outage ->
                    outage.endNanos() > window.startNanos()
                        && outage.startNanos() < window.endNanos())
            .sorted(Comparator.comparingLong(Interval::startNanos))
            .toList();
    long longestNanos = 0;
    long startNanos = window.startNanos();
    for (Interval outage : outages) {
      longestNanos = Math.max(longestNanos, outage.startNanos() - startNanos);
      startNanos = Math.max(startNanos, outage.endNanos());
    }
    return Math.max(longestNanos, window.endNanos() - startNanos);
  }

  List<ChangeReply> listSchemaCommits() {
    return listCommits().stream().filter(reply -> reply.scenario().altersSchema()).toList();
  }

  /** Returns the marker of the initial schema, and then that after each of the schema commits. */
  List<Long> listMarkers() {
    List<Long> markers = new ArrayList<>(List.of(0L));
    for (ChangeReply commit : listSchemaCommits()) {
      markers.add(
          commit.scenario().isReverse()
              ? markers.get(Math.max(0, markers.size() - 2))
              : commit.number());
    }
    return markers;
  }

  List<ChangeReply> listCommits() {
    return listOutcomes().stream()
        .filter(reply -> reply.state() == ChangeReply.State.COMMITTED)
        .toList();
  }
}
