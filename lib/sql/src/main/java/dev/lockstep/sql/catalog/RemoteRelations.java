package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.BoundCodec;
import dev.lockstep.sql.key.KeyCodec;
import dev.lockstep.sql.query.ManagedRelation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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
  static final int OIDS_PER_PARTITION = 256;

  /** The offsets from this one on identify its constraints in name order. */
  private static final int FIRST_CONSTRAINT_OFFSET = 128;

  private static final int MAX_CONSTRAINT_COUNT = OIDS_PER_PARTITION - FIRST_CONSTRAINT_OFFSET;
  private static final String EXCESS_CONSTRAINT_KEY = "lockstep_excess_constraint";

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
                    offset < FIRST_CONSTRAINT_OFFSET
                        ? "((%s)[%d])"
                            .formatted(renderMemberArray(entry.renderRealOid()), offset + 1)
                        : "((%s)[%d])"
                            .formatted(
                                renderConstraintArray(entry.renderRealOid()),
                                offset - FIRST_CONSTRAINT_OFFSET + 1)));
  }

  private static String renderConstraintArray(String partitionOid) {
    return "ARRAY(SELECT x.oid FROM pg_catalog.pg_constraint x WHERE x.conrelid = %s AND x.conname !~ '^lockstep_' ORDER BY x.conname)"
        .formatted(partitionOid);
  }

  static String renderMemberArray(String partitionOid) {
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
          'pg_get_expr', bound))
        FROM (VALUES %s) AS partitions (oid, name, namespace, parent, bound)
        """
            .formatted(rows);
    return rows.isEmpty() ? "{}" : context.queryShards(Map.of(localShardId, sql)).getFirst();
  }

  private static String renderRow(Entry entry) {
    return "(%d,%s,%s,%s,%s)"
        .formatted(
            entry.getVirtualOid(),
            Sql.quoteLiteral(entry.partition().name()),
            Sql.quoteLiteral(
                entry.table().isAdopted()
                    ? Sql.quoteIdentifier(entry.table().getNamespace())
                    : "public"),
            Sql.quoteLiteral(new ManagedRelation(entry.table(), null).getParentName()),
            renderClause(entry.table().keyType(), entry.partition()));
  }

  private static String renderClause(KeyType type, Partition partition) {
    return partition.discreteBound() != null && partition.parent() == null
        ? Sql.quoteLiteral(BoundCodec.formatDeclaredBound(type, partition))
        : "'FOR VALUES FROM (' || %s || ') TO (' || %s || ')'"
            .formatted(
                renderBound(type, partition.lowerBound()),
                renderBound(type, partition.upperBound()));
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
    List<Entry> entries = streamEntries(localShardId, scope.getPartitionFilter()).toList();
    checkPartitionObjects(
        entries, PartitionObjects.renderUnsupportedQuery(scope, columns), context);
    List<String> members =
        queryShards(
            entries.stream(),
            rows ->
                renderDetailQuery(rows, properties)
                    + (includesToast ? "" : " WHERE c.relkind <> 't'"),
            context);
    if (members.stream().anyMatch(member -> member.contains(EXCESS_CONSTRAINT_KEY))) {
      throw SqlException.createUnsupported(
          "pg_constraint cannot list a partition of another shard that has over %d constraints"
              .formatted(MAX_CONSTRAINT_COUNT),
          "Select one relation by relname or by a regclass constant.");
    }
    return "{" + String.join(",", members) + "}";
  }

  /**
   * Returns those of {@code names} that no local relation but an index of an adopted partition has.
   */
  List<String> findIndexNames(List<String> names, int localShardId, CatalogContext context) {
    if (names.isEmpty() || catalog.tables().stream().noneMatch(Table::isAdopted)) {
      return List.of();
    }
    String absenceQuery =
        """
        SELECT name FROM pg_catalog.unnest(%s::name[]) AS name
        WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE relname = name)
        """
            .formatted(Sql.quoteLiteral(Sql.formatArray(names)));
    List<String> absentNames = context.queryShards(Map.of(localShardId, absenceQuery));
    if (absentNames.isEmpty()) {
      return List.of();
    }
    return queryShards(
        streamEntries(localShardId, _ -> true).filter(entry -> entry.table().isAdopted()),
        rows ->
            """
            SELECT relname FROM (VALUES %s) AS partitions (virtual_oid, real_oid)
              JOIN pg_catalog.pg_index ON indrelid = real_oid JOIN pg_catalog.pg_class c ON c.oid = indexrelid
            WHERE relname = ANY (%s::name[])
            """
                .formatted(rows, Sql.quoteLiteral(Sql.formatArray(absentNames))),
        context);
  }

  private static void checkPartitionObjects(
      List<Entry> entries, String nameQuery, CatalogContext context) {
    if (nameQuery.isEmpty()) {
      return;
    }
    List<String> names =
        queryShards(
            entries.stream().filter(entry -> entry.table().isAdopted()),
            rows ->
                "SELECT name FROM (VALUES %s) AS partitions (virtual_oid, real_oid), LATERAL (%s) AS objects (name) LIMIT 1"
                    .formatted(rows, nameQuery),
            context);
    if (!names.isEmpty()) {
      throw SqlException.createUnsupported(
          "the query reads details of \"%s\", which exists only on one partition of another shard"
              .formatted(names.getFirst()),
          "Select one relation by relname, or use pg_get_indexdef or pg_get_constraintdef.");
    }
  }

  /** {@code renderQuery} receives the VALUES rows (virtual OID, real OID) of one shard. */
  private static List<String> queryShards(
      Stream<Entry> entries, UnaryOperator<String> renderQuery, CatalogContext context) {
    return context.queryShards(
        entries.collect(
            Collectors.groupingBy(
                entry -> entry.partition().shardId(),
                Collectors.mapping(
                    entry -> "(" + entry.getVirtualOid() + "," + entry.renderRealOid() + ")",
                    Collectors.collectingAndThen(Collectors.joining(","), renderQuery)))));
  }

  /** Returns the arguments of json_build_object for the costly properties that the query uses. */
  private static String renderOptionalProperties(CatalogScope scope, StoredColumns columns) {
    String functions =
        RemoteCall.findExpressions(columns).stream()
                .map(expression -> ", " + Sql.quoteLiteral(expression) + ", " + expression)
                .collect(Collectors.joining())
            + (scope.containsIdentifier("pg_get_indexdef")
                ? """
                , 'pg_get_indexdef', pg_get_indexdef(c.oid), 'index_columns', (
                  SELECT json_object_agg(number || ' ' || pretty, pg_get_indexdef(c.oid, number, pretty))
                  FROM generate_series(1, c.relnatts) number, unnest(ARRAY[false, true]) pretty
                  WHERE c.relkind = 'i' AND NOT c.relispartition)
                """
                : "")
            + (scope.containsIdentifier("col_description")
                ? """
                , 'comments', (SELECT json_object_agg(objsubid, description) FROM pg_description
                  WHERE objoid = c.oid AND classoid = c.tableoid)
                """
                : "")
            + (columns.readsWholeRow("pg_class") ? ", 'bound', c.relpartbound::text" : "")
            + renderStoredColumns(scope, columns);
    if (!scope.containsIdentifier("pg_constraint")) {
      return functions;
    }
    return functions
        + """
        , 'constraints', (SELECT jsonb_object_agg(
          CASE WHEN number <= %1$d THEN (virtual_oid + %2$d - 1 + number)::text ELSE '%3$s' END,
          to_jsonb(k) - 'conbin' || jsonb_build_object(
            'conrelid', virtual_oid, 'conindid', COALESCE(virtual_oid - 1 + array_position(member_oids, conindid), 0),
            'parent_name', CASE WHEN coninhcount > 0
              THEN COALESCE((SELECT conname FROM pg_constraint WHERE oid = k.conparentid), conname) END,
            'comment', obj_description(k.oid, 'pg_constraint')%4$s))
          FROM unnest(%5$s) WITH ORDINALITY AS numbered (oid, number) JOIN pg_catalog.pg_constraint k USING (oid))
        """
            .formatted(
                MAX_CONSTRAINT_COUNT,
                FIRST_CONSTRAINT_OFFSET,
                EXCESS_CONSTRAINT_KEY,
                scope.containsIdentifier("pg_get_constraintdef")
                    ? ", 'pretty false', pg_get_constraintdef(k.oid), 'pretty true',"
                        + " pg_get_constraintdef(k.oid, true)"
                    : "",
                renderConstraintArray("c.oid"));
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
        .map(
            column ->
                "'%s', %s::text".formatted(column, CatalogTables.renderVisibleValue("c", column)))
        .collect(Collectors.joining(", ", "json_build_object(", ")"));
  }

  private static String renderDetailQuery(String rows, String optionalProperties) {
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
