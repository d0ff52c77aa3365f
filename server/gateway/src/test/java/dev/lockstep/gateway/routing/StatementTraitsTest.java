package dev.lockstep.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sql.query.ParsedQuery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTraitsTest {
  @ParameterizedTest
  @ValueSource(strings = {"1::quota", "$1::public.quota[]", "CAST(1 AS quota)", "quota '1'"})
  void detectsACastToAUserDefinedType(String expression) {
    assertThat(scanUpdate(expression).castsToUnknownType()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "('1'::int8)",
        "$1::jsonb",
        "'2027-01-01'::pg_catalog.date",
        "CAST($1 AS double precision)",
        "TIMESTAMP WITH TIME ZONE '2027-01-01' + interval '1 day'"
      })
  void ignoresACastToABuiltInType(String expression) {
    assertThat(scanUpdate(expression).castsToUnknownType()).isFalse();
  }

  private static StatementTraits scanUpdate(String expression) {
    return StatementTraits.analyzeQuery(
        ParsedQuery.parseQuery("UPDATE items SET amount = " + expression));
  }
}
