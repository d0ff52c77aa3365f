package dev.lockstep.shard.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PoolPermitsTest {
  private final PoolPermits permits = new PoolPermits(150, 18);

  @Test
  void keepsAPermitForEachHigherLevelWithinTheCapacity() throws Exception {
    List<PoolPermits.Permit> shared = acquireAll(0);
    List<PoolPermits.Permit> reserved = acquireAll(1);
    assertThat(shared).hasSize(132);
    assertThat(reserved).hasSize(7);
    assertThat(acquireAll(2)).hasSize(1);
    assertThat(acquireAll(119)).hasSize(10);

    permits.releasePermit(reserved.getFirst());
    assertThat(acquireAll(0)).isEmpty();
    permits.releasePermit(shared.getFirst());
    assertThat(acquireAll(0)).hasSize(1);
    assertThat(acquireAll(1)).hasSize(1);
  }

  private List<PoolPermits.Permit> acquireAll(int level) throws InterruptedException {
    List<PoolPermits.Permit> acquired = new ArrayList<>();
    PoolPermits.Permit permit;
    while ((permit = permits.acquirePermit(level, Duration.ZERO)) != null) {
      acquired.add(permit);
    }
    return acquired;
  }
}
