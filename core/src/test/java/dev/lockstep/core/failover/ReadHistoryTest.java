package dev.lockstep.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ReadHistoryTest {
  private static final ReadHistory LEADER =
      new ReadHistory(7, true, Map.of("b", 1L, "d", 2_500L, "e", 3_000L));
  private static final ReadHistory FOLLOWER =
      new ReadHistory(7, false, Map.of("a", 1L, "d", 9_000L, "e", 1_800L));

  @Test
  void usesTheLatestRequestOfAnySilentReplica() {
    assertThat(boundAge(Map.of("a", LEADER, "b", FOLLOWER, "c", FOLLOWER))).hasValue(1_800);
  }

  @Test
  void requiresAMajorityOfOneTermWithItsLeader() {
    ReadHistory lagging = new ReadHistory(6, false, FOLLOWER.ageMillis());
    assertThat(boundAge(Map.of("a", LEADER, "b", FOLLOWER))).isEmpty();
    assertThat(boundAge(Map.of("a", FOLLOWER, "b", FOLLOWER, "c", FOLLOWER))).isEmpty();
    assertThat(boundAge(Map.of("a", LEADER, "b", FOLLOWER, "c", lagging))).isEmpty();
  }

  private static OptionalLong boundAge(Map<String, ReadHistory> histories) {
    return ReadHistory.boundSilentLeaseAge(List.of("a", "b", "c", "d", "e"), histories);
  }
}
