package dev.lockstep.shard.backend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CommitBarrierTest {
  private final CommitBarrier barrier = new CommitBarrier();

  @Test
  void retainedDecisionsDelayDeletionsButNoCommit() throws Exception {
    barrier.retainDecisions("point", Duration.ofMinutes(10));
    barrier.enterCommit();
    barrier.exitCommit();

    FutureTask<Boolean> deletion =
        new FutureTask<>(
            () -> {
              barrier.awaitResumption();
              return true;
            });
    Thread thread = Thread.ofPlatform().daemon().start(deletion);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> thread.getState() == Thread.State.TIMED_WAITING);
    assertThat(barrier.releaseDecisions("other point")).isFalse();
    assertThat(deletion).isNotDone();
    assertThat(barrier.releaseDecisions("point")).isTrue();
    assertThat(deletion).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void anExpiredRetentionIsReported() throws Exception {
    barrier.retainDecisions("point", Duration.ofMillis(1));
    barrier.awaitResumption();
    assertThat(barrier.releaseDecisions("point")).isFalse();
  }
}
