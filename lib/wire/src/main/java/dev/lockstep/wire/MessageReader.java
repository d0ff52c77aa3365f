package dev.lockstep.wire;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** Reads framed messages from a stream through a fixed buffer. Not thread-safe. */
public final class MessageReader {
  /** Receives consecutive parts of a message body. */
  @FunctionalInterface
  public interface ChunkConsumer {
    void acceptChunk(byte[] chunk) throws IOException;
  }

  private static final int HEADER_BYTES = 5;
  private static final int DEFAULT_BUFFER_BYTES = 16 << 10;
  private static final int CHUNK_BYTES = 64 << 10;

  private final InputStream input;
  private final ByteBuffer buffer;

  public MessageReader(InputStream input) {
    this(input, DEFAULT_BUFFER_BYTES);
  }

  public MessageReader(InputStream input, int bufferBytes) {
    this.buffer = ByteBuffer.allocate(bufferBytes).limit(0);
    this.input = input;
  }

  /** Returns whether at least a part of the next message is buffered. Makes no system call. */
  public boolean hasBufferedInput() {
    return buffer.hasRemaining();
  }

  /** Returns whether the next message is completely buffered. Makes no system call. */
  public boolean hasBufferedMessage() throws IOException {
    return buffer.remaining() >= HEADER_BYTES
        && peekBodyLength() <= buffer.remaining() - HEADER_BYTES;
  }

  /**
   * Returns whether the next message is completely buffered, and has the type and the first {@code
   * prefixLength} body bytes of {@code previous}. Makes no system call.
   */
  public boolean hasBufferedRepetition(Message previous, int prefixLength) throws IOException {
    if (!hasBufferedMessage() || peekType() != previous.type() || peekBodyLength() < prefixLength) {
      return false;
    }
    return buffer
        .slice(buffer.position() + HEADER_BYTES, prefixLength)
        .equals(ByteBuffer.wrap(previous.body(), 0, prefixLength));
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
    return new Message(peekType(), readBytes(readHeader()));
  }

  /** Passes the body of the next message to {@code consumer} in chunks of bounded size. */
  public void readChunks(ChunkConsumer consumer) throws IOException {
    for (int remaining = readHeader(); remaining > 0; remaining -= CHUNK_BYTES) {
      consumer.acceptChunk(readBytes(Math.min(remaining, CHUNK_BYTES)));
    }
  }

  /** Returns the length of the body. */
  private int readHeader() throws IOException {
    int length = peekBodyLength();
    buffer.position(buffer.position() + HEADER_BYTES);
    return length;
  }

  private byte[] readBytes(int length) throws IOException {
    if (length <= buffer.capacity()) {
      fillBuffer(length);
    }
    byte[] bytes = new byte[length];
    int bufferedLength = Math.min(length, buffer.remaining());
    buffer.get(bytes, 0, bufferedLength);
    int missingLength = length - bufferedLength;
    if (missingLength > 0
        && input.readNBytes(bytes, bufferedLength, missingLength) < missingLength) {
      throw new EOFException("connection closed inside a message");
    }
    return bytes;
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
