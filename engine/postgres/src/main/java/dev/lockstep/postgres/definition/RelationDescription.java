package dev.lockstep.postgres.definition;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The canonical description of a parent table or a partition. It does not depend on the history of
 * DDL that produced the relation. Names in definitions are qualified as the session's search_path
 * requires, and constants follow its time zone.
 */
public record RelationDescription(String name, List<CatalogObject> objects) {
  private static final String PROPERTY_PREFIX = "property ";

  /** The properties in which a partition may differ from its parent. All others are structure. */
  private static final Set<String> LOCAL_PROPERTIES =
      Set.of(
          "relowner",
          "relam",
          "reltablespace",
          "relrowsecurity",
          "relforcerowsecurity",
          "relreplident",
          "relpartbound",
          "reloptions",
          "relacl",
          "inhparent",
          "comment",
          "partition_key",
          "attstattarget",
          "attstorage",
          "attcompression",
          "attidentity",
          "attoptions",
          "attacl",
          "position",
          "not_null_constraint",
          "indisclustered",
          "indisreplident",
          "column_properties");

  /**
   * Describes {@code table}, a quoted and qualified name, and then its partitions, without the
   * temporary objects of a change. Returns nothing if the table does not exist.
   */
  public static List<RelationDescription> readHierarchy(Connection connection, String table)
      throws SQLException {
    return readRelations(connection, table, null);
  }

  /** Like {@link #readHierarchy}, but describes only {@code relationNames} unless that is null. */
  public static List<RelationDescription> readRelations(
      Connection connection, String table, @Nullable List<String> relationNames)
      throws SQLException {
    Map<String, List<CatalogObject>> objects = new LinkedHashMap<>();
    for (Map.Entry<String, CatalogObject> entry :
        Jdbc.queryList(
            connection,
            DescriptionQuery.SQL,
            row -> Map.entry(row.getString("relname"), mapObject(row)),
            TableLayout.TEMPORARY_NAME_PATTERN,
            table,
            relationNames == null ? null : relationNames.toArray(String[]::new))) {
      objects.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>()).add(entry.getValue());
    }
    return objects.entrySet().stream()
        .map(entry -> new RelationDescription(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Removes from each partition of {@code hierarchy} the indexes and constraints that it has in
   * addition to those of the parent.
   */
  public static List<RelationDescription> omitLocalObjects(List<RelationDescription> hierarchy) {
    return hierarchy.stream()
        .map(relation -> relation.retainInherited(hierarchy.getFirst()))
        .toList();
  }

  private RelationDescription retainInherited(RelationDescription parent) {
    List<String> unmatched =
        new ArrayList<>(parent.objects.stream().map(CatalogObject::definition).toList());
    List<CatalogObject> retained = new ArrayList<>();
    for (CatalogObject object : objects) {
      boolean canBeLocal =
          object.kind() == CatalogObject.Kind.INDEX
              || object.kind() == CatalogObject.Kind.CONSTRAINT;
      if (!canBeLocal || unmatched.remove(object.definition())) {
        retained.add(object);
      }
    }
    return new RelationDescription(name, retained);
  }

  private static CatalogObject mapObject(ResultSet row) throws SQLException {
    List<String> keysAndValues = VerbatimSql.getStrings(row, "properties");
    Map<String, String> properties = new TreeMap<>();
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      properties.put(keysAndValues.get(index).intern(), keysAndValues.get(index + 1).intern());
    }
    return new CatalogObject(
        CatalogObject.Kind.valueOf(row.getString("kind")),
        row.getString("name"),
        row.getString("definition"),
        Map.copyOf(properties));
  }

  /**
   * Returns the lines that the parent and all its partitions have in common, on every shard: the
   * columns, the constraints and indexes without their names, and any property that is not local.
   */
  public List<String> listStructure() {
    List<String> lines = new ArrayList<>();
    for (CatalogObject object : withoutProperties(LOCAL_PROPERTIES).objects) {
      String subject = object.getLabel();
      switch (object.kind()) {
        case TABLE -> {}
        case COLUMN -> lines.add(subject + " " + object.definition());
        case CONSTRAINT -> {
          subject = "constraint " + object.definition();
          lines.add(subject);
        }
        case INDEX -> {
          subject = object.definition();
          lines.add(subject);
        }
        case SEQUENCE, DEPENDENT -> {
          continue;
        }
      }
      for (Map.Entry<String, String> property : new TreeMap<>(object.properties()).entrySet()) {
        lines.add(PROPERTY_PREFIX + property + " of " + subject);
      }
    }
    return lines;
  }

  /** Returns the lines of {@link #listStructure} that no deparsed definition expresses. */
  public List<String> listStructuralProperties() {
    return listStructure().stream().filter(line -> line.startsWith(PROPERTY_PREFIX)).toList();
  }

  public RelationDescription withoutProperties(Set<String> names) {
    return new RelationDescription(
        name, objects.stream().map(object -> object.withoutProperties(names)).toList());
  }

  public RelationDescription withoutObjects(Predicate<CatalogObject> filter) {
    return new RelationDescription(name, objects.stream().filter(filter.negate()).toList());
  }

  /** Describes each object and property in which {@code actual} differs from this relation. */
  public List<String> findDifferences(RelationDescription actual) {
    Map<String, CatalogObject> unmatched = new LinkedHashMap<>();
    actual.objects.forEach(object -> unmatched.put(object.getLabel(), object));
    List<String> differences = new ArrayList<>();
    for (CatalogObject expected : objects) {
      CatalogObject match = unmatched.remove(expected.getLabel());
      if (match == null) {
        differences.add("missing " + expected.getLabel());
      } else if (!match.equals(expected)) {
        differences.addAll(compareObjects(expected, match));
      }
    }
    unmatched.keySet().forEach(label -> differences.add("unexpected " + label));
    return differences;
  }

  private static List<String> compareObjects(CatalogObject expected, CatalogObject actual) {
    if (!expected.definition().equals(actual.definition())) {
      return List.of(
          "%s is %s instead of %s"
              .formatted(expected.getLabel(), actual.definition(), expected.definition()));
    }
    Set<String> keys = new TreeSet<>(expected.properties().keySet());
    keys.addAll(actual.properties().keySet());
    return keys.stream()
        .filter(
            key -> !Objects.equals(expected.properties().get(key), actual.properties().get(key)))
        .map(
            key ->
                "%s has %s %s instead of %s"
                    .formatted(
                        expected.getLabel(),
                        key,
                        actual.properties().getOrDefault(key, "(default)"),
                        expected.properties().getOrDefault(key, "(default)")))
        .toList();
  }
}
