package dev.lockstep.dashboard;

import static dev.lockstep.rpc.Metrics.LATENCY_BOUNDS_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.dashboard.WriteSampler.Sample;
import dev.lockstep.dashboard.WriteSampler.Samples;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteSeriesTest {
  @Test
  void quantilesWeightEachGatewayByItsWriteCount() {
    Samples busyGateway = createSamples(LATENCY_BOUNDS_SECONDS.indexOf(0.004), 980);
    Samples slowGateway = createSamples(LATENCY_BOUNDS_SECONDS.indexOf(1.0), 20);

    WriteSeries series = WriteSeries.mergeSamples(List.of(busyGateway, slowGateway), 3);

    assertThat(series.answeredGatewayCount()).isEqualTo(2);
    assertThat(series.points()).hasSize(1);
    WriteSeries.Point point = series.points().getFirst();
    assertThat(point.writeCount()).isEqualTo(1_000);
    assertThat(point.p50Millis()).isCloseTo(3 + 500.0 / 980, within(1e-9));
    assertThat(point.p99Millis()).isCloseTo(750, within(1e-9));
  }

  @Test
  void overflowBucketReportsTheLargestBound() {
    Samples samples = createSamples(LATENCY_BOUNDS_SECONDS.size(), 1);

    assertThat(WriteSeries.mergeSamples(List.of(samples), 1).points())
        .containsExactly(
            new WriteSeries.Point(100_000, 1, 1, 1, 30_000.0, 30_000.0, 0, 0, Map.of()));
  }

  @Test
  void secondWithoutWritesHasNoQuantiles() {
    assertThat(WriteSeries.mergeSamples(List.of(createSamples(0, 0)), 1).points())
        .containsExactly(new WriteSeries.Point(100_000, 1, 1, 0, null, null, 0, 0, Map.of()));
  }

  /** Returns second 100 with one non-empty bucket, followed by a second that the merge omits. */
  private static Samples createSamples(int bucketIndex, long writeCount) {
    List<Long> counts =
        IntStream.rangeClosed(0, LATENCY_BOUNDS_SECONDS.size())
            .mapToObj(index -> index == bucketIndex ? writeCount : 0)
            .toList();
    return new Samples(
        List.of(
            new Sample(100, counts, 0, 0, Map.of(), 1),
            new Sample(101, counts, 0, 0, Map.of(), 1)));
  }
}
