package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.KeyTypes;
import dev.lockstep.sql.key.RowKey;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An INSERT into a managed table, with the table's column order and defaults. */
public record InsertTarget(InsertStatement insert, ManagedRelation relation) {
  /** Throws 0A000 if PostgreSQL may ignore the key by which a row would be routed. */
  void checkOverridingClause() {
    Node clause = insert.node().findChild(NodeKind.OVERRIDING);
    if (clause != null
        && clause.getName().equals("user")
        && getTable().listKeyColumns().stream().anyMatch(this::mayBeIdentityKey)) {
      throw SqlException.createUnsupported(
          "OVERRIDING USER VALUE is not supported if the partition key can be an identity column",
          "Omit the clause and the values of the identity columns.");
    }
  }

  public Table getTable() {
    return relation.table();
  }

  /** Returns an empty string if the table has no such column. */
  public String getColumnType(String columnName) {
    TableSchema.Column column = relation.findColumn(columnName);
    return column == null ? "" : column.type();
  }

  public boolean isStringColumn(String columnName) {
    return getColumnType(columnName).matches("text|character[^\\[]*");
  }

  /** Returns the columns that a source row with {@code valueCount} values is assigned to. */
  public List<String> getColumnNames(int valueCount) {
    return insert.getColumnNames(getTable(), valueCount);
  }

  /**
   * Returns the shard that stores {@code key}.
   *
   * @throws SqlException 23514, as PostgreSQL does, if no partition contains it
   */
  public Partition findPartition(RowKey key, RoutingContext context) {
    Optional<Partition> partition = key.findPartition(getTable());
    if (partition.isPresent()) {
      if (!getTable().rejectedPartitions().isEmpty()
          && insert.getSuffix().matchesWords(0, "on", "conflict")) {
        SourceFilters.checkNoOverlap(getTable(), partition.get(), context);
      }
      return partition.get();
    }
    if (key.rangeKey().isPresent() && !context.confirmPartitions(getTable())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the partitions of \""
              + getTable().name()
              + "\" cannot be read "
              + (getTable().isAdopted() ? "from every server" : "without a metadata quorum"),
          getTable().isAdopted()
              ? "A server or the metadata is unavailable, or an agent has logged a partition that"
                  + " it cannot follow."
              : null);
    }
    throw new SqlException(
        SqlState.CHECK_VIOLATION,
        "no partition of relation \"" + getTable().name() + "\" found for row",
        "No partition contains " + key.describeValues(getTable()) + ".");
  }

  private boolean isIntegerKey(String columnName) {
    return getTable().listKeys().stream()
        .anyMatch(key -> key.column().equals(columnName) && KeyTypes.isInteger(key.type()));
  }

  /** The catalog does not distinguish an identity column from one without a default. */
  boolean mayBeIdentityKey(String columnName) {
    return isIntegerKey(columnName) && relation.findDefault(columnName) == null;
  }

  /** Returns the expression that DEFAULT stands for in the key column {@code columnName}. */
  String getKeyDefault(String columnName) {
    String expression = relation.findDefault(columnName);
    boolean mayOwnSequence =
        isIntegerKey(columnName) && (expression == null || isSequenceDefault(expression));
    if (mayOwnSequence) {
      return renderNextValue(columnName);
    }
    return expression == null ? "NULL" : expression;
  }

  static boolean isSequenceDefault(String expression) {
    return expression.matches("nextval\\('[^']*'::regclass\\)");
  }

  /** Returns an expression that is NULL if the column owns no sequence. */
  String renderNextValue(String columnName) {
    return "pg_catalog.nextval(pg_catalog.pg_get_serial_sequence(%s, %s))"
        .formatted(Sql.quoteLiteral(relation.getParentName()), Sql.quoteLiteral(columnName));
  }

  /**
   * Returns the statement text before VALUES.
   *
   * @param valueCount the number of values in a source row
   * @param addedColumns omitted columns whose defaults are appended to each row
   */
  public String renderHeader(int valueCount, List<String> addedColumns) {
    String columns =
        insert.getColumnList().isEmpty()
            ? Sql.joinIdentifiers(getColumnNames(valueCount))
            : insert.getColumnList().getText();
    String separator = columns.isEmpty() || addedColumns.isEmpty() ? "" : ", ";
    boolean addsIdentityKey = addedColumns.stream().anyMatch(this::mayBeIdentityKey);
    return "INSERT INTO %s (%s) %s"
        .formatted(
            insert.getTarget().getText(),
            columns + separator + Sql.joinIdentifiers(addedColumns),
            addsIdentityKey ? "OVERRIDING SYSTEM VALUE" : insert.getOverridingClause().getText());
  }

  /** Returns the statement with rows of consecutive placeholders as its source. */
  String renderBatch(int rowCount, List<String> castSuffixes, int firstNumber) {
    int columnCount = castSuffixes.size();
    StringJoiner text =
        new StringJoiner(
            ",", renderHeader(columnCount, List.of()) + " VALUES ", " " + insert.getSuffix());
    for (int row = 0; row < rowCount; row++) {
      int start = firstNumber + row * columnCount;
      text.add(
          IntStream.range(start, start + columnCount)
              .mapToObj(number -> "$" + number + castSuffixes.get(number - start))
              .collect(Collectors.joining(",", "(", ")")));
    }
    return text.toString();
  }
}
