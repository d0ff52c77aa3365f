package dev.lockstep.postgres.definition;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A table or one of its parts, described without object ids and attribute numbers.
 *
 * @param name empty for the table itself
 * @param definition the SQL that PostgreSQL deparses for the object, normalized and without its
 *     name
 * @param properties every other column of its catalog rows that has a value
 */
public record CatalogObject(
    Kind kind, String name, String definition, Map<String, String> properties) {
  public CatalogObject {
    definition = DeparsedSql.normalizeText(definition);
  }

  /** The catalog in which an object is found. */
  public enum Kind {
    TABLE,
    COLUMN,
    CONSTRAINT,
    INDEX,
    SEQUENCE,
    /** Any other object that pg_depend links to the table, such as a trigger or a view's rule. */
    DEPENDENT;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the kind and the name, which identify the object within its table. */
  String getLabel() {
    return name.isEmpty() ? kind.getLabel() : kind.getLabel() + " " + name;
  }

  CatalogObject withoutProperties(Set<String> names) {
    if (Collections.disjoint(names, properties.keySet())) {
      return this;
    }
    Map<String, String> remaining = new TreeMap<>(properties);
    remaining.keySet().removeAll(names);
    return new CatalogObject(kind, name, definition, remaining);
  }
}
