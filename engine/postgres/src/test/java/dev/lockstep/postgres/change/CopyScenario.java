package dev.lockstep.postgres.change;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A generated table t with partitions p0 and p1, and a change that plain PostgreSQL accepts for any
 * rows that a {@link WriteGenerator} leaves.
 *
 * @param key the columns of the primary key
 */
record CopyScenario(CopyPath path, String script, String key, boolean hasPayload, String ddl) {
  /** How p0 is copied. */
  enum CopyPath {
    SINGLE_TRANSACTION(600),
    CHUNKS(20_000),
    STREAM(50_000),
    INCREMENTAL(60_000),
    REMOTE(6_000);

    final int rowCount;

    CopyPath(int rowCount) {
      this.rowCount = rowCount;
    }
  }

  private static final List<String> KEY_TYPES =
      List.of(
          "float8 DEFAULT 0.1::float8 + 0.2",
          "text DEFAULT E'it''s \\\\ \"%s\" {?}'",
          "numeric DEFAULT 1.50",
          "timestamptz DEFAULT '1899-12-31 23:59:59.999999+05:30'",
          "int[] DEFAULT '{1,NULL}'",
          "interval DEFAULT '-1 month 1 day'");

  static CopyScenario generateScenario(CopyPath path, RandomGenerator random) {
    // A stream carries no out-of-line values.
    boolean hasPayload = random.nextBoolean() && path != CopyPath.STREAM;
    boolean hasDeferrableConstraint = random.nextInt(3) > 0 || path == CopyPath.CHUNKS;
    String key = selectOne(random, List.of("day, \"K k\", id", "id, day, \"K k\""));
    List<String> script = new ArrayList<>();
    script.add(
        """
        CREATE TABLE t (day int, unused int, n int NOT NULL DEFAULT 0, id int, "K k" %s, rank int,
          total int GENERATED ALWAYS AS (n + id) STORED, payload text, PRIMARY KEY (%s)) PARTITION BY RANGE (day);
        ALTER TABLE t ALTER payload SET STORAGE EXTERNAL;
        CREATE INDEX by_id ON t (id)
        """
            .formatted(selectOne(random, KEY_TYPES), key));
    script.add("CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2)");
    script.add(
        "CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1)"
            + (path == CopyPath.STREAM ? " WITH (fillfactor = 10)" : ""));
    script.add(random.nextInt(1, 4), "ALTER TABLE t DROP unused");
    script.add(
        "INSERT INTO t (day, id, rank) SELECT (i %% 10 = 0)::int, i, i FROM generate_series(0, %d) i"
            .formatted(path.rowCount - 1));
    if (hasDeferrableConstraint) {
      script.add(
          "ALTER TABLE t ADD UNIQUE (day, rank) DEFERRABLE INITIALLY "
              + (random.nextInt(4) > 0 ? "DEFERRED" : "IMMEDIATE"));
    }
    return new CopyScenario(
        path, String.join(";\n", script), key, hasPayload, generateDdl(path, key, random));
  }

  private static String generateDdl(CopyPath path, String key, RandomGenerator random) {
    boolean preservesKey =
        random.nextBoolean() || path == CopyPath.INCREMENTAL || path == CopyPath.REMOTE;
    List<String> keyActions =
        preservesKey
            ? List.of("ALTER rank TYPE bigint", "ADD note text DEFAULT 'added'")
            : List.of(
                "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (" + key + ", n)",
                "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (" + key + ") DEFERRABLE");
    List<String> columnActions =
        List.of(
            "ALTER total DROP EXPRESSION",
            "DROP total, ALTER id TYPE " + (preservesKey ? "bigint" : "text"),
            "ALTER payload TYPE bytea USING payload::bytea",
            "ADD doubled int GENERATED ALWAYS AS (n * 2) STORED; CREATE INDEX ON t (doubled)");
    return "ALTER TABLE t %s; ALTER TABLE t %s"
        .formatted(selectOne(random, keyActions), selectOne(random, columnActions));
  }

  static <T> T selectOne(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
