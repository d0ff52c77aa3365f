package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.OutgoingPartitions;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewColumn;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewPartitionIndex;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.SwapPreconditions;
import dev.lockstep.postgres.definition.PartitionKeys;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives an {@link InPlacePlan} by running the DDL on an empty copy of the hierarchy. The copy has
 * a {@link PartitionSample}, so DDL that succeeds here also succeeds at the swap. Each method runs
 * in the caller's transaction and rolls its work back. Stateless.
 *
 * @param outgoing the plan omits them, because the swap first detaches them; null in a preflight
 */
record InPlacePlanner(TableLayout layout, ChangePlan plan, @Nullable OutgoingPartitions outgoing) {
  /** The number of partitions that can be planned within the timeout of a preflight check. */
  private static final int MAX_PREFLIGHT_GROUP_COUNT = 200;

  private static final String QUERY_LOCK_CAPACITY =
      """
      SELECT current_setting('max_locks_per_transaction')::bigint
        * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)
      """;

  private static final String DROP_COPY = "ROLLBACK TO empty_copy; RELEASE empty_copy";

  InPlacePlanner(TableLayout layout, ChangePlan plan) {
    this(layout, plan, null);
  }

  /** Throws {@link CopyRequiredException} if a partition of the oldest groups is ineligible. */
  void checkPartitions(Connection connection) throws SQLException {
    PartitionSample sample = readSample(connection);
    checkLockCapacity(connection, sample.live().getPartitions().size());
    var _ =
        planUnobserved(
            connection,
            PartitionSample.ofAllPartitions(
                sample.limitGroups(MAX_PREFLIGHT_GROUP_COUNT).getHierarchy()));
  }

  /** Plans for one new partition, or throws {@link CopyRequiredException}. */
  InPlacePlan planNewPartition(Connection connection) throws SQLException {
    return planUnobserved(
        connection,
        PartitionSample.ofAllPartitions(
            HierarchyDefinition.readHierarchy(connection, layout).withoutPartitions()));
  }

  /** Plans for the current partitions, or throws {@link CopyRequiredException}. */
  InPlacePlan planPartitions(Connection connection) throws SQLException {
    SwapPreconditions.checkStatements(connection, layout, plan.statements());
    return planUnobserved(connection, readSample(connection));
  }

  /** Plans without regard to objects such as views, which can make the statements fail. */
  InPlacePlan planWithoutDependencyCheck(Connection connection) throws SQLException {
    return planOnCopy(connection, readSample(connection));
  }

  /** Returns whether the live definitions are those for which {@code inPlacePlan} was derived. */
  boolean isCurrent(Connection connection, InPlacePlan inPlacePlan) throws SQLException {
    return SwapPreconditions.permitsStatements(connection, layout, plan.statements())
        && hasSameDefinitions(connection, inPlacePlan);
  }

  boolean hasSameDefinitions(Connection connection, InPlacePlan inPlacePlan) throws SQLException {
    return readHierarchy(connection).computeFingerprints().equals(inPlacePlan.fingerprints());
  }

  boolean isSource() {
    return outgoing != null && outgoing.isSource();
  }

  List<String> readOutgoingNames(Connection connection) throws SQLException {
    return outgoing == null ? List.of() : outgoing.readNames(connection);
  }

  private HierarchyDefinition readHierarchy(Connection connection) throws SQLException {
    return HierarchyDefinition.readHierarchy(connection, layout)
        .withoutPartitions(readOutgoingNames(connection));
  }

  String getLockMode() throws SQLException {
    return excludesReaders() ? "ACCESS EXCLUSIVE" : "SHARE";
  }

  /** Returns whether the swap needs ACCESS EXCLUSIVE, which conflicts with running queries. */
  boolean excludesReaders() throws SQLException {
    return isSource()
        || DdlStatement.parseStatements(plan.statements(), layout).stream()
            .map(DdlStatement::kind)
            .anyMatch(
                kind ->
                    kind == DdlStatement.Kind.ALTER_TABLE
                        || kind == DdlStatement.Kind.DROP_INDEX
                        || kind == DdlStatement.Kind.TRIGGER_DDL);
  }

  /** Like {@link #checkPartitions}, for statements that are valid only after another change. */
  void checkLockCapacity(Connection connection) throws SQLException {
    checkLockCapacity(connection, readHierarchy(connection).getPartitions().size());
  }

  /** The swap locks each partition, and about two of its objects for each statement. */
  private void checkLockCapacity(Connection connection, int partitionCount) throws SQLException {
    long lockCount = partitionCount * (1 + 2L * plan.statements().size());
    long capacity = Jdbc.queryOne(connection, QUERY_LOCK_CAPACITY, row -> row.getLong(1));
    if (lockCount > capacity) {
      throw new CopyRequiredException(
          "the swap of %d partitions needs about %d locks, and max_locks_per_transaction allows %d"
              .formatted(partitionCount, lockCount, capacity));
    }
  }

  private PartitionSample readSample(Connection connection) throws SQLException {
    Set<String> identifiers = new HashSet<>(ReservedNames.readFrom(plan.constants()).names());
    plan.statements().stream()
        .flatMap(statement -> Lexer.tokenize(statement).stream())
        .filter(Token::isIdentifier)
        .forEach(token -> identifiers.add(token.value()));
    return PartitionSample.groupPartitions(readHierarchy(connection), identifiers);
  }

  private InPlacePlan planUnobserved(Connection connection, PartitionSample sample)
      throws SQLException {
    InPlacePlan result = planOnCopy(connection, sample);
    EarlyVisibility.checkObservers(connection, layout, result);
    return result;
  }

