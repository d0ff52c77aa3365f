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
  @CsvSource({
    "fsync = off, setting fsync cannot",
    "include other, setting include cannot",
    "work_mem =, expected name = value"
  })
  void refusesAnInvalidOrReservedSetting(String line, String expectedMessage) {
    assertThatThrownBy(() -> readSettings("\n" + line))
        .hasMessageContaining("line 2: " + expectedMessage);
  }
}
