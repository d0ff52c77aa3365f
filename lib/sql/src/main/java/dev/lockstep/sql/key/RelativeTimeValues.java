package dev.lockstep.sql.key;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.RelativeTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/** Evaluates the keywords of {@link RelativeTime}. */
public final class RelativeTimeValues {
  private static final List<String> KEYWORDS = List.of("now", "yesterday", "today", "tomorrow");

  /** The values of {@link #KEYWORDS} in the session's time zone, valid under every DateStyle. */
  private static final String VALUE_QUERY =
      """
      SELECT pg_catalog.translate(pg_catalog.json_array_elements_text(pg_catalog.json_build_array(
        t, t::pg_catalog.date - 1, t::pg_catalog.date, t::pg_catalog.date + 1)), 'T', ' ')
      FROM (SELECT $1::pg_catalog.timestamptz) AS start (t)
      """;

  private RelativeTimeValues() {}

  /** Returns the text that {@code keyword} stands for in a transaction with {@code startTime}. */
  public static String evaluateKeyword(
      String keyword, Instant startTime, EvaluationContext context) {
    Parameter parameter = Parameter.ofText(startTime.truncatedTo(ChronoUnit.MICROS).toString());
    return requireNonNull(
        context
            .evaluateQuery(VALUE_QUERY, List.of(parameter), false)
            .get(KEYWORDS.indexOf(keyword.toLowerCase(Locale.ROOT))));
  }
}
