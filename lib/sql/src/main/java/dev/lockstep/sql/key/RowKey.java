package dev.lockstep.sql.key;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.KeyValue;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that route a row, as the table stores them.
 *
 * @param rangeKey empty for SQL NULL, and 0 if the table has no range key
 * @param discreteValue null for SQL NULL, and if the table has no discrete key
 */
public record RowKey(OptionalLong rangeKey, @Nullable KeyValue discreteValue) {
  private static final List<List<KeyExpression>> PLACEHOLDERS =
      Stream.of("$1", "$2")
          .map(text -> List.of(new KeyExpression(Parser.parseExpression(text))))
          .toList();

  /** {@code columns} has the expressions of all rows, for each of {@link Table#listKeyColumns}. */
  public static List<RowKey> evaluateRows(
      Table table, List<List<KeyExpression>> columns, KeyEvaluator evaluator) {
    List<PartitionKey> keys = table.listKeys();
    PartitionKey lastKey = keys.getLast();
    List<OptionalLong> rangeKeys =
        keys.getFirst().isDiscrete()
            ? null
            : evaluator.evaluateKeys(columns.getFirst(), table.keyType());
    // A column that is in both keys can be volatile, so it is evaluated once.
    boolean sharesColumn = columns.size() < keys.size();
    List<@Nullable KeyValue> values =
        lastKey.isDiscrete() && !sharesColumn
            ? evaluator.evaluateValues(columns.getLast(), lastKey.type())
            : null;
    List<RowKey> rows = new ArrayList<>(columns.getFirst().size());
    for (int index = 0; index < columns.getFirst().size(); index++) {
      OptionalLong rangeKey = rangeKeys == null ? OptionalLong.of(0) : rangeKeys.get(index);
      KeyValue value =
          values == null ? null : KeyPrecision.truncateValue(table, lastKey, values.get(index));
      if (rangeKey.isPresent()) {
        rangeKey = OptionalLong.of(KeyPrecision.roundKey(table, rangeKey.getAsLong()));
        value = sharesColumn ? PartitionHash.hashInteger(rangeKey.getAsLong()) : value;
      }
      rows.add(new RowKey(rangeKey, value));
    }
    return rows;
  }

  /** {@code fields} has a text or binary value for each of {@link Table#listKeyColumns}. */
  public static RowKey evaluateFields(
      Table table, List<Parameter> fields, EvaluationContext context) {
    return evaluateRows(
            table, PLACEHOLDERS.subList(0, fields.size()), new KeyEvaluator(fields, context))
        .getFirst();
  }

  public Optional<Partition> findPartition(Table table) {
    return rangeKey.isEmpty()
        ? Optional.empty()
        : table.findPartition(rangeKey.getAsLong(), discreteValue);
  }

  /** Returns the value of the key column {@code columnName} as a typed SQL constant. */
  public String formatConstant(Table table, String columnName) {
    PartitionKey key =
        columnName.equals(table.keyColumn())
            ? table.definition().getKey()
            : table.listKeys().getLast();
    if (!key.isDiscrete()) {
      return rangeKey.isEmpty()
          ? "NULL"
          : KeyCodec.formatConstant(key.type(), rangeKey.getAsLong());
    }
    return discreteValue == null
        ? "NULL"
        : Sql.quoteLiteral(discreteValue.text())
            + "::pg_catalog."
            + KeyTypes.getTypeName(key.type());
  }

  /** Returns the key columns with their values, for an error message. */
  public String describeValues(Table table) {
    StringJoiner text = new StringJoiner(", ");
    for (PartitionKey key : table.listKeys()) {
      String value = "NULL";
      if (key.isDiscrete() && discreteValue != null) {
        value = discreteValue.text();
      } else if (!key.isDiscrete() && rangeKey.isPresent()) {
        value = KeyCodec.formatText(key.type(), rangeKey.getAsLong());
      }
      text.add(key.column() + " = " + value);
    }
    return text.toString();
  }
}
