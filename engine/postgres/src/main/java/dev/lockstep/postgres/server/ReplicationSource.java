package dev.lockstep.postgres.server;

/**
 * The primary from which a standby copies.
 *
 * @param slotName the replication slot, and the name under which the standby acknowledges WAL
 */
public record ReplicationSource(String host, int port, String slotName) {}
