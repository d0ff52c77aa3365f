package dev.lockstep.gateway.frontend;

import dev.lockstep.gateway.execution.Result;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bound statement. It starts by its first Execute and ends with its transaction. */
final class Portal {
  final PreparedStatement prepared;
  final List<Parameter> parameters;
  final Formats resultFormats;
  final long reservedBytes;

  /** Not null while the portal is suspended. */
  @Nullable Result result;

  boolean started;

  /** The tag of a further Execute after the last row; null if the portal returns no rows. */
  @Nullable String exhaustedTag;

  Portal(
      PreparedStatement prepared,
      List<Parameter> parameters,
      Formats resultFormats,
      long reservedBytes) {
    this.prepared = prepared;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.reservedBytes = reservedBytes;
  }
}
