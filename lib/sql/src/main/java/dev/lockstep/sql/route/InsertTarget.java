package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyTypes;
import dev.lockstep.sql.key.RowKey;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An INSERT into a managed table, with the table's column order and defaults. */
public record InsertTarget(InsertStatement insert, ManagedRelation relation) {
  private static final Pattern SEQUENCE_DEFAULT =
      Pattern.compile("nextval\\('([^']*)'::regclass\\)");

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
      return renderOwnedValue(columnName);
    }
    return expression == null ? "NULL" : expression;
  }

  static boolean isSequenceDefault(String expression) {
    return SEQUENCE_DEFAULT.matcher(expression).matches();
  }

  /** Stands for {@link #renderNextValue} in a statement, which must not read the catalog. */
  String renderOwnedValue(String columnName) {
    return "pg_catalog.nextval(" + renderOwnedSequence(columnName) + ")";
  }

  private String renderOwnedSequence(String columnName) {
    return "pg_catalog.pg_get_serial_sequence(%s, %s)"
        .formatted(Sql.quoteLiteral(relation.getParentName()), Sql.quoteLiteral(columnName));
  }

  /**
   * Returns the next value of a column that has a sequence default or none. The default can use
   * another column's sequence, and a column can own a sequence after its default was dropped.
   */
  String renderNextValue(String columnName) {
    Matcher call = SEQUENCE_DEFAULT.matcher(Objects.toString(relation.findDefault(columnName), ""));
    String ownedSequence = renderOwnedSequence(columnName) + "::pg_catalog.regclass";
    if (!call.matches()) {
      return """
      pg_catalog.nextval((SELECT %s FROM pg_catalog.pg_attribute
        WHERE attrelid = %s::pg_catalog.regclass AND attname = %s AND attidentity <> ''))
      """
          .formatted(
              ownedSequence,
              Sql.quoteLiteral(relation.getParentName()),
              Sql.quoteLiteral(columnName));
    }
    String name = call.group(1);
    String qualifiedName =
        TokenRange.tokenize(name).size() > 1
            ? name
            : Sql.quoteIdentifier(getTable().getNamespace()) + "." + name;
    // A direct client can rename the sequence of an adopted table.
    return "pg_catalog.nextval(COALESCE(pg_catalog.to_regclass(%s), %s, pg_catalog.to_regclass(%s)))"
        .formatted(Sql.quoteLiteral(qualifiedName), ownedSequence, Sql.quoteLiteral(name));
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
