package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.change.build.context.WindowLogLimit;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WindowLogLimitTest {
  @RegisterExtension static final TemporaryPostgres SOURCE = new TemporaryPostgres();
  @RegisterExtension static final TemporaryPostgres TARGET = new TemporaryPostgres();

  private static final ChangeControls CLOSED =
      ChangeControls.DEFAULT.withWindow(new ChangeWindow("22:00", "06:00", true, 0));
  private static final String COLUMNS = "day int, id text, n int, PRIMARY KEY (day, id)";

  private static final String INSERT_ROWS =
      "INSERT INTO t SELECT 0, i, 0 FROM generate_series(1, 500) i";
  private static final String DDL = "ALTER TABLE t ALTER n TYPE bigint";

  /** It leaves the rows as they are. A key of this length is not compressed. */
  private static final String FILL_LOG =
      "INSERT INTO t SELECT 0, i || repeat('k', 1800), -1 FROM generate_series(1, %d) i; DELETE FROM t WHERE n = -1"
          .formatted(WindowLogLimit.MAX_LOG_BYTES / 1_800);

  @Test
  void largeLogContinuesItsBuildAndStartsNoOther() throws Exception {
    String script =
        """
        CREATE TABLE t (%s) PARTITION BY LIST (day);
        CREATE TABLE p0 PARTITION OF t FOR VALUES IN (0);
        CREATE TABLE p1 PARTITION OF t FOR VALUES IN (1);
        %s; INSERT INTO t VALUES (1, '', 0)
        """
            .formatted(COLUMNS, INSERT_ROWS);
    try (TableFixture table = new TableFixture(SOURCE, "t", script)) {
      ChangeExecution change = table.beginChange(DDL);
      change.setControls(ChangeControls.DEFAULT.withMaxRowsPerSecond(1));
      change.startBuild();
      waitUntil(() -> getPhase(change, "p0") == PartitionPhase.COPYING);
      change.setControls(CLOSED);
      assertStaysUncopied(change);

      table.executeIn(table.getLiveNamespace(), FILL_LOG);

      waitUntil(() -> getPhase(change, "p0").compareTo(PartitionPhase.INDEXING) > 0);
      assertThat(getPhase(change, "p1")).isEqualTo(PartitionPhase.PENDING);
      table.commitAndCompare(change);
    }
  }

  @Test
  void largeLogOnTheSourceContinuesAMove() throws Exception {
    try (MoveFixture move = new MoveFixture(SOURCE, TARGET, COLUMNS, "p", INSERT_ROWS)) {
      move.beginChange(DDL, Strategy.COPY);
      ChangeExecution target = move.getTarget();
      target.setControls(CLOSED);
      target.startBuild();
      waitUntil(() -> getPhase(target, "p0") == PartitionPhase.COPYING);
      assertStaysUncopied(target);

      move.executeOnSource(FILL_LOG);

      waitUntil(() -> getPhase(target, "p0").compareTo(PartitionPhase.INDEXING) > 0);
      move.commitAndCompare("DELETE FROM t WHERE id = '1'");
    }
  }

  private static void assertStaysUncopied(ChangeExecution change) {
    await()
        .during(Duration.ofSeconds(2))
        .atMost(TableFixture.TIMEOUT)
        .until(() -> getPhase(change, "p0") == PartitionPhase.COPYING);
  }

  private static PartitionPhase getPhase(ChangeExecution change, String name) {
    BuildProgress progress = change.getProgress();
    assertThat(progress.failure()).isNull();
    return progress.partitions().containsKey(name)
        ? progress.partitions().get(name).phase()
        : PartitionPhase.PENDING;
  }
}
