package dev.lockstep.sql.route;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.tree.Parser;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes the rows of an {@code INSERT ... SELECT} to statements that have one array parameter per
 * column. Their text does not depend on the row count, so a shard plans it once. Not thread-safe.
 */
public final class ArrayInsert {
  private static final int TEXT_OID = 25;
  private static final int ARRAY_HEADER_BYTES = 20;

  /** Maps the OIDs of common built-in types to those of their array types. */
  private static final Map<Integer, Integer> ARRAY_TYPE_OIDS =
      Map.ofEntries(
          Map.entry(16, 1000), // boolean
          Map.entry(17, 1001), // bytea
          Map.entry(20, 1016), // bigint
          Map.entry(21, 1005), // smallint
          Map.entry(23, 1007), // integer
          Map.entry(25, 1009), // text
          Map.entry(114, 199), // json
          Map.entry(700, 1021), // real
          Map.entry(701, 1022), // double precision
          Map.entry(869, 1041), // inet
          Map.entry(1042, 1014), // character
          Map.entry(1043, 1015), // character varying
          Map.entry(1082, 1182), // date
          Map.entry(1083, 1183), // time
          Map.entry(1114, 1115), // timestamp
          Map.entry(1184, 1185), // timestamptz
          Map.entry(1186, 1187), // interval
          Map.entry(1700, 1231), // numeric
          Map.entry(2950, 2951), // uuid
          Map.entry(3802, 3807)); // jsonb

  private final InsertTarget target;
  private final List<Integer> typeOids;
  private final List<Integer> keyIndexes;
  private final List<KeyExpression> keyPlaceholders = new ArrayList<>();
  private final List<Parameter> suffixParameters;
  private final String sql;

  private ArrayInsert(
      InsertTarget target,
      List<Integer> typeOids,
      List<Integer> keyIndexes,
      List<Parameter> clientParameters,
      RoutingContext context) {
    this.target = target;
    this.typeOids = typeOids;
    this.keyIndexes = keyIndexes;
    ParameterMapper mapper = new ParameterMapper(clientParameters);
    String suffix = mapper.renderText(target.insert().getSuffix());
    this.suffixParameters = mapper.getParameters();
    Map<String, String> defaults =
        target.relation().renderClockDefaults(ClockResolver.createConstants(context));
    target.getColumnNames(typeOids.size()).forEach(defaults::remove);
    StringJoiner text =
        new StringJoiner(
            ", ",
            target.renderHeader(typeOids.size(), List.copyOf(defaults.keySet())) + " SELECT ",
            " " + suffix);
    for (int number = 1; number <= typeOids.size(); number++) {
      text.add("pg_catalog.unnest($" + (suffixParameters.size() + number) + ")");
    }
    defaults.values().forEach(text::add);
    this.sql = text.toString();
  }

  /** Returns null if the key is a default, or a column of the source has no usable array type. */
  public static @Nullable ArrayInsert planInsert(
      InsertTarget target,
      List<Integer> typeOids,
      List<Parameter> clientParameters,
      RoutingContext context) {
    SplitWriteChecker.checkInsertedDefaults(target, typeOids.size());
    SplitWriteChecker.checkAssignedDefaults(target.relation(), target.insert().node());
    List<String> columns = target.getColumnNames(typeOids.size());
    List<Integer> keyIndexes =
        target.getTable().listKeyColumns().stream().map(columns::indexOf).toList();
    // For any other column than a string, a text value can be an untyped constant.
    boolean supported =
        !keyIndexes.contains(-1)
            && ARRAY_TYPE_OIDS.keySet().containsAll(typeOids)
            && IntStream.range(0, typeOids.size())
                .allMatch(
                    index ->
                        typeOids.get(index) != TEXT_OID
                            || target.isStringColumn(columns.get(index)));
    return supported
        ? new ArrayInsert(target, typeOids, keyIndexes, clientParameters, context)
        : null;
  }

  /** Routes rows of values in binary format. */
  public Route routeRows(List<List<byte @Nullable []>> rows, RoutingContext context) {
    while (keyPlaceholders.size() < keyIndexes.size() * rows.size()) {
      keyPlaceholders.add(
          new KeyExpression(Parser.parseExpression("$" + (keyPlaceholders.size() + 1))));
    }
    List<Parameter> keys = new ArrayList<>();
    List<List<KeyExpression>> keyColumns = new ArrayList<>();
    for (int keyIndex : keyIndexes) {
      keyColumns.add(keyPlaceholders.subList(keys.size(), keys.size() + rows.size()));
      rows.forEach(row -> keys.add(new Parameter(typeOids.get(keyIndex), true, row.get(keyIndex))));
    }
    List<RoutedRow> routedRows =
        RoutedRow.routeKeys(target, new KeyEvaluator(keys, context), keyColumns, context);
    return RoutedRow.splitRows(target.insert(), routedRows, shardRows -> bindRows(shardRows, rows));
  }

  private ShardStatement bindRows(List<RoutedRow> shardRows, List<List<byte @Nullable []>> rows) {
    List<List<byte @Nullable []>> values =
        shardRows.stream().map(row -> rows.get(row.index())).toList();
    List<Parameter> parameters = new ArrayList<>(suffixParameters);
    for (int columnIndex = 0; columnIndex < typeOids.size(); columnIndex++) {
      parameters.add(encodeColumn(values, columnIndex));
    }
    return new ShardStatement(shardRows.getFirst().getShardId(), sql, parameters);
  }

  private Parameter encodeColumn(List<List<byte @Nullable []>> rows, int columnIndex) {
    int size = ARRAY_HEADER_BYTES;
    for (List<byte @Nullable []> row : rows) {
      byte[] value = row.get(columnIndex);
      size += Integer.BYTES + (value == null ? 0 : value.length);
    }
    int typeOid = typeOids.get(columnIndex);
    // Dimension count, whether NULL can occur, element type, length, lower bound.
    ByteBuffer array =
        ByteBuffer.allocate(size).putInt(1).putInt(1).putInt(typeOid).putInt(rows.size()).putInt(1);
    for (List<byte @Nullable []> row : rows) {
      byte[] value = row.get(columnIndex);
      if (value == null) {
        array.putInt(-1);
      } else {
        array.putInt(value.length).put(value);
      }
    }
    return new Parameter(requireNonNull(ARRAY_TYPE_OIDS.get(typeOid)), true, array.array());
  }
}
