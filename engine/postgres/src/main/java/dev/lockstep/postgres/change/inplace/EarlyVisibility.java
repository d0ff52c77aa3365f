package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewColumn;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.mask.TableMask;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Refuses a plan whose early objects the {@link TableMask} could not hide. */
public final class EarlyVisibility {
  private static final String DIRECT_CLIENT_HINT =
      "; if there are none, use --gateway-clients-only";

  /**
   * Finds an object that can see whole rows of the table, or a partition outside the mask's
   * namespace. A view has expanded its wildcards when it was created.
   */
  private static final String QUERY_OBSERVER =
      """
      WITH member AS MATERIALIZED (
        SELECT oid, reltype, relname, relnamespace FROM pg_class
        WHERE oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass))))
      SELECT pg_describe_object(classid, objid, 0) FROM pg_depend
      WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (ARRAY(SELECT oid FROM member)) AND CASE classid
        WHEN 'pg_trigger'::regclass THEN (SELECT NOT tgisinternal AND tgname !~ ? FROM pg_trigger WHERE oid = objid)
        WHEN 'pg_rewrite'::regclass THEN (SELECT concat(ev_qual, ev_action) ~ ':varattno 0 ' FROM pg_rewrite WHERE oid = objid)
        WHEN 'pg_policy'::regclass THEN (SELECT concat(polqual, polwithcheck) ~ ':varattno 0 ' FROM pg_policy WHERE oid = objid)
        ELSE classid = 'pg_proc'::regclass END
      UNION ALL SELECT pg_describe_object(classid, objid, objsubid) FROM pg_depend
      WHERE refclassid = 'pg_type'::regclass AND deptype = 'n' AND refobjid = ANY (ARRAY(
        SELECT unnest(ARRAY[reltype, typarray]) FROM member JOIN pg_type t ON t.oid = reltype))
      UNION ALL SELECT format('publication %I', pubname) FROM pg_publication_tables
      WHERE schemaname = ? AND tablename IN (SELECT relname FROM member)
      UNION ALL SELECT format('partition %I in another schema', relname) FROM member
      WHERE relnamespace <> quote_ident(?)::regnamespace
      LIMIT 1
      """;

  private EarlyVisibility() {}

  /** Refuses to hide a column from objects that bypass the mask. */
  static void checkObservers(Connection connection, TableLayout layout, InPlacePlan plan)
      throws SQLException {
    if (!plan.earlyColumns().isEmpty() || plan.hasUniqueIndex()) {
      Optional<String> observer = findObserver(connection, layout);
      if (observer.isPresent()) {
        throw new CopyRequiredException(
            "%s prevents hiding a new column or unique index until the change commits"
                .formatted(observer.get()));
      }
    }
  }

  /** Describes an object that would see a hidden column of the live table. */
  public static Optional<String> findObserver(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryOptional(
        connection,
        QUERY_OBSERVER,
        row -> row.getString(1),
        layout.getLiveTable(),
        TableLayout.TEMPORARY_NAME_PATTERN,
        layout.liveNamespace(),
        layout.liveNamespace());
  }

  static void checkPlan(
      HierarchyDefinition live,
      InPlacePlan plan,
      List<NewColumn> earlyColumns,
      boolean hasDirectClients)
      throws CopyRequiredException {
    if (hasDirectClients && !plan.enforcedRules().isEmpty()) {
      throw new CopyRequiredException(
          plan.enforcedRules().getFirst()
              + " could reject the writes of direct clients before the change commits"
              + DIRECT_CLIENT_HINT);
    }
    if (hasDirectClients && plan.hasNewDependencies()) {
      throw new CopyRequiredException(
          "direct clients could drop or rename a user-defined object that the swap needs"
              + DIRECT_CLIENT_HINT);
    }
    for (NewColumn column : earlyColumns) {
      String name = column.definition().name();
      if (hasDirectClients) {
        throw new CopyRequiredException(
            "direct clients would see column \"%s\" before the change commits".formatted(name)
                + DIRECT_CLIENT_HINT);
      } else if (Stream.concat(
              live.constraints().stream().map(CheckConstraint::definition),
              live.indexes().stream().map(IndexDefinition::method))
          .anyMatch(EarlyVisibility::usesWholeRow)) {
        throw new CopyRequiredException(
            "a constraint or index on the whole row would see column \"%s\" before the change commits"
                .formatted(name));
      }
    }
    if (plan.hasUniqueIndex()
        && live.indexes().stream()
                .filter(
                    index ->
                        index.parentName() == null
                            && (index.unique() || !index.constraintType().isEmpty()))
                .count()
            > 1) {
      throw new CopyRequiredException(
          "the table has several unique indexes, so ON CONFLICT could not be kept from using a new"
              + " one before the change commits");
    }
  }

  /** PostgreSQL deparses a whole-row reference as {@code name.*}. */
  public static boolean usesWholeRow(String definition) {
    TokenRange tokens = TokenRange.tokenize(definition);
    return tokens.containsIndex(
        index -> tokens.get(index).isSymbol(".") && tokens.get(index + 1).isSymbol("*"));
  }
}
