package dev.lockstep.postgres.server;

/**
 * The start of a timeline, up to the end of its first WAL segment.
 *
 * <p>A promotion discards an incomplete last record. A standby with that record requests only its
 * continuation. If that is in the next segment, the standby never receives the segment of the fork:
 * it waits forever, or acknowledges later WAL and then exits with a PANIC.
 *
 * @param history the content of the timeline's history file
 * @param base64Wal the WAL from {@code lsn} to the end of the segment
 */
public record TimelineFork(
    long parentTimeline, long timeline, long lsn, String history, String base64Wal) {}
