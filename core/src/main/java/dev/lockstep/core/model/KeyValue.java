package dev.lockstep.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * A non-null value of a discrete key.
 *
 * @param text as PostgreSQL prints it
 * @param hash the unsigned number whose remainder selects a hash partition
 */
public record KeyValue(String text, long hash) {
  /** All integer types hash equal values equally. */
  public static KeyValue ofInteger(long value) {
    return new KeyValue(Long.toString(value), PartitionHash.hashInteger(value));
  }

  public static KeyValue ofText(String value) {
    return new KeyValue(value, PartitionHash.hashBytes(value.getBytes(UTF_8)));
  }

  /** {@code bytes} is the binary format, of 16 bytes. */
  public static KeyValue ofUuid(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new KeyValue(
        new UUID(buffer.getLong(), buffer.getLong()).toString(), PartitionHash.hashBytes(bytes));
  }
}
