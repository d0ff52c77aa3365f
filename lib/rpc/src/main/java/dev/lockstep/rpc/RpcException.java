package dev.lockstep.rpc;

/** A call that produced no response. */
public final class RpcException extends RuntimeException {
  /** What the caller knows about the effect of the call. */
  public enum Kind {
    /** The handler did not run, or it declined the request before any effect. */
    NOT_EXECUTED,
    /** The call timed out or lost its connection; the handler may have run or may still run. */
    OUTCOME_UNKNOWN,
    /** The handler threw an exception. */
    HANDLER_FAILED
  }

  private final Kind kind;

  public RpcException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public RpcException(Kind kind, String message, Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
