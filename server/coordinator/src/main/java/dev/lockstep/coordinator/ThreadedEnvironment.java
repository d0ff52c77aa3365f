package dev.lockstep.coordinator;

import dev.lockstep.core.coordinator.CoordinatorEnvironment;
import dev.lockstep.core.coordinator.HolderStatus;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each remote call on a virtual thread and queues its callback for the coordinator's thread.
 */
final class ThreadedEnvironment implements CoordinatorEnvironment {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadedEnvironment.class);

  private final CoordinatorTransport transport;
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

  ThreadedEnvironment(CoordinatorTransport transport) {
    this.transport = transport;
  }

  /** Returns all queued callbacks, waiting up to {@code timeoutMillis} for the first. */
  List<Runnable> takeCallbacks(long timeoutMillis) throws InterruptedException {
    List<Runnable> ready = new ArrayList<>();
    Runnable first = callbacks.poll(timeoutMillis, TimeUnit.MILLISECONDS);
    if (first != null) {
      ready.add(first);
      callbacks.drainTo(ready);
    }
    return ready;
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void readView(Consumer<Optional<CoordinatorView>> callback) {
    startCall(transport::readView, callback);
  }

  @Override
  public void executeCommand(Command command, Consumer<Optional<CommandResult>> callback) {
    startCall(() -> transport.executeCommand(command), callback);
  }

  @Override
  public void sendStep(int shardId, Step step, Consumer<Optional<StepResult>> callback) {
    startCall(() -> transport.sendStep(shardId, step), callback);
  }

  @Override
  public void requestReport(
      int shardId,
      String changeId,
      int buildingShardCount,
      Consumer<Optional<ShardReport>> callback) {
    startCall(() -> transport.requestReport(shardId, changeId, buildingShardCount), callback);
  }

  @Override
  public void requestOffers(
      int shardId,
      String changeId,
      List<Long> partitionIds,
      Consumer<Optional<List<PartitionLoad>>> callback) {
    startCall(() -> transport.requestOffers(shardId, changeId, partitionIds), callback);
  }

  @Override
  public void probeHolder(String nodeName, Consumer<Optional<HolderStatus>> callback) {
    startCall(() -> transport.probeHolder(nodeName), callback);
  }

  private <R> void startCall(Supplier<R> call, Consumer<Optional<R>> callback) {
    Thread.startVirtualThread(
        () -> {
          Optional<R> reply = attemptCall(call);
          callbacks.add(() -> callback.accept(reply));
        });
  }

  private static <R> Optional<R> attemptCall(Supplier<R> call) {
    try {
      return Optional.of(call.get());
    } catch (RuntimeException failure) {
      LOG.warn("call failed: {}", failure.toString());
      return Optional.empty();
    }
  }
}
