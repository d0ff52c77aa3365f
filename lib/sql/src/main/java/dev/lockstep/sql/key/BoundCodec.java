package dev.lockstep.sql.key;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.KeyValue;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.BoundClause;
import dev.lockstep.sql.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Converts between FOR VALUES clauses and the bounds in the catalog. */
public final class BoundCodec {
  /**
   * The CHECK constraint that restricts a leaf of a {@link PartitionedRange} to its discrete bound.
   */
  public static final String LEAF_CONSTRAINT = "lockstep_leaf_bound";

  private static final String HASH_VALUE_COUNT = "18446744073709551616";

  private final Table table;
  private final EvaluationContext context;

  /** Consecutive range partitions share a bound, which is evaluated once. */
  private final Map<String, Long> rangeKeys = new HashMap<>();

  public BoundCodec(Table table, EvaluationContext context) {
    this.table = table;
    this.context = context;
  }

  /**
   * Evaluates the bound of a partition.
   *
   * @param parent null for a direct partition of the table
   * @param shardId null if the metadata is to select the shard
   */
  public CatalogCommand.NewPartition evaluatePartition(
      String name,
      BoundClause clause,
      @Nullable PartitionedRange parent,
      @Nullable Integer shardId) {
    PartitionKey key = parent == null ? table.definition().getKey() : parent.key();
    return switch (clause) {
      case BoundClause.Range(String lower, String upper)
          when key.method() == PartitionMethod.RANGE ->
          new CatalogCommand.NewPartition(
              name,
              lower == null ? Long.MIN_VALUE : evaluateRangeKey(lower),
              upper == null ? Long.MAX_VALUE : evaluateUpperBound(upper),
              shardId);
      case BoundClause.Hash(DiscreteBound.Hash bound) when key.method() == PartitionMethod.HASH ->
          new CatalogCommand.NewPartition(name, bound, parent, shardId);
      case BoundClause.Values(List<String> expressions) when key.method() == PartitionMethod.LIST ->
          new CatalogCommand.NewPartition(name, evaluateList(expressions, key), parent, shardId);
      default ->
          throw new SqlException(
              SqlState.INVALID_TABLE_DEFINITION,
              "invalid bound specification for a %s partition"
                  .formatted(key.method().name().toLowerCase(Locale.ROOT)),
              null);
    };
  }

  /** The catalog stores MAXVALUE as the largest key, which such a partition includes. */
  private long evaluateUpperBound(String expression) {
    long key = evaluateRangeKey(expression);
    if (key == Long.MAX_VALUE) {
      throw SqlException.createUnsupported(
          "the upper bound %s is the largest value of its type".formatted(expression),
          "Use MAXVALUE, which also admits that value.");
    }
    return key;
  }

  private long evaluateRangeKey(String expression) {
    return rangeKeys.computeIfAbsent(
        expression,
        _ ->
            KeyPrecision.roundKey(
                table, KeyEvaluator.evaluateBound(expression, table.keyType(), context)));
  }

  private DiscreteBound evaluateList(List<String> expressions, PartitionKey key) {
    List<@Nullable String> texts = new ArrayList<>();
    for (KeyValue value : KeyEvaluator.evaluateListBound(expressions, key.type(), context)) {
      KeyValue stored = KeyPrecision.truncateValue(table, key, value);
      texts.add(stored == null ? null : stored.text());
    }
    return new DiscreteBound.Values(texts);
  }

  /**
   * Returns the clause that follows PARTITION OF in a client's statement. {@code type} is that of
   * the table's key.
   */
  public static String formatDeclaredBound(KeyType type, Partition partition) {
    DiscreteBound bound = partition.discreteBound();
    return bound == null
        ? formatRange(type, partition.lowerBound(), partition.upperBound())
        : formatDiscreteBound(
            partition.parent() == null ? type : partition.parent().key().type(), bound);
  }

  /** Returns a FOR VALUES clause that does not depend on session settings. */
  public static String formatRange(KeyType type, long lowerBound, long upperBound) {
    return "FOR VALUES FROM (%s) TO (%s)"
        .formatted(
            lowerBound == Long.MIN_VALUE ? "MINVALUE" : KeyCodec.formatConstant(type, lowerBound),
            upperBound == Long.MAX_VALUE ? "MAXVALUE" : KeyCodec.formatConstant(type, upperBound));
  }

  /** Returns the FOR VALUES clause as pg_get_expr prints it, with standard-conforming strings. */
  private static String formatDiscreteBound(KeyType type, DiscreteBound bound) {
    return switch (bound) {
      case DiscreteBound.Hash(int modulus, int remainder) ->
          "FOR VALUES WITH (modulus " + modulus + ", remainder " + remainder + ")";
      case DiscreteBound.Values values -> "FOR VALUES IN " + formatList(type, values);
    };
  }

  private static String formatList(KeyType type, DiscreteBound.Values values) {
    StringJoiner list = new StringJoiner(", ", "(", ")");
    for (String text : values.texts()) {
      if (text == null) {
        list.add("NULL");
      } else {
        list.add(
            type == KeyType.INTEGER && !text.startsWith("-")
                ? text
                : "'" + text.replace("'", "''") + "'");
      }
    }
    return list.toString();
  }

  /** Returns a condition that is false for the non-null keys outside {@code bound}. */
  public static String formatCondition(PartitionKey key, DiscreteBound bound) {
    String column = Sql.quoteIdentifier(key.column());
    return switch (bound) {
      case DiscreteBound.Values values ->
          "("
              + column
              + " IN "
              + formatList(key.type(), values)
              + ") IS TRUE OR "
              + column
              + " IS NULL";
      // satisfies_hash_partition would require a parent that is partitioned by hash.
      case DiscreteBound.Hash(int modulus, int remainder) ->
          "(pg_catalog.%1$s(%2$s, %3$s)::numeric + %4$s + %5$s) %% %5$s %% %6$s = %7$s"
              .formatted(
                  key.type() == KeyType.UUID
                      ? "uuid_hash_extended"
                      : "hash" + KeyTypes.getTypeName(key.type()) + "extended",
                  column,
                  PartitionHash.SEED,
                  PartitionHash.ROW_OFFSET,
                  HASH_VALUE_COUNT,
                  modulus,
                  remainder);
    };
  }
}
