package dev.lockstep.cluster;

import dev.lockstep.common.Polling;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.TimelineEvent;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.table.SharedObjects;
import dev.lockstep.sql.SharedDefinitions;
import dev.lockstep.sql.SharedObjectStatement;
import dev.lockstep.sql.TokenRange;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a shard that serves from an old copy the types, routines and roles of a shard that has lost
 * nothing. The metadata has no record of their DDL, so the shard cannot repeat it by itself.
 */
public record SharedObjectRepair(ClusterConnection cluster, int shardId) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SOURCE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String QUERY_ENUM_VALUES =
      """
      SELECT format('public.%I', typname), array_agg(enumlabel::text ORDER BY enumsortorder)
      FROM pg_enum JOIN pg_type t ON t.oid = enumtypid
      WHERE typnamespace = 'public'::regnamespace GROUP BY typname
      """;

  private static final String QUERY_REINDEX_SCRIPTS =
      """
      SELECT DISTINCT format('SET LOCAL ROLE %s; REINDEX INDEX %s.%I',
        relowner::regrole, relnamespace::regnamespace, relname)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        JOIN pg_depend ON (classid, objid) = (c.tableoid, c.oid)
        JOIN pg_proc p ON (refclassid, refobjid) = (p.tableoid, p.oid)
      WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid AND proowner = to_regrole('lockstep_routine')
      """;

  private record EnumType(String name, List<String> labels) {}

  /** Returns what the operator must still correct, or nothing. */
  public Optional<String> repairObjects() throws InterruptedException {
    List<Integer> candidateIds = listIntactShards();
    List<Integer> servingIds;
    try {
      servingIds = awaitServingShards(candidateIds.isEmpty() ? listOtherShards() : candidateIds);
    } catch (IOException failure) {
      return Optional.of("nothing was copied, because " + failure.getMessage());
    }
    if (servingIds.isEmpty()) {
      return Optional.empty();
    }
    // Another command can have accepted the loss of a candidate during the wait.
    List<Integer> intactIds = listIntactShards().stream().filter(servingIds::contains).toList();
    int sourceId = (intactIds.isEmpty() ? servingIds : intactIds).getFirst();
    if (!Polling.waitUntil(START_TIMEOUT, POLL_INTERVAL, () -> cluster.isShardServing(shardId))) {
      return Optional.of("shard " + shardId + " has not started serving");
    }
    try {
      // A change requires the routines of its time. One that fails can require the present ones.
      var _ = new RepeatedChanges(cluster, shardId).awaitChanges(Duration.ofSeconds(2));
      // The preferred replica takes over as soon as it has been rebuilt.
      return cluster.readFromPrimary(
          shardId,
          target ->
              intactIds.isEmpty()
                  ? compareObjects(sourceId, target)
                  : copyObjects(sourceId, target, intactIds.getLast()));
    } catch (SQLException | IOException | IllegalStateException failure) {
      return Optional.of("copying from shard " + sourceId + " failed: " + failure.getMessage());
    }
  }

  /** Copies nothing, because either shard can be the stale one. */
  private Optional<String> compareObjects(int peerId, Connection target) throws SQLException {
    // The operator repeats the command after correcting a routine.
    rebuildFunctionIndexes(target);
    try (Connection peer = cluster.connectToPrimary(peerId)) {
      return containsObjects(peer, shardId, target) && containsObjects(target, peerId, peer)
          ? Optional.empty()
          : Optional.of(
              "they or their privileges differ from those of shard %d, and nothing was copied, because every shard has had a loss"
                  .formatted(peerId));
    }
  }

  /** Shard 0 has further objects that depend on unpartitioned relations, but no such overloads. */
  private static boolean containsObjects(Connection shard, int otherId, Connection other)
      throws SQLException {
    return otherId == 0
        ? SharedDefinitions.findShadowingOverloads(readOverloads(other), readOverloads(shard))
            .isEmpty()
        : readStatements(shard).containsAll(readStatements(other))
            && SharedObjects.containsPrivileges(shard, other);
  }

  private Optional<String> copyObjects(int sourceId, Connection target, int witnessId)
      throws SQLException {
    try (Connection source = cluster.connectToPrimary(sourceId);
        Connection witness = cluster.connectToPrimary(witnessId)) {
      Set<String> conflicts = findConflicts(source, target, witness);
      Optional<String> conflict =
          conflicts.stream()
              .findFirst()
              .map(
                  sql ->
                      "shards %d and %d differ in: %s"
                          .formatted(sourceId, witnessId, getFirstLine(sql)));
      if (conflict.isPresent() && !SharedObjects.containsPrivileges(witness, source)) {
        // A stale source would restore revoked privileges.
        return conflict.map(cause -> "nothing was copied, because " + cause);
      }
      addEnumValues(source, target, conflicts);
      revokeMemberships(source, target, conflicts);
      SharedObjects.copyObjects(source, target, conflicts);
      rebuildFunctionIndexes(target);
      if (conflict.isPresent()) {
        return conflict.map(cause -> "some objects were not copied, because " + cause);
      }
      List<String> obsolete = readDefinitions(target);
      obsolete.removeAll(readDefinitions(source));
      if (shardId == 0) {
        // Its further objects depend on unpartitioned relations, and may not be overloads.
        return SharedDefinitions.findShadowingOverloads(
                readOverloads(target), readOverloads(source))
            .stream()
            .findFirst()
            .map(pair -> "shard %d lacks the overload %s".formatted(sourceId, pair));
      }
      return obsolete.isEmpty()
          ? Optional.empty()
          : Optional.of(
              "shard %d lacks: %s".formatted(sourceId, getFirstLine(obsolete.getFirst())));
    }
  }

  /**
   * Returns the statements that the copy would apply or revoke although {@code witness} contradicts
   * {@code source}. The source can be stale too: the timeline forgets a loss after a recovery of
   * the metadata, or after many events.
   */
  private static Set<String> findConflicts(Connection source, Connection target, Connection witness)
      throws SQLException {
    Set<String> sourceStatements = readStatements(source);
    Set<String> targetStatements = readStatements(target);
    Set<String> witnessStatements = readStatements(witness);
    return Stream.concat(
            sourceStatements.stream()
                .filter(sql -> !targetStatements.contains(sql) && !witnessStatements.contains(sql)),
            targetStatements.stream()
                .filter(sql -> sql.startsWith("GRANT ") && witnessStatements.contains(sql))
                .filter(sql -> !sourceStatements.contains(sql)))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * A repeated change can have built an index with an old function body. All indexes on clients'
   * functions are rebuilt, because an interrupted repair may have replaced that body already.
   */
  private static void rebuildFunctionIndexes(Connection target) throws SQLException {
    for (String script : Jdbc.queryList(target, QUERY_REINDEX_SCRIPTS, row -> row.getString(1))) {
      Jdbc.runInTransaction(target, transaction -> Jdbc.execute(transaction, script));
    }
  }

  private static Set<String> readStatements(Connection shard) throws SQLException {
    Set<String> statements = new LinkedHashSet<>(readDefinitions(shard));
    statements.addAll(SharedObjects.readRoleStatements(shard));
    return statements;
  }

  private static String getFirstLine(String statement) {
    return statement.lines().findFirst().orElseThrow();
  }

  /** Returns those of {@code shardIds} that serve, or none if all await accept-data-loss. */
  private List<Integer> awaitServingShards(List<Integer> shardIds)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + SOURCE_TIMEOUT.toNanos();
    while (true) {
      List<Integer> servingIds = shardIds.stream().filter(cluster::isShardServing).toList();
      if (!servingIds.isEmpty()
          || ClusterStatus.readStatus(cluster, false)
              .listUnacceptedShardIds()
              .containsAll(shardIds)) {
        return servingIds;
      } else if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "none of the shards %s serves; repeat this command once one does".formatted(shardIds));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the other shards without a recorded loss. */
  private List<Integer> listIntactShards() {
    List<TimelineEvent> events = cluster.metadata().query(new Query.GetTimeline()).events();
    return listOtherShards().stream()
        .filter(id -> events.stream().noneMatch(event -> event.isDataLossOf(id)))
        .toList();
  }

  /** Shard 0 is last. */
  private List<Integer> listOtherShards() {
    return cluster.config().listMemberIds().stream()
        .filter(id -> id != shardId)
        .sorted(Comparator.comparing(id -> id == 0))
        .toList();
  }

  private static void addEnumValues(Connection source, Connection target, Set<String> conflicts)
      throws SQLException {
    List<EnumType> currentTypes = new ArrayList<>(readEnumTypes(source));
    currentTypes.removeIf(
        type ->
            conflicts.stream()
                .anyMatch(sql -> sql.startsWith("CREATE TYPE " + type.name() + " AS ")));
    for (EnumType old : readEnumTypes(target)) {
      for (EnumType current : currentTypes) {
        // A renamed value is no addition.
        if (current.name().equals(old.name()) && current.labels().containsAll(old.labels())) {
          addLabels(target, old, current.labels());
        }
      }
    }
  }

  private static void addLabels(Connection target, EnumType old, List<String> labels)
      throws SQLException {
    for (int index = 0; index < labels.size(); index++) {
      if (!old.labels().contains(labels.get(index))) {
        Jdbc.execute(
            target,
            "ALTER TYPE %s ADD VALUE IF NOT EXISTS %s %s %s"
                .formatted(
                    old.name(),
                    Sql.quoteLiteral(labels.get(index)),
                    index == 0 ? "BEFORE" : "AFTER",
                    Sql.quoteLiteral(
                        index == 0 ? old.labels().getFirst() : labels.get(index - 1))));
      }
    }
  }

  private static List<EnumType> readEnumTypes(Connection shard) throws SQLException {
    return Jdbc.queryList(
        shard,
        QUERY_ENUM_VALUES,
        row -> new EnumType(row.getString(1), List.of((String[]) row.getArray(2).getArray())));
  }

  private static void revokeMemberships(Connection source, Connection target, Set<String> conflicts)
      throws SQLException {
    List<String> obsolete = new ArrayList<>(SharedObjects.readRoleStatements(target));
    obsolete.removeAll(SharedObjects.readRoleStatements(source));
    obsolete.removeAll(conflicts);
    for (String statement : obsolete) {
      if (statement.startsWith("GRANT ")) {
        String revocation =
            statement.replaceFirst("^GRANT ((?:\"[^\"]*\")+|\\S+) TO ", "REVOKE $1 FROM ");
        Jdbc.execute(
            target,
            SharedObjectStatement.parseStatement(TokenRange.tokenize(revocation))
                .orElseThrow()
                .sql());
      }
    }
  }

  private static List<String> readOverloads(Connection shard) throws SQLException {
    return Jdbc.queryList(shard, SharedDefinitions.OVERLOAD_QUERY, row -> row.getString(1));
  }

  private static List<String> readDefinitions(Connection shard) throws SQLException {
    return new ArrayList<>(
        Jdbc.queryList(shard, SharedDefinitions.OBJECT_QUERY, row -> row.getString(1)));
  }
}
