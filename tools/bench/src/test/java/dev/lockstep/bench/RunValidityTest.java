package dev.lockstep.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunValidityTest {
  @ParameterizedTest
  @CsvSource({
    "20, 20, 40, 1000, ''",
    "50, 50, 60, 100, .*not under 50 ms",
    "20, 31, 40, 100, .*not steady.*",
    "20, 20, 41, 100, .*during the change is 2.05 times.*",
    "20, 20, 40, 1001, .*over 1 s"
  })
  void namesTheBrokenLimit(
      double p99Before, double p99OfHalf, double p99During, double maxDuring, String expected) {
    WriteLatency before = new WriteLatency(1, 1, p99Before, 100);
    List<WriteLatency> halves = List.of(before, new WriteLatency(1, 1, p99OfHalf, 100));
    WriteLatency during = new WriteLatency(1, 1, p99During, maxDuring);

    assertThat(String.join("\n", RunValidity.findBrokenLimits(before, halves, during, before)))
        .matches(expected);
  }
}
