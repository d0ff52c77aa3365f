package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Everything that a shadow copies from a live table and its partitions.
 *
 * @param relations the parent, then its partitions
 */
public record HierarchyDefinition(
    TableLayout layout,
    List<RelationDefinition> relations,
    List<IndexDefinition> indexes,
    List<CheckConstraint> constraints,
    List<OwnedSequence> sequences) {

  /** Recent minor releases give every column this internal option, and ignore its assignment. */
  private static final Pattern SET_ATTRIBUTE_VERSION =
      Pattern.compile("ALTER TABLE ONLY .* SET \\(pg_attver=\\d+\\)");

  private static final String QUERY_NAMESPACE_GRANTS =
      "SELECT "
          + Privileges.buildGrantArray("nspacl", "nspowner", "format('ON SCHEMA %I', ?::text)")
          + " AS grants FROM pg_namespace WHERE nspname = ?";

  private static final String QUERY_INHERITED_COMMENTS =
      """
      SELECT format('COMMENT ON CONSTRAINT %I ON %I.%I IS %L', conname, ?::text,
        (SELECT relname FROM pg_class WHERE oid = conrelid), description)
      FROM pg_constraint k JOIN pg_description ON objoid = k.oid AND classoid = k.tableoid
      WHERE conrelid = ANY (?::oid[]) AND contype = 'c' AND coninhcount > 0
      """;

  private static final String QUERY_EARLY_COLUMNS =
      "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attname ~ ?";
  private static final String QUERY_EARLY_CONSTRAINTS =
      "SELECT conname FROM pg_constraint WHERE conrelid = ?::regclass AND conname ~ ?";

  /** Reads the live hierarchy of {@code layout}. */
  public static HierarchyDefinition readHierarchy(Connection connection, TableLayout layout)
      throws SQLException {
    return readLevels(connection, layout, Integer.MAX_VALUE);
  }

  /** Reads the live hierarchy without the partitions and their indexes. */
  public static HierarchyDefinition readParent(Connection connection, TableLayout layout)
      throws SQLException {
    return readLevels(connection, layout, 0);
  }

  private static HierarchyDefinition readLevels(
      Connection connection, TableLayout layout, int maxLevel) throws SQLException {
    String table = layout.getLiveTable();
    List<RelationDefinition> relations =
        RelationDefinition.readRelations(connection, layout, layout.tableName(), maxLevel);
    if (relations.isEmpty() || relations.getFirst().bound() != null) {
      throw SqlFailures.createRefusal(
          "\"%s\" is not the parent of a partitioned table".formatted(layout.tableName()));
    }
    return new HierarchyDefinition(
        layout,
        relations,
        IndexDefinition.readIndexes(connection, table, maxLevel),
        CheckConstraint.readConstraints(connection, table),
        OwnedSequence.readSequences(connection, layout, table));
  }

  public List<RelationDefinition> getPartitions() {
    return relations.subList(1, relations.size());
  }

  /** Returns this definition restricted to the parent. */
  public HierarchyDefinition withoutPartitions() {
    return new HierarchyDefinition(
        layout, relations.subList(0, 1), indexes, constraints, sequences);
  }

  public HierarchyDefinition withoutPartitions(List<String> names) {
    Set<String> omittedNames = Set.copyOf(names);
    return new HierarchyDefinition(
        layout,
        relations.stream().filter(relation -> !omittedNames.contains(relation.name())).toList(),
        indexes,
        constraints,
        sequences);
  }

  /** Returns a digest of each relation's definition, by name. */
  public Map<String, String> computeFingerprints() {
    Map<String, String> fingerprints = new HashMap<>();
    Map<String, List<IndexDefinition>> indexesByTable =
        indexes.stream().collect(Collectors.groupingBy(IndexDefinition::tableName));
    for (RelationDefinition relation : relations) {
      String definition =
          String.join(
              "\n",
              relation.oid()
                  + " "
                  + relation.bound()
                  + (relation.namespace().equals(layout.liveNamespace())
                      ? ""
                      : " " + relation.namespace()),
              relation.storageClauses(),
              relation.columnSignature(),
              String.join(";", relation.tableStatements()),
              String.join(
                  ";",
                  buildDependentStatements(
                      relation, indexesByTable.getOrDefault(relation.name(), List.of()))));
      fingerprints.put(relation.name(), computeDigest(definition));
    }
    return fingerprints;
  }

  public static String computeDigest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /** Creates the shadow namespace and in it an empty hierarchy with the same names. */
  public void createShadow(Connection connection) throws SQLException {
    checkPreviousCleanup(connection);
    List<String> statements = new ArrayList<>();
    statements.add(IndexDefinition.CLEAR_DEFAULT_TABLESPACE);
    statements.add("CREATE SCHEMA " + quoteIdentifier(layout.shadowNamespace()));
    if (layout.sharesNamespace()) {
      // No client gets USAGE: the shadow has the table's grants, but not its row security.
      // A relation can pass only to an owner who may create it in its namespace.
      statements.addAll(
          Jdbc.queryList(
              connection,
              "SELECT DISTINCT format('GRANT CREATE ON SCHEMA %I TO %s', ?::text,"
                  + " relowner::regrole) FROM pg_partition_tree(?::regclass) JOIN pg_class ON oid ="
                  + " relid",
              row -> row.getString(1),
              layout.shadowNamespace(),
              layout.getLiveTable()));
    } else {
      statements.addAll(
          Jdbc.queryOne(
              connection,
              QUERY_NAMESPACE_GRANTS,
              row -> VerbatimSql.getStrings(row, "grants"),
              layout.shadowNamespace(),
              layout.liveNamespace()));
    }
    GrantBatch grants = new GrantBatch();
    for (RelationDefinition relation : relations) {
      String likeClause =
          qualifyName(relation.namespace(), relation.name()) + " INCLUDING COMMENTS";
      statements.addAll(grants.deferGrants(relation.buildCreateStatements(layout, likeClause)));
    }
    statements.addAll(grants.buildStatements());
    List<IndexDefinition> ordered =
        indexes.stream().sorted(IndexDefinition.CREATION_ORDER).toList();
    // The parent is last, so that its indexes adopt those of the partitions under their own names.
    getPartitions()
        .forEach(partition -> statements.addAll(buildDependentStatements(partition, ordered)));
    statements.addAll(buildDependentStatements(relations.getFirst(), ordered));
    sequences.forEach(sequence -> statements.addAll(sequence.buildCreateStatements(layout)));
    statements.addAll(
        Jdbc.queryList(
            connection,
            QUERY_INHERITED_COMMENTS,
            row -> row.getString(1),
            layout.shadowNamespace(),
            getPartitions().stream().mapToLong(RelationDefinition::oid).toArray()));
    for (RowTrigger trigger : RowTrigger.readLiveTriggers(connection, layout)) {
      statements.add(trigger.createStatement().redirectTo(layout.shadowNamespace()));
    }
    statements.add("SET LOCAL default_tablespace TO DEFAULT");
    statements.removeIf(SET_ATTRIBUTE_VERSION.asMatchPredicate());
    VerbatimSql.executeAll(connection, Privileges.allowGrantors(layout, statements));
    // LIKE also copies the columns that an in-place change hides.
    for (String column : readEarlyNames(connection, QUERY_EARLY_COLUMNS, layout.getShadowTable())) {
      Jdbc.execute(
          connection,
          "ALTER TABLE " + layout.getShadowTable() + " DROP " + quoteIdentifier(column));
    }
  }

  /** Throws 55P03 if a change would build on a table that has early objects of an aborted one. */
  private void checkPreviousCleanup(Connection connection) throws SQLException {
    boolean isScratch = layout.shadowNamespace().equals(layout.workNamespace());
    for (String query :
        isScratch ? List.<String>of() : List.of(QUERY_EARLY_COLUMNS, QUERY_EARLY_CONSTRAINTS)) {
      if (readEarlyNames(connection, query, layout.getLiveTable()).stream()
          .anyMatch(name -> !name.startsWith(layout.getEarlyName("")))) {
        throw new SQLException(
            "the cleanup of an aborted change of table \"%s\" has not finished"
                .formatted(layout.tableName()),
            SqlState.LOCK_NOT_AVAILABLE);
      }
    }
  }

  private static List<String> readEarlyNames(Connection connection, String query, String table)
      throws SQLException {
    return Jdbc.queryList(
        connection, query, row -> row.getString(1), table, TableLayout.EARLY_NAME_PATTERN);
  }

  private List<String> buildDependentStatements(
      RelationDefinition relation, List<IndexDefinition> orderedIndexes) {
    String namespace = layout.shadowNamespace();
    List<String> statements = new ArrayList<>(relation.columnStatements());
    for (CheckConstraint constraint : constraints) {
      if (constraint.tableName().equals(relation.name())) {
        if (!constraint.validated()) {
          // LIKE has already copied it if it is a NOT NULL constraint.
          statements.add(constraint.buildDropStatement(namespace));
        }
        statements.addAll(constraint.buildAddStatements(namespace));
      }
    }
    for (IndexDefinition index : orderedIndexes) {
      if (index.tableName().equals(relation.name())) {
        index.buildCreateStatement(namespace).ifPresent(statements::add);
        statements.addAll(index.buildFinishStatements(namespace));
      }
    }
    return statements;
  }
}
