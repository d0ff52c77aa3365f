package dev.lockstep.wire.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link InsertMerger}s of recent statements. Thread-safe. */
public final class InsertMergerCache {
  private static final int MAX_MERGER_COUNT = 64;

  private final Map<StatementTemplate, InsertMerger> mergers = new ConcurrentHashMap<>();

  /** Returns the same instance for equal templates, so that different clients' writes merge. */
  public @Nullable InsertMerger findMerger(StatementTemplate template) {
    if (template.access() != Access.APPEND || !template.reusable()) {
      return null;
    }
    if (mergers.size() >= MAX_MERGER_COUNT) {
      mergers.clear();
    }
    return mergers.computeIfAbsent(template, InsertMerger::analyzeTemplate);
  }

  /** Merges the adjacent executions of one INSERT. The rows keep their order. */
  public List<BoundStatement> mergeStatements(List<BoundStatement> statements) {
    List<BoundStatement> merged = new ArrayList<>();
    for (int start = 0; start < statements.size(); ) {
      StatementTemplate template = statements.get(start).template();
      int end = start + 1;
      while (end < statements.size() && statements.get(end).template().equals(template)) {
        end++;
      }
      InsertMerger merger = end - start > 1 ? findMerger(template) : null;
      while (start < end) {
        int count = merger == null ? 1 : merger.selectWriteCount(end - start);
        merged.add(
            merger == null
                ? statements.get(start)
                : merger.mergeWrites(statements.subList(start, start + count)));
        start += count;
      }
    }
    return merged;
  }
}
