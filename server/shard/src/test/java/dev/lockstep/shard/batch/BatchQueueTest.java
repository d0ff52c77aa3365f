package dev.lockstep.shard.batch;

import static dev.lockstep.shard.batch.BatchQueue.DEFERRED_INTERVAL_NANOS;
import static dev.lockstep.shard.batch.BatchQueue.MAX_BATCH_REQUESTS;
import static dev.lockstep.shard.batch.BatchQueue.URGENT_INTERVAL_NANOS;
import static dev.lockstep.wire.link.Access.APPEND;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
  private final BatchQueue queue = new BatchQueue();
  private boolean deferrable;

  @Test
  void delaysABatchOnlyWhileAnotherOneRuns() {
    BatchRequest first = offerWrite(APPEND, 0, Map.of());
    assertThat(queue.beginBatch(0)).containsExactly(first);
    BatchRequest second = offerWrite(APPEND, 0, Map.of());
    assertThat(queue.beginBatch(1)).isEmpty();
    assertThat(queue.getStartDelayNanos(1)).isEqualTo(URGENT_INTERVAL_NANOS - 1);
    queue.endBatch(List.of(first));
    assertThat(queue.beginBatch(2)).containsExactly(second);
  }

  @Test
  void blocksOnlyTheWritesToRowsOfARunningBatch() {
    offerWrite(WRITE, 1, Map.of());
    List<BatchRequest> running = queue.beginBatch(0);
    BatchRequest firstConflict = offerWrite(WRITE, 1, Map.of());
    BatchRequest otherRow = offerWrite(WRITE, 2, Map.of());
    BatchRequest secondConflict = offerWrite(WRITE, 1, Map.of());
    assertThat(queue.beginBatch(URGENT_INTERVAL_NANOS)).containsExactly(otherRow);
    assertThat(queue.beginBatch(2 * URGENT_INTERVAL_NANOS)).isEmpty();
    queue.endBatch(running);
    assertThat(queue.beginBatch(2 * URGENT_INTERVAL_NANOS))
        .containsExactly(firstConflict, secondConflict);
  }

  @Test
  void blocksTheWritesToOneRowThatExceedABatch() {
    for (int index = 0; index < 108; index++) {
      offerWrite(WRITE, 1, Map.of());
    }
    List<BatchRequest> running = queue.beginBatch(0);
    assertThat(running).hasSize(64);
    assertThat(queue.beginBatch(URGENT_INTERVAL_NANOS)).isEmpty();
    queue.endBatch(running);
    assertThat(queue.beginBatch(URGENT_INTERVAL_NANOS)).hasSize(44);
  }

  @Test
  void dividesABacklogAmongConcurrentBatches() {
    for (int index = 0; index < 100 * BatchQueue.MAX_CONCURRENCY; index++) {
      offerWrite(APPEND, 0, Map.of());
    }
    for (int index = 0; index < BatchQueue.MAX_CONCURRENCY; index++) {
      assertThat(queue.beginBatch(0)).hasSize(100);
    }
  }

  @Test
  void startsTheBatchesOfDifferentSettingsInTheSameInterval() {
    BatchRequest first = offerWrite(APPEND, 0, Map.of());
    BatchRequest second = offerWrite(APPEND, 0, Map.of("timezone", "Asia/Tokyo"));
    assertThat(queue.beginBatch(0)).containsExactly(first);
    assertThat(queue.beginBatch(0)).containsExactly(second);
  }

  @Test
  void collectsDeferrableRequestsForAnIntervalAlthoughNoBatchRuns() {
    deferrable = true;
    long startNanos = DEFERRED_INTERVAL_NANOS;
    offerWrite(APPEND, 0, Map.of());
    List<BatchRequest> first = queue.beginBatch(startNanos);
    assertThat(first).hasSize(1);
    queue.endBatch(first);
    offerInserts(100);
    assertThat(queue.getStartDelayNanos(startNanos)).isEqualTo(DEFERRED_INTERVAL_NANOS);
    assertThat(queue.beginBatch(startNanos + DEFERRED_INTERVAL_NANOS)).hasSize(100);
  }

  @Test
  void endsTheIntervalForAnUrgentRequestOnlyAmongFewDeferrableOnes() {
    deferrable = true;
    offerInserts(7);
    deferrable = false;
    offerInserts(1);
    List<BatchRequest> batch = queue.beginBatch(0);
    assertThat(batch).hasSize(8);
    queue.endBatch(batch);

    offerInserts(1);
    deferrable = true;
    offerInserts(8);
    assertThat(queue.getStartDelayNanos(0)).isEqualTo(DEFERRED_INTERVAL_NANOS);
  }

  @Test
  void startsAFullBatchOfDeferrableRequestsAtOnce() {
    deferrable = true;
    offerInserts(MAX_BATCH_REQUESTS - 1);
    assertThat(queue.beginBatch(0)).isEmpty();
    offerInserts(1);
    assertThat(queue.beginBatch(0)).hasSize(MAX_BATCH_REQUESTS);
  }

  private void offerInserts(int insertCount) {
    for (int index = 0; index < insertCount; index++) {
      offerWrite(APPEND, 0, Map.of());
    }
  }

  @Test
  void returnsTheTimeOfABatchOncePerRowAndAfterTheWritesThatReturnNothing() {
    BatchRequest reader = offerWrite(new RowHint(1, 0, RowHint.Kind.RETURNS_ROWS));
    BatchRequest first = offerWrite(new RowHint(1, 0, RowHint.Kind.RETURNS_STORED_TIME));
    BatchRequest sameRow = offerWrite(new RowHint(1, 0, RowHint.Kind.RETURNS_STORED_TIME));
    BatchRequest otherKey = offerWrite(new RowHint(3, 1, RowHint.Kind.RETURNS_STORED_TIME));
    BatchRequest otherRow = offerWrite(new RowHint(2, 0, RowHint.Kind.RETURNS_STORED_TIME));
    BatchRequest silent = offerWrite(new RowHint(1, 0, RowHint.Kind.RETURNS_NOTHING));

    List<BatchRequest> batch = queue.beginBatch(0);
    assertThat(MergedWrites.sortByStatement(batch))
        .containsExactly(silent, first, otherRow, reader);
    queue.endBatch(batch);
    assertThat(queue.beginBatch(0)).containsExactly(sameRow);
    assertThat(queue.beginBatch(BatchQueue.DEFERRED_INTERVAL_NANOS)).containsExactly(otherKey);
  }

  private BatchRequest offerWrite(RowHint row) {
    return offerWrite(Access.WRITE, row, Map.of());
  }

  private BatchRequest offerWrite(Access access, int rowHash, Map<String, String> settings) {
    return offerWrite(access, new RowHint(rowHash, 0, RowHint.Kind.RETURNS_NOTHING), settings);
  }

  private BatchRequest offerWrite(Access access, RowHint row, Map<String, String> settings) {
    var template = new StatementTemplate("statement", List.of(), Versions.NONE, access, true);
    var writer = new SharedWriter(OutputStream.nullOutputStream(), () -> {});
    var request =
        new BatchRequest(
            new ReceiptKey(0, 0, 0),
            new BoundStatement(template, new byte[0]),
            row,
            deferrable,
            null,
            settings,
            writer,
            0);
    assertThat(queue.offerRequest(request)).isTrue();
    return request;
  }
}
