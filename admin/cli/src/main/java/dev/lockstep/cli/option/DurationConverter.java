package dev.lockstep.cli.option;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a positive duration: {@code 45} (seconds), {@code 500ms}, {@code 45s} or {@code 1h30m}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  /** Also reads zero. */
  public static final class NonNegative implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return text.matches("0+(ms|s|m|h)?") ? Duration.ZERO : new DurationConverter().convert(text);
    }
  }

  @Override
  public Duration convert(String text) {
    Duration duration;
    try {
      duration =
          text.endsWith("ms")
              ? Duration.ofMillis(Long.parseLong(text, 0, text.length() - 2, 10))
              : Duration.parse("PT" + text + (text.matches("[0-9.]+") ? "S" : ""));
    } catch (NumberFormatException | DateTimeParseException _) {
      throw new TypeConversionException("'" + text + "' is not a duration such as 45s or 2m");
    }
    if (!duration.isPositive() || duration.compareTo(MAX_DURATION) > 0) {
      throw new TypeConversionException(
          "duration '" + text + "' must be positive and at most a year");
    }
    return duration;
  }
}
