package dev.lockstep.postgres.change.throttle;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ChangeControls;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the bulk work that loads one host: that of its own primaries, which share its workers and
 * its copy rate, and that of the primaries which feed its standbys. It follows the write latency of
 * its own primaries, and shares the processors with the other nodes of its machine. Thread-safe.
 * See journal/host-scheduler.md.
 *
 * <p>Every delay enlarges the build of a partition that grows quickly. While the host has such an
 * urgent demand, all others get an eighth of its workers. See journal/urgent-builds.md.
 */
public final class HostScheduler {
  /**
   * The request of one change on one shard.
   *
   * @param requesterId is the same in all requests of one {@code Throttle}
   * @param minBytesPerSecond the copy rate below which latency must not slow the change
   * @param hasRunningTask whether the change is copying, or running or starting a task
   * @param shardId is set in a request to a standby
   */
  public record Demand(
      String requesterId,
      ChangeControls controls,
      double minBytesPerSecond,
      boolean hasRunningTask,
      @OptionalField @Nullable Integer shardId) {
    public Demand withShardId(int id) {
      return new Demand(requesterId, controls, minBytesPerSecond, hasRunningTask, id);
    }
  }

  private record BuildingShards(int count, long reportNanos) {}

  private record Requester(Demand demand, boolean local, long requestNanos) {}

  /** The workers that fit into the connections which a server reserves for changes. */
  public static final int RESERVED_WORKER_COUNT = 8;

  /** With 16 or 32, single WAL flushes took over a second. */
  static final int MAX_STREAM_COUNT = 10;

  /** The default of max_parallel_workers. A server starts no more, whatever its tasks request. */
  private static final int MAX_PARALLEL_WORKER_COUNT = 8;

  /** Leaves as many to the second index of a partition. */
  private static final int MAX_PARALLEL_WORKERS_PER_TASK = 4;

  /** The minimum copy rate of a build that grows by 1 MiB/s, or about 6,000 rows/s. */
  private static final double URGENT_BYTES_PER_SECOND = 6 << 20;

  private static final double YIELDING_LEVEL_PER_WORKER = 1.0 / 8;

  private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(3);

  /** A paused change sends no request. */
  private static final Duration REQUESTER_TIMEOUT = Duration.ofHours(1);

  private final int maxWorkerCount;
  private final int shardCount;
  private final MachineQueue machine;
  private final LongSupplier clock;
  private final Map<Integer, WriteLatencyMonitor> monitors = new ConcurrentHashMap<>();
  private final Map<String, Requester> requesters = new HashMap<>();
  private final Map<String, BuildingShards> buildingShards = new HashMap<>();
  private @Nullable LatencyController controller;
  private long lastSampleNanos;
  private long nextChunkNanos;
  private long nextUrgentChunkNanos;
  private int busyWorkerCount;
  private int replayWorkerCount;
  private int runningTaskCount;
  private int localChangeCount = 1;

  /** Creates the scheduler of a host in a cluster of {@code shardCount} shards. */
  public HostScheduler(int maxWorkerCount, int shardCount) {
    this(maxWorkerCount, shardCount, MachineQueue.createUnshared(), System::nanoTime);
  }

  public HostScheduler(
      int maxWorkerCount, int shardCount, MachineQueue machine, LongSupplier clock) {
    this.maxWorkerCount = maxWorkerCount;
    this.shardCount = shardCount;
    this.machine = machine;
    this.clock = clock;
    this.nextChunkNanos = clock.getAsLong();
    this.nextUrgentChunkNanos = nextChunkNanos;
  }

  /** Returns whether {@code demand} has priority. Under a rate limit it could not use that. */
  public static boolean isUrgent(Demand demand) {
    return demand.minBytesPerSecond() >= URGENT_BYTES_PER_SECOND
        && !demand.controls().paused()
        && demand.controls().maxRowsPerSecond() == 0;
  }

  public void addMonitor(int shardId, WriteLatencyMonitor monitor) {
    monitors.put(shardId, monitor);
  }

  public void removeMonitor(int shardId, WriteLatencyMonitor monitor) {
    monitors.remove(shardId, monitor);
  }

  public int getMaxWorkerCount() {
    return maxWorkerCount;
  }

  /** Records that {@code count} shards of the cluster still build; 0 is ignored as unknown. */
  public synchronized void recordBuildingShards(String changeId, int count) {
    removeExpiredCounts();
    if (count > 0) {
      buildingShards.put(changeId, new BuildingShards(count, clock.getAsLong()));
    }
  }

  private void removeExpiredCounts() {
    long nowNanos = clock.getAsLong();
    buildingShards
        .values()
        .removeIf(shards -> nowNanos - shards.reportNanos() > ACTIVITY_TIMEOUT.toNanos());
  }

  /** Returns the write rate of the host's primaries in the last sample. */
  public synchronized double getWritesPerSecond() {
    return controller == null ? 0 : controller.getWritesPerSecond();
  }

