package dev.lockstep.postgres.change;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.WaitReasons;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.BulkConnections;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.LatencyController;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Admits the bulk tasks of one change: copy chunks, index builds and verification scans. It obeys
 * the operator's controls, the {@link HostScheduler} of each replica's host, standby lag and the
 * {@link DiskGuard}. Thread-safe; tasks are admitted in arrival order.
 */
public final class Throttle {
  /** A task that may keep {@code workerCount} processors busy. */
  @FunctionalInterface
  public interface BulkTask<T> {
    T call(int workerCount) throws SQLException, InterruptedException;
  }

  private static final double MIN_RATE_TO_GROWTH_RATIO = 6;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(2);
  private static final Duration CONGESTION_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  /** A change counts as working for this time after an admission. */
  private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(1);

  private static final String MACHINE_WAIT = "the bulk work of other nodes on this machine";

  /**
   * Clients have priority for connections, so more workers than are reserved need many free ones.
   */
  private static final String QUERY_HAS_FREE_CONNECTIONS =
      "SELECT count(*) < 0.6 * current_setting('max_connections')::int FROM"
          + " pg_stat_get_backend_idset()";

  private final ShardEnvironment environment;
  private final ChangeConnections connections;
  private final HostScheduler host;
  private final BackendIsolation isolation;
  private final DiskGuard disk;
  private final RowBudget rows;
  private final String requesterId = UUID.randomUUID().toString();
  private final ReentrantLock admissionQueue = new ReentrantLock(true);
  private final ReentrantLock sampleLock = new ReentrantLock();
  private final AtomicInteger runningTaskCount = new AtomicInteger();
  private volatile @Nullable String waitReason;
  private volatile double minBytesPerSecond;
  private volatile long idleUntilNanos = System.nanoTime();
  private volatile long activeUntilNanos = System.nanoTime();

  // Written under sampleLock.
  private volatile long nextSampleNanos = System.nanoTime();
  private volatile BulkGrant grant = BulkGrant.SUSPENDED;
  private volatile int workerLimit = 1;
  private volatile Optional<String> replicationDelay = Optional.empty();

  public Throttle(ShardEnvironment environment, ChangeConnections connections) {
    this(environment, connections, new DiskGuard(environment, connections), null);
  }

  private Throttle(
      ShardEnvironment environment,
      ChangeConnections connections,
      DiskGuard disk,
      @Nullable RowBudget sharedRows) {
    this.environment = environment;
    this.connections = connections;
    this.host = environment.getHostScheduler();
    this.isolation = environment.getBackendIsolation();
    this.disk = disk;
    this.rows = sharedRows != null ? sharedRows : new RowBudget(disk);
  }

  /**
   * Returns a throttle with the same controls, rate limit and disk guard, but its own queue and
   * growth, so that its tasks can have priority over those of this one.
   */
  public Throttle createSibling() {
    return new Throttle(environment, connections, disk, rows);
  }

  public DiskGuard getDiskGuard() {
    return disk;
  }

  public void setControls(ChangeControls controls) {
    rows.setControls(controls);
  }

  /** Returns whether the change is outside its window, so that no further partition may start. */
  public boolean waitsForWindow() {
    return rows.getControls().waitsForWindow();
  }

  /** Admits tasks for a few more seconds although the window is closed. */
  public void extendWindow() {
    rows.extendWindow();
  }

  /** Returns whether the operator, the window or a full disk stops the bulk work. */
  public boolean isPaused() throws InterruptedException {
    return rows.isPaused();
  }

  public int getMaxWorkerCount() {
    return host.getMaxWorkerCount();
  }

  /**
   * Reports how fast the partitions that are being built grow. Their capture costs clients until
   * the build ends, so latency never slows a build to near that rate, and fast growth gives it
   * priority.
   */
  public void recordGrowth(double bytesPerSecond) {
    minBytesPerSecond = MIN_RATE_TO_GROWTH_RATIO * Math.max(0, bytesPerSecond);
  }

  /** Keeps the priority of an urgent build during its replay, which requests no admission. */
  public void renewPriority() throws InterruptedException {
    if (HostScheduler.isUrgent(createDemand())) {
      requestGrant();
    }
  }

  /** Returns the number of backends that may copy at once, as of the last {@link #sampleLoad}. */
  public int getStreamCount() {
    return host.computeStreamShare(grant.computeStreamCount(workerLimit));
  }

  /** Returns the number of rows that the rate limit permits in {@code duration}. */
  public double getRowBudget(Duration duration) {
    return rows.computeRowCount(duration);
  }

  /** Describes why no task is being admitted. */
  public Optional<String> findWait() {
    return disk.findWait().or(() -> Optional.ofNullable(waitReason));
  }

