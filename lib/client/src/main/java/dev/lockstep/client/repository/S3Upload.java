package dev.lockstep.client.repository;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/**
 * Uploads an S3 object of unknown size: in one request if it fits a part, and otherwise in
 * concurrent parts. They are outside the heap, which the data path needs. Not thread-safe.
 */
final class S3Upload extends OutputStream {
  private static final Logger LOG = LoggerFactory.getLogger(S3Upload.class);
  private static final int MAX_CONCURRENT_PARTS = 3;
  private static final int FIRST_PART_BYTES = 8 << 20;

  /** An upload has at most 10,000 parts. With these sizes they hold 1.6 TB. */
  private static final int PARTS_PER_DOUBLING = 1000;

  private static final int MAX_DOUBLINGS = 5;

  private final S3Storage storage;
  private final String key;
  private final List<FutureTask<CompletedPart>> parts = new ArrayList<>();

  /** Owns {@code buffer}; null once a part's task has taken both. */
  private @Nullable Arena arena;

  private ByteBuffer buffer;
  private @Nullable String uploadId;
  private long byteCount;

  S3Upload(S3Storage storage, String key) {
    this.storage = storage;
    this.key = key;
    this.buffer = allocateBuffer();
  }

  @SuppressWarnings("MustBeClosedChecker") // By releaseResources, or by the task of the part.
  private ByteBuffer allocateBuffer() {
    arena = Arena.ofShared();
    int doublingCount = Math.min(parts.size() / PARTS_PER_DOUBLING, MAX_DOUBLINGS);
    return arena.allocate((long) FIRST_PART_BYTES << doublingCount).asByteBuffer();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int writtenCount = 0; writtenCount < length; ) {
      if (!buffer.hasRemaining()) {
        startPart();
        buffer = allocateBuffer();
      }
      int count = Math.min(length - writtenCount, buffer.remaining());
      buffer.put(bytes, offset + writtenCount, count);
      writtenCount += count;
    }
    byteCount += length;
  }

  private void startPart() throws IOException {
    if (uploadId == null) {
      uploadId =
          storage
              .sendRequest(
                  key,
                  s3 ->
                      s3.createMultipartUpload(
                          request ->
                              request.bucket(storage.getBucket()).key(storage.resolveKey(key))))
              .uploadId();
    }
    if (parts.size() >= MAX_CONCURRENT_PARTS) {
      var _ = awaitPart(parts.get(parts.size() - MAX_CONCURRENT_PARTS));
    }
    Arena owner = arena;
    ByteBuffer content = buffer.flip();
    String id = uploadId;
    int partNumber = parts.size() + 1;
    FutureTask<CompletedPart> part =
        new FutureTask<>(
            () -> {
              try (owner) {
                return uploadPart(id, partNumber, content);
              }
            });
    arena = null;
    parts.add(part);
    Thread.ofPlatform().daemon().name("s3-upload").start(part);
  }

  private CompletedPart uploadPart(String id, int partNumber, ByteBuffer content)
      throws IOException {
    String tag =
        storage
            .sendRequest(
                key,
                s3 ->
                    s3.uploadPart(
                        request ->
                            request
                                .bucket(storage.getBucket())
                                .key(storage.resolveKey(key))
                                .uploadId(id)
                                .partNumber(partNumber),
                        S3Storage.createBody(content)))
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(tag).build();
  }

  private CompletedPart awaitPart(FutureTask<CompletedPart> part) throws IOException {
    try {
      return part.get();
    } catch (ExecutionException failure) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      throw new IOException(Repository.describeFailure(cause), cause);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in " + storage.formatLocation(key));
    }
  }

  /** Makes the object visible, and returns its size. */
  long completeUpload() throws IOException {
    if (uploadId == null) {
      var _ =
          storage.sendRequest(
              key,
              s3 ->
                  s3.putObject(
                      request -> request.bucket(storage.getBucket()).key(storage.resolveKey(key)),
                      S3Storage.createBody(buffer.flip())));
      return byteCount;
    }
    startPart();
    List<CompletedPart> completed = new ArrayList<>();
    for (FutureTask<CompletedPart> part : parts) {
      completed.add(awaitPart(part));
    }
    var _ =
        storage.sendRequest(
            key,
            s3 ->
                s3.completeMultipartUpload(
                    request ->
                        request
                            .bucket(storage.getBucket())
                            .key(storage.resolveKey(key))
                            .uploadId(uploadId)
                            .multipartUpload(upload -> upload.parts(completed))));
    uploadId = null;
    return byteCount;
  }

  /** Aborts the upload unless it is complete. */
  void releaseResources() {
    if (arena != null) {
      arena.close();
    }
    try {
      if (uploadId != null) {
        storage.abortUpload(key, uploadId);
      }
    } catch (IOException failure) {
      LOG.warn("cannot abort an upload, which expires later: {}", failure.getMessage());
    }
  }
}
