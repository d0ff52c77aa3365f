package dev.lockstep.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.wire.link.LinkException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private static final Duration HOUR = Duration.ofHours(1);

  @Test
  void countsTheSilenceBeforeTheFirstFailure() {
    assertThat(createBackoff(HOUR, Backoff.RETRY_TIMEOUT).awaitRetry()).isFalse();
  }

  @Test
  void excludesTheExecutionTimeOfALongStatement() {
    assertThat(createBackoff(HOUR, Duration.ZERO).awaitRetry()).isTrue();
  }

  @Test
  void excludesTheSilenceBeforeTheStatementStarted() {
    assertThat(createBackoff(Duration.ZERO, HOUR).awaitRetry()).isTrue();
  }

  private static Backoff createBackoff(Duration statementAge, Duration silence) {
    long nowNanos = System.nanoTime();
    return new Backoff(
        nowNanos - statementAge.toNanos(),
        new LinkException(LinkException.Kind.ABORTED, "timeout", nowNanos - silence.toNanos()));
  }
}
