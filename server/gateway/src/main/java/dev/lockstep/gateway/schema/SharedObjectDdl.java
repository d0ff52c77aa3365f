package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.core.Sql;
import dev.lockstep.sql.SharedDefinitions;
import dev.lockstep.sql.SharedObjectStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL on shared objects. Shard 0 can have further objects, which depend on its unpartitioned
 * relations, but it has each object of the other shards with the same definition.
 *
 * @param shards an open transaction on each shard, in the order of the shard ids
 */
record SharedObjectDdl(List<ShardSession> shards, Versions versions, MetadataClient metadata) {
  /** Returns the command tag. After an exception the transactions must roll back. */
  String executeStatement(SharedObjectStatement statement) {
    // The compared shards must both have finished the previous transaction with such DDL.
    shards.stream()
        .limit(2)
        .forEach(shard -> shard.executeSql(SharedDefinitions.LOCK_QUERY).awaitCompletion());
    checkMembership();
    broadcastSql(shards, "SET LOCAL " + SharedDefinitions.COMPARED_SETTING + " = on");
    String commandTag =
        shards.size() == 1 ? executeOnHomeShard(statement) : executeWithEqualOverloads(statement);
    broadcastSql(shards, "SET LOCAL " + SharedDefinitions.COMPARED_SETTING + " = off");
    return commandTag;
  }

  private String executeWithEqualOverloads(SharedObjectStatement statement) {
    List<String> earlierOverloads = findShadowingOverloads();
    String commandTag = executeOnAllShards(statement);
    for (String overload : findShadowingOverloads()) {
      if (!earlierOverloads.contains(overload)
          && findShadowingOverloads().contains(overload)
          && !dropUncheckedRoutine(overload)) {
        throw SqlException.createUnsupported(
            "the overload %s would exist on shard 0 only, so the other shards would call another routine"
                .formatted(overload),
            "Give the routine another name, or create it in PL/pgSQL with a statement of its own.");
      }
    }
    return commandTag;
  }

  /**
   * Without check_function_bodies, as in a restore, the other shards accept an SQL routine that
   * reads a table of shard 0. Drops it there if it is the routine that {@code overload} shadows.
   * After false, the transactions must roll back.
   */
  private boolean dropUncheckedRoutine(String overload) {
    String routine = SharedDefinitions.getOverloadedRoutine(overload);
    PostgresException error =
        executeOnOtherShards(
            """
            SELECT pg_catalog.set_config('check_function_bodies', 'on', true), pg_catalog.fmgr_sql_validator(oid)
            FROM pg_catalog.pg_proc WHERE oid >= 16384 AND oid::pg_catalog.regprocedure::text =
            """
                + Sql.quoteLiteral(routine));
    return error != null
        && SharedDefinitions.isMissingDependency(error.getSqlState())
        && executeOnOtherShards("DROP ROUTINE " + routine) == null;
  }

  private List<String> findShadowingOverloads() {
    return SharedDefinitions.findShadowingOverloads(
        readDefinitions(0, SharedDefinitions.OVERLOAD_QUERY),
        readDefinitions(1, SharedDefinitions.OVERLOAD_QUERY));
  }

  private String executeOnAllShards(SharedObjectStatement statement) {
    Set<String> earlierDifferences = subtractDefinitions(1, 0, SharedDefinitions.OBJECT_QUERY);
    copyMissingTypes();
    String commandTag = executeOnHomeShard(statement);
    String cause = "a DO block runs on shard 0";
    if (!statement.isBlock()) {
      PostgresException error = executeOnOtherShards(statement.sql());
      if (error == null) {
        checkTimeConstants(statement, earlierDifferences);
        return commandTag;
      } else if (statement.isRoleStatement()
          || !SharedDefinitions.isMissingDependency(error.getSqlState())) {
        throw error;
      }
      cause = "on the other shards, " + error.getMessage();
      for (String part : statement.splitByObject()) {
        PostgresException partError = executeOnOtherShards(part);
        if (partError != null && !SharedDefinitions.isMissingDependency(partError.getSqlState())) {
          throw partError;
        }
      }
    }
    for (String definition : subtractDefinitions(1, 0, SharedDefinitions.OBJECT_QUERY)) {
      if (!earlierDifferences.contains(definition)
          && (statement.isBlock() || !replaceUncheckedRoutine(definition, statement))) {
        throw SqlException.createUnsupported(
            "the statement would modify an object of all shards on one shard only (%s): %s"
                .formatted(cause, definition.lines().findFirst().orElseThrow()),
            "Use a separate statement that names no unpartitioned relation, or drop the object and"
                + " create it again.");
      }
    }
    if (statement.isBlock()) {
      copyMissingTypes();
    }
    return commandTag;
  }