  private InPlacePlan planOnCopy(Connection connection, PartitionSample sample)
      throws SQLException {
    HierarchyDefinition hierarchy = sample.getHierarchy();
    Jdbc.execute(connection, "SAVEPOINT empty_copy; " + WriterLocks.SET_LONG_LOCK_TIMEOUT);
    hierarchy.createShadow(connection);
    if (hierarchy.getPartitions().isEmpty()) {
      // The early objects must be those that a later partition needs.
      PartitionKeys.createUnboundedPartition(
          connection, layout.getShadowTable(), layout.qualifyShadow("lockstep_probe_partition"));
    }
    ReservedNames reserved = ReservedNames.readFrom(plan.constants());
    VerbatimSql.executeAll(
        connection,
        reserved
            .findMissing(connection, layout.shadowNamespace())
            .buildCreateStatements(layout.shadowNamespace()));
    ReservedNames placeholders = reserved.findMissing(connection, layout.liveNamespace());
    Map<String, Long> partitionOids =
        hierarchy.getPartitions().stream()
            .collect(Collectors.toMap(RelationDefinition::name, RelationDefinition::oid));
    StatementProbe probe =
        new StatementProbe(connection, layout, PlanConstants.readFromPlan(plan), partitionOids);
    Jdbc.execute(connection, "SAVEPOINT unaltered_copy");
    List<StatementEffect> effects = new ArrayList<>();
    for (DdlStatement statement : DdlStatement.parseStatements(plan.statements(), layout)) {
      effects.add(probe.applyStatement(statement, effects.size()));
    }
    probe.checkNewNames();
    // If one new column is added early then all are, which keeps their order.
    boolean addsColumnsEarly =
        effects.stream()
            .flatMap(StatementEffect::streamEarlyDefinitions)
            .anyMatch(sql -> sql.contains(layout.getEarlyName("")));
    List<NewColumn> earlyColumns =
        addsColumnsEarly
            ? effects.stream().flatMap(effect -> effect.columns().stream()).toList()
            : List.of();
    List<StatementEffect> liveEffects =
        sample
            .expandEffects(
                effects, ReservedNames.readRelationNames(connection, layout.liveNamespace()))
            .orElse(null);
    if (liveEffects == null) {
      Jdbc.execute(connection, DROP_COPY);
      return planOnCopy(connection, PartitionSample.ofAllPartitions(sample.live()));
    }
    PartitionNamespaces namespaces = PartitionNamespaces.readNamespaces(connection, layout);
    checkIndexNames(connection, liveEffects, namespaces);
    List<String> swapStatements =
        new ArrayList<>(placeholders.buildCreateStatements(layout.liveNamespace()));
    swapStatements.addAll(buildSwapStatements(liveEffects, namespaces, addsColumnsEarly));
    swapStatements.addAll(placeholders.buildDropStatements(layout.liveNamespace()));
    InPlacePlan result =
        new InPlacePlan(
            sample.live().computeFingerprints(),
            sample.live().getPartitions(),
            listIndexes(liveEffects),
            listIndexes(effects).stream().anyMatch(PartitionIndex::unique),
            probe.hasNewDependencies(),
            earlyColumns.stream().map(NewColumn::buildEarlyAddAction).toList(),
            effects.stream().flatMap(effect -> effect.checks().stream()).toList(),
            probe.getEnforcedRules(),
            swapStatements);
    EarlyVisibility.checkPlan(
        hierarchy,
        result,
        earlyColumns,
        layout.sharesNamespace() && !plan.constants().containsKey(ChangePlan.GATEWAY_CLIENTS_ONLY));
    if (effects.stream().anyMatch(effect -> effect.requiresRehearsal(addsColumnsEarly))
        || !result.enforcedRules().isEmpty()) {
      List<RelationDescription> expected =
          RelationDescription.readHierarchy(connection, layout.getShadowTable());
      Jdbc.execute(connection, "ROLLBACK TO unaltered_copy");
      new PlanRehearsal(connection, layout)
          .checkPlan(
              result,
              listIndexes(effects),
              buildSwapStatements(
                  effects,
                  PartitionNamespaces.ofSingleNamespace(layout.shadowNamespace()),
                  addsColumnsEarly),
              expected);
    }
    Jdbc.execute(connection, DROP_COPY);
    return result;
  }

  /**
   * Throws 42P07 if a new index of a partition in another namespace has a name that is used there.
   */
  private static void checkIndexNames(
      Connection connection, List<StatementEffect> effects, PartitionNamespaces namespaces)
      throws SQLException {
    for (StatementEffect effect : effects) {
      for (NewPartitionIndex index : effect.partitionIndexes()) {
        String namespace = namespaces.otherNamespaces().get(index.early().partitionName());
        if (namespace != null) {
          ReservedNames.checkUnusedByOtherTables(
              connection, namespace, index.definition().name(), index.early().partitionOid());
        }
      }
    }
  }

  private static List<PartitionIndex> listIndexes(List<StatementEffect> effects) {
    return effects.stream()
        .flatMap(effect -> effect.partitionIndexes().stream())
        .map(NewPartitionIndex::early)
        .toList();
  }

  /** The validation of the parent skips the partitions that are already validated. */
  private List<String> buildSwapStatements(
      List<StatementEffect> effects, PartitionNamespaces namespaces, boolean addsColumnsEarly) {
    return Stream.concat(
            effects.stream()
                .flatMap(effect -> effect.checks().stream())
                .map(
                    check ->
                        check.buildValidateStatement(
                            namespaces.qualifyRelation(layout.tableName()))),
            effects.stream()
                .flatMap(
                    effect ->
                        effect
                            .buildSwapStatements(namespaces, layout.tableName(), addsColumnsEarly)
                            .stream()))
        .toList();
  }
}
