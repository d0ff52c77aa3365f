package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.CopyScenario.selectOne;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Generates valid writes to the table of a {@link CopyScenario}. Each generator owns the ids with
 * one remainder, so the writes of different generators commute. Not thread-safe.
 */
final class WriteGenerator {
  static final int GENERATOR_COUNT = 3;
  private static final int HOT_ROW_COUNT = 10;

  /** Runs a statement before the triggers of the calling statement have fired. */
  static final String CREATE_FUNCTION =
      "CREATE FUNCTION public.run_write(write text, id int) RETURNS void LANGUAGE plpgsql AS 'BEGIN"
          + " EXECUTE write USING id; END'";

  private final CopyScenario scenario;
  private final RandomGenerator random;
  private final int remainder;
  private int idCount;

  WriteGenerator(CopyScenario scenario, RandomGenerator random, int remainder) {
    this.scenario = scenario;
    this.random = random;
    this.remainder = remainder;
    this.idCount = Math.ceilDiv(scenario.path().rowCount, GENERATOR_COUNT);
  }

  String generateWrite() {
    int coldId =
        getId(random.nextInt(random.nextBoolean() ? HOT_ROW_COUNT : idCount - 20, idCount));
    int id = random.nextBoolean() ? coldId : selectHotId();
    return switch (random.nextInt(13)) {
      case 0 -> generateInsert(random.nextInt(1, 20));
      case 1 -> "DELETE FROM t WHERE id = " + coldId;
      case 2 -> generateUpdate(coldId);
      case 3 -> "UPDATE p0 SET n = n + 1 WHERE id = " + id;
      case 4 ->
          "INSERT INTO t (day, id) SELECT day, id FROM t WHERE id = %d ON CONFLICT (%s) DO UPDATE SET n = t.n + 1"
              .formatted(id, scenario.key());
      case 5 ->
          "WITH old AS (DELETE FROM t WHERE id = %d RETURNING *) INSERT INTO t (day, id, rank) SELECT day, id, rank FROM old"
              .formatted(id);
      case 6 ->
          "UPDATE t SET payload = repeat(md5(n::text), %s) WHERE id = %d"
              .formatted(scenario.hasPayload() ? selectOne(random, List.of(1, 100, 1_100)) : 1, id);
      case 7 -> "SAVEPOINT undone; " + generateUpdate(id) + "; ROLLBACK TO undone";
      case 8 ->
          "WITH written AS (%s RETURNING id) SELECT run_write('%s WHERE id = $1', id) FROM written"
              .formatted(
                  random.nextBoolean() ? generateInsert(2) : generateUpdate(coldId),
                  selectOne(
                      random,
                      List.of(
                          "UPDATE t SET n = n + 7",
                          "UPDATE t SET day = 1 - day, id = -id",
                          "DELETE FROM t")));
      case 12 -> generateReinsertion(coldId);
      default -> generateRankExchange(id, selectHotId());
    };
  }

  String generateInsert(int rowCount) {
    idCount += rowCount;
    return "INSERT INTO t (day, id, rank) SELECT 0, i, i FROM generate_series(%d, %d, %d) i"
        .formatted(getId(idCount - rowCount), getId(idCount - 1), GENERATOR_COUNT);
  }

  String generateHotRowUpdate() {
    return "UPDATE t SET n = n + 1 WHERE id >= 0 AND id < %d AND id %% %d = %d"
        .formatted(getId(HOT_ROW_COUNT), GENERATOR_COUNT, remainder);
  }

  private String generateUpdate(int id) {
    return "UPDATE t SET %s WHERE id = %d"
        .formatted(
            selectOne(random, List.of("n = n + 1", "day = 1 - day", "id = " + getId(idCount++))),
            id);
  }

  /** A nested statement inserts the key that its calling statement has freed. */
  private String generateReinsertion(int id) {
    return "WITH freed AS (%s WHERE id = %d RETURNING day) SELECT run_write(format('INSERT INTO t (day, id) VALUES (%%s, $1)', day), %2$d) FROM freed"
        .formatted(
            random.nextBoolean() ? "DELETE FROM t" : "UPDATE t SET id = " + getId(idCount++), id);
  }

  private static String generateRankExchange(int firstId, int secondId) {
    return "UPDATE t SET rank = other.rank FROM t other WHERE t.id IN (%1$d, %2$d) AND other.id IN (%1$d, %2$d) AND other.id <> t.id"
        .formatted(firstId, secondId);
  }

  private int selectHotId() {
    return getId(random.nextInt(HOT_ROW_COUNT));
  }

  private int getId(int index) {
    return index * GENERATOR_COUNT + remainder;
  }
}
