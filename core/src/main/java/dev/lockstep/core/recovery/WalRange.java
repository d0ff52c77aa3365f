package dev.lockstep.core.recovery;

/**
 * The WAL from {@code startLsn} up to, and excluding, {@code endLsn}.
 *
 * @param term the timeline in whose history the range lies; an ancestor can have written it
 */
public record WalRange(long term, long startLsn, long endLsn) {}
