package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parameter types and result columns of a statement; {@code fields} is null without rows. */
public record Description(List<Integer> parameterTypes, @Nullable List<Field> fields) {
  static Description decodeResponse(Response response) {
    Message rowDescription = response.awaitRowDescription();
    return new Description(
        response.getParameterTypes(),
        rowDescription == null ? null : Field.decodeRowDescription(rowDescription));
  }

  public @Nullable Message encodeRowDescription(Formats formats) {
    if (fields == null) {
      return null;
    } else if (!formats.isValidFor(fields.size())) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d result formats but query has %d columns"
              .formatted(formats.binaryFlags().size(), fields.size()));
    }
    List<Field> formatted = new ArrayList<>();
    fields.forEach(field -> formatted.add(field.withBinary(formats.isBinary(formatted.size()))));
    return Field.encodeRowDescription(formatted);
  }
}
