package dev.lockstep.simulator.kernel;

import java.util.Arrays;

/** A promise or liveness condition that does not hold in a simulation. */
public final class InvariantViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private InvariantViolation(String message) {
    super(message);
  }

  /** Throws unless {@code condition} holds; {@code values} are appended to the message. */
  public static void checkInvariant(boolean condition, String violation, Object... values) {
    if (!condition) {
      throw new InvariantViolation(violation + " " + Arrays.toString(values));
    }
  }
}