  /**
   * Records {@code demand} and returns what the host admits now.
   *
   * @param local whether the requester's primary is on this host
   */
  public synchronized BulkGrant requestGrant(Demand demand, boolean local) {
    long nowNanos = clock.getAsLong();
    publishWorkers();
    boolean isFirst =
        !requesters.containsKey(demand.requesterId()) && listActiveRequesters().isEmpty();
    requesters.put(demand.requesterId(), new Requester(demand, local, nowNanos));
    if (controller == null || isFirst) {
      controller = new LatencyController(monitors, maxWorkerCount, shardCount);
      lastSampleNanos = nowNanos;
      localChangeCount = 1;
    }
    Duration elapsed = Duration.ofNanos(nowNanos - lastSampleNanos);
    if (elapsed.compareTo(LatencyController.SAMPLE_INTERVAL) >= 0) {
      lastSampleNanos = nowNanos;
      requesters.values().removeIf(requester -> isOlder(requester, REQUESTER_TIMEOUT));
      recordSample(controller, elapsed);
    }
    boolean yields =
        !isUrgent(demand)
            && listActiveRequesters().stream().anyMatch(other -> isUrgent(other.demand()));
    return controller
        .getGrant()
        .limitTo(
            yields
                ? new BulkGrant(Math.max(1, maxWorkerCount * YIELDING_LEVEL_PER_WORKER))
                : BulkGrant.UNLIMITED);
  }

  private void recordSample(LatencyController current, Duration elapsed) {
    List<Requester> active = listActiveRequesters();
    localChangeCount = (int) Math.max(1, active.stream().filter(Requester::local).count());
    List<Demand> demands = active.stream().map(Requester::demand).toList();
    current.setMinimumRate(demands.stream().mapToDouble(Demand::minBytesPerSecond).sum());
    removeExpiredCounts();
    current.setBuildingShardCount(
        buildingShards.isEmpty()
            ? shardCount
            : buildingShards.values().stream().mapToInt(BuildingShards::count).sum());
    current.recordSample(
        elapsed,
        demands.stream()
            .map(Demand::controls)
            // A base backup has no budget, and must not tighten that of a change.
            .min(
                Comparator.<ChangeControls, Boolean>comparing(
                        controls -> controls.latencyBudget() == null)
                    .thenComparingLong(current::getLimitMicros))
            .orElseThrow(),
        busyWorkerCount > current.getGrant().computeWorkerCount(maxWorkerCount) * localChangeCount);
  }

  private List<Requester> listActiveRequesters() {
    return requesters.values().stream()
        .filter(requester -> !isOlder(requester, ACTIVITY_TIMEOUT))
        .toList();
  }

  private boolean isOlder(Requester requester, Duration timeout) {
    return clock.getAsLong() - requester.requestNanos() > timeout.toNanos();
  }

  /** Returns one change's share of {@code streamLimit} copy streams. */
  public synchronized int computeStreamShare(int streamLimit) {
    return Math.ceilDiv(Math.min(streamLimit, MAX_STREAM_COUNT), localChangeCount);
  }

  /** Returns whether a copy may start. A node that is working never waits for the other nodes. */
  public synchronized boolean tryStartCopy() {
    return machine.isWorking() || machine.tryAdmit();
  }

  /** Returns whether the other nodes of the machine currently delay this one's bulk work. */
  public synchronized boolean isWaitingForMachine() {
    return machine.isWaiting();
  }

  /**
   * Reserves {@code copyNanos} of the host's copy time, and returns the delay until they start. An
   * {@code urgent} chunk waits only for other urgent ones.
   */
  public synchronized long reserveCopyTime(long copyNanos, boolean urgent) {
    long nowNanos = clock.getAsLong();
    long delayNanos = Math.max(0, (urgent ? nextUrgentChunkNanos : nextChunkNanos) - nowNanos);
    nextChunkNanos = nowNanos + Math.max(0, nextChunkNanos - nowNanos) + copyNanos;
    if (urgent) {
      nextUrgentChunkNanos = nowNanos + delayNanos + copyNanos;
    }
    machine.publishChunk();
    return delayNanos;
  }

  /**
   * Takes a share of the free workers for one task. Returns their number, or 0 if none is free.
   *
   * @param waitingTaskCount the tasks that divide the free workers, including this one
   * @param isOnlyTask admits the task without a free worker, so that no change starves
   */
  public synchronized int tryAcquireWorkers(
      int workerLimit, int minCount, int usableCount, int waitingTaskCount, boolean isOnlyTask) {
    int freeCount = workerLimit - busyWorkerCount - replayWorkerCount;
    if ((freeCount <= 0 && !isOnlyTask) || !machine.tryAdmit()) {
      return 0;
    }
    int freeParallelCount =
        MAX_PARALLEL_WORKER_COUNT * localChangeCount - (busyWorkerCount - runningTaskCount);
    int parallelCount = Math.min(freeParallelCount, MAX_PARALLEL_WORKERS_PER_TASK);
    int workerCount =
        Math.clamp(
            Math.min(freeCount / waitingTaskCount, 1 + parallelCount), minCount, usableCount);
    busyWorkerCount += workerCount;
    runningTaskCount++;
    publishWorkers();
    return workerCount;
  }

  public synchronized void releaseWorkers(int workerCount) {
    busyWorkerCount -= workerCount;
    runningTaskCount--;
    publishWorkers();
    notifyAll();
  }

  private void publishWorkers() {
    machine.publishWorkers(busyWorkerCount);
  }

  /** Counts the workers of a replay. A negative {@code workerCount} releases them. */
  public synchronized void addReplayWorkers(int workerCount) {
    replayWorkerCount += workerCount;
    notifyAll();
  }

  /** Waits until a task ends, or for {@code timeout}. */
  @SuppressWarnings("WaitNotInLoop") // The loop is in Throttle.acquireWorkers.
  public synchronized void awaitRelease(Duration timeout) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
  }
}
