package dev.lockstep.core.policy;

/** The consecutive ranges that a policy can create. Its calendar is outside of core. */
public interface RangeGrid {
  /** Returns the lower bound of a range; MINVALUE or MAXVALUE beyond the key's type. */
  long getBound(long index);

  /** Returns the index of the range that contains {@code key}. */
  long findIndex(long key);

  /** Returns the name of a new range followed by {@code suffix}, within the limit of a name. */
  String formatName(long lowerBound, String suffix);
}
