package dev.lockstep.testkit.history;

/**
 * A period in which a shard had neither its primary nor a majority of its copies. It starts during
 * a change that the shard has not voted on.
 *
 * @param interval from the time at which the fault was complete until it began to be undone
 */
public record ShardOutage(long changeNumber, Interval interval) {}