  /** Throws 0A000 if shards 0 and 1 have stored different values for a constant such as 'now'. */
  private void checkTimeConstants(SharedObjectStatement statement, Set<String> earlierDifferences) {
    if (statement.hasRelativeTimeConstant()
        && !earlierDifferences.containsAll(
            subtractDefinitions(1, 0, SharedDefinitions.OBJECT_QUERY))) {
      throw SqlException.createUnsupported(
          "a constant such as 'now' or 'today' would differ between shards",
          "Use now(), current_date or an explicit time.");
    }
  }

  /**
   * A restore or add-shards gives all shards the SQL routines that read a table of shard 0. Returns
   * whether {@code definition} is one, and {@code statement} has replaced it on the other shards.
   * After false, the transactions must roll back.
   */
  private boolean replaceUncheckedRoutine(String definition, SharedObjectStatement statement) {
    PostgresException error = executeOnOtherShards(definition);
    if (error == null || !SharedDefinitions.isMissingDependency(error.getSqlState())) {
      return false;
    }
    broadcastSql(shards, "SET LOCAL check_function_bodies = off");
    boolean replaced = executeOnOtherShards(statement.sql()) == null;
    broadcastSql(shards, "SET LOCAL check_function_bodies = on");
    return replaced;
  }

  /**
   * A JOINING shard copies the objects after it has waited for the lock, so it would miss this
   * statement. So would a member that the gateway does not know yet.
   */
  private void checkMembership() {
    MembershipCheck.checkComplete(metadata, shards.stream().map(ShardSession::getShardId).toList());
  }

  /** Copies what a routine or an earlier release has created on shard 0, where that is possible. */
  private void copyMissingTypes() {
    for (String sql : subtractDefinitions(0, 1, SharedDefinitions.TYPE_QUERY)) {
      PostgresException error = executeOnOtherShards(sql);
      // Class 42 includes the missing privilege for an extension that is not trusted.
      if (error != null && !error.getSqlState().matches("42...|3F000")) {
        throw error;
      }
    }
  }

  private String executeOnHomeShard(SharedObjectStatement statement) {
    String commandTag = sendStatement(shards.getFirst(), statement.sql()).awaitCompletion();
    return statement.commandTag() == null ? commandTag : statement.commandTag();
  }

  /** Returns null, or the first error after undoing {@code sql} on all of these shards. */
  private @Nullable PostgresException executeOnOtherShards(String sql) {
    List<ShardSession> others = shards.subList(1, shards.size());
    others.forEach(shard -> shard.executeSql("SAVEPOINT lockstep_shared_object"));
    others.forEach(shard -> shard.setNoticesMuted(true));
    PostgresException firstError = null;
    try {
      awaitResponses(others.stream().map(shard -> sendStatement(shard, sql)).toList());
    } catch (PostgresException error) {
      firstError = error;
      others.forEach(ShardSession::discardResponses);
      broadcastSql(others, "ROLLBACK TO lockstep_shared_object");
    } finally {
      others.forEach(shard -> shard.setNoticesMuted(false));
    }
    broadcastSql(others, "RELEASE lockstep_shared_object");
    return firstError;
  }

  private void broadcastSql(List<ShardSession> targets, String sql) {
    awaitResponses(targets.stream().map(shard -> shard.executeSql(sql)).toList());
  }

  private void awaitResponses(List<Response> responses) {
    shards.forEach(ShardSession::flush);
    responses.forEach(Response::awaitCompletion);
  }

  Response sendStatement(ShardSession shard, String sql) {
    return shard.executeStatement(
        new BoundStatement(
            new StatementTemplate(sql, List.of(), versions, Access.WRITE, false),
            BoundStatement.encodeBindings(List.of(), Formats.TEXT)));
  }

  private Set<String> subtractDefinitions(int shardId, int otherShardId, String query) {
    Set<String> definitions = readDefinitions(shardId, query);
    definitions.removeAll(readDefinitions(otherShardId, query));
    return definitions;
  }

  private Set<String> readDefinitions(int shardId, String query) {
    Set<String> definitions = new LinkedHashSet<>();
    Response response = shards.get(shardId).executeSql(query);
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      definitions.add(requireNonNull(DataRows.decodeText(row, 0)));
    }
    return definitions;
  }
}
