package dev.lockstep.gateway.execution;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.execution.RoutineEffects.Call;
import dev.lockstep.gateway.execution.RoutineEffects.Effect;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.sql.route.Route;
import dev.lockstep.wire.link.ShardSession;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement whose routines can leave a setting or an advisory lock that the {@link
 * RoutineStateFollower} could not make valid on all shards. Not thread-safe.
 */
final class RoutineStateGuard {
  /** A local setting, so that it ends together with the setting whose name is unknown. */
  private static final String COMPUTED_SETTING_MARKER = "lockstep.has_computed_setting";

  private record CacheKey(int shardId, Set<Call> calls) {}

  private final Session session;
  private final Map<CacheKey, Set<Effect>> cachedEffects = new HashMap<>();
  private @Nullable Transaction cachedTransaction;

  RoutineStateGuard(Session session) {
    this.session = session;
  }

  /** Must precede a statement that can modify routines. */
  void clearCache() {
    cachedEffects.clear();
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

  /** Returns whether the query's routines can change the session's state on {@code shardId}. */
  boolean checkQuery(Execution execution, PlannedQuery query, int shardId, Route route) {
    boolean isSingleShard = route instanceof Route.SingleShard;
    QueryPlan plan = query.plan();
    boolean usesRows = !plan.getTables().isEmpty() && !plan.readsOnlyCatalog();
    boolean isSharded = usesRows || (plan.readsOnlyCatalog() && shardId != Session.HOME_SHARD_ID);
    if (isSharded && execution.getTraits().releasesAdvisoryLock()) {
      checkShardedStatement(Set.of(Effect.UNLOCK), isSingleShard);
    }
    if (!execution.getTraits().callsUserRoutine()) {
      return false;
    }
    TokenRange tokens = TokenRange.tokenize(execution.statement().getStatement().sql());
    Set<Call> calls = RoutineEffects.findCalls(tokens);
    Set<Effect> effects = getEffects(shardId, isSingleShard, calls);
    if (usesRows
        && effects.contains(Effect.SETTING)
        && !session.getTransaction().isSingleStatement()
        && route instanceof Route.SingleShard single) {
      checkKeyRoutines(shardId, calls, single.statement().sql());
    }
    if (isSharded) {
      checkShardedStatement(effects, isSingleShard);
    }
    if (!usesRows && effects.contains(Effect.CATALOG_READ)) {
      checkNoShardedName(tokens, execution.parameters());
    }
    markComputedSetting(effects);
    return effects.stream().anyMatch(effect -> effect != Effect.CATALOG_READ);
  }

  /** The {@code calls} that {@code shardSql} lacks were evaluated for a partition key. */
  private void checkKeyRoutines(int shardId, Set<Call> calls, String shardSql) {
    Set<Call> keyCalls = new HashSet<>(calls);
    keyCalls.removeAll(RoutineEffects.findCalls(TokenRange.tokenize(shardSql)));
    if (getEffects(shardId, true, keyCalls).contains(Effect.SETTING)) {
      throw SqlException.createUnsupported(
          "a routine that computes a partition key cannot change a setting",
          "Call the routine in a separate statement, and pass its result.");
    }
  }

  /** An adopted table has its own name in the catalog of each server. */
  private void checkNoShardedName(TokenRange tokens, List<Parameter> parameters) {
    Set<String> names = RoutineEffects.findTextArguments(tokens, parameters);
    for (Table table : session.getServices().statements().getRouter().getCatalog().tables()) {
      if (!table.isAdopted()
          && Stream.concat(
                  Stream.of(table.name()), table.partitions().stream().map(Partition::name))
              .anyMatch(name -> names.contains(name) || names.contains("public." + name))) {
        throw SqlException.createUnsupported(
            "a routine of this statement reads the catalog of one shard, which does not describe sharded table \"%s\""
                .formatted(table.name()),
            "Send the routine's catalog query as a statement.");
      }
    }
  }

  /** Must precede the DO or CALL {@code statement}. */
  void checkInvocation(TokenRange statement, boolean commitsItself) {
    Set<Effect> effects = EnumSet.noneOf(Effect.class);
    Set<Call> calls = new HashSet<>();
    for (TokenRange code : listCode(statement)) {
      effects.addAll(RoutineEffects.findOwnEffects(code, List.of()));
      calls.addAll(RoutineEffects.findCalls(code));
    }
    effects.addAll(readEffects(Session.HOME_SHARD_ID, true, calls));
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
          "a statement on a sharded table cannot call a routine that takes an advisory lock",
          "Take the lock in a separate statement.");
    } else if (effects.contains(Effect.UNLOCK)) {
      throw SqlException.createUnsupported(
          "a statement on a sharded table cannot release an advisory lock",
          "Release the lock in a separate statement.");
    } else if (effects.contains(isSingleShard ? Effect.COMPUTED_SETTING : Effect.SETTING)) {
      throw SqlException.createUnsupported(
          "a routine of this statement changes a setting on one shard only",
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

  private Set<Effect> getEffects(int shardId, boolean joinsShard, Set<Call> calls) {
    Transaction transaction = session.getTransaction();
    if (!transaction.equals(cachedTransaction)) {
      cachedTransaction = transaction;
      clearCache();
    }
    return cachedEffects.computeIfAbsent(
        new CacheKey(shardId, calls), _ -> readEffects(shardId, joinsShard, calls));
  }

  /** {@code joinsShard} is false if the statement must itself select the order of its sessions. */
  private Set<Effect> readEffects(int shardId, boolean joinsShard, Set<Call> calls) {
    if (calls.isEmpty()) {
      return Set.of();
    }
    Transaction transaction = session.getTransaction();
    Participants participants = transaction.getParticipants();
    participants.completeDeferredWrites();
    // The agent would not compare a snapshot of this query with later swaps.
    if (participants.hasBegun(shardId)
        || (joinsShard && transaction.getIsolationLevel().startsWith("read "))) {
      participants.joinForQuery(List.of(shardId));
      return RoutineEffects.readEffects(
          participants.getSession(shardId, !transaction.isSingleStatement()), calls);
    }
    try (ShardSession shard = session.openShardSession(shardId)) {
      return RoutineEffects.readEffects(shard, calls);
    }
  }
}
