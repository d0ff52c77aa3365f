package dev.lockstep.postgres.change.shadow;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.adopted.snapshot.StaleSnapshots;
import dev.lockstep.postgres.change.build.copy.ShadowIndexes;
import dev.lockstep.postgres.change.capture.CaptureLifecycle;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.NameBinder;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.ChangeDefinition;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.checkpoint.Fingerprints;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.RowMapping;
import dev.lockstep.postgres.change.plan.RowTrigger;
import dev.lockstep.postgres.change.plan.ShadowDdl;
import dev.lockstep.postgres.change.plan.SwapPreconditions;
import dev.lockstep.sql.key.BoundCodec;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Creates the shadow tables and keeps their set equal to the live one. Every method runs in the
 * caller's transaction.
 */
public final class ShadowHierarchy {
  private static final Set<Stage> OPEN_STAGES = Set.of(Stage.BUILDING, Stage.PREPARED);

  private static final String IS_ATTACHED_BY_CLIENT = "xmin <> pg_current_xact_id()::xid";

  private final TableLayout layout;
  private final Checkpoints checkpoints;
  private final Jdbc.TransactionBody<List<String>> omittedNames;

  public ShadowHierarchy(TableLayout layout, Checkpoints checkpoints) {
    this(layout, checkpoints, _ -> List.of());
  }

  /** {@code omittedNames} reads the live partitions that have no shadow. */
  public ShadowHierarchy(
      TableLayout layout,
      Checkpoints checkpoints,
      Jdbc.TransactionBody<List<String>> omittedNames) {
    this.omittedNames = omittedNames;
    this.layout = layout;
    this.checkpoints = checkpoints;
  }

  /** Creates the empty shadow with the DDL of {@code plan} applied, and the first checkpoints. */
  public void createShadow(Connection connection, ChangePlan plan, ShardEnvironment environment)
      throws SQLException {
    SwapPreconditions.checkRunningCopy(connection, layout);
    HierarchyDefinition live =
        HierarchyDefinition.readHierarchy(connection, layout)
            .withoutPartitions(omittedNames.call(connection));
    Map<String, String> fingerprints = Fingerprints.readFingerprints(connection, live);
    checkpoints.createTables(
        connection, buildEmptyShadow(connection, live, fingerprints, plan, environment));
    checkpoints.addPartitions(
        connection, live.getPartitions(), fingerprints, PartitionPhase.PENDING);
    new CaptureLifecycle(layout, checkpoints).createSharedObjects(connection);
    new ShadowIntegrity(layout).recordFunctionIndexes(connection);
  }

  /** Clones {@code live} into the shadow namespace and applies the DDL of {@code plan}. */
  public ChangeDefinition buildEmptyShadow(
      Connection connection,
      HierarchyDefinition live,
      Map<String, String> fingerprints,
      ChangePlan plan,
      ShardEnvironment environment)
      throws SQLException {
    live.createShadow(connection);
    CloneCheck.checkClone(connection, live);
    SequenceTransfer sequences =
        SequenceTransfer.matchSequences(connection, layout, live.sequences());
    ShadowDdl.Result result =
        ShadowDdl.applyStatements(
            connection,
            layout,
            plan.statements().isEmpty()
                ? List.of()
                : DdlStatement.parseStatements(plan.statements(), layout),
            PlanConstants.readFromPlan(plan),
            ReservedNames.readFrom(plan.constants()));

    SwapPreconditions.checkNames(connection, layout);
    List<String> swapStatements = new ArrayList<>(sequences.planTransfer(connection, environment));
    swapStatements.addAll(result.swapStatements());
    RowTrigger.buildSwapStatement(connection, layout).ifPresent(swapStatements::add);
    // Existing rows may violate a NOT VALID constraint, so the shadow receives it only at the swap.
    for (CheckConstraint constraint :
        CheckConstraint.readConstraints(connection, layout.getShadowTable())) {
      if (!constraint.validated()) {
        Jdbc.execute(connection, constraint.buildDropStatement(layout.shadowNamespace()));
        swapStatements.addAll(constraint.buildAddStatements(layout.shadowNamespace()));
      }
    }
    return new ChangeDefinition(
        new NameBinder(connection, layout).bindMapping(result.mapping()),
        requireNonNull(fingerprints.get(layout.tableName())),
        swapStatements);
  }

