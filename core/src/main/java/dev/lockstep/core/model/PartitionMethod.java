package dev.lockstep.core.model;

/** The keyword of a PARTITION BY clause. */
public enum PartitionMethod {
  RANGE,
  HASH,
  LIST
}