  /** Describes a grant that slows the running tasks without suspending them. */
  public Optional<String> findGrantLimit() {
    return createDemand().hasRunningTask() && !grant.equals(BulkGrant.UNLIMITED)
        ? Optional.of(WaitReasons.THROTTLE)
        : Optional.empty();
  }

  /** Returns whether {@code wait} is a result of {@link #findGrantLimit}. */
  public static boolean describesGrantLimit(String wait) {
    return wait.equals(WaitReasons.THROTTLE);
  }

  /** Waits until the change is not paused and the rate limit permits {@code rowCount} more rows. */
  public void awaitRowBudget(long rowCount) throws InterruptedException {
    rows.awaitRows(rowCount);
  }

  /** Charges the difference between a task's actual and estimated row count to the next task. */
  public void correctRowBudget(long rowCountDifference) {
    rows.chargeLater(rowCountDifference);
  }

  /**
   * Waits for a free worker and runs {@code task}. The task receives its share of the free workers,
   * up to {@code usableWorkerCount}, and runs as in {@link #callIsolated}.
   */
  public <T> T runTask(int usableWorkerCount, BulkTask<T> task)
      throws SQLException, InterruptedException {
    return runTask(1, usableWorkerCount, task);
  }

  /** Runs a task that receives {@code minWorkerCount} workers even if fewer are free. */
  public <T> T runTask(int minWorkerCount, int usableWorkerCount, BulkTask<T> task)
      throws SQLException, InterruptedException {
    int workerCount = acquireWorkers(minWorkerCount, usableWorkerCount);
    long startNanos = System.nanoTime();
    try (PeriodicTask heartbeat =
        new PeriodicTask("bulk heartbeat", HEARTBEAT_INTERVAL, this::superviseTask)) {
      heartbeat.start();
      return callIsolated(() -> task.call(workerCount));
    } finally {
      releaseWorkers(workerCount, System.nanoTime() - startNanos);
    }
  }

  /**
   * Runs {@code work} without an admission. The change's connections that this thread acquires
   * meanwhile have idle priority and can be frozen, so they must take no lock that blocks clients.
   */
  public <T> T callIsolated(BulkConnections.Work<T> work)
      throws SQLException, InterruptedException {
    return connections.getBulkConnections().callIsolated(isolation, work);
  }

  /** Like {@link #callIsolated}, for work without a result. */
  public void runIsolated(ChangeConnections.Task work) throws SQLException, InterruptedException {
    callIsolated(
        () -> {
          work.run();
          return true;
        });
  }

  /**
   * Runs a replay at once, because its backlog grows while it waits. It occupies {@code
   * workerCount} of the host's workers, so that fewer bulk tasks start meanwhile.
   */
  public <T> T runReplay(int workerCount, BulkTask<T> task)
      throws SQLException, InterruptedException {
    host.addReplayWorkers(workerCount);
    try {
      return task.call(workerCount);
    } finally {
      host.addReplayWorkers(-workerCount);
    }
  }

  /**
   * Waits until a copy chunk of {@code byteCount} bytes may start. Chunks are spaced evenly,
   * because every client commit waits for the WAL that precedes it. They do not occupy the workers
   * of {@link #runTask}.
   */
  public void awaitChunk(long byteCount) throws SQLException, InterruptedException {
    while (!tryAwaitChunk(byteCount, MAX_IDLE_TIME, true)) {}
  }

  /**
   * Like {@link #awaitChunk}, for a stream that has begun. It does not wait for the other nodes of
   * the machine, and returns false if no chunk is admitted for {@code timeout}.
   */
  public boolean tryAwaitChunk(long byteCount, Duration timeout)
      throws SQLException, InterruptedException {
    return tryAwaitChunk(byteCount, timeout, false);
  }

