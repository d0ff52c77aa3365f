package dev.lockstep.shard.repository;

import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.data.DataServer;
import dev.lockstep.shard.isolation.BulkIsolation;

/** The services of a shard node with which its work for a repository coordinates. */
public record ShardHost(DataServer dataServer, HostScheduler scheduler, BulkIsolation isolation) {
  /** Throws unless this node serves {@code shardId}. */
  Admission getAdmission(int shardId) {
    return dataServer.getAdmission(shardId);
  }

  BulkPacer createPacer(int shardId) {
    return new BulkPacer(scheduler, isolation.getBackendIsolation(shardId));
  }
}
