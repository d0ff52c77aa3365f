package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Selects the maintenance_work_mem of an index build. A sort is fastest with the least memory that
 * still merges its runs in one pass, because it then fits the processor's caches. See
 * journal/work-per-row.md.
 */
public final class SortMemory {
  private static final int MIN_MEBIBYTES = 4;
  private static final int MAX_MEBIBYTES_PER_WORKER = 64;

  /**
   * A merge needs 272 KiB for each run, and the heap's size is the estimate of the input. Under a
   * temp_file_limit, a sort that fits the maximum must not spill.
   */
  private static final String QUERY_MEBIBYTES =
      """
      SELECT CASE WHEN current_setting('temp_file_limit') <> '-1' THEN 'Infinity'
        ELSE sqrt(pg_relation_size(?::regclass)::float8 * 272 * 1024) / 1048576 END
      """;

  /** A worker's sort and work_mem then take at most a quarter of the node's memory. */
  private static final long NODE_BYTES_PER_WORKER = 384L << 20;

  private SortMemory() {}

  /** Returns how many of {@code workerCount} workers fit a node's memory, and at least 2. */
  public static int limitWorkerCount(int workerCount, long memoryBytes) {
    return Math.clamp(memoryBytes / NODE_BYTES_PER_WORKER, 2, workerCount);
  }

  /**
   * Returns the MiB for {@code script}, which has CREATE INDEX statements for one table with a
   * qualified name. A parallel build needs 32 MiB for each worker, and other methods than B-tree
   * use the memory for more than a sort.
   */
  public static int computeMebibytes(Connection connection, String script, int workerCount)
      throws SQLException {
    List<Token> tokens = Lexer.tokenize(script);
    if (workerCount > 1
        || findWords(tokens, "using").anyMatch(index -> !tokens.get(index + 1).isWord("btree"))) {
      return workerCount * MAX_MEBIBYTES_PER_WORKER;
    }
    int onIndex = findWords(tokens, "on").findFirst().orElseThrow();
    String table = script.substring(tokens.get(onIndex + 1).start(), tokens.get(onIndex + 3).end());
    double mebibytes = Jdbc.queryOne(connection, QUERY_MEBIBYTES, row -> row.getDouble(1), table);
    return Math.clamp((long) Math.ceil(mebibytes), MIN_MEBIBYTES, MAX_MEBIBYTES_PER_WORKER);
  }

  private static IntStream findWords(List<Token> tokens, String word) {
    return IntStream.range(0, tokens.size()).filter(index -> tokens.get(index).isWord(word));
  }
}
