package dev.lockstep.shard.batch;

import static dev.lockstep.shard.batch.WriteQueue.BATCH_INTERVAL_NANOS;
import static dev.lockstep.wire.link.Access.APPEND;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private final WriteQueue queue = new WriteQueue();

  @Test
  void delaysABatchOnlyWhileAnotherOneRuns() {
    WriteRequest first = offerWrite(APPEND, 0, Map.of());
    assertThat(queue.beginBatch(0)).containsExactly(first);
    WriteRequest second = offerWrite(APPEND, 0, Map.of());
    assertThat(queue.beginBatch(1)).isEmpty();
    assertThat(queue.getStartDelayNanos(1)).isEqualTo(BATCH_INTERVAL_NANOS - 1);
    queue.endBatch(List.of(first));
    assertThat(queue.beginBatch(2)).containsExactly(second);
  }

  @Test
  void blocksOnlyTheWritesToRowsOfARunningBatch() {
    offerWrite(WRITE, 1, Map.of());
    List<WriteRequest> running = queue.beginBatch(0);
    WriteRequest firstConflict = offerWrite(WRITE, 1, Map.of());
    WriteRequest otherRow = offerWrite(WRITE, 2, Map.of());
    WriteRequest secondConflict = offerWrite(WRITE, 1, Map.of());
    assertThat(queue.beginBatch(BATCH_INTERVAL_NANOS)).containsExactly(otherRow);
    assertThat(queue.beginBatch(2 * BATCH_INTERVAL_NANOS)).isEmpty();
    queue.endBatch(running);
    assertThat(queue.beginBatch(2 * BATCH_INTERVAL_NANOS))
        .containsExactly(firstConflict, secondConflict);
  }

  @Test
  void blocksTheWritesToOneRowThatExceedABatch() {
    for (int index = 0; index < 108; index++) {
      offerWrite(WRITE, 1, Map.of());
    }
    List<WriteRequest> running = queue.beginBatch(0);
    assertThat(running).hasSize(64);
    assertThat(queue.beginBatch(BATCH_INTERVAL_NANOS)).isEmpty();
    queue.endBatch(running);
    assertThat(queue.beginBatch(BATCH_INTERVAL_NANOS)).hasSize(44);
  }

  @Test
  void dividesABacklogAmongConcurrentBatches() {
    for (int index = 0; index < 100 * WriteQueue.MAX_CONCURRENCY; index++) {
      offerWrite(APPEND, 0, Map.of());
    }
    for (int index = 0; index < WriteQueue.MAX_CONCURRENCY; index++) {
      assertThat(queue.beginBatch(0)).hasSize(100);
    }
  }

  @Test
  void startsTheBatchesOfDifferentSettingsInTheSameInterval() {
    WriteRequest first = offerWrite(APPEND, 0, Map.of());
    WriteRequest second = offerWrite(APPEND, 0, Map.of("timezone", "Asia/Tokyo"));
    assertThat(queue.beginBatch(0)).containsExactly(first);
    assertThat(queue.beginBatch(0)).containsExactly(second);
  }

  private WriteRequest offerWrite(Access access, int rowHash, Map<String, String> settings) {
    var template = new StatementTemplate("statement", List.of(), Versions.NONE, access, true);
    var writer = new SharedWriter(OutputStream.nullOutputStream(), () -> {});
    var request =
        new WriteRequest(
            0, new BoundStatement(template, new byte[0]), rowHash, null, settings, writer, 0);
    assertThat(queue.offerWrite(request)).isTrue();
    return request;
  }
}
