package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.JvmOptions;
import dev.lockstep.testkit.CommandOutput;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ChaosCommandTest {
  @Test
  void shortRunUnderFaultsKeepsEveryPromise() throws Exception {
    Path directory = Files.createTempDirectory(Path.of("target"), "chaos-");
    JsonNode report = runChaos("--duration=30s", "--changes=3", "--output=" + directory);
    assertThat(report.get("fault_counts")).isNotEmpty();
    assertThat(report.at("/operation_counts/OK").asLong()).isGreaterThan(100);
    assertThat(directory.resolve("timeline.svg")).content().contains("chaos-3");
  }

  @Test
  void changeThatLosesAShardTimesOut() throws Exception {
    Path directory = Files.createTempDirectory(Path.of("target"), "chaos-");
    JsonNode report =
        runChaos("--duration=1s", "--changes=4", "--outage-interval=1ms", "--output=" + directory);
    assertThat(report.get("timeout_counts")).isNotEmpty();
  }

  private static JsonNode runChaos(String... options) throws Exception {
    List<String> arguments =
        Stream.concat(Stream.of("chaos", "--json", "--no-resource-faults"), Stream.of(options))
            .toList();
    CommandOutput output =
        CommandOutput.runProcess(JvmOptions.createProcessBuilder(List.of(), arguments));
    assertThat(output.exitCode()).as("%s", output).isZero();
    JsonNode report = output.parseJson();
    assertThat(report.get("violations")).isEmpty();
    return report;
  }
}
