package dev.lockstep.client;

import dev.lockstep.rpc.RpcException;
import java.time.Duration;

/** No metadata quorum answered in time. A command may still take effect. */
public final class MetadataUnavailableException extends IllegalStateException {
  MetadataUnavailableException(Duration timeout, RpcException lastFailure) {
    super(
        "no metadata quorum answered within %d ms (%s)"
            .formatted(timeout.toMillis(), lastFailure.getMessage()),
        lastFailure);
  }

  MetadataUnavailableException(long position, long witnessedPosition) {
    super(
        "the metadata group is at position %d, behind the witnessed position %d"
            .formatted(position, witnessedPosition));
  }
}
