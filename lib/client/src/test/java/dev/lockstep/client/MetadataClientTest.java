package dev.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MetadataClientTest {
  private static final int REPLICA_COUNT = 5;

  @Test
  void queryAsksTheLastReplicaWithAThirdOfItsTimeoutLeft() {
    for (int seconds : new int[] {1, 2, 3, 4, 10, 60}) {
      Duration timeout = Duration.ofSeconds(seconds);
      long elapsedNanos = 0;
      for (int attempt = 1; attempt < REPLICA_COUNT; attempt++) {
        elapsedNanos += MetadataClient.computeAttemptNanos(timeout, elapsedNanos, REPLICA_COUNT);
      }
      assertThat(Duration.ofNanos(elapsedNanos))
          .as("the start of the last attempt within %s", timeout)
          .isLessThanOrEqualTo(timeout.multipliedBy(2).dividedBy(3));
    }
  }

  @Test
  void commandKeepsItsWholeAttemptWithinAShortTimeout() {
    assertThat(MetadataClient.computeAttemptNanos(Duration.ofSeconds(1), 0, 1))
        .isEqualTo(Duration.ofMillis(700).toNanos());
  }
}
