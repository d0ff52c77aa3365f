package dev.lockstep.core.build;

/** One step of a partition's build. Each can be interrupted at any point, and repeated. */
public enum BuildOperation {
  /** Ensures that the source logs its writes. It ends the phase PENDING. */
  START_CAPTURE,
  /** Fills the empty copy with frozen rows, in one transaction. It can end the phase COPYING. */
  STREAM_BLOCKS,
  /** Copies further blocks in short transactions. It can end the phase COPYING. */
  COPY_CHUNKS,
  /** Removes the stale rows that an index would reject, and ends the phase INDEXING. */
  BUILD_INDEXES,
  /** Replays the log and compares the copy with the source, whose incarnation it records. */
  VERIFY_COPY,
  /** Keeps the verified copy equal to the source until the cutover. */
  FOLLOW_SOURCE,
  /** Empties the copy, so that it is built again. */
  DISCARD_COPY,
  /** Reports the rejection. */
  FAIL
}
