package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.backup.TableScript.SerialSequence;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RowTrigger;
import dev.lockstep.postgres.change.plan.TableProperty;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives a {@link TableScript} from the parent table on shard 0. Used once. */
final class TableScriptReader {
  /** These depend on the cluster's roles, its shard count or its major version. */
  private static final Set<String> CLUSTER_PROPERTIES =
      Set.of("relowner", "relacl", "attacl", "seqstart", "seqincrement", "not_null_constraint");

  /** Shard 0 has the original start value, and every increment is multiplied by the stride. */
  private static final String QUERY_COLUMN =
      """
      WITH owned AS NOT MATERIALIZED (
        SELECT * FROM pg_depend JOIN pg_sequence ON seqrelid = objid JOIN pg_class c ON c.oid = objid
        WHERE classid = 'pg_class'::regclass AND refclassid = classid)
      SELECT (SELECT format(' CONSTRAINT %I', conname) FROM pg_constraint
              WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum) AS constraint_name,
        attnotnull AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid
          AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated) AS not_null,
        serial.relname, serial.seqtypid::regtype::text, (SELECT format(
          ' GENERATED %s AS IDENTITY (SEQUENCE NAME %I INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s)',
          CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, relname, seqincrement / ?,
          seqmin, seqmax, seqstart, seqcache, CASE WHEN seqcycle THEN 'CYCLE' ELSE 'NO CYCLE' END)
          FROM owned WHERE (refobjid, refobjsubid, deptype) = (attrelid, attnum, 'i')) AS identity
      FROM pg_attribute
        LEFT JOIN owned serial ON (refobjid, refobjsubid, deptype) = (attrelid, attnum, 'a')
      WHERE attrelid = ?::regclass AND attnum = ?
      """;

  private record ColumnDetails(
      String notNullClause, String identityClause, @Nullable SerialSequence serial) {}

  private final Connection shard;
  private final Table table;
  private final int sequenceStride;
  private final String qualifiedName;
  private final String alterTable;
  private final List<SerialSequence> serialSequences = new ArrayList<>();
  private final List<String> changeStatements = new ArrayList<>();

  TableScriptReader(Connection shard, Table table, int sequenceStride) {
    this.shard = shard;
    this.table = table;
    this.sequenceStride = sequenceStride;
    this.qualifiedName = Sql.qualifyName(table.getNamespace(), table.name());
    this.alterTable = "ALTER TABLE " + Sql.quoteIdentifier(table.name());
  }

  /** Describes the parent without its namespace, which is left on the session's search path. */
  static RelationDescription readDescription(Connection shard, Table table) throws SQLException {
    Jdbc.execute(
        shard, "SET search_path = pg_catalog, " + Sql.quoteIdentifier(table.getNamespace()));
    return TableInspector.readDescriptions(shard, new TableDdl(table.getNamespace(), table.name()))
        .stream()
        .findFirst()
        .orElseThrow(() -> new SQLException("table \"" + table.name() + "\" does not exist"))
        .withoutProperties(CLUSTER_PROPERTIES);
  }

  TableScript readScript() throws SQLException {
    RelationDescription description = readDescription(shard, table);
    List<String> elements = new ArrayList<>();
    for (ColumnDefinition column : ColumnDefinition.readColumns(shard, qualifiedName)) {
      elements.add(defineColumn(column));
    }
    for (IndexDefinition index : IndexDefinition.readIndexes(shard, qualifiedName)) {
      if (index.tableName().equals(table.name())) {
        String constraint =
            "CONSTRAINT "
                + Sql.quoteIdentifier(index.name())
                + " "
                + index.constraint()
                + index.deferral();
        switch (index.constraintType()) {
          case "p" -> elements.add(constraint);
          case "" -> changeStatements.add(index.buildCreateStatement("public").orElseThrow());
          default -> changeStatements.add(alterTable + " ADD " + constraint);
        }
      }
    }
    List<String> finalStatements = new ArrayList<>();
    for (CheckConstraint check : CheckConstraint.readConstraints(shard, qualifiedName)) {
      if (check.tableName().equals(table.name())) {
        (check.validated() ? changeStatements : finalStatements)
            .add(check.buildAddStatements("public").getFirst());
      }
    }
    addProperties(finalStatements);
    TableLayout layout =
        TableLayout.ofManagedTable(table.tableId(), table.name(), table.schemaVersion());
    for (RowTrigger trigger : RowTrigger.readLiveTriggers(shard, layout)) {
      finalStatements.add(trigger.createStatement().redirectTo("public"));
    }
    return new TableScript(
        "CREATE TABLE %s (%s) PARTITION BY %s"
            .formatted(
                Sql.quoteIdentifier(table.name()),
                String.join(", ", elements),
                Jdbc.queryOne(
                    shard,
                    "SELECT pg_get_partkeydef(?::regclass)",
                    row -> row.getString(1),
                    qualifiedName)),
        serialSequences,
        changeStatements,
        finalStatements,
        description);
  }

