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

  /**
   * Checks by a linearizable read that the router's catalog is the newest, and throws the exception
   * that makes the caller plan again if it is not. Called when a statement can match keys outside
   * the known partitions, for which another gateway may have created one.
   *
   * @return false if the metadata is unavailable; the statement then runs on all shards
   */
  boolean confirmCatalog();

  List<Integer> listShardIds();

  /** Returns the factor by which each shard multiplies the increment of a sequence. */
  int getSequenceStride();
}
