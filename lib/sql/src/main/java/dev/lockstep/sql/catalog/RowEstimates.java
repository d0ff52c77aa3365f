package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The reltuples of a sharded table, of which each shard has counted only its own partitions. */
final class RowEstimates {
  private RowEstimates() {}

  /** Returns an expression for reltuples in a row of pg_class, with the sums of {@code tables}. */
  static String renderColumn(List<Table> tables, CatalogContext context) {
    if (tables.isEmpty()) {
      return "reltuples";
    }
    Map<Integer, StringJoiner> queries = new TreeMap<>();
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      String sql =
          "SELECT '%d ' || reltuples::pg_catalog.int8 FROM pg_catalog.pg_class WHERE reltuples >= 0 AND %s"
              .formatted(index, renderCondition(table));
      table.partitions().stream()
          .map(Partition::shardId)
          .distinct()
          .forEach(
              shardId ->
                  queries.computeIfAbsent(shardId, _ -> new StringJoiner(" UNION ALL ")).add(sql));
    }
    Map<Integer, Long> sums = new TreeMap<>();
    for (String row :
        context.queryShards(
            queries.entrySet().stream()
                .collect(
                    Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().toString())))) {
      String[] fields = row.split(" ", 2);
      sums.merge(Integer.parseInt(fields[0]), Long.parseLong(fields[1]), Long::sum);
    }
    StringJoiner text =
        new StringJoiner(" ", "CASE ", " ELSE reltuples END").setEmptyValue("reltuples");
    sums.forEach(
        (index, sum) ->
            text.add(
                "WHEN %s THEN %d::pg_catalog.float4"
                    .formatted(renderCondition(tables.get(index)), sum)));
    return text.toString();
  }

  private static String renderCondition(Table table) {
    return "relname = %s AND relnamespace = (SELECT n.oid FROM pg_catalog.pg_namespace n WHERE nspname = %s)"
        .formatted(Sql.quoteLiteral(table.name()), Sql.quoteLiteral(table.getNamespace()));
  }
}
