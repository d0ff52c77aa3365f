package dev.lockstep.shard.backend;

import dev.lockstep.wire.link.LinkException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the commits of a shard's clients while a backup takes its snapshots. A pause ends by
 * itself, so a backup process that fails cannot block the shard. Thread-safe.
 */
public final class CommitBarrier {
  private int runningCommitCount;
  private @Nullable String pauseId;
  private long deadlineNanos;
  private volatile boolean refusesTransactions;
  private boolean refusesCommits;
  private @Nullable String retentionId;
  private long retentionDeadlineNanos;

  /** Waits for the end of a pause. The caller then commits and calls {@link #exitCommit}. */
  synchronized void enterCommit() throws InterruptedIOException {
    try {
      while (isPaused()) {
        awaitNotification();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while commits were paused");
    }
    if (refusesCommits) {
      throw createRefusal();
    }
    runningCommitCount++;
  }

  synchronized void exitCommit() {
    if (--runningCommitCount == 0 && (pauseId != null || refusesCommits)) {
      notifyAll();
    }
  }

  /** Waits for the end of a pause and of {@link #retainDecisions}, without delaying the next. */
  public synchronized void awaitResumption() throws InterruptedException {
    while (isPaused() || retainsDecisions()) {
      TimeUnit.NANOSECONDS.timedWait(
          this, (isPaused() ? deadlineNanos : retentionDeadlineNanos) - System.nanoTime());
    }
  }

  /** Delays the deletion of transaction decisions for at most {@code timeout}, but no commit. */
  public synchronized void retainDecisions(String id, Duration timeout) {
    retentionId = id;
    retentionDeadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Ends the retention {@code id}, and returns whether it has lasted until now. */
  public synchronized boolean releaseDecisions(String id) {
    if (!id.equals(retentionId) || !retainsDecisions()) {
      return false;
    }
    retentionId = null;
    notifyAll();
    return true;
  }

  private boolean retainsDecisions() {
    return retentionId != null && retentionDeadlineNanos - System.nanoTime() > 0;
  }

  /** The first step of a planned stop, which is final. */
  public void refuseTransactions() {
    refusesTransactions = true;
  }

  public boolean refusesTransactions() {
    return refusesTransactions;
  }

  void checkTransactionAllowed() {
    if (refusesTransactions) {
      throw createRefusal();
    }
  }

  /** The second step; waits up to {@code timeout} for the running commits. */
  public synchronized void refuseCommits(Duration timeout) throws InterruptedException {
    refusesCommits = true;
    long deadline = System.nanoTime() + timeout.toNanos();
    while (runningCommitCount > 0 && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
  }

  private static LinkException createRefusal() {
    return new LinkException(LinkException.Kind.ABORTED, "the shard's primary is resigning");
  }

  /** Starts a pause of at most {@code timeout}; returns whether all running commits ended in it. */
  public synchronized boolean pauseCommits(String id, Duration timeout)
      throws InterruptedException {
    if (!isPaused()) {
      pauseId = id;
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    }
    while (isPausedBy(id) && runningCommitCount > 0) {
      awaitNotification();
    }
    return isPausedBy(id);
  }

  /** Ends the pause {@code id}, and returns whether it has lasted until now. */
  synchronized boolean resumeCommits(String id) {
    if (!isPausedBy(id)) {
      return false;
    }
    pauseId = null;
    notifyAll();
    return true;
  }

  private boolean isPausedBy(String id) {
    return id.equals(pauseId) && isPaused();
  }

  private boolean isPaused() {
    return pauseId != null && deadlineNanos - System.nanoTime() > 0;
  }

  private void awaitNotification() throws InterruptedException {
    TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
  }
}
