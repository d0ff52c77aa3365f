package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The validated DDL of a change, with every input that must be equal on all shards.
 *
 * @param settings session settings (TimeZone, DateStyle and others) under which the DDL, the copy
 *     and the triggers run
 * @param strategy COPY or IN_PLACE
 * @param constants values evaluated once at planning time; the engine defines the keys
 * @param moves the partitions that are built on other shards. At the submission, no shard is both a
 *     source and a target.
 * @param shardPlans the plans of a convergence, whose shards start from different schemas. If there
 *     are any, {@code statements} is only display text.
 * @param waitsOnInvalidRow whether a rejected row suspends its partition's copy instead of failing
 *     the change. A release that lacks the property fails the change.
 * @param group null unless other tables share the decision. It is part of the plan so that the
 *     shards store it for a recovery of the metadata.
 * @param moveRevision 0 if {@code moves} are fixed. Otherwise it is 1 at the submission, and grows
 *     each time that the coordinator adds moves.
 * @param retention null unless the change stays revertible after its COMMIT
 * @param reversal null unless the change reverts a retained one
 * @param repack null unless the change only rebuilds partitions; {@code statements} is then only
 *     display text
 */
public record ChangePlan(
    List<String> statements,
    Map<String, String> settings,
    Strategy strategy,
    String strategyReason,
    Map<String, String> constants,
    TableSchema resultingSchema,
    @OptionalField List<Move> moves,
    @OptionalField List<ShardPlan> shardPlans,
    @OptionalField boolean waitsOnInvalidRow,
    @OptionalField @Nullable ChangeGroup group,
    @OptionalField int moveRevision,
    @OptionalField @Nullable Retention retention,
    @OptionalField @Nullable Reversal reversal,
    @OptionalField @Nullable Repack repack) {
  /** The plan that the shards {@code shardIds} run. */
  public record ShardPlan(List<Integer> shardIds, ChangePlan plan) {}

  /** The constant that names the subpartition key column for which the statements were checked. */
  private static final String SUBPARTITION_COLUMN = "subpartition_column";

  /**
   * The setting by which an operator states that an adopted table has no direct clients. A plan
   * records it as a constant.
   */
  public static final String GATEWAY_CLIENTS_ONLY = "lockstep.gateway_clients_only";

  /** Starts the key "default:statement index:column name" of the value that existing rows get. */
  public static final String DEFAULT_PREFIX = "default:";

  /** The key of the constant that replaces now() in expressions which each row evaluates. */
  public static final String TIME_KEY = "now";

  /** The client setting whose timestamp replaces the time of the planning transaction. */
  public static final String TIME_SETTING = "lockstep.planning_time";

  /** The plan of a tombstone. */
  public static final ChangePlan EMPTY =
      new ChangePlan(List.of(), Map.of(), Strategy.COPY, "", Map.of(), TableSchema.EMPTY);

  /** Creates a plan without moves. */
  public ChangePlan(
      List<String> statements,
      Map<String, String> settings,
      Strategy strategy,
      String strategyReason,
      Map<String, String> constants,
      TableSchema resultingSchema) {
    this(statements, settings, strategy, strategyReason, constants, resultingSchema, List.of());
  }

  /** Creates a plan whose statements all shards run. */
  public ChangePlan(
      List<String> statements,
      Map<String, String> settings,
      Strategy strategy,
      String strategyReason,
      Map<String, String> constants,
      TableSchema resultingSchema,
      List<Move> moves) {
    this(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        moves,
        List.of(),
        false,
        null);
  }

  /** Creates a plan whose moves are fixed. */
  public ChangePlan(
      List<String> statements,
      Map<String, String> settings,
      Strategy strategy,
      String strategyReason,
      Map<String, String> constants,
      TableSchema resultingSchema,
      List<Move> moves,
      List<ShardPlan> shardPlans,
      boolean waitsOnInvalidRow,
      @Nullable ChangeGroup group) {
    this(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        0,
        null,
        null,
        null);
  }

  /** Returns what {@code shardId} runs: no statement if it already has a convergence's schema. */
  public ChangePlan selectShardPlan(int shardId) {
    if (shardPlans.isEmpty()) {
      return this;
    }
    return shardPlans.stream()
        .filter(group -> group.shardIds().contains(shardId))
        .map(ShardPlan::plan)
        .findFirst()
        .orElseGet(
            () ->
                new ChangePlan(
                    List.of(), settings, strategy, strategyReason, Map.of(), resultingSchema));
  }

  public ChangePlan withStrategy(Strategy newStrategy, String reason) {
    return new ChangePlan(
        statements,
        settings,
        newStrategy,
        reason,
        constants,
        resultingSchema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        moveRevision,
        retention,
        reversal,
        repack);
  }

  /** Returns whether the statements are known to be valid for partitions with {@code key}. */
  public boolean preservesSubpartitionKey(PartitionKey key) {
    return statements.isEmpty()
        || repack != null
        || key.column().equals(constants.get(SUBPARTITION_COLUMN));
  }

  public ChangePlan withSubpartitionKey(PartitionKey key) {
    Map<String, String> newConstants = new HashMap<>(constants);
    newConstants.put(SUBPARTITION_COLUMN, key.column());
    return withConstants(newConstants);
  }

  /**
   * Returns the client settings with which a further plan gets the time of {@code sharedLiterals}.
   */
  public static Map<String, String> getTimeSettings(Map<String, String> sharedLiterals) {
    return Map.of(TIME_SETTING, sharedLiterals.getOrDefault(TIME_KEY, "now").replace("'", ""));
  }

  /**
   * Returns this plan with the time and the defaults that {@code sharedLiterals} has from the plans
   * of other shards, and adds its other ones to that map.
   */
  public ChangePlan shareLiterals(Map<String, String> sharedLiterals) {
    Map<String, String> newConstants = new HashMap<>(constants);
    newConstants.replaceAll(
        (key, literal) ->
            key.equals(TIME_KEY) || key.startsWith(DEFAULT_PREFIX)
                ? sharedLiterals.computeIfAbsent(key.replaceFirst(":[0-9]+:", ":"), _ -> literal)
                : literal);
    return withConstants(newConstants);
  }

  private ChangePlan withConstants(Map<String, String> newConstants) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        Map.copyOf(newConstants),
        resultingSchema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        moveRevision,
        retention,
        reversal,
        repack);
  }

  public ChangePlan withMoves(List<Move> newMoves) {
    return withMoves(newMoves, moveRevision);
  }

  public ChangePlan withMoves(List<Move> newMoves, int newRevision) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        newMoves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        newRevision,
        retention,
        reversal,
        repack);
  }

  public ChangePlan withWaitOnInvalidRow(boolean waits) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        moves,
        shardPlans,
        waits,
        group,
        moveRevision,
        retention,
        reversal,
        repack);
  }

  public ChangePlan withGroup(ChangeGroup newGroup) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        newGroup,
        moveRevision,
        retention,
        reversal,
        repack);
  }

  public ChangePlan withResultingSchema(TableSchema schema) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        schema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        moveRevision,
        retention,
        reversal,
        repack);
  }

  public ChangePlan withRetention(@Nullable Retention newRetention) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        moveRevision,
        newRetention,
        reversal,
        repack);
  }

  public ChangePlan withReversal(Reversal newReversal) {
    return new ChangePlan(
        statements,
        settings,
        strategy,
        strategyReason,
        constants,
        resultingSchema,
        moves,
        shardPlans,
        waitsOnInvalidRow,
        group,
        moveRevision,
        retention,
        newReversal,
        repack);
  }

  /** Returns the plan of a repack of a table that has {@code schema}. */
  public static ChangePlan ofRepack(String description, TableSchema schema, Repack repack) {
    return new ChangePlan(
        List.of(description),
        Map.of("timezone", "UTC"),
        Strategy.COPY,
        "each partition is copied",
        Map.of(),
        schema,
        List.of(),
        List.of(),
        false,
        null,
        0,
        null,
        null,
        repack);
  }

  /** Returns whether the COMMIT gives the table the change's target version. */
  public boolean publishesVersion() {
    return repack == null;
  }

  /** Returns whether the swap must keep the retired tables for the reverse change. */
  public boolean retainsTables() {
    return retention != null && retention.reversePlan().strategy() == Strategy.COPY;
  }

  /**
   * Returns whether this reverse change swaps retained tables back. The old schema can reject a
   * write that follows the vote, so every shard is the source and the target of a handoff.
   */
  public boolean restoresTables() {
    return reversal != null && strategy == Strategy.COPY;
  }

  /** Returns whether the COMMIT follows a handoff. */
  public boolean requiresHandoff() {
    return restoresTables() || !moves.isEmpty();
  }

  /** Returns whether the shard must hand off before the COMMIT, even if its moves are cancelled. */
  public boolean isSource(int shardId) {
    return restoresTables() || moves.stream().anyMatch(move -> move.getSourceShardId() == shardId);
  }

  public boolean isTarget(int shardId) {
    return restoresTables() || moves.stream().anyMatch(move -> move.targetShardId() == shardId);
  }

  /** Returns whether the coordinator may add moves while the change runs. */
  public boolean isScheduled() {
    return moveRevision > 0;
  }

  /** Returns the moves that are not cancelled. A partition has at most one. */
  public List<Move> listActiveMoves() {
    return moves.stream().filter(move -> !move.cancelled()).toList();
  }

  public List<Move> listIncomingMoves(int shardId) {
    return listActiveMoves().stream().filter(move -> move.targetShardId() == shardId).toList();
  }

  public List<Move> listOutgoingMoves(int shardId) {
    return listActiveMoves().stream().filter(move -> move.getSourceShardId() == shardId).toList();
  }

  /** Returns the active moves from or to the shard. */
  public List<Move> listMoves(int shardId) {
    return listActiveMoves().stream()
        .filter(move -> move.getSourceShardId() == shardId || move.targetShardId() == shardId)
        .toList();
  }
}
