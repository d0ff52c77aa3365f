package dev.lockstep.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorSettingsTest {
  @TempDir Path directory;

  private Map<String, String> readSettings(String content) throws IOException {
    return OperatorSettings.readSettings(
        Files.writeString(directory.resolve(OperatorSettings.FILE_NAME), content));
  }

  @Test
  void readsTheSyntaxOfPostgres() throws IOException {
    assertThat(
            readSettings(
                """
                # jit = on

                Work_Mem='1 MB' # comment
                  random_page_cost 1.5
                autovacuum_naptime = 9s
                """))
        .isEqualTo(
            Map.of("work_mem", "1 MB", "random_page_cost", "1.5", "autovacuum_naptime", "9s"));
  }

  @ParameterizedTest
  @CsvSource({"4, '', 200", "30, '', 640", "256, '', 800", "4, max_connections = 300, 300"})
  void derivesTheConnectionsOfANewShardFromMemoryUnlessTheyAreSet(
      long hostGibibytes, String line, int expectedCount) throws IOException {
    PostgresTuning tuning =
        PostgresTuning.computeTuning(
                new PostgresTuning.Machine(hostGibibytes << 30, 1L << 40, 3), 120, "127.0.0.1")
            .withOverrides(readSettings(line));
    assertThat(tuning.maxConnections()).isEqualTo(expectedCount);
    // A value that differed between hosts would stop the standby with the lower one.
    assertThat(tuning.settings()).doesNotContainKey("max_connections");
  }

  @ParameterizedTest
  @CsvSource({
    "fsync = off, setting fsync cannot",
    "include other, setting include cannot",
    "max_connections = 801, max_connections is 801; expected 200 to 800",
    "max_connections = many, max_connections is many; expected 200 to 800",
    "work_mem =, expected name = value"
  })
  void refusesAnInvalidOrReservedSetting(String line, String expectedMessage) {
    assertThatThrownBy(() -> readSettings("\n" + line))
        .hasMessageContaining("line 2: " + expectedMessage);
  }
}
