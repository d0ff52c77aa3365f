package dev.lockstep.postgres.server;

import java.io.IOException;

/** A data directory exists, but PostgreSQL cannot recover from it. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1L;

  CorruptDataException(String message) {
    super(message);
  }
}
