package dev.lockstep.shard.batch;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.InsertMerger;
import dev.lockstep.wire.link.RowHint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The statements of a batch after adjacent executions of the same INSERT have been merged. */
final class MergedWrites {
  /** {@code merger} is null for a write that runs unchanged. */
  private record Group(BoundStatement statement, int writeCount, @Nullable InsertMerger merger) {}

  private final List<Group> groups = new ArrayList<>();

  MergedWrites(List<BatchRequest> writes) {
    for (int start = 0; start < writes.size(); start += groups.getLast().writeCount()) {
      groups.add(mergePrefix(writes.subList(start, writes.size())));
    }
  }

  /**
   * Makes mergeable writes adjacent. The writes of a batch are concurrent, so only {@link RowHint}
   * restricts their order.
   */
  static List<BatchRequest> sortByStatement(List<BatchRequest> writes) {
    Map<@Nullable InsertMerger, List<BatchRequest>> groups = new LinkedHashMap<>();
    writes.forEach(
        write -> groups.computeIfAbsent(write.merger(), _ -> new ArrayList<>()).add(write));
    List<BatchRequest> sorted = new ArrayList<>(writes.size());
    groups.values().forEach(sorted::addAll);
    sorted.sort(Comparator.comparing(write -> write.row().kind()));
    return sorted;
  }

  private static Group mergePrefix(List<BatchRequest> writes) {
    InsertMerger merger = writes.getFirst().merger();
    if (merger != null) {
      int availableCount = 1;
      while (availableCount < writes.size() && merger.equals(writes.get(availableCount).merger())) {
        availableCount++;
      }
      int writeCount = merger.selectWriteCount(availableCount);
      if (writeCount > 1) {
        return new Group(
            merger.mergeWrites(
                writes.subList(0, writeCount).stream().map(BatchRequest::statement).toList()),
            writeCount,
            merger);
      }
    }
    return new Group(writes.getFirst().statement(), 1, null);
  }

  List<BoundStatement> getStatements() {
    return groups.stream().map(Group::statement).toList();
  }

  /** Returns the responses per write, or null if a merged statement's cannot be attributed. */
  StatementPipeline.@Nullable Responses splitResponses(StatementPipeline.Responses responses) {
    List<List<Message>> results = new ArrayList<>();
    int statementCount = responses.results().size();
    for (int index = 0; index < statementCount; index++) {
      Group group = groups.get(index);
      List<Message> result = responses.results().get(index);
      List<List<Message>> parts =
          group.merger() == null
              ? List.of(result)
              : group.merger().splitResult(result, group.writeCount());
      if (parts == null) {
        return null;
      }
      results.addAll(parts);
    }
    // Each of the merged writes would have waited for a table lock too.
    return responses.failure() != null
            && !(responses.failure() instanceof StatementPipeline.Failure.TableLocked)
            && groups.get(statementCount).merger() != null
        ? null
        : new StatementPipeline.Responses(results, responses.failure());
  }
}
