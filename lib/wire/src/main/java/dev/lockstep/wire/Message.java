package dev.lockstep.wire;

import java.util.function.Consumer;

/** One protocol message: a type byte and the bytes after the length field. */
@SuppressWarnings("ArrayRecordComponent") // Bodies are forwarded without a copy and not compared.
public record Message(byte type, byte[] body) {
  /** Builds a message whose body is written by {@code encoder}. */
  public static Message encode(byte type, Consumer<PayloadWriter> encoder) {
    PayloadWriter payload = new PayloadWriter(64);
    encoder.accept(payload);
    return new Message(type, payload.toByteArray());
  }

  public PayloadReader openPayload() {
    return new PayloadReader(body);
  }
}
