package dev.lockstep.postgres.change;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Generates DDL and writes over a few column names, so that statements interact. Some are invalid.
 */
final class DdlGenerator {
  static final List<String> COLUMNS = List.of("a", "b", "\"C c\"", "\"order\"", "found", "\"é?'\"");

  private static final List<String> TYPES =
      List.of(
          "int",
          "bigint",
          "smallint",
          "numeric(8, 1)",
          "float8",
          "text",
          "varchar(3)",
          "varchar(9)",
          "char(7)",
          "jsonb",
          "json",
          "bytea",
          "interval",
          "money");

  private final Random random;
  private int nextObjectNumber;

  DdlGenerator(long seed) {
    this.random = new Random(seed);
  }

  String generateStatement() {
    return switch (random.nextInt(10)) {
      case 0 -> "ALTER TABLE t RENAME %s TO %s".formatted(pickColumn(), pickColumn());
      case 1 ->
          "CREATE INDEX i%d ON t (%s, %s DESC)"
              .formatted(nextObjectNumber++, pickColumn(), pickColumn());
      case 2 ->
          "CREATE %s INDEX ON t (day, %s) WHERE %s IS NOT NULL"
              .formatted(pickOne(List.of("", "UNIQUE")), pickColumn(), pickColumn());
      case 3 -> "DROP INDEX i" + random.nextInt(nextObjectNumber + 1);
      default ->
          "ALTER TABLE t "
              + Stream.generate(this::generateAction)
                  .limit(1 + random.nextInt(3))
                  .collect(joining(", "));
    };
  }

  /** Returns a write. Every type accepts a quoted integer. */
  String generateWrite() {
    int id = random.nextInt(400);
    return switch (random.nextInt(5)) {
      case 0 -> "DELETE FROM t WHERE id % 97 = " + id % 97;
      case 1 -> "UPDATE t SET day = 1 - day, id = id + 1000 WHERE id = " + id;
      case 2 ->
          "UPDATE t SET %s = %s WHERE id BETWEEN %d AND %3$d + %d"
              .formatted(pickColumn(), generateValue(), id, random.nextInt(3));
      default ->
          "INSERT INTO t (day, id, %s) VALUES (%d, %d, %s) ON CONFLICT (day, id) DO UPDATE SET %1$s = excluded.%1$s"
              .formatted(pickColumn(), id % 2, id, generateValue());
    };
  }

  int pickCount(int maximum) {
    return 1 + random.nextInt(maximum);
  }

  private String generateAction() {
    String column = pickColumn();
    String type = pickOne(TYPES);
    return switch (random.nextInt(14)) {
      case 0 -> "ADD %s %s".formatted(column, type);
      case 1, 2 ->
          "ADD COLUMN IF NOT EXISTS %s %s DEFAULT %s %s"
              .formatted(column, type, generateValue(), pickOne(List.of("", "NOT NULL")));
      case 3 ->
          "ADD %s int GENERATED ALWAYS AS (id %% 7 + num_nulls(%s)) STORED"
              .formatted(column, pickColumn());
      case 4 -> "DROP %s CASCADE".formatted(column);
      case 5 -> "ALTER %s TYPE %s".formatted(column, type);
      case 6, 7 -> "ALTER %s TYPE %s USING %s::text::%2$s".formatted(column, type, pickColumn());
      case 8 -> "ALTER %s TYPE text USING concat(%s, id %% 3)".formatted(column, pickColumn());
      case 9 -> "ALTER id TYPE " + pickOne(List.of("bigint", "int", "numeric"));
      case 10 -> "ALTER %s SET DEFAULT %s".formatted(column, generateValue());
      case 11 ->
          "ALTER %s %s"
              .formatted(
                  column,
                  pickOne(
                      List.of(
                          "DROP DEFAULT",
                          "SET NOT NULL",
                          "DROP NOT NULL",
                          "DROP EXPRESSION IF EXISTS")));
      case 12 ->
          "ADD CONSTRAINT c%d CHECK (length(%s::text) < %d) %s"
              .formatted(
                  nextObjectNumber++,
                  column,
                  2 + random.nextInt(9),
                  pickOne(List.of("", "NOT VALID")));
      default ->
          "%s CONSTRAINT c%d"
              .formatted(
                  pickOne(List.of("DROP", "VALIDATE")), random.nextInt(nextObjectNumber + 1));
    };
  }

  private String generateValue() {
    return random.nextInt(8) == 0
        ? "NULL"
        : "'" + random.nextInt(random.nextInt(6) == 0 ? 100_000 : 1000) + "'";
  }

  private String pickColumn() {
    return pickOne(COLUMNS);
  }

  private String pickOne(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
