package dev.lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a message body. Malformed input throws {@link PostgresException}. */
public final class PayloadReader {
  private final byte[] body;
  private int position;

  public PayloadReader(byte[] body) {
    this.body = body;
  }

  public boolean hasRemaining() {
    return position < body.length;
  }

  public byte readByte() {
    return body[advancePosition(1)];
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readUnsignedShort() {
    int start = advancePosition(2);
    return (body[start] & 0xff) << 8 | (body[start + 1] & 0xff);
  }

  public int readInt() {
    return readUnsignedShort() << 16 | readUnsignedShort();
  }

  public long readLong() {
    return (long) readInt() << 32 | Integer.toUnsignedLong(readInt());
  }

  public byte[] readBytes(int length) {
    int start = advancePosition(length);
    return Arrays.copyOfRange(body, start, position);
  }

  public byte[] readRemainder() {
    return readBytes(body.length - position);
  }

  /** Reads a length-prefixed value; the length -1 denotes NULL. */
  public byte @Nullable [] readValue() {
    int length = readInt();
    return length == -1 ? null : readBytes(length);
  }

  /** Reads a 16-bit count and that many elements. */
  public <T> List<T> readList(Function<PayloadReader, T> elementDecoder) {
    int count = readUnsignedShort();
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(elementDecoder.apply(this));
    }
    return elements;
  }

  /** Reads a NUL-terminated UTF-8 string. */
  public String readString() {
    int end = position;
    while (end < body.length && body[end] != 0) {
      end++;
    }
    int length = end - position;
    int start = advancePosition(length + 1);
    String text = length == 0 ? "" : new String(body, start, length, UTF_8);
    if (text.indexOf(0xFFFD) >= 0) {
      try {
        return UTF_8.newDecoder().decode(ByteBuffer.wrap(body, start, length)).toString();
      } catch (CharacterCodingException malformed) {
        throw new PostgresException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
      }
    }
    return text;
  }

  public void expectEnd() {
    if (hasRemaining()) {
      throw new PostgresException(SqlState.PROTOCOL_VIOLATION, "invalid message format");
    }
  }

  private int advancePosition(int length) {
    if (length < 0 || length > body.length - position) {
      throw new PostgresException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    position += length;
    return position - length;
  }
}
