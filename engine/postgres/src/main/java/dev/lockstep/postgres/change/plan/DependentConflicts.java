package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the dependent objects that a change's statements would invalidate. Statements are validated
 * on a clone that has no such objects, so PostgreSQL would report the conflict only at the swap.
 */
final class DependentConflicts {
  /**
   * PostgreSQL drops a foreign key with its referencing column, and rebuilds statistics in place.
   * It drops a sequence with its column; the defaults of the table and of its copies are handled by
   * the change.
   */
  private static final String QUERY =
      """
      WITH member AS MATERIALIZED (SELECT relid::oid FROM pg_partition_tree(?::regclass)),
      change(converted, dropped, indexes, constraints, copies, modifies_row_type) AS (
        SELECT ?::name[], ?::name[], ?::name[], ?::name[], ?::boolean, ?::boolean),
      dropped_index AS (
        SELECT indexrelid FROM change, pg_index JOIN pg_class root ON root.oid = pg_partition_root(indexrelid)
        WHERE indrelid = ANY (ARRAY(TABLE member)) AND relname = ANY (indexes)),
      conflict(classid, objid, objsubid) AS (
        SELECT classid, objid, 0
        FROM change, pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
        WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (ARRAY(TABLE member))
          AND attname = ANY (converted || dropped) AND CASE classid
            WHEN 'pg_constraint'::regclass THEN (deptype = 'n' OR attname = ANY (converted))
              AND (SELECT contype = 'f' AND conparentid = 0 FROM pg_constraint WHERE oid = objid)
            WHEN 'pg_trigger'::regclass THEN (SELECT tgparentid = 0 AND tgname !~ ? FROM pg_trigger WHERE oid = objid)
            WHEN 'pg_statistic_ext'::regclass THEN copies
            ELSE classid <> ALL ('{pg_class,pg_attrdef}'::regclass[]) END
        UNION SELECT classid, objid, 0 FROM pg_depend
        WHERE refclassid = 'pg_constraint'::regclass AND deptype = 'n' AND refobjid = ANY (ARRAY(
          SELECT oid FROM pg_constraint WHERE contype = 'p' AND conindid IN (TABLE dropped_index)))
        UNION SELECT d.classid, d.objid, 0
        FROM change, pg_depend owned JOIN pg_sequence ON seqrelid = owned.objid
          JOIN pg_attribute ON (attrelid, attnum) = (owned.refobjid, owned.refobjsubid)
          JOIN pg_depend d ON (d.refclassid, d.refobjid, d.deptype) = (owned.classid, seqrelid, 'n')
        WHERE owned.classid = 'pg_class'::regclass AND owned.refclassid = owned.classid
          AND owned.refobjid = ANY (ARRAY(TABLE member)) AND attname = ANY (dropped) AND NOT EXISTS (
            SELECT FROM pg_attrdef a JOIN pg_class c ON c.oid = adrelid WHERE (a.tableoid, a.oid) = (d.classid, d.objid)
              AND (adrelid IN (TABLE member) OR relnamespace::regnamespace::text ~ '^lockstep_(t[0-9]+|plan)_'))
        UNION SELECT k.tableoid, oid, 0 FROM change, pg_constraint k
        WHERE contype IN ('f', 't') AND conparentid = 0
          AND (conindid IN (TABLE dropped_index) OR conrelid IN (TABLE member) AND conname = ANY (constraints))
        UNION SELECT classid, objid, objsubid FROM change, pg_type t JOIN pg_depend
          ON refclassid = t.tableoid AND refobjid IN (t.oid, typarray) AND deptype = 'n'
        WHERE modifies_row_type AND typrelid IN (TABLE member) AND (classid = t.tableoid
          OR classid = 'pg_class'::regclass AND (SELECT relkind <> 'v' FROM pg_class WHERE oid = objid)))
      SELECT pg_describe_object(classid, objid, objsubid) FROM conflict ORDER BY 1
      """;

  private final Set<String> convertedColumns = new HashSet<>();
  private final Set<String> droppedColumns = new HashSet<>();
  private final Set<String> droppedIndexes = new HashSet<>();
  private final Set<String> constraintNames = new HashSet<>();
  private boolean addsColumn;

  private DependentConflicts() {}

  /** Throws 0A000 if {@code statements} drop, convert or name what a dependent object needs. */
  static void checkStatements(
      Connection connection, TableLayout layout, List<DdlStatement> statements, Strategy strategy)
      throws SQLException {
    DependentConflicts names = new DependentConflicts();
    // In reverse order, each RENAME maps the later names to those of the live table.
    statements.reversed().forEach(names::addStatement);
    List<String> conflicts =
        Jdbc.queryList(
            connection,
            QUERY,
            row -> row.getString(1),
            layout.getLiveTable(),
            names.convertedColumns.toArray(String[]::new),
            names.droppedColumns.toArray(String[]::new),
            names.droppedIndexes.toArray(String[]::new),
            names.constraintNames.toArray(String[]::new),
            strategy == Strategy.COPY,
            names.addsColumn || !names.convertedColumns.isEmpty(),
            TableLayout.TEMPORARY_NAME_PATTERN);
    if (!conflicts.isEmpty()) {
      throw SqlFailures.createRefusal(
          "the change conflicts with objects that depend on table \"%s\": %s. Drop them on each server, and create them again after the change"
              .formatted(layout.tableName(), String.join(", ", conflicts)));
    }
  }

  private void addStatement(DdlStatement statement) {
    switch (statement.kind()) {
      case DROP_INDEX -> statement.targets().forEach(index -> droppedIndexes.add(index.name()));
      case ALTER_INDEX -> {
        TokenRange tokens = TokenRange.tokenize(statement.text());
        addConstraintRename(statement.targets().getFirst().name(), getNewName(tokens));
      }
      default -> statement.actions().forEach(this::addAction);
    }
  }

  private void addAction(AlterAction action) {
    switch (action) {
      case AlterAction.ChangeType change -> convertedColumns.add(change.column());
      case AlterAction.ChangeExpression change -> convertedColumns.add(change.column());
      default -> addOtherAction(action.tokens());
    }
  }

  private void addOtherAction(TokenRange tokens) {
    TokenCursor cursor = new TokenCursor(tokens.sliceFrom(1));
    boolean isConstraint = cursor.acceptWords("constraint");
    cursor.acceptWords("column");
    cursor.acceptWords("if", "exists");
    String name = cursor.peekToken().value();
    if (isConstraint) {
      constraintNames.add(name);
    }
    if (tokens.matchesWords(0, "drop")) {
      (isConstraint ? droppedIndexes : droppedColumns).add(name);
    } else if (tokens.matchesWords(0, "rename", "constraint")) {
      addConstraintRename(name, getNewName(tokens));
    } else if (tokens.matchesWords(0, "rename")) {
      addOldName(convertedColumns, name, getNewName(tokens));
      addOldName(droppedColumns, name, getNewName(tokens));
    } else {
      addsColumn |= tokens.matchesWords(0, "add") && !isConstraint;
    }
  }

  /** A constraint and its index have the same name. */
  private void addConstraintRename(String oldName, String newName) {
    constraintNames.add(newName);
    addOldName(droppedIndexes, oldName, newName);
  }

  private static void addOldName(Set<String> names, String oldName, String newName) {
    if (names.contains(newName)) {
      names.add(oldName);
    }
  }

  private static String getNewName(TokenRange rename) {
    return rename.get(rename.findKeywords("to") + 1).value();
  }
}
