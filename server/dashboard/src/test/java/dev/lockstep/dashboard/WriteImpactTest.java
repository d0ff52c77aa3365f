package dev.lockstep.dashboard;

import static dev.lockstep.rpc.Metrics.LATENCY_BOUNDS_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.dashboard.WriteHistory.Interval;
import dev.lockstep.dashboard.WriteSampler.Sample;
import dev.lockstep.dashboard.WriteSampler.Samples;
import dev.lockstep.dashboard.WriteSeries.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteImpactTest {
  private static final long FIRST_SECOND = 1_800_000_000;
  private static final int WRITES_PER_SECOND = 100;

  private final Path directory;
  private WriteHistory history;
  private long currentSecond = FIRST_SECOND;

  WriteImpactTest(@TempDir Path directory) {
    this.directory = directory;
    history = new WriteHistory(directory);
  }

  @Test
  void baselineAndChartOutlastHoursAndARestart() {
    recordWrites(317, 0.02);
    long startSecond = currentSecond;
    recordWrites(3 * 3_600, 0.03);
    recordWrites(20, 0.1);
    restartGateway();

    WriteImpact impact = computeImpact(startSecond, null, null);

    assertThat(impact.before().p99Millis()).isCloseTo(19.95, within(0.01));
    assertThat(impact.before().writeCount()).isEqualTo(60 * WRITES_PER_SECOND);
    assertThat(impact.budgetMillis()).isCloseTo(39.9, within(0.01));
    assertThat(impact.during()).extracting(Point::coverage).isEqualTo(1.0);
    assertThat(impact.recent().p99Millis()).isBetween(75.0, 100.0);
    assertThat(impact.overBudget()).isTrue();
    assertThat(impact.points())
        .hasSizeBetween(100, 402)
        .allMatch(point -> point.writeCount() > 0 || point.timeMillis() <= FIRST_SECOND * 1_000);
    assertThat(impact.points().getFirst().timeMillis()).isLessThan(startSecond * 1_000);
    assertThat(history.listSamples(new Interval(0, currentSecond))).hasSizeLessThan(6_000);
  }

  @Test
  void endedChangeIsJudgedByItsOwnPeriod() {
    recordWrites(60, 0.002);
    long startSecond = currentSecond;
    recordWrites(10, 0.02);
    long endSecond = currentSecond;
    recordWrites(30, 0.5);

    WriteImpact impact = computeImpact(startSecond, endSecond, null);
    WriteImpact strict = computeImpact(startSecond, endSecond, new LatencyBudget(5_000, true, 0));

    assertThat(impact.budgetMillis()).isEqualTo(32);
    assertThat(impact.overBudget()).isFalse();
    assertThat(impact.recent().p99Millis()).isGreaterThan(250);
    assertThat(strict.budgetMillis()).isEqualTo(5);
    assertThat(strict.overBudget()).isTrue();
  }

  @Test
  void shortChangeHasNoVerdictOnceOnlyMinutesRemain() {
    recordWrites(90, 0.002);
    long startSecond = currentSecond;
    recordWrites(1, 0.5);
    recordWrites(2 * 3_600, 0.002);

    WriteImpact impact = computeImpact(startSecond, startSecond + 1, null);

    assertThat(impact.during()).isNull();
    assertThat(impact.overBudget()).isNull();
  }

  @Test
  void downtimeReducesTheCoverageAndADamagedLineIsSkipped() throws IOException {
    recordWrites(60, 0.002);
    long startSecond = currentSecond;
    recordWrites(30, 0.002);
    Files.write(
        directory.resolve("write-history-v1.jsonl"),
        new byte[] {'{', '"', 0, (byte) 0xff},
        StandardOpenOption.APPEND);
    currentSecond += 40;
    restartGateway();
    recordWrites(30, 0.002);
    restartGateway();

    WriteImpact impact = computeImpact(startSecond, null, null);

    assertThat(impact.before().coverage()).isEqualTo(1);
    assertThat(impact.during()).extracting(Point::coverage).isEqualTo(0.6);
  }

  @Test
  void budgetOfTheShardsAppliesWithoutABaseline() {
    long startSecond = currentSecond;
    recordWrites(30, 0.05);

    WriteImpact impact = computeImpact(startSecond, null, new LatencyBudget(80_000, false, 10));

    assertThat(impact.before().coverage()).isZero();
    assertThat(impact.budgetMillis()).isEqualTo(80);
    assertThat(impact.overBudget()).isFalse();
  }

  private void restartGateway() {
    history = new WriteHistory(directory);
    history.loadSamples();
  }

  /** Adds samples whose writes are all in the bucket that ends at {@code boundSeconds}. */
  private void recordWrites(int secondCount, double boundSeconds) {
    int bucketIndex = LATENCY_BOUNDS_SECONDS.indexOf(boundSeconds);
    List<Long> counts =
        IntStream.rangeClosed(0, LATENCY_BOUNDS_SECONDS.size())
            .mapToObj(index -> index == bucketIndex ? WRITES_PER_SECOND : 0L)
            .toList();
    for (int index = 0; index < secondCount; index++) {
      history.addSample(new Sample(++currentSecond, counts, 0, 0, Map.of(), 1));
    }
  }

  /** {@code endSecond} is null for a running change. */
  private WriteImpact computeImpact(
      long startSecond, @Nullable Long endSecond, @Nullable LatencyBudget budget) {
    long nowMillis = (currentSecond + 1) * 1_000;
    return WriteImpact.computeImpact(
        new ChangePeriod(
            startSecond * 1_000,
            endSecond == null ? nowMillis : endSecond * 1_000,
            endSecond == null),
        budget,
        nowMillis,
        true,
        1,
        intervals -> List.of(new Samples(intervals.stream().map(history::sumSamples).toList())));
  }
}
