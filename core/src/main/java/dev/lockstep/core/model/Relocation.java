package dev.lockstep.core.model;

/** Whether a change builds the partitions of busy shards on other shards. */
public enum Relocation {
  /** For each shard whose clients leave no capacity for bulk work. */
  AUTO,
  /** For the busiest shard, at any load. */
  ALWAYS,
  NEVER
}
