package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.JvmOptions;
import dev.lockstep.testkit.CommandOutput;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChaosCommandTest {
  @Test
  void shortRunUnderFaultsKeepsEveryPromise() throws Exception {
    Path directory = Files.createTempDirectory(Path.of("target"), "chaos-");
    List<String> arguments =
        List.of("chaos", "--json", "--duration=30s", "--changes=3", "--output=" + directory);

    CommandOutput output =
        CommandOutput.runProcess(JvmOptions.createProcessBuilder(List.of(), arguments));

    assertThat(output.exitCode()).as("%s", output).isZero();
    JsonNode report = output.parseJson();
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("fault_counts")).isNotEmpty();
    assertThat(report.at("/operation_counts/OK").asLong()).isGreaterThan(100);
    assertThat(directory.resolve("timeline.svg")).content().contains("chaos-3");
  }
}
