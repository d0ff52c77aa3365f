package dev.lockstep.core;

import java.util.Collection;
import java.util.stream.Collectors;

/** Quotes names and values so that PostgreSQL reads them as data. */
public final class Sql {
  private Sql() {}

  /** Returns {@code name} as a delimited identifier. */
  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the schema-qualified, delimited form of {@code name}. */
  public static String qualifyName(String namespace, String name) {
    return quoteIdentifier(namespace) + '.' + quoteIdentifier(name);
  }

  /** Returns a string constant whose value does not depend on standard_conforming_strings. */
  public static String quoteLiteral(String value) {
    String quoted = "'" + value.replace("'", "''") + "'";
    return value.indexOf('\\') < 0 ? quoted : "E" + quoted.replace("\\", "\\\\");
  }

  /** Returns the quoted {@code names}, separated by commas. */
  public static String joinIdentifiers(Collection<String> names) {
    return names.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", "));
  }

  /** Returns the text input of an array of {@code values}. */
  public static String formatArray(Collection<String> values) {
    return values.stream()
        .map(value -> '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }
}
