package dev.lockstep.shard.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationPolicyTest {
  private static final long MILLISECOND = 1_000_000;

  @ParameterizedTest
  @CsvSource({"200, 3500, false", "200, 4500, true", "4000, 8000, false", "4000, 13000, true"})
  void thresholdFollowsTheDisk(long usualMicros, long outstandingMicros, boolean expected) {
    assertThat(new FreezePolicy(0).pollFrozen(1, outstandingMicros * 1000, usualMicros * 1000))
        .isEqualTo(expected);
  }

  @Test
  void pollIsDueWhenAFlushCanReachTheThreshold() {
    FreezePolicy policy = new FreezePolicy(0);
    assertThat(policy.computePollDelayNanos(0, 5 * MILLISECOND, 200_000))
        .isEqualTo(9 * MILLISECOND);
    assertThat(policy.computePollDelayNanos(7 * MILLISECOND, 5 * MILLISECOND, 200_000))
        .isEqualTo(2 * MILLISECOND);
    assertThat(policy.pollFrozen(10 * MILLISECOND, 5 * MILLISECOND, 200_000)).isTrue();
    assertThat(policy.computePollDelayNanos(10 * MILLISECOND, 15 * MILLISECOND, 200_000))
        .isEqualTo(MILLISECOND);
  }

  @Test
  void freezeIsBoundedWhileAFlushHangs() {
    FreezePolicy policy = new FreezePolicy(0);
    int frozenMillis = 0;
    int longestMillis = 0;
    for (int millis = 1; millis < 3000; millis++) {
      boolean frozen = policy.pollFrozen(millis * MILLISECOND, millis * MILLISECOND, 200_000);
      frozenMillis = frozen ? frozenMillis + 1 : 0;
      longestMillis = Math.max(longestMillis, frozenMillis);
    }
    assertThat(longestMillis).isEqualTo(FreezePolicy.MAX_FREEZE.toMillis());
  }

  @Test
  void workContinuesOnADiskThatOthersKeepSlow() {
    FreezePolicy policy = new FreezePolicy(0);
    long frozenMillis =
        IntStream.range(0, 60_000)
            .filter(
                millis ->
                    policy.pollFrozen(millis * MILLISECOND, millis % 50 * MILLISECOND, 200_000))
            .count();
    assertThat(frozenMillis).isBetween(20_000L, 36_000L);
  }

  /** The host has two processors, and each sample covers 50 ms. */
  @ParameterizedTest
  @CsvSource({"2, 1, true", "1, 45, false", "8, 70, false", "4, 20, false", "0, 0, false"})
  void onlyStarvedWorkGetsNormalPriority(int runnableCount, long usedMillis, boolean expected) {
    StarvationGuard guard = new StarvationGuard(2);
    long boostedCount =
        IntStream.range(0, 1000)
            .filter(_ -> guard.pollStarved(50, runnableCount, usedMillis))
            .count();
    assertThat(boostedCount).isBetween(expected ? 950L : 0L, expected ? 999L : 0L);
  }

  @Test
  void cgroupsAreFoundInUnifiedAndHybridHierarchies() throws IOException {
    Path unit = Path.of("/sys/fs/cgroup/system.slice/a.service");
    assertThat(
            CgroupParents.parseParents(
                List.of("0::/system.slice/a.service"),
                List.of("35 24 0:30 / /sys/fs/cgroup rw shared:9 - cgroup2 cgroup2 rw,nsdelegate")))
        .isEqualTo(new CgroupParents(unit, unit));
    assertThat(
            CgroupParents.parseParents(
                List.of("3:cpuset:/other", "2:cpu,cpuacct:/box/node", "0::/node"),
                List.of(
                    "30 24 0:27 / /cg/cpuset rw - cgroup cgroup rw,cpuset",
                    "31 24 0:28 /box /cg/cpu rw - cgroup cgroup rw,cpu,cpuacct",
                    "32 24 0:29 / /cg/unified rw - cgroup2 cgroup2 rw")))
        .isEqualTo(new CgroupParents(Path.of("/cg/unified/node"), Path.of("/cg/cpu/node")));
    assertThatThrownBy(() -> CgroupParents.parseParents(List.of("1:cpu:/"), List.of()))
        .hasMessage("cgroup version 2 is not mounted");
  }
}
