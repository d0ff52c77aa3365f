package dev.lockstep.sql.catalog;

import dev.lockstep.sql.key.EvaluationContext;
import java.util.List;
import java.util.Map;

/** The shard access that a catalog query needs. */
public interface CatalogContext extends EvaluationContext {
  /**
   * Runs one query on each given shard, concurrently and at the statement's schema versions, and
   * returns the first column of all rows in text format.
   */
  List<String> queryShards(Map<Integer, String> sqlByShardId);
}
