package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Polling;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LocalNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  @Test
  void treatsAnUnreapedProcessAsExited() throws Exception {
    // After the exec, the parent never reaps its child.
    Process parent = new ProcessBuilder("sh", "-c", "sleep 120 & echo $!; exec sleep 120").start();
    try {
      ProcessHandle child =
          ProcessHandle.of(Long.parseLong(parent.inputReader().readLine())).orElseThrow();
      Polling.waitUntil(
          TIMEOUT,
          POLL_INTERVAL,
          () -> parent.info().arguments().filter(words -> words.length == 1).isPresent());
      assertThat(LocalNode.hasExited(child)).isFalse();

      child.destroyForcibly();
      assertThat(Polling.waitUntil(TIMEOUT, POLL_INTERVAL, () -> LocalNode.hasExited(child)))
          .isTrue();
      assertThat(child.isAlive()).isTrue();
    } finally {
      parent.destroyForcibly();
    }
  }
}
