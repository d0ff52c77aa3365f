package dev.lockstep.acceptance.sql;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates deterministic statements on the table of {@code schema.sql}, some of them invalid. */
final class StatementGenerator {
  private final Random random;

  StatementGenerator(long seed) {
    this.random = new Random(seed);
  }

  private String pickOne(String... alternatives) {
    return alternatives[random.nextInt(alternatives.length)];
  }

  private List<String> generateList(int maxCount, Supplier<String> generator) {
    return Stream.generate(generator).limit(random.nextInt(1, maxCount + 1)).toList();
  }

  private String generateDay() {
    int day = random.nextInt(1, 10);
    return pickOne(
        "'2024-03-0" + day + "'",
        "DATE '2024-03-0" + day + "'",
        "DATE '2024-02-29' + " + day,
        "'March " + day + ", 2024'",
        "make_date(2024, 3, " + day + ")",
        "'2024-03-0" + day + " 13:00'::timestamp",
        "CAST('2024-03-0" + day + " 11:30+02' AS timestamptz)");
  }

  /** Floating-point values are dyadic, so their sums do not depend on the order of addition. */
  private String generateRow() {
    return Stream.of(
            Integer.toString(random.nextInt(120)),
            generateDay(),
            pickOne("'a'", "'B'", "'é'", "'Z z'", "''", "E'it\\'s\\\\'", "'日本'", "NULL", "DEFAULT"),
            pickOne("'a'", "'A'", "'b'", "'ä'", "'_x'", "NULL"),
            pickOne(Integer.toString(random.nextInt(-9, 30)), "7", "0", "2147483647", "NULL"),
            pickOne(random.nextInt(-500, 500) + ".125", "1e15", "0.001", "NULL"),
            pickOne(random.nextInt(-99, 99) + ".5", "0.25", "NULL"),
            pickOne("true", "false", "NULL"),
            pickOne("'2024-03-10 02:30-08'", "'1969-12-31 23:59:59.999999Z'", "'infinity'", "NULL"),
            pickOne("'1 day 2 hours'", "'-3 mons'", "'00:00:01.5'", "NULL"),
            pickOne("'{\"a\": [1, null]}'", "'{\"a\": \"x\"}'", "'[]'", "NULL"),
            pickOne("'{1,NULL}'", "'{{1},{2}}'", "'{}'", "NULL"),
            random.nextInt(100) == 0
                ? "repeat('xyz', 40000)::bytea"
                : pickOne("'\\x00ff'", "''", "NULL"))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  String generateInsert() {
    return "INSERT INTO %s (id, day, \"Kind\", label, n, amount, ratio, flag, at, span, doc, tags, blob) VALUES %s %s %s"
        .formatted(
            pickOne("events", "public.events", "\"events\""),
            String.join(", ", generateList(12, this::generateRow)),
            pickOne(
                "", "ON CONFLICT DO NOTHING", "ON CONFLICT (id, day) DO UPDATE SET n = excluded.n"),
            pickOne("", "RETURNING id, day, \"Kind\""));
  }

  String generateWrite() {
    String filter = " WHERE id % 7 = " + random.nextInt(7) + " AND (" + generateCondition(2) + ")";
    String assignment =
        pickOne(
            "n = n + 1", "n = -20", "flag = NOT flag, day = day", "(label, n) = ('b', DEFAULT)");
    String returning = pickOne("", " RETURNING id, day, n");
    return pickOne(
        generateInsert(),
        "UPDATE events e SET " + assignment + filter + returning,
        "DELETE FROM public.events AS e" + filter + " AND flag" + returning);
  }

  private String generateCondition(int depth) {
    if (depth > 0 && random.nextBoolean()) {
      String left = generateCondition(depth - 1);
      String right = generateCondition(depth - 1);
      return pickOne(
          left + " AND " + right,
          left + " OR " + right,
          "(" + left + " OR " + right + ")",
          "NOT " + left,
          left + " IS NOT TRUE");
    }
    String operator = pickOne(" = ", " < ", " <= ", " > ", " >= ", " <> ");
    String day = pickOne("day", "e.day", "(\"day\")");
    return pickOne(
        day + operator + generateDay(),
        generateDay() + operator + day,
        day
            + pickOne(" BETWEEN ", " NOT BETWEEN ", " BETWEEN SYMMETRIC ")
            + generateDay()
            + " AND "
            + generateDay(),
        day
            + pickOne(" IN (", " NOT IN (")
            + String.join(", ", generateList(3, this::generateDay))
            + ")",
        "n" + operator + random.nextInt(20),
        pickOne(
            "flag",
            "label < 'B'",
            "\"Kind\" IS DISTINCT FROM 'a'",
            "id BETWEEN 10 AND 70",
            "true"));
  }

  private String generateExpression() {
    return pickOne(
        "id",
        "day",
        "e.day",
        "\"Kind\"",
        "label",
        "n",
        "amount",
        "ratio",
        "flag",
        "at",
        "span",
        "doc",
        "tags",
        "md5(blob)",
        "id % 5",
        "upper(label)",
        "doc ->> 'a'",
        "extract(day FROM day)",
        "\"Kind\" COLLATE \"und-x-icu\"",
        "label COLLATE \"C\"",
        "date_trunc('week', day)",
        "CASE WHEN n > 5 THEN 'high' END",
        "coalesce(n, -1)::text");
  }

  private String generateAggregate() {
    String call =
        pickOne(
            "count(*)",
            "count(" + pickOne("", "DISTINCT ") + generateExpression() + ")",
            pickOne("sum(", "avg(", "sum(DISTINCT ", "pg_catalog.avg(")
                + pickOne("id", "n", "amount", "ratio", "span")
                + ")",
            pickOne("min(", "max(")
                + pickOne("day", "label", "\"Kind\"", "amount", "at", "tags", "ratio")
                + ")",
            pickOne(
                "bool_and(flag)",
                "bit_or(n)",
                "stddev(n)",
                "string_agg(label, ',' order by label)"));
    return call + (random.nextInt(5) == 0 ? " FILTER (WHERE " + generateCondition(0) + ")" : "");
  }

  private String generateDirection() {
    return pickOne("", " DESC", " ASC NULLS FIRST", " DESC NULLS LAST");
  }

  private String generateLimit() {
    return pickOne(
        "",
        "",
        " LIMIT 7",
        " LIMIT 5 OFFSET 3",
        " OFFSET 2 ROWS FETCH FIRST ROW ONLY",
        " OFFSET 4",
        " LIMIT 0");
  }

  private String generateOrderByPositions(int columnCount) {
    return IntStream.rangeClosed(1, columnCount)
        .mapToObj(position -> position + generateDirection())
        .collect(Collectors.joining(", ", " ORDER BY ", generateLimit()));
  }

  String generateQuery() {
    String select = generateSelect();
    return random.nextInt(4) > 0
        ? select
        : pickOne(
            "SELECT * FROM (" + select + ") s",
            "SELECT EXISTS (" + select + ")",
            "WITH s AS (" + select + ") SELECT count(*) FROM s, kinds");
  }

  private String generateSelect() {
    List<String> keys = generateList(3, this::generateExpression);
    String keyList = String.join(", ", keys);
    String aggregates = String.join(", ", generateList(3, this::generateAggregate));
    String source = " FROM events e WHERE " + generateCondition(2);
    String totalOrder = generateDirection() + ", e.id, e.day DESC" + generateLimit();
    String having = pickOne("", " HAVING count(*) > 2", " HAVING sum(n) / 2 > 5");
    return pickOne(
        "SELECT " + pickOne("*", keyList) + source,
        "SELECT "
            + pickOne("e.*", keyList)
            + source
            + " ORDER BY "
            + generateExpression()
            + totalOrder,
        "SELECT " + keys.getFirst() + pickOne(" n", " AS n") + source + " ORDER BY n" + totalOrder,
        "SELECT DISTINCT " + keyList + source + generateOrderByPositions(keys.size()),
        "SELECT DISTINCT ON ("
            + keyList
            + ") id, day"
            + source
            + " ORDER BY "
            + keyList
            + totalOrder,
        "SELECT " + aggregates + source + having,
        "SELECT "
            + keyList
            + ", "
            + aggregates
            + source
            + " GROUP BY "
            + keyList
            + having
            + generateOrderByPositions(keys.size()),
        "SELECT "
            + keys.getFirst()
            + " AS k, "
            + aggregates
            + source
            + " GROUP BY "
            + pickOne("1", "k")
            + " ORDER BY count(*) DESC, k",
        "SELECT "
            + keyList
            + " IS NULL, "
            + aggregates
            + source
            + " GROUP BY "
            + pickOne(keyList, "ROLLUP (" + keyList + ")"));
  }

  /** Modifies only objects that the other generated statements do not require. */
  String generateSchemaChange() {
    String column = pickOne("extra", "\"Extra \"\"2\"\"\"", "\"select\"");
    String name = pickOne("first_object", "\"Second; object\"");
    String action =
        pickOne(
            "ADD COLUMN "
                + column
                + pickOne(
                    " int NOT NULL DEFAULT 3",
                    " text DEFAULT E'a\\n'",
                    " numeric(6, 2)[]",
                    " uuid NOT NULL"),
            "ADD IF NOT EXISTS " + column + " bigint GENERATED ALWAYS AS (id * 2) STORED",
            "DROP COLUMN " + pickOne("", "IF EXISTS ") + column,
            "ALTER "
                + column
                + pickOne(" SET NOT NULL", " DROP DEFAULT", " TYPE text", " SET DEFAULT NULL"),
            "RENAME " + column + " TO " + pickOne("extra", "\"select\""),
            pickOne(
                "ALTER n TYPE bigint",
                "ALTER n TYPE int USING n % 1000",
                "ALTER \"Kind\" TYPE varchar(9)",
                "ALTER ratio TYPE float8"),
            "ADD CONSTRAINT "
                + name
                + pickOne(
                    " CHECK (id >= 0)",
                    " CHECK (id < 5)",
                    " UNIQUE (day, id, n)",
                    " UNIQUE (day, flag)"),
            "DROP CONSTRAINT " + name);
    String index = pickOne("first_index", "\"Second Index\"");
    return random.nextInt(4) > 0
        ? "ALTER TABLE events " + action
        : pickOne(
            "CREATE INDEX "
                + index
                + " ON events "
                + pickOne("(n DESC) WHERE flag", "USING gin (doc)", "(lower(label)) INCLUDE (at)"),
            "DROP INDEX " + pickOne("", "IF EXISTS ") + index);
  }
}
