package dev.lockstep.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.JvmOptions;
import dev.lockstep.testkit.CommandOutput;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DemoTest {
  private static final Pattern DIRECTORY = Pattern.compile("/\\S*lockstep-cluster-\\d+");

  private static ProcessBuilder createDemo() {
    return JvmOptions.createProcessBuilder(
        List.of(), List.of("demo", "--shards", "3", "--partitions", "30", "--json"));
  }

  @Test
  void commitsThroughTwoCoordinatorKills() throws Exception {
    CommandOutput output = CommandOutput.runProcess(createDemo());

    assertThat(output.exitCode()).as("%s", output).isZero();
    var report = output.parseJson();
    assertThat(report.at("/status/state").asText()).isEqualTo("COMMITTED");
    assertThat(report.at("/status/strategy").asText()).isEqualTo("COPY");
    assertThat(report.at("/coordinator_kill_count").asInt()).isEqualTo(2);
    assertThat(report.at("/status/epoch").asInt()).isGreaterThanOrEqualTo(3);
    assertThat(report.at("/verification/row_count").asLong()).isGreaterThan(30 * 500);
    assertThat(report.get("violations")).isEmpty();
    assertClusterRemoved(output.stderr());
  }

  @Test
  void leavesNothingBehindAfterASignal() throws Exception {
    Process demo = createDemo().start();
    try (var log = demo.errorReader()) {
      List<String> lines = log.lines().takeWhile(line -> !line.contains("writes/s")).toList();
      assertThat(findProcesses(findDirectory(lines.toString()))).isNotEmpty();

      demo.toHandle().destroy();
      demo.waitFor();

      assertClusterRemoved(lines.toString());
    } finally {
      demo.destroy();
    }
  }

  private static void assertClusterRemoved(String log) {
    String directory = findDirectory(log);
    assertThat(findProcesses(directory)).isEmpty();
    assertThat(Path.of(directory)).doesNotExist();
  }

  private static String findDirectory(String log) {
    return DIRECTORY.matcher(log).results().findFirst().orElseThrow().group();
  }

  private static List<String> findProcesses(String directory) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> process.info().commandLine().stream())
        .filter(command -> command.contains(directory))
        .toList();
  }
}
