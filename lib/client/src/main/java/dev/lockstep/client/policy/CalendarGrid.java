package dev.lockstep.client.policy;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.PartitionPolicy.Interval;
import dev.lockstep.core.model.PartitionPolicy.Unit;
import dev.lockstep.core.policy.RangeGrid;
import dev.lockstep.sql.key.KeyTypes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;

/** The ranges of an interval, over the keys that {@link KeyType} defines. */
public record CalendarGrid(String tableName, KeyType keyType, Interval interval)
    implements RangeGrid {
  static final long MICROS_PER_SECOND = 1_000_000;
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final int MAX_NAME_BYTES = 63;
  private static final long MAX_INDEX = Long.MAX_VALUE / 2;
  private static final DateTimeFormatter DATE_FORMAT = DateTimeFormatter.ofPattern("uuuuMMdd");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd_HHmmss");

  @Override
  public long getBound(long index) {
    if (hasCalendarUnit()) {
      return encodeLocalTime(
          decodeKey(interval.origin()).plus(index * interval.length(), getCalendarUnit()));
    }
    BigDecimal bound =
        getKeyLength().multiply(new BigDecimal(index)).add(new BigDecimal(interval.origin()));
    long maxKey =
        switch (keyType) {
          case SMALLINT -> Short.MAX_VALUE;
          case INTEGER -> Integer.MAX_VALUE;
          default -> Long.MAX_VALUE;
        };
    if (bound.compareTo(new BigDecimal(maxKey)) > 0) {
      return Long.MAX_VALUE;
    }
    return bound.compareTo(new BigDecimal(-maxKey)) < 0 ? Long.MIN_VALUE : bound.longValueExact();
  }

  @Override
  public long findIndex(long key) {
    if (!hasCalendarUnit()) {
      return new BigDecimal(key)
          .subtract(new BigDecimal(interval.origin()))
          .divide(getKeyLength(), 0, RoundingMode.FLOOR)
          .min(new BigDecimal(MAX_INDEX))
          .max(new BigDecimal(-MAX_INDEX))
          .longValueExact();
    }
    // The estimate is rounded towards the origin, and ignores clock changes.
    long index = decodeKey(interval.origin()).until(decodeKey(key), getCalendarUnit());
    index = index / interval.length() + 1;
    while (getBound(index) > key) {
      index--;
    }
    return index;
  }

  @Override
  public String formatName(long lowerBound, String suffix) {
    String ending = "_p" + formatKey(lowerBound).replace("-", "m").replace("+", "") + suffix;
    CharBuffer prefix = CharBuffer.wrap(tableName);
    StandardCharsets.UTF_8
        .newEncoder()
        .encode(prefix, ByteBuffer.allocate(MAX_NAME_BYTES - ending.length()), true);
    return tableName.substring(0, prefix.position()) + ending;
  }

  /** Returns the key of {@code time}, for a date or timestamp. */
  public long encodeInstant(Instant time) {
    return keyType == KeyType.TIMESTAMPTZ
        ? ChronoUnit.MICROS.between(EPOCH.toInstant(ZoneOffset.UTC), time)
        : encodeLocalTime(LocalDateTime.ofInstant(time, getZone()));
  }

  long encodeLocalTime(LocalDateTime time) {
    return switch (keyType) {
      case DATE -> EPOCH.toLocalDate().until(time.toLocalDate(), ChronoUnit.DAYS);
      case TIMESTAMPTZ -> encodeInstant(time.atZone(getZone()).toInstant());
      default -> EPOCH.until(time, ChronoUnit.MICROS);
    };
  }

  /** Returns the local time of a date or timestamp. */
  LocalDateTime decodeKey(long key) {
    if (keyType == KeyType.DATE) {
      return EPOCH.plusDays(key);
    }
    LocalDateTime time = EPOCH.plus(key, ChronoUnit.MICROS);
    return keyType == KeyType.TIMESTAMPTZ
        ? LocalDateTime.ofInstant(time.toInstant(ZoneOffset.UTC), getZone())
        : time;
  }

  /** A local time of day can occur twice, so a name has that of UTC. */
  private String formatKey(long key) {
    if (KeyTypes.isInteger(keyType)) {
      return Long.toString(key);
    }
    LocalDateTime time = decodeKey(key);
    return hasCalendarUnit() && time.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? DATE_FORMAT.format(time)
        : TIME_FORMAT.format(EPOCH.plus(key, ChronoUnit.MICROS));
  }

  private boolean hasCalendarUnit() {
    return interval.unit() == Unit.DAYS || interval.unit() == Unit.MONTHS;
  }

  private ChronoUnit getCalendarUnit() {
    return interval.unit() == Unit.DAYS ? ChronoUnit.DAYS : ChronoUnit.MONTHS;
  }

  private BigDecimal getKeyLength() {
    return new BigDecimal(interval.length())
        .multiply(new BigDecimal(interval.unit() == Unit.SECONDS ? MICROS_PER_SECOND : 1));
  }

  private ZoneId getZone() {
    return ZoneId.of(interval.timeZone());
  }
}
