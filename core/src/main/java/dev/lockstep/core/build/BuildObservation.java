package dev.lockstep.core.build;

import org.jspecify.annotations.Nullable;

/**
 * What the executor of a build knows beside its checkpoint. A restart loses it.
 *
 * @param incarnation changes whenever the source can have lost a commit or moved a row. It is empty
 *     for a source that shares its WAL with the copy.
 * @param previous the last operation that this process started, whatever its result
 */
public record BuildObservation(
    String incarnation, @Nullable BuildOperation previous, Rejection rejection) {
  /** The failure of the previous operation, unless a repetition can resolve it. */
  public enum Rejection {
    NONE,
    /** A row was rejected, or the verification found a difference. */
    UNRESOLVED,
    /** The operator has corrected rejected rows, whose copies the log cannot identify. */
    CORRECTED
  }
}
