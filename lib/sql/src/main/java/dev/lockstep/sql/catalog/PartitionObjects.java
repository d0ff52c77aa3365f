package dev.lockstep.sql.catalog;

import dev.lockstep.sql.Words;
import java.util.ArrayList;
import java.util.List;

/**
 * The indexes and constraints that a direct client has added to one partition. Without a parent's
 * row, another shard cannot represent their expression trees and their references by OID.
 */
final class PartitionObjects {
  private PartitionObjects() {}

  /**
   * Returns a query for the names of the objects of partition {@code real_oid} for which the
   * client's query has no exact result, or an empty string if there can be none.
   */
  static String renderUnsupportedQuery(CatalogScope scope, StoredColumns columns) {
    String indexes =
        """
        SELECT relname FROM pg_catalog.pg_index JOIN pg_catalog.pg_class c ON c.oid = indexrelid
        WHERE indrelid = real_oid AND NOT relispartition AND relname !~ '^lockstep_'
        """;
    String constraints =
        """
        SELECT conname FROM pg_catalog.pg_constraint
        WHERE conrelid = real_oid AND coninhcount = 0 AND conname !~ '^lockstep_'
        """;
    List<String> queries = new ArrayList<>();
    for (String column : Words.parseSet("indexprs indpred indclass indcollation")) {
      if (columns.readsColumn("pg_index", column)) {
        queries.add(indexes + " AND " + column + " IS NOT NULL");
      }
    }
    if (scope.referencesTable("pg_index") && scope.referencesTable("pg_attribute")) {
      queries.add(indexes);
    }
    for (String column : Words.parseSet("conbin confrelid conexclop")) {
      if (columns.readsColumn("pg_constraint", column)) {
        queries.add(constraints + " AND " + column + "::text <> '0'");
      }
    }
    return String.join(" UNION ALL ", queries);
  }
}
