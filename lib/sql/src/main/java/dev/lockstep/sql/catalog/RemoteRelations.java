package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.key.KeyCodec;
import dev.lockstep.sql.query.ManagedRelation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes the partitions of other shards, and their indexes, as one JSON object by virtual OID.
 * Real OIDs collide between shards; a virtual OID is derived from the partition id, so any gateway
 * can route a later query that contains it.
 */
record RemoteRelations(Catalog catalog) {
  static final long FIRST_VIRTUAL_OID = 3L << 30;

  /** The offset 0 is the partition, followed by its indexes in name order and its TOAST table. */
  private static final int OIDS_PER_PARTITION = 256;

  private record Entry(Table table, Partition partition) {
    long getVirtualOid() {
      return RemoteRelations.getVirtualOid(partition);
    }

    String renderRealOid() {
      // A concurrent drop must omit the partition rather than fail the query.
      return "pg_catalog.to_regclass(%s)::oid"
          .formatted(Sql.quoteLiteral(new ManagedRelation(table, partition).getQualifiedName()));
    }
  }

  /** An expression that identifies a relation on the shard that stores it. */
  record Location(int shardId, String expression) {}

  static long getVirtualOid(Partition partition) {
    return FIRST_VIRTUAL_OID + partition.partitionId() * OIDS_PER_PARTITION;
  }

  static boolean isVirtualOid(String text) {
    return text.matches("[34][0-9]{9}");
  }

  Optional<Location> findByVirtualOid(String text) {
    if (!isVirtualOid(text)) {
      return Optional.empty();
    }
    long oid = Long.parseLong(text);
    long offset = oid % OIDS_PER_PARTITION;
    return streamEntries(-1, _ -> true)
        .filter(entry -> entry.getVirtualOid() == oid - offset)
        .findFirst()
        .map(
            entry ->
                new Location(
                    entry.partition().shardId(),
                    "((" + renderMemberArray(entry.renderRealOid()) + ")[" + (offset + 1) + "])"));
  }

  private static String renderMemberArray(String partitionOid) {
    return """
    %1$s || ARRAY(SELECT indexrelid FROM pg_catalog.pg_index
      JOIN pg_catalog.pg_class x ON x.oid = indexrelid
      WHERE indrelid = %1$s AND x.relname !~ '^lockstep_' ORDER BY x.relname)
      || ARRAY(SELECT x.reltoastrelid FROM pg_catalog.pg_class x WHERE x.oid = %1$s AND x.reltoastrelid <> 0)
    """
        .formatted(partitionOid);
  }

  private Stream<Entry> streamEntries(int excludedShardId, Predicate<Partition> filter) {
    return catalog.tables().stream()
        .flatMap(table -> table.partitions().stream().map(partition -> new Entry(table, partition)))
        .filter(
            entry ->
                entry.partition().shardId() != excludedShardId && filter.test(entry.partition()));
  }

  /** Describes the partitions from the metadata catalog, so their shards need not be available. */
  String readNamesAndBounds(int localShardId, CatalogScope scope, CatalogContext context) {
    String rows =
        streamEntries(localShardId, scope.getPartitionFilter())
            .map(RemoteRelations::renderRow)
            .collect(Collectors.joining(","));
    String sql =
        """
        SELECT pg_catalog.json_object_agg(oid, pg_catalog.json_build_object('name', name,
          'kind', 'r', 'parent', parent, 'namespace', namespace,
          'pg_get_expr', 'FOR VALUES FROM (' || low || ') TO (' || high || ')'))
        FROM (VALUES %s) AS partitions (oid, name, namespace, parent, low, high)
        """
            .formatted(rows);
    return rows.isEmpty() ? "{}" : context.queryShards(Map.of(localShardId, sql)).getFirst();
  }

  private static String renderRow(Entry entry) {
    return "(%d,%s,%s,%s,%s,%s)"
        .formatted(
            entry.getVirtualOid(),
            Sql.quoteLiteral(entry.partition().name()),
            Sql.quoteLiteral(
                entry.table().isAdopted()
                    ? Sql.quoteIdentifier(entry.table().getNamespace())
                    : "public"),
            Sql.quoteLiteral(new ManagedRelation(entry.table(), null).getParentName()),
            renderBound(entry.table().keyType(), entry.partition().lowerBound()),
            renderBound(entry.table().keyType(), entry.partition().upperBound()));
  }

  /** Returns an expression for the text that pg_get_expr prints under the session's settings. */
  private static String renderBound(KeyType type, long bound) {
    if (bound == Long.MIN_VALUE || bound == Long.MAX_VALUE) {
      return bound < 0 ? "'MINVALUE'" : "'MAXVALUE'";
    }
    return type == KeyType.INTEGER && bound >= 0
        ? "'" + bound + "'"
        : "quote_literal(" + KeyCodec.formatConstant(type, bound) + "::text)";
  }