  /**
   * Follows a new live partition. It is READY, unless a direct client attached it during the build.
   */
  public void addPartition(Connection connection, String name) throws SQLException {
    CaptureLifecycle capture = new CaptureLifecycle(layout, checkpoints);
    Stage stage = capture.upgradeAndLockStage(connection);
    if (checkpoints.findPartition(connection, name).isPresent()) {
      return;
    }
    RowMapping mapping = checkpoints.readDefinition(connection).mapping();
    RelationDefinition relation =
        RelationDefinition.readRelations(connection, layout, layout.tableName()).stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new SQLException(
                        "table \"%s\" has no partition \"%s\"".formatted(layout.tableName(), name),
                        SqlState.UNDEFINED_TABLE));
    PartitionTables partition = new PartitionTables(layout, relation);
    List<String> statements = new ArrayList<>(List.of(WriterLocks.SET_LONG_LOCK_TIMEOUT));
    statements.addAll(
        relation.buildCreateStatements(layout, layout.getShadowTable() + " INCLUDING CONSTRAINTS"));
    boolean attachedByClient =
        layout.sharesNamespace() && testPartition(connection, IS_ATTACHED_BY_CLIENT, relation);
    if (attachedByClient && stage == Stage.BUILDING) {
      // It can be large and have writers. The partial fingerprint has its local objects reconciled.
      VerbatimSql.executeAll(connection, statements);
      String rowDigest =
          Fingerprints.getRowDigest(readLiveFingerprints(connection).getOrDefault(name, ""));
      checkpoints.addPartitions(
          connection, List.of(relation), Map.of(name, rowDigest), PartitionPhase.PENDING);
      return;
    }
    for (CheckConstraint constraint :
        CheckConstraint.readConstraints(connection, partition.getLiveTable())) {
      if (constraint.name().equals(BoundCodec.LEAF_CONSTRAINT)) {
        statements.addAll(constraint.buildAddStatements(layout.shadowNamespace()));
      }
    }
    ShadowIndexes.buildLocatorIndex(partition, mapping).ifPresent(statements::add);
    statements.add("LOCK TABLE " + partition.getLiveTable() + " IN SHARE ROW EXCLUSIVE MODE");
    statements.add(
        mapping.buildInsert(
            partition.getShadowTable(), "SELECT * FROM " + partition.getLiveTable()));
    VerbatimSql.executeAll(connection, statements);
    String fingerprint = requireNonNull(readLiveFingerprints(connection).get(name));
    if (attachedByClient) {
      // The partition then counts as modified, so that its local objects are reconciled.
      fingerprint = Fingerprints.getRowDigest(fingerprint);
      if (testPartition(connection, "pg_relation_size(inhrelid) > 0", relation)) {
        StaleSnapshots.invalidateDrain(connection, layout);
      }
    }
    checkpoints.addPartitions(
        connection, List.of(relation), Map.of(name, fingerprint), PartitionPhase.READY);
    capture.captureNewPartition(connection, partition);
  }

  private static boolean testPartition(
      Connection connection, String condition, RelationDefinition partition) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT " + condition + " FROM pg_inherits WHERE inhrelid = ?::oid",
        row -> row.getBoolean(1),
        partition.oid());
  }

  /**
   * Follows the partitions that direct clients have created or dropped since the vote, which can no
   * longer abort the change. Returns whether it added a partition.
   */
  public boolean followLivePartitions(Connection connection) throws SQLException {
    WriterLocks.lockDefinition(connection, layout.getLiveTable());
    checkpoints.lockStage(connection, Set.of(Stage.PREPARED));
    Map<Long, String> newPartitions = new HashMap<>();
    RelationDefinition.readRelations(connection, layout, layout.tableName()).stream()
        .skip(1)
        .forEach(partition -> newPartitions.put(partition.oid(), partition.name()));
    for (PartitionCheckpoint checkpoint : checkpoints.readPartitions(connection)) {
      if (newPartitions.remove(checkpoint.tables().oid()) == null) {
        dropPartition(connection, checkpoint.tables().name());
      }
    }
    for (String name : newPartitions.values()) {
      addPartition(connection, name);
    }
    return !newPartitions.isEmpty();
  }

  /** Drops the shadows of partitions that another shard builds. Their capture continues for it. */
  public void releasePartitions(Connection connection, List<String> names) throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    checkpoints.lockStage(connection, Set.of(Stage.BUILDING));
    for (String name : names) {
      Optional<PartitionCheckpoint> checkpoint = checkpoints.findPartition(connection, name);
      if (checkpoint.isPresent()) {
        checkpoints.removePartition(connection, checkpoint.get().tables());
        Jdbc.execute(
            connection, "DROP TABLE IF EXISTS " + checkpoint.get().tables().getShadowTable());
      }
    }
  }

  /** Drops the objects of a partition that the same transaction dropped or detached. */
  public void dropPartition(Connection connection, String name) throws SQLException {
    checkpoints.lockStage(connection, OPEN_STAGES);
    Optional<PartitionCheckpoint> checkpoint = checkpoints.findPartition(connection, name);
    if (checkpoint.isPresent()) {
      PartitionTables partition = checkpoint.get().tables();
      VerbatimSql.executeAll(
          connection,
          List.of(
              "DROP TABLE " + partition.getShadowTable(),
              // A detached partition still has its capture triggers.
              "DROP FUNCTION IF EXISTS "
                  + partition.getTriggerFunction()
                  + ", "
                  + partition.getStatementFunction()
                  + " CASCADE",
              "DROP TABLE IF EXISTS "
                  + partition.getAlternateLogTable()
                  + ", "
                  + partition.getLogTable()));
      checkpoints.removePartition(connection, partition);
    }
  }

  /**
   * Throws 0A000 if DDL or a GRANT outside the change has modified the live hierarchy: a swap would
   * undo it.
   */
  public void checkLiveDefinition(Connection connection) throws SQLException {
    List<String> modified = findModifiedTables(connection);
    if (!modified.isEmpty()) {
      PartitionDifference.checkFollowed(connection, layout);
      throw SqlFailures.createRefusal(
          "a session outside Lockstep modified these tables during the change: "
              + String.join(", ", modified));
    }
  }

  /**
   * Throws 40001 if the live hierarchy was modified since the shadow last followed it, and returns
   * a cheap check that does the same after later DDL.
   */
  public TransactionHook watchLiveDefinition(Connection connection) throws SQLException {
    String versions = Fingerprints.readCatalogVersions(connection, layout);
    checkUnmodified(findModifiedTables(connection).isEmpty());
    return transaction ->
        checkUnmodified(versions.equals(Fingerprints.readCatalogVersions(transaction, layout)));
  }

  private void checkUnmodified(boolean unmodified) throws SQLException {
    if (!unmodified) {
      throw new SQLException(
          "table \"%s\" was modified during the swap".formatted(layout.tableName()),
          SqlState.SERIALIZATION_FAILURE);
    }
  }

  /**
   * Returns up to ten tables modified since Begin. If there is none, checks the swap's
   * preconditions.
   */
  public List<String> findModifiedTables(Connection connection) throws SQLException {
    try {
      SwapPreconditions.checkNames(connection, layout);
    } catch (SQLException failure) {
      if (SqlState.DUPLICATE_TABLE.equals(failure.getSQLState())) {
        // A detached partition has the name of its shadow until that is dropped.
        PartitionDifference.checkFollowed(connection, layout);
      }
      throw failure;
    }
    Map<String, String> expected = readStoredFingerprints(connection);
    // A partition whose capture was interrupted matches no stored fingerprint.
    CaptureTriggers.findModifiedCaptures(connection, layout).forEach(expected::remove);
    Map<String, String> actual = readLiveFingerprints(connection);
    omittedNames.call(connection).forEach(actual::remove);
    List<String> modified =
        Stream.concat(expected.keySet().stream(), actual.keySet().stream())
            .distinct()
            .filter(name -> !Objects.equals(expected.get(name), actual.get(name)))
            .sorted()
            .limit(10)
            .toList();
    // Only a current shadow shows what the change does to the columns of a dependent object.
    if (modified.isEmpty()) {
      SwapPreconditions.checkRunningCopy(connection, layout);
    }
    return modified;
  }

  /** Returns the fingerprint of each live table from which the shadow was derived, by name. */
  public Map<String, String> readStoredFingerprints(Connection connection) throws SQLException {
    Map<String, String> fingerprints = new HashMap<>();
    fingerprints.put(layout.tableName(), checkpoints.readDefinition(connection).fingerprint());
    checkpoints
        .readPartitions(connection)
        .forEach(partition -> fingerprints.put(partition.tables().name(), partition.fingerprint()));
    return fingerprints;
  }

  private Map<String, String> readLiveFingerprints(Connection connection) throws SQLException {
    return Fingerprints.readComparable(
        connection, layout, checkpoints.readDefinition(connection).fingerprint());
  }
}
