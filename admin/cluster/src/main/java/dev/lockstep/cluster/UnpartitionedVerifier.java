package dev.lockstep.cluster;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.table.PageChecksums;
import dev.lockstep.postgres.table.TableInspector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the unpartitioned tables and materialized views on each replica of Lockstep's shard 0. */
public record UnpartitionedVerifier(ClusterConnection cluster) {
  /**
   * The findings.
   *
   * @param problems the differences and corruptions
   * @param omissions the standbys and locked tables that could not be read
   */
  public record Result(List<String> problems, List<String> omissions) {
    public static final Result NONE = new Result(List.of(), List.of());

    public boolean hasPassed() {
      return equals(NONE);
    }
  }

  private static final String QUERY_TABLES =
      """
      SELECT format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'm') AND relispopulated AND relpersistence = 'p'
        AND nspname !~ '^(pg_.*|information_schema|lockstep(_[a-z0-9_]+)?)$'
        AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
      """;

  public Result verifyTables() throws InterruptedException {
    // A problem must persist, because a table can be dropped between two reads.
    Result result = readReplicas();
    return result.problems().isEmpty() ? result : readReplicas();
  }

  private Result readReplicas() throws InterruptedException {
    try {
      return cluster.readFromPrimary(0, this::compareReplicas);
    } catch (SQLException | IllegalStateException failure) {
      return new Result(List.of("shard 0 cannot be read: " + failure.getMessage()), List.of());
    }
  }

  private Result compareReplicas(Connection primary) throws SQLException, InterruptedException {
    Jdbc.execute(primary, "SET search_path = pg_catalog; SET lock_timeout = '20s'");
    List<String> problems = new ArrayList<>();
    List<String> omissions = new ArrayList<>();
    Map<String, TableInspector.Contents> contents = new LinkedHashMap<>();
    for (String table : Jdbc.queryList(primary, QUERY_TABLES, row -> row.getString(1))) {
      try {
        PageChecksums.checkRelation(primary, table);
        contents.put(table, TableInspector.readContents(primary, table));
      } catch (SQLException failure) {
        if (primary.isClosed()) {
          throw failure;
        } else if (!SqlState.UNDEFINED_TABLE.equals(failure.getSQLState())) {
          (SqlFailures.isLockFailure(failure) ? omissions : problems)
              .add(table + " cannot be read: " + SqlFailures.describeFailure(failure));
        }
      }
    }
    if (!contents.isEmpty()) {
      StandbyComparison.Result standbys =
          new StandbyComparison(cluster, 0, primary, contents).compareStandbys();
      problems.addAll(standbys.problems());
      omissions.addAll(standbys.unreadStandbys());
    }
    return new Result(problems, omissions);
  }
}
