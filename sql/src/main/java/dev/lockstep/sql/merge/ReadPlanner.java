package dev.lockstep.sql.merge;

import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ResolvedQuery;
import org.jspecify.annotations.Nullable;

/** The input of cross-shard read planning. */
public record ReadPlanner(ResolvedQuery query, @Nullable InsertStatement insert) {
  public static ReadPlanner createForSelect(ResolvedQuery query) {
    return new ReadPlanner(query, null);
  }

  public static ReadPlanner createForInsert(ResolvedQuery query, InsertStatement insert) {
    return new ReadPlanner(query, insert);
  }
}
