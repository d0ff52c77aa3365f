package dev.lockstep.wire.link;

/** What a statement does to the managed tables that it references. */
public enum Access {
  READ,
  /** An INSERT that locks no existing row. */
  APPEND,
  /** Any other statement that modifies or locks rows. */
  WRITE
}
