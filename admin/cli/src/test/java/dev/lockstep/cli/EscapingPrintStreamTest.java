package dev.lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class EscapingPrintStreamTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final PrintStream log = new EscapingPrintStream(new PrintStream(output, true, UTF_8));

  @Test
  void escapesOnlyControlCharacters() {
    log.printf("%s\t£é日本%n", "\033[2J\r\u009b\177");
    assertThat(output.toString(UTF_8)).isEqualTo("\\u001b[2J\\u000d\\u009b\\u007f\t£é日本\n");
  }

  @Test
  void formatArgumentCannotStartALine() {
    log.printf("%s %d%n%s%n", "a\nCOMMITTED", 1, List.of("b\nABORTED"));
    assertThat(output.toString(UTF_8).lines()).containsExactly("a\\nCOMMITTED 1", "[b\\nABORTED]");
  }

  @Test
  void messageCannotStartALogLine() {
    log.println("table=a\nERROR forged");
    new IllegalStateException("b\nERROR forged").printStackTrace(log);
    assertThat(output.toString(UTF_8).lines().filter(line -> !line.startsWith("\tat ")))
        .containsExactly(
            "table=a\\nERROR forged", "java.lang.IllegalStateException: b\\nERROR forged");
  }
}
