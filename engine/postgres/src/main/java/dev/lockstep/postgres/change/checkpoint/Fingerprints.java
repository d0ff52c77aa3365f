package dev.lockstep.postgres.change.checkpoint;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.TableProperty;
import dev.lockstep.postgres.definition.RelationDescription;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The digests by which a copy detects DDL on a live table. A fingerprint is a definition digest,
 * which for an adopted table is followed by "+", a digest of its properties, ":" and a digest of
 * its columns and heap file. While the last part is unchanged, the copied rows remain valid.
 * Stateless.
 */
public final class Fingerprints {
  /** A rewrite fires no trigger, and can change every value without changing a type. */
  private static final String QUERY_ROW_SIGNATURES =
      """
      SELECT relname, concat_ws(' ', c.oid, relfilenode, pg_get_expr(relpartbound, c.oid), ARRAY(
        SELECT ROW(attname, atttypid, atttypmod, attcollation, attnotnull, attidentity,
          (SELECT oid FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum AND attgenerated <> ''))
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum), ARRAY(
        SELECT s FROM pg_depend JOIN pg_sequence s ON seqrelid = objid
        WHERE refclassid = c.tableoid AND refobjid = c.oid AND classid = refclassid AND deptype = 'i'
        ORDER BY objid))
      FROM pg_class c
      """;

  /** Covers every catalog row from which a fingerprint is computed, and the set of dependents. */
  private static final String QUERY_CATALOG_VERSIONS =
      """
      WITH member AS (SELECT ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)) AS tables),
      part AS MATERIALIZED (SELECT tables, tables || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (tables))
        || ARRAY(SELECT objid FROM pg_depend WHERE refclassid = ANY ('{pg_class,pg_type}'::regclass[])
          AND classid <> 'pg_attrdef'::regclass
          AND refobjid = ANY (tables || ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY (tables)))) AS objects
        FROM member)
      SELECT string_agg(version, ' ' ORDER BY version COLLATE "C") FROM part, LATERAL (
        SELECT unnest(objects)::text
        UNION ALL SELECT xmin::text FROM pg_class WHERE oid = ANY (objects)
        UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid = ANY (objects) AND (attnum > 0 OR attacl IS NOT NULL)
        UNION ALL SELECT xmin::text FROM pg_attrdef WHERE adrelid = ANY (tables)
        UNION ALL SELECT xmin::text FROM pg_constraint WHERE conrelid = ANY (tables)
        UNION ALL SELECT xmin::text FROM pg_index WHERE indrelid = ANY (tables)
        UNION ALL SELECT xmin::text FROM pg_trigger WHERE tgrelid = ANY (tables)
        UNION ALL SELECT xmin::text FROM pg_inherits WHERE inhrelid = ANY (objects)
        UNION ALL SELECT xmin::text FROM pg_description WHERE objoid = ANY (objects)
        UNION ALL SELECT xmin::text FROM pg_sequence WHERE seqrelid = ANY (objects)) catalog(version)
      """;

  private Fingerprints() {}

  /**
   * Returns a value that changes with any DDL on the live table. Unlike a fingerprint, it is cheap
   * enough to read while clients wait.
   */
  public static String readCatalogVersions(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryOne(
        connection, QUERY_CATALOG_VERSIONS, row -> row.getString(1), layout.getLiveTable());
  }

  /** Returns the fingerprint of each relation of {@code live}, by name. */
  public static Map<String, String> readFingerprints(
      Connection connection, HierarchyDefinition live) throws SQLException {
    Map<String, String> fingerprints = new HashMap<>(live.computeFingerprints());
    if (live.layout().sharesNamespace()) {
      String table = live.layout().getLiveTable();
      Map<String, String> properties =
          TableProperty.readProperties(connection, table).stream()
              .collect(
                  Collectors.groupingBy(
                      TableProperty::tableName,
                      HashMap::new,
                      Collectors.mapping(TableProperty::setStatement, Collectors.joining(";"))));
      // A property that the clone does not know must also lead to another CloneCheck.
      for (RelationDescription relation : RelationDescription.readHierarchy(connection, table)) {
        relation
            .listStructuralProperties()
            .forEach(property -> properties.merge(relation.name(), property, String::concat));
      }
      for (Map.Entry<String, String> signature :
          Jdbc.queryList(
              connection,
              QUERY_ROW_SIGNATURES
                  + "WHERE oid = ANY (ARRAY(SELECT relid::oid FROM"
                  + " pg_partition_tree(?::regclass)))",
              row -> Map.entry(row.getString(1), row.getString(2)),
              table)) {
        fingerprints.computeIfPresent(
            signature.getKey(),
            (name, definition) ->
                "%s+%s:%s"
                    .formatted(
                        definition,
                        HierarchyDefinition.computeDigest(properties.getOrDefault(name, "")),
                        HierarchyDefinition.computeDigest(signature.getValue())));
      }
    }
    return fingerprints;
  }

  /**
   * Reads the live fingerprints in the form of {@code storedFingerprint}. Release 0.1.0 stored only
   * the definition digest, and computed it under the client's search_path.
   */
  public static Map<String, String> readComparable(
      Connection connection, TableLayout layout, String storedFingerprint) throws SQLException {
    return getRowDigest(storedFingerprint).isEmpty()
        ? ClientSearchPath.callWithPath(
            connection,
            layout,
            _ -> HierarchyDefinition.readHierarchy(connection, layout).computeFingerprints())
        : readFingerprints(connection, HierarchyDefinition.readHierarchy(connection, layout));
  }

  /**
   * Returns whether the live parent still has the columns of {@code storedFingerprint}, or that
   * does not describe them. It takes no lock.
   */
  public static boolean hasSameColumns(
      Connection connection, TableLayout layout, String storedFingerprint) throws SQLException {
    String digest = getRowDigest(storedFingerprint);
    return digest.isEmpty()
        || Jdbc.queryOne(
            connection,
            QUERY_ROW_SIGNATURES + "WHERE oid = ?::regclass",
            row -> digest.equals(":" + HierarchyDefinition.computeDigest(row.getString(2))),
            layout.getLiveTable());
  }

  /** Returns the last part with its ":", or "". As a fingerprint it equals no table's. */
  public static String getRowDigest(String fingerprint) {
    int index = fingerprint.indexOf(':');
    return index < 0 ? "" : fingerprint.substring(index);
  }

  /** Returns whether both have the same tables, with the same columns and heap files. */
  public static boolean hasSameRows(Map<String, String> stored, Map<String, String> live) {
    return stored.keySet().equals(live.keySet())
        && stored.entrySet().stream()
            .allMatch(
                entry -> {
                  String digest = getRowDigest(entry.getValue());
                  return !digest.isEmpty()
                      && live.getOrDefault(entry.getKey(), "").endsWith(digest);
                });
  }
}
