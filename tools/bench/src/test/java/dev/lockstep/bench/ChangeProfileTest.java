package dev.lockstep.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.bench.ChangeProfile.HostUsage;
import dev.lockstep.bench.ChangeProfile.Quantiles;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeProfileTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private static NodeMetrics createSample(int second, double user, double idle, double steal) {
    return new NodeMetrics(
        second * SECOND_NANOS,
        Map.of(
            "lockstep_host_processors",
            2.0,
            "lockstep_host_cpu_seconds{mode=\"user\"}",
            user,
            "lockstep_host_cpu_seconds{mode=\"idle\"}",
            idle,
            "lockstep_host_cpu_seconds{mode=\"steal\"}",
            steal,
            "lockstep_host_sent_bytes{interface=\"eth0\"}",
            second * 3e6,
            "lockstep_host_sent_bytes{interface=\"lo\"}",
            second * 9e6,
            "lockstep_disk_busy_seconds",
            second * 0.25));
  }

  @Test
  void measuresUseInTheMainPeriodAndStealTimeInTheWholeChange() {
    HostHistory history =
        new HostHistory(
            "host",
            "shard-0",
            List.of(
                createSample(0, 0, 0, 0),
                createSample(1, 0, 0, 2),
                createSample(2, 1, 0.5, 2.5),
                createSample(3, 2, 1, 3),
                createSample(4, 2.5, 1, 4.5),
                createSample(5, 2.5, 1, 6.5)));

    assertThat(history.computeUsage(SECOND_NANOS, 3 * SECOND_NANOS, 4 * SECOND_NANOS))
        .isEqualTo(new HostUsage("host", "shard-0", 2, 50, 0, 0, 25, 25, 25, 3, 2.5, 75));
  }

  @Test
  void computesWhenHalfAndNinetyPercentOfTheShardsHadFinished() {
    assertThat(Quantiles.compute(IntStream.range(0, 120).mapToObj(index -> 120.0 - index).toList()))
        .isEqualTo(new Quantiles(120, 60, 108, 120));
    assertThat(Quantiles.compute(List.of(7.0))).isEqualTo(new Quantiles(1, 7, 7, 7));
    assertThat(Quantiles.compute(List.of())).isNull();
  }
}
