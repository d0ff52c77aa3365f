package dev.lockstep.client.repository;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads an S3 object, and continues at the same offset after a lost connection. */
final class S3Download extends InputStream {
  private static final int MAX_ATTEMPTS = 4;

  private final S3Storage storage;
  private final String key;
  private final long size;
  private ResponseInputStream<GetObjectResponse> response;
  private long position;

  S3Download(S3Storage storage, String key) throws IOException {
    this.storage = storage;
    this.key = key;
    this.response = requestRange(null);
    this.size = response.response().contentLength();
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return readNBytes(buffer, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    for (int attemptCount = 1; position < size; attemptCount++) {
      try {
        int count = response.read(buffer, offset, length);
        if (count < 0) {
          throw new EOFException("the response ends at byte %d of %d".formatted(position, size));
        }
        position += count;
        return count;
      } catch (IOException | SdkException failure) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("interrupted in " + storage.formatLocation(key));
        } else if (attemptCount == MAX_ATTEMPTS) {
          throw new IOException(storage.formatLocation(key) + ": " + failure.getMessage(), failure);
        }
        response.abort();
        response = requestRange("bytes=" + position + "-");
      }
    }
    return -1;
  }

  private ResponseInputStream<GetObjectResponse> requestRange(@Nullable String range)
      throws IOException {
    return storage.sendRequest(
        key,
        s3 ->
            s3.getObject(
                request ->
                    request.bucket(storage.getBucket()).key(storage.resolveKey(key)).range(range)));
  }

  @Override
  public void close() throws IOException {
    if (position < size) {
      response.abort();
    } else {
      response.close();
    }
  }
}
