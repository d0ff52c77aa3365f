package dev.lockstep.gateway.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.Analyzer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigrationPlannerTest {
  private static final Map<Character, String> STATEMENTS =
      Map.of(
          'a', "ALTER TABLE a ADD x int",
          'b', "ALTER TABLE b ADD x int",
          'p', "CREATE TABLE a_1 PARTITION OF a FOR VALUES FROM (1) TO (2)",
          'q', "CREATE TABLE b_1 PARTITION OF b FOR VALUES FROM (1) TO (2)",
          'r', "CREATE TABLE a_2 PARTITION OF a FOR VALUES FROM (2) TO (3) PARTITION BY HASH (id)",
          'd', "DROP TABLE a_0",
          'e', "DROP TABLE a_1",
          'D', "DROP TABLE a",
          'B', "CREATE TABLE b (day int PRIMARY KEY) PARTITION BY RANGE (day)");

  /** Each letter is a statement. A space separates steps, and a plus precedes their edits. */
  @ParameterizedTest
  @CsvSource({
    "ab, ab",
    "apb, ab+p",
    "dapbq, ab+dpq",
    "pqd, +pqd",
    "p, p",
    "aBqbp, B q ab+p",
    "pe, p e",
    "aeb, ab+e",
    "apeb, a p e b",
    "aDb, a D b",
    "arb, a r b"
  })
  void combinesIndependentStatements(String letters, String expectedSteps) {
    SessionSettings settings = new SessionSettings(Map.of());
    List<QueuedStatement> queued =
        letters
            .chars()
            .mapToObj(
                letter ->
                    new QueuedStatement(
                        Analyzer.analyzeStatement(STATEMENTS.get((char) letter)), settings))
            .toList();

    Stream<String> steps =
        MigrationPlanner.planSteps(queued, Catalog.EMPTY, true).stream()
            .map(
                step ->
                    Stream.of(
                            step.statements(), step.edits().stream().flatMap(List::stream).toList())
                        .map(
                            part ->
                                part.stream()
                                    .map(
                                        statement ->
                                            String.valueOf(
                                                letters.charAt(queued.indexOf(statement))))
                                    .collect(Collectors.joining()))
                        .collect(Collectors.joining("+"))
                        .replaceFirst("\\+$", ""));

    assertThat(steps).containsExactly(expectedSteps.split(" "));
  }
}
