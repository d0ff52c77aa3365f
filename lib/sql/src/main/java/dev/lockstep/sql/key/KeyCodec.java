package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyType;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts between partition key values and the longs that {@link KeyType} defines. A decoder
 * returns a value only if PostgreSQL reads the input identically under every DateStyle and time
 * zone database; for all other input it returns empty, and PostgreSQL has to evaluate it.
 */
public final class KeyCodec {
  static final long MICROS_PER_DAY = 86_400_000_000L;

  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final Set<String> UTC_NAMES = Set.of("UTC", "Etc/UTC", "GMT", "Etc/GMT");
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]{1,19}");
  private static final Pattern ISO_TIMESTAMP =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)"
              + "(?:[ T](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,6}))?)?|(?= )|$)"
              + "(?: ?(Z|([+-])(0\\d|1[0-5])(?::?([0-5]\\d))?))?");

  private KeyCodec() {}

  /** Decodes a decimal integer or an ISO 8601 date or timestamp. */
  public static OptionalLong decodeText(KeyType type, String text, String timeZone) {
    try {
      if (KeyTypes.isInteger(type)) {
        return INTEGER.matcher(text).matches()
            ? OptionalLong.of(Long.parseLong(text))
            : OptionalLong.empty();
      }
      Matcher fields = ISO_TIMESTAMP.matcher(text);
      return fields.matches() ? decodeFields(type, fields, timeZone) : OptionalLong.empty();
    } catch (NumberFormatException | DateTimeException outOfRange) {
      return OptionalLong.empty();
    }
  }

  private static OptionalLong decodeFields(KeyType type, Matcher fields, String timeZone) {
    LocalDate date =
        LocalDate.of(parseField(fields, 1), parseField(fields, 2), parseField(fields, 3));
    LocalTime time =
        LocalTime.of(parseField(fields, 4), parseField(fields, 5), parseField(fields, 6));
    long days = date.toEpochDay() - EPOCH_DAY;
    boolean needsZoneRules =
        type == KeyType.TIMESTAMPTZ && fields.group(8) == null && !isUtc(timeZone);
    if (date.getYear() == 0 || needsZoneRules) {
      return OptionalLong.empty();
    } else if (type == KeyType.DATE) {
      return OptionalLong.of(days);
    }
    long seconds = time.toSecondOfDay();
    if (type == KeyType.TIMESTAMPTZ) {
      int offsetSeconds = parseField(fields, 10) * 3600 + parseField(fields, 11) * 60;
      seconds += "-".equals(fields.group(9)) ? offsetSeconds : -offsetSeconds;
    }
    return OptionalLong.of(
        days * MICROS_PER_DAY + seconds * MICROS_PER_SECOND + parseMicros(fields.group(7)));
  }

  private static int parseField(Matcher fields, int group) {
    String digits = fields.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static int parseMicros(@Nullable String fraction) {
    return fraction == null ? 0 : Integer.parseInt(fraction + "0".repeat(6 - fraction.length()));
  }

  /** Decodes the binary format of {@code type}; empty if the length does not match. */
  public static OptionalLong decodeBinary(KeyType type, byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return switch (type) {
      case SMALLINT ->
          value.length == 2 ? OptionalLong.of(buffer.getShort()) : OptionalLong.empty();
      case INTEGER, DATE ->
          value.length == 4 ? OptionalLong.of(buffer.getInt()) : OptionalLong.empty();
      case BIGINT, TIMESTAMP, TIMESTAMPTZ ->
          value.length == 8 ? OptionalLong.of(buffer.getLong()) : OptionalLong.empty();
      case TEXT, UUID -> OptionalLong.empty();
    };
  }

  /** Returns {@code instant} in the binary format of timestamptz. */
  public static byte[] encodeTimestamp(Instant instant) {
    long micros =
        instant.getEpochSecond() * MICROS_PER_SECOND
            + instant.getNano() / 1000
            - EPOCH_DAY * MICROS_PER_DAY;
    return ByteBuffer.allocate(Long.BYTES).putLong(micros).array();
  }

  /** Returns a typed SQL constant whose value does not depend on session settings. */
  public static String formatConstant(KeyType type, long key) {
    return "'" + formatText(type, key) + "'::pg_catalog." + KeyTypes.getTypeName(type);
  }

  /** Returns input text for {@code key} whose value does not depend on session settings. */
  public static String formatText(KeyType type, long key) {
    boolean isDate = type == KeyType.DATE;
    if (KeyTypes.isInteger(type)) {
      return Long.toString(key);
    } else if (key == (isDate ? Integer.MAX_VALUE : Long.MAX_VALUE)) {
      return "infinity";
    } else if (key == (isDate ? Integer.MIN_VALUE : Long.MIN_VALUE)) {
      return "-infinity";
    }
    LocalDate date =
        LocalDate.ofEpochDay(EPOCH_DAY + (isDate ? key : Math.floorDiv(key, MICROS_PER_DAY)));
    LocalTime time = LocalTime.ofNanoOfDay(Math.floorMod(key, MICROS_PER_DAY) * 1000);
    return String.format(
        Locale.ROOT,
        "%04d-%02d-%02d%s%s",
        date.getYear() > 0 ? date.getYear() : 1 - date.getYear(),
        date.getMonthValue(),
        date.getDayOfMonth(),
        isDate ? "" : " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + "+00",
        date.getYear() > 0 ? "" : " BC");
  }

  static boolean isUtc(String timeZone) {
    return UTC_NAMES.contains(timeZone);
  }
}