  /** Returns the column's element of CREATE TABLE, and records what must follow that statement. */
  private String defineColumn(ColumnDefinition column) throws SQLException {
    String name = Sql.quoteIdentifier(column.name());
    String type =
        column.type() + (column.collation() == null ? "" : " COLLATE " + column.collation());
    ColumnDetails details = readDetails(column);
    if (column.isGenerated()) {
      return "%s %s%s GENERATED ALWAYS AS (%s) %s"
          .formatted(
              name,
              type,
              details.notNullClause(),
              column.expression(),
              column.isVirtual() ? "VIRTUAL" : "STORED");
    }
    String initialType = type;
    if (details.serial() != null) {
      serialSequences.add(details.serial());
      changeStatements.add(alterTable + " ALTER " + name + " DROP DEFAULT");
      if (details.notNullClause().isEmpty()) {
        changeStatements.add(alterTable + " ALTER " + name + " DROP NOT NULL");
      }
      if (!Set.of("smallint", "integer", "bigint").contains(type)) {
        changeStatements.add(
            "%1$s ALTER %2$s TYPE %3$s USING %2$s::text::%4$s"
                .formatted(alterTable, name, type, column.type()));
      }
      initialType =
          switch (type) {
            case "smallint" -> "smallserial";
            case "integer" -> "serial";
            default -> "bigserial";
          };
    }
    String definition = name + " " + initialType + details.notNullClause();
    // A serial column that became an identity column still owns its first sequence.
    if (details.serial() != null && column.identity()) {
      changeStatements.add(alterTable + " ALTER " + name + " ADD" + details.identityClause());
      return definition;
    }
    return definition + details.identityClause();
  }

  private ColumnDetails readDetails(ColumnDefinition column) throws SQLException {
    return Jdbc.queryOne(
        shard,
        QUERY_COLUMN,
        row ->
            new ColumnDetails(
                row.getBoolean("not_null")
                    ? Objects.toString(row.getString("constraint_name"), "") + " NOT NULL"
                    : "",
                column.identity() ? row.getString("identity") : "",
                row.getString("relname") == null
                    ? null
                    : new SerialSequence(
                        column.name(), row.getString("relname"), row.getString("seqtypid"))),
        sequenceStride,
        qualifiedName,
        column.number());
  }

  /**
   * Adds the defaults, storage settings, statistics targets and replica identity. Comments go to
   * {@code finalStatements}, after the NOT VALID constraints.
   */
  private void addProperties(List<String> finalStatements) throws SQLException {
    String prefix = "ALTER TABLE ONLY ";
    for (TableProperty property : TableProperty.readProperties(shard, qualifiedName)) {
      if (!property.tableName().equals(table.name())) {
        continue;
      }
      // The owner and privileges have neither kind of reset statement.
      if (property.resetStatement().startsWith("COMMENT ON ")) {
        finalStatements.add(property.setStatement());
      } else if (property.resetStatement().startsWith(prefix)
          && !property.resetStatement().endsWith(" DROP NOT NULL")) {
        changeStatements.add("ALTER TABLE " + property.setStatement().substring(prefix.length()));
      }
    }
  }
}
