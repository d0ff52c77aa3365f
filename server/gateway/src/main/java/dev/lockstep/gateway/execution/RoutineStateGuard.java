package dev.lockstep.gateway.execution;

import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.execution.RoutineEffects.Effect;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.link.ShardSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement whose routines or triggers can leave a setting or an advisory lock that the
 * {@link RoutineStateFollower} could not make valid on all shards. Not thread-safe.
 */
final class RoutineStateGuard {
  /** A local setting, so that it ends together with the setting whose name is unknown. */
  private static final String COMPUTED_SETTING_MARKER = "lockstep.has_computed_setting";

  private final Session session;
  private final Map<Integer, RoutineEffects> effectsByShardId = new HashMap<>();
  private @Nullable Transaction cachedTransaction;

  RoutineStateGuard(Session session) {
    this.session = session;
  }

  /** Must precede a statement that can modify routines or triggers. */
  void clearCache() {
    effectsByShardId.clear();
  }

  /** Must precede a statement that uses the rows of a sharded table. */
  void checkSettingsKnown() {
    if (session.getSettings().containsKey(COMPUTED_SETTING_MARKER)) {
      throw SqlException.createUnsupported(
          "a transaction cannot use a sharded table after a routine that computes the name of a"
              + " setting",
          "Use a constant name in the routine, or send SET LOCAL as a separate statement.");
    }
  }

  /**
   * Returns whether the {@link RoutineStateFollower} must follow the query, which uses {@code
   * shardId}.
   */
  boolean checkQuery(Execution execution, PlannedQuery query, int shardId, boolean isSingleShard) {
    QueryPlan plan = query.plan();
    boolean callsRoutine = execution.getTraits().callsUserRoutine();
    boolean mayFireTrigger =
        plan.isWrite()
            && (plan.hasUserRelation()
                || plan.getTables().stream().anyMatch(table -> table.schema().hasTriggers()));
    if (!callsRoutine && !mayFireTrigger) {
      return false;
    }
    RoutineEffects all = getEffects(shardId, isSingleShard);
    if (all.entries().isEmpty()) {
      return false;
    }
    ParsedQuery syntax = ParsedQuery.parseQuery(execution.statement().getStatement().sql());
    List<String> tableNames =
        syntax.relations().stream()
            .filter(RelationReference::writeTarget)
            .map(target -> target.name().name())
            .toList();
    Set<Effect> effects = all.findEffects(List.of(syntax.tokens()), tableNames);
    if (!plan.getTables().isEmpty() && !plan.readsOnlyCatalog()) {
      checkShardedStatement(effects, isSingleShard);
    }
    markComputedSetting(effects);
    // Dynamic SQL can call any routine.
    return !effects.isEmpty() || (callsRoutine && shardId == Session.HOME_SHARD_ID);
  }

  /** Returns whether the {@link RoutineStateFollower} must follow the COPY, on the home shard. */
  boolean checkCopy(Statement.CopyFrom copy, Router router) {
    ManagedRelation relation = router.findRelation(copy.table());
    int shardId = Session.HOME_SHARD_ID;
    if (relation != null) {
      checkSettingsKnown();
      Table table = relation.table();
      if (!table.schema().hasTriggers() || table.partitions().isEmpty()) {
        return false;
      }
      shardId =
          (relation.partition() == null ? table.partitions().getLast() : relation.partition())
              .shardId();
    }
    Set<Effect> effects =
        getEffects(shardId, false).findEffects(List.of(), List.of(copy.table().name()));
    if (relation != null) {
      checkShardedStatement(effects, false);
      return false;
    }
    markComputedSetting(effects);
    return !effects.isEmpty();
  }

  /** Must precede the DO or CALL {@code statement}. */
  void checkInvocation(TokenRange statement, boolean commitsItself) {
    List<TokenRange> code = listCode(statement);
    String body =
        code.stream().skip(1).map(TokenRange::getSource).collect(Collectors.joining("\n"));
    List<String> names =
        code.stream().flatMap(tokens -> tokens.asList().stream()).map(Token::value).toList();
    Set<Effect> effects = readEffects(Session.HOME_SHARD_ID, true, body).findEffects(code, names);
    if (commitsItself
        && effects.contains(Effect.SESSION_LOCK)
        && !effects.contains(Effect.UNLOCK)) {
      throw SqlException.createUnsupported(
          "a CALL or DO that can commit cannot keep an advisory lock beyond its end",
          "Release the lock in the routine, or take it in a separate statement.");
    }
    markComputedSetting(effects);
  }

  private static List<TokenRange> listCode(TokenRange statement) {
    try {
      return ObjectModification.listCode(statement);
    } catch (SqlException invalidSyntax) {
      // PostgreSQL reports the error, or the block has another language.
      return List.of(statement);
    }
  }

  private static void checkShardedStatement(Set<Effect> effects, boolean isSingleShard) {
    if (effects.contains(Effect.LOCK)) {
      throw SqlException.createUnsupported(
          "a statement on a sharded table cannot run a routine or trigger that takes an advisory"
              + " lock",
          "Take the lock in a separate statement.");
    } else if (effects.contains(isSingleShard ? Effect.COMPUTED_SETTING : Effect.SETTING)) {
      throw SqlException.createUnsupported(
          "a routine or trigger of this statement changes a setting on one shard only",
          "Use the routine's SET clause, or send SET LOCAL as a separate statement.");
    }
  }

  private void markComputedSetting(Set<Effect> effects) {
    if (effects.contains(Effect.COMPUTED_SETTING)
        && !session.getTransaction().isSingleStatement()) {
      session.setSessionSettings(
          session.getSessionSettings().withValue(COMPUTED_SETTING_MARKER, "on", true));
    }
  }

  private RoutineEffects getEffects(int shardId, boolean joinsShard) {
    Transaction transaction = session.getTransaction();
    if (!transaction.equals(cachedTransaction)) {
      cachedTransaction = transaction;
      clearCache();
    }
    return effectsByShardId.computeIfAbsent(shardId, _ -> readEffects(shardId, joinsShard, ""));
  }

  /** {@code joinsShard} is false if the statement must itself select the order of its sessions. */
  private RoutineEffects readEffects(int shardId, boolean joinsShard, String blockCode) {
    Transaction transaction = session.getTransaction();
    Participants participants = transaction.getParticipants();
    participants.completeDeferredWrites();
    // The agent would not compare a snapshot of this query with later swaps.
    if (participants.hasBegun(shardId)
        || (joinsShard && transaction.getIsolationLevel().startsWith("read "))) {
      participants.joinForQuery(List.of(shardId));
      return RoutineEffects.readEffects(
          participants.getSession(shardId, !transaction.isSingleStatement()), blockCode);
    }
    try (ShardSession shard = session.openShardSession(shardId)) {
      return RoutineEffects.readEffects(shard, blockCode);
    }
  }
}
