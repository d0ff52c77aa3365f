package dev.lockstep.postgres.external;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.key.BoundCodec;
import dev.lockstep.sql.key.EvaluationContext;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts PostgreSQL's text of a partition's bounds to the catalog's form. */
record PartitionBounds(Connection connection, Table table) implements EvaluationContext {
  /**
   * {@code bounds} is a FOR VALUES clause as pg_get_expr prints it, with standard-conforming
   * strings.
   */
  CatalogCommand.NewPartition parsePartition(String name, String bounds, int shardId) {
    var create =
        (Statement.CreatePartition)
            Analyzer.analyzeStatement("CREATE TABLE p PARTITION OF t " + bounds);
    return new BoundCodec(table, this).evaluatePartition(name, create.bound(), null, shardId);
  }

  /** A printed bound carries its own UTC offset. */
  @Override
  public String getTimeZone() {
    return "UTC";
  }

  @Override
  public List<@Nullable String> evaluateQuery(
      String sql, List<Parameter> parameters, boolean requiresShardZero) {
    try {
      return new ArrayList<>(Jdbc.queryList(connection, sql, row -> row.getString(1)));
    } catch (SQLException failure) {
      throw new SqlException(
          SqlFailures.getState(failure), SqlFailures.describeFailure(failure), null);
    }
  }
}