  private boolean tryAwaitChunk(long byteCount, Duration timeout, boolean waitsForMachine)
      throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    do {
      sampleLoad();
      BulkGrant current = grant;
      String delay = findDelay(current);
      if (delay == null && waitsForMachine && !host.tryStartCopy()) {
        delay = MACHINE_WAIT;
      }
      waitReason = delay;
      if (delay == null) {
        TimeUnit.NANOSECONDS.sleep(
            host.reserveCopyTime(
                current.computeCopyNanos(byteCount), HostScheduler.isUrgent(createDemand())));
        while (isolation.isDiskCongested()) {
          Thread.sleep(CONGESTION_POLL_INTERVAL);
        }
        activeUntilNanos = System.nanoTime() + ACTIVITY_TIMEOUT.toNanos();
        disk.recordCopy(byteCount);
        return true;
      }
      Thread.sleep(POLL_INTERVAL);
    } while (System.nanoTime() - startNanos < timeout.toNanos());
    return false;
  }

  private int acquireWorkers(int minWorkerCount, int usableWorkerCount)
      throws SQLException, InterruptedException {
    admissionQueue.lockInterruptibly();
    try {
      int workerCount = 0;
      while (workerCount == 0) {
        sampleLoad();
        workerCount = pollWorkers(minWorkerCount, Math.max(minWorkerCount, usableWorkerCount));
      }
      return workerCount;
    } finally {
      waitReason = null;
      admissionQueue.unlock();
    }
  }

  /** Takes free workers, or else waits briefly and returns 0. */
  private int pollWorkers(int minCount, int usableCount) throws InterruptedException {
    String delay = findDelay(grant);
    int workerCount =
        delay != null
            ? 0
            : host.tryAcquireWorkers(
                workerLimit,
                minCount,
                usableCount,
                1 + admissionQueue.getQueueLength(),
                runningTaskCount.get() == 0);
    waitReason = delay == null && host.isWaitingForMachine() ? MACHINE_WAIT : delay;
    if (workerCount == 0) {
      host.awaitRelease(POLL_INTERVAL);
    } else {
      runningTaskCount.incrementAndGet();
    }
    return workerCount;
  }

  private void releaseWorkers(int workerCount, long busyNanos) {
    idleUntilNanos =
        System.nanoTime() + Math.min(grant.computeIdleNanos(busyNanos), MAX_IDLE_TIME.toNanos());
    activeUntilNanos = System.nanoTime() + ACTIVITY_TIMEOUT.toNanos();
    runningTaskCount.decrementAndGet();
    host.releaseWorkers(workerCount);
  }

  private @Nullable String findDelay(BulkGrant current) throws InterruptedException {
    if (rows.getControls().paused()) {
      return waitsForWindow() ? "the window" : "the operator to resume the change";
    }
    Optional<String> delay = disk.findShortage(0).or(() -> replicationDelay);
    if (delay.isPresent()) {
      return delay.get();
    }
    return current.equals(BulkGrant.SUSPENDED) || System.nanoTime() - idleUntilNanos < 0
        ? "client write latency to decrease"
        : null;
  }

  /**
   * Renews the grant if it is due. Each admission calls this, and fails with XX000 once the change
   * has crashed the server repeatedly.
   */
  public void sampleLoad() throws SQLException, InterruptedException {
    if (System.nanoTime() - nextSampleNanos < 0) {
      return;
    }
    sampleLock.lockInterruptibly();
    try {
      if (System.nanoTime() - nextSampleNanos >= 0) {
        renewGrant();
        // The standbys can catch up within milliseconds, and would then be idle.
        Duration interval =
            replicationDelay.isPresent() ? POLL_INTERVAL : LatencyController.SAMPLE_INTERVAL;
        nextSampleNanos = System.nanoTime() + interval.toNanos();
      }
    } finally {
      sampleLock.unlock();
    }
  }

  private void renewGrant() throws SQLException, InterruptedException {
    Optional<String> crash = environment.findRepeatedCrash(connections.getLayout().workNamespace());
    if (crash.isPresent()) {
      throw new SQLException(crash.get(), SqlState.INTERNAL_ERROR);
    }
    replicationDelay = connections.callWithConnection(environment::findReplicationDelay);
    int maxWorkerCount = host.getMaxWorkerCount();
    if (maxWorkerCount > HostScheduler.RESERVED_WORKER_COUNT
        && !connections.callWithConnection(
            connection ->
                Jdbc.queryOne(connection, QUERY_HAS_FREE_CONNECTIONS, row -> row.getBoolean(1)))) {
      maxWorkerCount = HostScheduler.RESERVED_WORKER_COUNT;
      connections.closeIdleConnections(maxWorkerCount);
    }
    grant = requestGrant();
    workerLimit = grant.computeWorkerCount(maxWorkerCount);
  }

  private void superviseTask() throws SQLException, InterruptedException {
    requestGrant();
    disk.guardRunningTasks();
  }

  /** The request also tells the standbys and the machine's other nodes that this one is working. */
  private BulkGrant requestGrant() throws InterruptedException {
    HostScheduler.Demand demand = createDemand();
    return environment.requestStandbyGrant(demand).limitTo(host.requestGrant(demand, true));
  }

  private HostScheduler.Demand createDemand() {
    boolean working = runningTaskCount.get() > 0 || System.nanoTime() - activeUntilNanos < 0;
    return new HostScheduler.Demand(
        requesterId, rows.getControls(), minBytesPerSecond, working, null);
  }
}
