package dev.lockstep.wire;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** Reads framed messages from a stream through a fixed buffer. Not thread-safe. */
public final class MessageReader {
  private static final int HEADER_BYTES = 5;

  private final InputStream input;
  private final ByteBuffer buffer = ByteBuffer.allocate(16 << 10).limit(0);

  public MessageReader(InputStream input) {
    this.input = input;
  }

  /** Returns whether at least a part of the next message is buffered. Makes no system call. */
  public boolean hasBufferedInput() {
    return buffer.hasRemaining();
  }

  /** Returns whether at least a part of the next message has arrived. */
  public boolean hasAvailableInput() throws IOException {
    return buffer.hasRemaining() || input.available() > 0;
  }

  /** Waits for the next message and returns its type without consuming it. */
  public byte peekType() throws IOException {
    fillBuffer(HEADER_BYTES);
    return buffer.get(buffer.position());
  }

  /** Waits for the next message and returns the length of its body without consuming it. */
  public int peekBodyLength() throws IOException {
    fillBuffer(HEADER_BYTES);
    int length = buffer.getInt(buffer.position() + 1);
    if (length < Integer.BYTES) {
      throw new ProtocolException("invalid message length " + length);
    }
    return length - Integer.BYTES;
  }

  /** Reads a message of any length; check {@link #peekBodyLength} first for an untrusted peer. */
  public Message readMessage() throws IOException {
    byte[] body = new byte[peekBodyLength()];
    byte type = peekType();
    buffer.position(buffer.position() + HEADER_BYTES);
    if (body.length <= buffer.capacity()) {
      fillBuffer(body.length);
    }
    int bufferedLength = Math.min(body.length, buffer.remaining());
    buffer.get(body, 0, bufferedLength);
    int missingLength = body.length - bufferedLength;
    if (missingLength > 0
        && input.readNBytes(body, bufferedLength, missingLength) < missingLength) {
      throw new EOFException("connection closed inside a message");
    }
    return new Message(type, body);
  }

  /** Discards the next message in constant memory. */
  public void skipMessage() throws IOException {
    long length = (long) HEADER_BYTES + peekBodyLength();
    int bufferedLength = (int) Math.min(length, buffer.remaining());
    buffer.position(buffer.position() + bufferedLength);
    input.skipNBytes(length - bufferedLength);
  }

  private void fillBuffer(int minimumLength) throws IOException {
    while (buffer.remaining() < minimumLength) {
      buffer.compact().flip();
      int count = input.read(buffer.array(), buffer.limit(), buffer.capacity() - buffer.limit());
      if (count < 0) {
        throw new EOFException("connection closed by the peer");
      }
      buffer.limit(buffer.limit() + count);
    }
  }
}
