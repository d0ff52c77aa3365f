package dev.lockstep.client.repository;

import dev.lockstep.core.recovery.WalRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Reads chunks of WAL in order, and opens the following ones meanwhile. A quiet shard has 8,640
 * small chunks a day, whose requests would otherwise take minutes.
 */
public record ChunkReader(ShardArchive archive) {
  private static final int OPEN_CHUNK_COUNT = 8;

  /** Need not read {@code wal} to its end. */
  @FunctionalInterface
  public interface ChunkConsumer {
    void acceptChunk(WalRange chunk, InputStream wal) throws IOException, InterruptedException;
  }

  /** Verifies each chunk's checksum after {@code consumer} has received it. */
  public void readChunks(List<WalRange> chunks, ChunkConsumer consumer)
      throws IOException, InterruptedException {
    Deque<CompletableFuture<InputStream>> streams = new ArrayDeque<>();
    Iterator<WalRange> unopened = chunks.iterator();
    try {
      for (WalRange chunk : chunks) {
        while (streams.size() < OPEN_CHUNK_COUNT && unopened.hasNext()) {
          streams.add(startOpening(unopened.next()));
        }
        try (InputStream wal = streams.getFirst().get()) {
          var _ = streams.removeFirst();
          consumer.acceptChunk(chunk, wal);
          wal.transferTo(OutputStream.nullOutputStream());
        }
      }
    } catch (ExecutionException failure) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      throw new IOException(Repository.describeFailure(cause), cause);
    } finally {
      for (CompletableFuture<InputStream> stream : streams) {
        var _ = stream.thenAccept(ChunkReader::discardStream);
      }
    }
  }

  private CompletableFuture<InputStream> startOpening(WalRange chunk) {
    CompletableFuture<InputStream> stream = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .name("wal-prefetch")
        .start(
            () -> {
              try {
                stream.complete(archive.openChunk(chunk));
              } catch (IOException | RuntimeException | LinkageError failure) {
                stream.completeExceptionally(failure);
              }
            });
    return stream;
  }

  private static void discardStream(InputStream stream) {
    try {
      stream.close();
    } catch (IOException _) {
      // The read has already failed for another reason.
    }
  }
}
