package dev.lockstep.postgres.change;

import dev.lockstep.core.model.Intent;
import dev.lockstep.sql.mask.TableMask;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The masks that the data path of one primary applies to its clients' statements. Thread-safe. */
public final class TableMasks {
  /**
   * A mask for the statements that were routed by {@code schemaVersion} of a table. No two entries
   * have the same {@code revision}.
   */
  public record Entry(
      long revision, long tableId, long schemaVersion, TableMask mask, boolean isAdopted) {}

  /**
   * Waits until PostgreSQL has parsed every statement that was admitted to a table before the call.
   */
  @FunctionalInterface
  public interface AdmissionBarrier {
    void awaitAdmittedStatements(long tableId) throws InterruptedException;
  }

  private final Map<String, Entry> entriesByChangeId = new ConcurrentHashMap<>();
  private final AtomicLong lastRevision = new AtomicLong();
  private volatile AdmissionBarrier barrier = _ -> {};

  /** Returns a live view. */
  public Collection<Entry> getEntries() {
    return entriesByChangeId.values();
  }

  public void putMask(Intent intent, TableMask mask, boolean isAdopted) {
    entriesByChangeId.put(
        intent.changeId(),
        new Entry(
            lastRevision.incrementAndGet(),
            intent.tableId(),
            intent.sourceVersion(),
            mask,
            isAdopted));
  }

  public void removeEntry(String changeId) {
    entriesByChangeId.remove(changeId);
  }

  /** The data path calls this before it admits a statement. */
  public void setBarrier(AdmissionBarrier barrier) {
    this.barrier = barrier;
  }

  public AdmissionBarrier getBarrier() {
    return barrier;
  }
}
