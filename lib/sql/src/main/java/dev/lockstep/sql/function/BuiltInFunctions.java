package dev.lockstep.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.Words;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * The functions and types of {@code pg_catalog}, as {@code bin/generate-built-ins} has read them. A
 * name has the weakest properties of its overloads in all versions. An unknown name is volatile.
 */
public final class BuiltInFunctions {
  /** These are STABLE only because they read settings such as TimeZone, or a type's definition. */
  private static final Set<String> SETTING_DEPENDENT_NAMES =
      Words.parseSet(
          """
          array_to_json array_to_string concat concat_ws convert convert_from convert_to date
          date_add date_part date_subtract date_trunc enum_first enum_last enum_range extract format
          generate_series json_agg json_agg_strict json_build_array json_build_object
          json_object_agg json_object_agg_strict json_object_agg_unique
          json_object_agg_unique_strict json_populate_record json_populate_recordset json_to_record
          json_to_recordset json_to_tsvector jsonb_agg jsonb_agg_strict jsonb_build_array
          jsonb_build_object jsonb_path_exists_tz jsonb_path_match_tz jsonb_path_query_array_tz
          jsonb_path_query_first_tz jsonb_path_query_tz jsonb_populate_record
          jsonb_populate_record_valid jsonb_populate_recordset jsonb_to_record jsonb_to_recordset
          jsonb_to_tsvector length make_timestamptz money numeric overlaps pg_collation_for
          pg_input_is_valid pg_typeof phraseto_tsquery plainto_tsquery quote_literal quote_nullable
          row_to_json textsend time timestamp timestamptz timetz timezone to_char to_date to_json
          to_jsonb to_number to_timestamp to_tsquery to_tsvector ts_headline websearch_to_tsquery
          xml xml_is_well_formed
          """);

  private static final Map<String, Volatility> VOLATILITIES = new HashMap<>();
  private static final Set<String> AGGREGATES = new HashSet<>();
  private static final Set<String> SET_RETURNING_NAMES = new HashSet<>();
  private static final Set<String> TYPE_NAMES = Set.copyOf(readLines("types.tsv"));

  static {
    for (String line : readLines("functions.tsv")) {
      String[] fields = line.split("\t", -1);
      VOLATILITIES.merge(
          fields[0],
          switch (fields[1]) {
            case "i" -> Volatility.IMMUTABLE;
            case "s" -> Volatility.STABLE;
            default -> Volatility.VOLATILE;
          },
          BinaryOperator.maxBy(Comparator.naturalOrder()));
      if (fields[2].equals("a")) {
        AGGREGATES.add(fields[0]);
      } else if (fields[2].equals("s")) {
        SET_RETURNING_NAMES.add(fields[0]);
      }
    }
  }

  private BuiltInFunctions() {}

  private static List<String> readLines(String resourceName) {
    try (InputStream input = BuiltInFunctions.class.getResourceAsStream(resourceName)) {
      return new String(requireNonNull(input, resourceName).readAllBytes(), UTF_8).lines().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot read resource " + resourceName, failure);
    }
  }

  public static boolean isBuiltIn(String name) {
    return VOLATILITIES.containsKey(name);
  }

  /** Returns whether {@code name} is in {@code pg_type}, where {@code integer} is {@code int4}. */
  public static boolean isBuiltInType(String name) {
    return TYPE_NAMES.contains(name);
  }

  public static Volatility getVolatility(String name) {
    return VOLATILITIES.getOrDefault(name, Volatility.VOLATILE);
  }

  public static boolean isAggregate(String name) {
    return AGGREGATES.contains(name);
  }

  public static boolean returnsSet(String name) {
    return SET_RETURNING_NAMES.contains(name);
  }

  /**
   * Returns whether equal arguments and session settings give the same result in every transaction
   * on every shard.
   */
  public static boolean dependsOnlyOnArguments(String name) {
    return getVolatility(name) == Volatility.IMMUTABLE || SETTING_DEPENDENT_NAMES.contains(name);
  }
}
