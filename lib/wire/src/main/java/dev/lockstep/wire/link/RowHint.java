package dev.lockstep.wire.link;

import java.util.List;

/**
 * What a batch must know about the row of a write. An agent of release 0.2.0 takes the encoded form
 * for the row hash.
 *
 * <p>The writes of a batch share {@code now()}. A client that receives a row's time must not miss a
 * later write that stores the same time. So a batch executes its writes in the order of {@link
 * Kind}, and has at most one {@link Kind#RETURNS_STORED_TIME} write per row.
 *
 * @param rowHash 24 bits, of the unique key of the existing row that the write locks, if any
 * @param keyIndex identifies that key within its table; hashes of different keys prove nothing
 */
public record RowHint(int rowHash, int keyIndex, Kind kind) {
  public static final RowHint NONE = new RowHint(0, 0, Kind.RETURNS_NOTHING);

  /** The {@code keyIndex} of a write whose hash is a constant, because it has no known key. */
  public static final int UNKNOWN_KEY_INDEX = 63;

  private static final int KEY_SHIFT = 24;
  private static final int KIND_SHIFT = 30;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Whether the client sees the row. */
  public enum Kind {
    RETURNS_NOTHING,
    /** It can store the start time of the transaction in an existing row, and returns rows. */
    RETURNS_STORED_TIME,
    RETURNS_ROWS
  }

  public static RowHint decode(int encoded) {
    return new RowHint(
        encoded & ((1 << KEY_SHIFT) - 1),
        (encoded >>> KEY_SHIFT) & UNKNOWN_KEY_INDEX,
        KINDS.get(encoded >>> KIND_SHIFT));
  }

  int encode() {
    return KINDS.indexOf(kind) << KIND_SHIFT | keyIndex << KEY_SHIFT | rowHash;
  }
}
