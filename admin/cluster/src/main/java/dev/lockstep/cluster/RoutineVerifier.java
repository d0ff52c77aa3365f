package dev.lockstep.cluster;

import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.sql.SharedDefinitions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the calls that run other code on shard 0 than on another of Lockstep's own shards. */
public record RoutineVerifier(ClusterConnection cluster) {
  /** Deparsing a body would lock its unpartitioned relations, which no other shard has. */
  private static final String QUERY_SOURCES =
      """
      SELECT format('%s with source hash %s', oid::regprocedure, left(md5(CASE prokind
        WHEN 'a' THEN prosrc ELSE pg_get_functiondef(oid) END), 8))
      FROM pg_proc
      WHERE pronamespace = 'public'::regnamespace AND proowner = to_regrole('lockstep_routine') AND NOT EXISTS (
        SELECT FROM pg_depend JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
        WHERE (classid, objid) = (pg_proc.tableoid, pg_proc.oid) AND relkind <> 'c')
      """;

  private record Routines(List<String> sources, List<String> overloads) {}

  /** Returns a description of each difference. */
  public List<String> findProblems() throws IOException, InterruptedException {
    // A difference must persist, because concurrent DDL can commit between two reads.
    List<String> problems = new ArrayList<>(compareShards());
    if (!problems.isEmpty()) {
      problems.retainAll(compareShards());
    }
    return problems;
  }

  private List<String> compareShards() throws IOException, InterruptedException {
    List<Integer> otherIds =
        cluster.config().listMemberIds().stream().filter(shardId -> shardId != 0).toList();
    try {
      Routines home = cluster.readFromPrimary(0, RoutineVerifier::readRoutines);
      return Parallel.map(otherIds, shardId -> compareShard(home, shardId)).stream()
          .flatMap(List::stream)
          .toList();
    } catch (SQLException | IllegalStateException failure) {
      return List.of("shard 0 cannot be read: " + failure.getMessage());
    }
  }

  private List<String> compareShard(Routines home, int shardId) throws InterruptedException {
    try {
      Routines other = cluster.readFromPrimary(shardId, RoutineVerifier::readRoutines);
      return Stream.concat(
              other.sources().stream()
                  .filter(source -> !home.sources().contains(source))
                  .map(source -> "shard %d has %s, unlike shard 0".formatted(shardId, source)),
              SharedDefinitions.findShadowingOverloads(home.overloads(), other.overloads()).stream()
                  .map(pair -> "shard %d lacks the overload %s".formatted(shardId, pair)))
          .toList();
    } catch (SQLException | IllegalStateException failure) {
      return List.of("shard " + shardId + " cannot be read: " + failure.getMessage());
    }
  }

  private static Routines readRoutines(Connection primary) throws SQLException {
    return new Routines(
        Jdbc.queryList(primary, QUERY_SOURCES, row -> row.getString(1)),
        Jdbc.queryList(primary, SharedDefinitions.OVERLOAD_QUERY, row -> row.getString(1)));
  }
}
