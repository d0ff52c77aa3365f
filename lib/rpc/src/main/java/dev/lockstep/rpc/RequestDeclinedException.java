package dev.lockstep.rpc;

/** Thrown by a handler before any effect. The caller sees {@code NOT_EXECUTED}. */
public final class RequestDeclinedException extends RuntimeException {
  public RequestDeclinedException(String message) {
    super(message);
  }
}
