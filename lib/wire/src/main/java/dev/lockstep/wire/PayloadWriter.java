package dev.lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growable buffer of protocol fields and framed messages. Not thread-safe. */
public class PayloadWriter {
  private static final int MAX_RETAINED_BYTES = 128 << 10;

  private final int initialCapacity;
  private byte[] buffer;
  private int size;
  private int lengthOffset;

  public PayloadWriter(int initialCapacity) {
    this.initialCapacity = initialCapacity;
    this.buffer = new byte[initialCapacity];
  }

  public final int size() {
    return size;
  }

  public final PayloadWriter writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public final PayloadWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public final PayloadWriter writeShort(int value) {
    return writeByte(value >> 8).writeByte(value);
  }

  public final PayloadWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    setInt(size, value);
    size += Integer.BYTES;
    return this;
  }

  public final PayloadWriter writeLong(long value) {
    return writeInt((int) (value >> 32)).writeInt((int) value);
  }

  public final PayloadWriter writeBytes(byte[] bytes) {
    return writeBytes(bytes, 0, bytes.length);
  }

  public final PayloadWriter writeBytes(byte[] bytes, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Writes a length-prefixed value; the length -1 denotes NULL. */
  public final PayloadWriter writeValue(byte @Nullable [] value) {
    return value == null ? writeInt(-1) : writeInt(value.length).writeBytes(value);
  }

  /** Writes a NUL-terminated UTF-8 string. */
  public final PayloadWriter writeString(String text) {
    return writeBytes(text.getBytes(UTF_8)).writeByte(0);
  }

  /** Starts a message; {@link #endMessage} sets its length. Messages do not nest. */
  public final PayloadWriter beginMessage(byte type) {
    lengthOffset = writeByte(type).size;
    return writeInt(0);
  }

  public final void endMessage() {
    setInt(lengthOffset, size - lengthOffset);
  }

  public final void writeMessage(Message message) {
    beginMessage(message.type()).writeBytes(message.body()).endMessage();
  }

  public final void writeEmptyMessage(byte type) {
    beginMessage(type).endMessage();
  }

  public final byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Writes the content to {@code output} and empties the buffer. */
  public final void drainTo(OutputStream output) throws IOException {
    try {
      if (size > 0) {
        output.write(buffer, 0, size);
      }
    } finally {
      clear();
    }
  }

  public final void clear() {
    size = 0;
    trimCapacity(MAX_RETAINED_BYTES);
  }

  /** Releases the buffer if it is empty and larger than {@code maxBytes}. */
  public final void trimCapacity(int maxBytes) {
    if (size == 0 && buffer.length > maxBytes) {
      buffer = new byte[initialCapacity];
    }
  }

  private void setInt(int offset, int value) {
    buffer[offset] = (byte) (value >> 24);
    buffer[offset + 1] = (byte) (value >> 16);
    buffer[offset + 2] = (byte) (value >> 8);
    buffer[offset + 3] = (byte) value;
  }

  private void ensureCapacity(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(size + length + 256, buffer.length * 2));
    }
  }
}
