package dev.lockstep.cli.bench;

import static dev.lockstep.core.model.ChangeState.ABORTED;
import static dev.lockstep.core.model.ChangeState.COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.TableVerifier.Verification;
import dev.lockstep.core.model.ChangeState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DemoSummaryTest {
  private static final List<String> NONE = List.of();
  private static final List<String> PROBLEM = List.of("a problem");

  @Test
  void eachProblemFailsItsOwnCheck() {
    assertThat(formatResults(COMMITTED, NONE, NONE, NONE)).containsExactly("ok", "ok", "ok", "ok");
    assertThat(formatResults(ABORTED, NONE, NONE, NONE))
        .containsExactly("FAILED", "ok", "ok", "ok");
    assertThat(formatResults(COMMITTED, PROBLEM, NONE, NONE))
        .containsExactly("ok", "FAILED", "ok", "ok");
    assertThat(formatResults(COMMITTED, NONE, PROBLEM, NONE))
        .containsExactly("ok", "ok", "FAILED", "ok");
    assertThat(formatResults(COMMITTED, NONE, NONE, PROBLEM))
        .containsExactly("ok", "ok", "ok", "FAILED");
  }

  /** Returns the first word of each check. */
  private static List<String> formatResults(
      ChangeState state,
      List<String> schemaProblems,
      List<String> lostWrites,
      List<String> errors) {
    WriteLatency latency = new WriteLatency(100, 1, 2, 3);
    var report =
        new ChangeBenchmark.Report(
            new ObjectMapper().convertValue(Map.of("state", state), ChangeStatus.class),
            10,
            2,
            latency,
            latency,
            latency,
            latency,
            latency,
            new ChangeBenchmark.Breakdown(List.of(), List.of(), List.of(), List.of()),
            new ChangeBenchmark.Cost(0, 0, 0),
            null,
            List.of(),
            NONE,
            new Verification("events", 2, 30, 15_000, "", 6, 0, schemaProblems, NONE, null),
            errors,
            Stream.concat(lostWrites.stream(), schemaProblems.stream()).toList(),
            null);
    return DemoSummary.formatLines(report).stream()
        .limit(4)
        .map(line -> line.substring(0, line.indexOf(' ')))
        .toList();
  }
}
