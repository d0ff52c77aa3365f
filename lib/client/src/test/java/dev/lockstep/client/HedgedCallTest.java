package dev.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.rpc.RpcException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgedCallTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final HedgedCall<String> call = new HedgedCall<>();

  @Test
  void lateResponseOfAnEarlierAttemptEndsTheCall() {
    CompletableFuture<String> slowAttempt = new CompletableFuture<>();
    assertThatThrownBy(() -> call.awaitResponse("metadata-0", slowAttempt, Duration.ZERO))
        .isInstanceOf(RpcException.class)
        .hasMessage("metadata-0 did not answer");
    slowAttempt.complete("late");
    assertThat(call.awaitResponse("metadata-1", new CompletableFuture<>(), TIMEOUT))
        .isEqualTo("late");
  }

  @Test
  void failureEndsOnlyItsOwnAttempt() {
    RpcException refusal = new RpcException(RpcException.Kind.NOT_EXECUTED, "refused");
    assertThatThrownBy(
            () ->
                call.awaitResponse("metadata-0", CompletableFuture.failedFuture(refusal), TIMEOUT))
        .isSameAs(refusal);
    assertThat(
            call.awaitResponse("metadata-1", CompletableFuture.completedFuture("second"), TIMEOUT))
        .isEqualTo("second");
  }
}
