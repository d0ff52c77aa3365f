package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewColumn;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewPartitionIndex;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.SwapObstacles;
import dev.lockstep.postgres.definition.PartitionKeys;
import dev.lockstep.postgres.definition.RelationDescription;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives an {@link InPlacePlan} by running the DDL on an empty copy of the hierarchy. The copy has
 * every name that the live namespace has, so DDL that succeeds here also succeeds at the swap. Each
 * method runs in the caller's transaction and rolls its work back. Stateless.
 */
record InPlacePlanner(TableLayout layout, ChangePlan plan) {
  /** Writers wait while the swap alters every partition; see journal/hidden-columns.md. */
  private static final int MAX_PARTITION_COUNT = 1_000;

  /** Limits the product of partitions and statements beyond {@link #SAMPLE_PARTITION_COUNT}. */
  private static final int MAX_PARTITION_STATEMENT_COUNT = 3_000;

  /** The number of partitions that can be planned within the timeout of a preflight check. */
  private static final int SAMPLE_PARTITION_COUNT = 200;

  /**
   * Throws {@link CopyRequiredException} if the partitions are too many, or one of the oldest is
   * ineligible.
   */
  void checkPartitions(Connection connection) throws SQLException {
    HierarchyDefinition hierarchy = readHierarchy(connection);
    var _ =
        planOnCopy(
            connection,
            hierarchy.withoutPartitions(
                hierarchy.getPartitions().stream()
                    .skip(SAMPLE_PARTITION_COUNT)
                    .map(RelationDefinition::name)
                    .toList()));
  }

  /** Plans for one new partition, or throws {@link CopyRequiredException}. */
  InPlacePlan planNewPartition(Connection connection) throws SQLException {
    return planOnCopy(connection, readHierarchy(connection).withoutPartitions());
  }

  /** Plans for the current partitions, or throws {@link CopyRequiredException}. */
  InPlacePlan planPartitions(Connection connection) throws SQLException {
    SwapObstacles.checkStatements(connection, layout, plan.statements());
    return planDespiteDependents(connection);
  }

  /** Plans without regard to objects such as views, which can make the statements fail. */
  InPlacePlan planDespiteDependents(Connection connection) throws SQLException {
    return planOnCopy(connection, readHierarchy(connection));
  }

  /** Returns whether the live definitions are those for which {@code inPlacePlan} was derived. */
  boolean isCurrent(Connection connection, InPlacePlan inPlacePlan) throws SQLException {
    return SwapObstacles.permitsStatements(connection, layout, plan.statements())
        && hasSameDefinitions(connection, inPlacePlan);
  }

  boolean hasSameDefinitions(Connection connection, InPlacePlan inPlacePlan) throws SQLException {
    return HierarchyDefinition.readHierarchy(connection, layout)
        .computeFingerprints()
        .equals(inPlacePlan.fingerprints());
  }

  String getLockMode() throws SQLException {
    return excludesReaders() ? "ACCESS EXCLUSIVE" : "SHARE";
  }

  /** Returns whether the swap needs ACCESS EXCLUSIVE, which conflicts with running queries. */
  boolean excludesReaders() throws SQLException {
    return DdlStatement.parseStatements(plan.statements(), layout).stream()
        .map(DdlStatement::kind)
        .anyMatch(
            kind -> kind == DdlStatement.Kind.ALTER_TABLE || kind == DdlStatement.Kind.DROP_INDEX);
  }

  private HierarchyDefinition readHierarchy(Connection connection) throws SQLException {
    HierarchyDefinition hierarchy = HierarchyDefinition.readHierarchy(connection, layout);
    int maxCount =
        Math.clamp(
            MAX_PARTITION_STATEMENT_COUNT / plan.statements().size(),
            SAMPLE_PARTITION_COUNT,
            MAX_PARTITION_COUNT);
    if (hierarchy.getPartitions().size() > maxCount) {
      throw new CopyRequiredException(
          "a shard has %d partitions, and writers would wait too long for more than %d"
              .formatted(hierarchy.getPartitions().size(), maxCount));
    }
    return hierarchy;
  }

  private InPlacePlan planOnCopy(Connection connection, HierarchyDefinition hierarchy)
      throws SQLException {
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
        effects.stream()
            .map(effect -> effect.restrictToPartitions(partitionOids.keySet()))
            .toList();
    PartitionNamespaces namespaces = PartitionNamespaces.readNamespaces(connection, layout);
    checkIndexNames(connection, liveEffects, namespaces);
    List<String> swapStatements =
        new ArrayList<>(placeholders.buildCreateStatements(layout.liveNamespace()));
    swapStatements.addAll(buildSwapStatements(liveEffects, namespaces, addsColumnsEarly));
    swapStatements.addAll(placeholders.buildDropStatements(layout.liveNamespace()));
    InPlacePlan result =
        new InPlacePlan(
            hierarchy.computeFingerprints(),
            hierarchy.getPartitions(),
            listIndexes(liveEffects),
            listIndexes(effects).stream().anyMatch(PartitionIndex::unique),
            earlyColumns.stream().map(NewColumn::buildEarlyAddAction).toList(),
            effects.stream().flatMap(effect -> effect.checks().stream()).toList(),
            probe.getEnforcedRules(),
            swapStatements);
    EarlyVisibility.checkPlan(hierarchy, result, earlyColumns);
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
    Jdbc.execute(connection, "ROLLBACK TO empty_copy; RELEASE empty_copy");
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
