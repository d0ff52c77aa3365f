package dev.lockstep.postgres.server;

import java.io.IOException;

/** Observes the blocks of a long transfer. It can delay the transfer, or fail it. */
@FunctionalInterface
public interface TransferListener {
  void recordBytes(long byteCount) throws IOException, InterruptedException;
}
