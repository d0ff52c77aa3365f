package dev.lockstep.cli.option;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.lockstep.common.Json;
import java.io.IOException;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The {@code --json} option, as a mixin. */
public final class JsonOption {
  @Option(names = "--json", description = "Prints the report as JSON.")
  private boolean enabled;

  public boolean isEnabled() {
    return enabled;
  }

  /** Prints {@code report} as one line of JSON with snake_case keys, or else as text. */
  public <T> void printReport(T report, Consumer<T> textPrinter) throws IOException {
    if (enabled) {
      System.out.println(
          Json.MAPPER
              .copy()
              .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .writeValueAsString(report));
    } else {
      textPrinter.accept(report);
    }
  }
}
