package dev.lockstep.core.model;

/** The type of a partition key, which defines the meaning of a bound stored as a long. */
public enum KeyType {
  SMALLINT,
  INTEGER,
  BIGINT,
  /** Days since 2000-01-01. */
  DATE,
  /** Microseconds since 2000-01-01 00:00. */
  TIMESTAMP,
  /** Microseconds since 2000-01-01 00:00 UTC. */
  TIMESTAMPTZ,
  /** Also varchar. Only for HASH and LIST, so it is never stored as a long. */
  TEXT,
  /** Only for HASH and LIST. */
  UUID
}
