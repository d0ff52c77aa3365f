package dev.lockstep.client;

import dev.lockstep.rpc.RpcException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The consecutive attempts of one call. The first response wins, also that of an earlier attempt.
 */
final class HedgedCall<R> {
  private final CompletableFuture<R> firstResponse = new CompletableFuture<>();

  /**
   * Adds {@code attempt}, a call to {@code nodeName}, and returns the first response of any
   * attempt.
   *
   * @throws RpcException if {@code attempt} fails or {@code timeout} ends before there is one
   */
  R awaitResponse(String nodeName, CompletableFuture<R> attempt, Duration timeout) {
    try {
      CompletableFuture.anyOf(firstResponse, attempt.thenApply(firstResponse::complete))
          .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return firstResponse.join();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RpcException cause
          ? cause
          : new IllegalStateException(failure);
    } catch (TimeoutException _) {
      throw new RpcException(RpcException.Kind.OUTCOME_UNKNOWN, nodeName + " did not answer");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new RpcException(
          RpcException.Kind.OUTCOME_UNKNOWN, "the call to " + nodeName + " was interrupted");
    }
  }
}
