package dev.lockstep.core.model;

/**
 * The daily hours, in UTC, in which a change may do bulk work and open its vote.
 *
 * @param start the first minute as HH:MM
 * @param end the first minute after the window; it precedes {@code start} if the window includes
 *     midnight
 * @param closed whether the change waits for the window. The metadata's ticks maintain it.
 * @param openedAtClockMillis the quorum clock when the window last opened, or 0
 */
public record ChangeWindow(String start, String end, boolean closed, long openedAtClockMillis) {
  /** The session setting that gives a window to the changes of a gateway's client. */
  public static final String SETTING = "lockstep.window";

  private static final long DAY_MILLIS = 24 * 60 * 60_000L;

  public ChangeWindow {
    if (parseMillisOfDay(start) == parseMillisOfDay(end)) {
      throw new IllegalArgumentException("the window starts and ends at " + start);
    }
  }

  /** Parses HH:MM-HH:MM, or throws an IllegalArgumentException. */
  public static ChangeWindow parseWindow(String text) {
    if (!text.matches("\\d\\d:\\d\\d-\\d\\d:\\d\\d")) {
      throw new IllegalArgumentException("the window '" + text + "' is not HH:MM-HH:MM");
    }
    return new ChangeWindow(text.substring(0, 5), text.substring(6), false, 0);
  }

  private static long parseMillisOfDay(String time) {
    if (!time.matches("([01]\\d|2[0-3]):[0-5]\\d")) {
      throw new IllegalArgumentException(time + " is not a time from 00:00 to 23:59");
    }
    return (Long.parseLong(time, 0, 2, 10) * 60 + Long.parseLong(time, 3, 5, 10)) * 60_000;
  }

  /** Returns whether the window contains a time in milliseconds since 1970. */
  public boolean containsTime(long timestampMillis) {
    long startMillis = parseMillisOfDay(start);
    return Math.floorMod(timestampMillis - startMillis, DAY_MILLIS)
        < Math.floorMod(parseMillisOfDay(end) - startMillis, DAY_MILLIS);
  }

  /** Returns the first start of the window at or after {@code timestampMillis}. */
  public long computeNextStartMillis(long timestampMillis) {
    return timestampMillis + Math.floorMod(parseMillisOfDay(start) - timestampMillis, DAY_MILLIS);
  }

  /** Returns the state at a wall-clock time and the quorum clock {@code clockMillis}. */
  public ChangeWindow advanceTo(long timestampMillis, long clockMillis) {
    boolean closes = !containsTime(timestampMillis);
    return new ChangeWindow(
        start, end, closes, closed && !closes ? clockMillis : openedAtClockMillis);
  }

  public String formatHours() {
    return start + "-" + end + " UTC";
  }

  /** Describes the condition for which a change waits while the window is closed. */
  public String describeWait() {
    return "the window, which opens at " + start + " UTC";
  }
}