  /** Reads the partitions, their indexes, and the values that the query uses from their shards. */
  String readDetails(
      int localShardId, CatalogScope scope, StoredColumns columns, CatalogContext context) {
    String properties = renderOptionalProperties(scope, columns);
    boolean includesToast =
        columns.readsColumn("pg_class", "reltoastrelid")
            || columns.readsColumn("pg_class", "relfrozenxid");
    Map<Integer, String> queries =
        streamEntries(localShardId, scope.getPartitionFilter())
            .collect(
                Collectors.groupingBy(
                    entry -> entry.partition().shardId(),
                    Collectors.collectingAndThen(
                        Collectors.toList(),
                        entries ->
                            renderDetailQuery(entries, properties)
                                + (includesToast ? "" : " WHERE c.relkind <> 't'"))));
    return "{" + String.join(",", context.queryShards(queries)) + "}";
  }

  /** Returns the arguments of json_build_object for the costly properties that the query uses. */
  private static String renderOptionalProperties(CatalogScope scope, StoredColumns columns) {
    String functions =
        RemoteCall.findExpressions(columns).stream()
                .map(expression -> ", " + Sql.quoteLiteral(expression) + ", " + expression)
                .collect(Collectors.joining())
            + (scope.containsIdentifier("pg_get_indexdef")
                ? ", 'pg_get_indexdef', pg_get_indexdef(c.oid)"
                : "")
            + renderStoredColumns(scope, columns);
    return !scope.containsIdentifier("pg_constraint")
        ? functions
        : functions
            + """
            , 'constraints', ARRAY(SELECT to_jsonb(k) - 'conbin' || jsonb_build_object(
              'parent_name', COALESCE((SELECT conname FROM pg_constraint WHERE oid = k.conparentid), conname),
              'conrelid', virtual_oid, 'conindid', COALESCE(virtual_oid - 1 + array_position(%s, conindid), 0))
              FROM pg_catalog.pg_constraint k WHERE conrelid = c.oid)
            """
                .formatted(renderMemberArray("real_oid"));
  }

  /** OIDs differ between shards, so roles, access methods and tablespaces are passed by name. */
  private static String renderStoredColumns(CatalogScope scope, StoredColumns columns) {
    String properties =
        """
        , 'owner', pg_get_userbyid(c.relowner), 'method', (SELECT amname FROM pg_am WHERE oid = c.relam),
        'tablespace', (SELECT spcname FROM pg_tablespace WHERE oid = c.reltablespace),
        'toast', virtual_oid - 1 + array_position(member_oids, c.reltoastrelid), 'class_row', %s,
        'index_row', (SELECT %s FROM pg_index WHERE indexrelid = c.oid)
        """
            .formatted(
                renderColumnObject(columns.getColumns("pg_class")),
                renderColumnObject(columns.getColumns("pg_index")));
    return !scope.containsIdentifier("pg_attribute")
        ? properties
        : properties
            + """
            , 'attribute_rows', (SELECT json_object_agg(attname, %s) FROM pg_attribute WHERE attrelid = c.oid)
            """
                .formatted(renderColumnObject(columns.getColumns("pg_attribute")));
  }

  private static String renderColumnObject(List<String> columns) {
    return columns.stream()
        .map(column -> "'%1$s', %1$s::text".formatted(column))
        .collect(Collectors.joining(", ", "json_build_object(", ")"));
  }

  private static String renderDetailQuery(List<Entry> entries, String optionalProperties) {
    String rows =
        entries.stream()
            .map(entry -> "(" + entry.getVirtualOid() + "," + entry.renderRealOid() + ")")
            .collect(Collectors.joining(","));
    return """
    SELECT '"' || virtual_oid + position - 1 || '":' || pg_catalog.json_build_object(
      'name', c.relname, 'kind', c.relkind, 'partition', virtual_oid, 'namespace', %4$s,
      'parent', (pg_catalog.pg_identify_object('pg_class'::regclass, inhparent, 0)).identity,
      'pg_get_expr', pg_get_expr(c.relpartbound, c.oid)%3$s)
    FROM (VALUES %1$s) AS partitions (virtual_oid, real_oid),
      LATERAL (SELECT %2$s OFFSET 0) AS arrays (member_oids),
      pg_catalog.unnest(member_oids) WITH ORDINALITY AS members (oid, position)
      JOIN pg_catalog.pg_class c USING (oid) LEFT JOIN pg_catalog.pg_inherits ON inhrelid = c.oid
    """
        .formatted(
            rows,
            renderMemberArray("real_oid"),
            optionalProperties,
            CatalogTables.renameNamespaces("c.relnamespace::regnamespace::text"));
  }
}
