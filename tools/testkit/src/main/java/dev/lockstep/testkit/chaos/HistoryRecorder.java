package dev.lockstep.testkit.chaos;

import dev.lockstep.testkit.history.ChangeReply;
import dev.lockstep.testkit.history.Fault;
import dev.lockstep.testkit.history.History;
import dev.lockstep.testkit.history.Interval;
import dev.lockstep.testkit.history.Operation;
import dev.lockstep.testkit.history.ShardContents;
import dev.lockstep.testkit.history.ShardOutage;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Collects the events of a run from its threads. Thread-safe. */
record HistoryRecorder(
    Queue<Operation> operations,
    Queue<ChangeReply> replies,
    Queue<Fault> faults,
    Queue<ShardOutage> shardOutages,
    Queue<String> livenessFailures) {
  HistoryRecorder() {
    this(
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>());
  }

  History createHistory(Interval interval, int partitionCount, List<ShardContents> shards) {
    return new History(
        History.FORMAT_VERSION,
        interval,
        partitionCount,
        List.copyOf(operations),
        List.copyOf(replies),
        List.copyOf(faults),
        List.copyOf(shardOutages),
        shards,
        List.copyOf(livenessFailures));
  }
}
