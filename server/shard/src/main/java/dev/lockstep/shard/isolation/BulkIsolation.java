package dev.lockstep.shard.isolation;

import static java.util.Objects.requireNonNull;

import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the bulk work of one node's servers yield to clients: it keeps their processes in a {@link
 * BulkCgroup}, and runs a {@link FlushGate} while they work. Both exist only meanwhile.
 * Thread-safe. See journal/bulk-isolation.md.
 */
public final class BulkIsolation implements AutoCloseable {
  /** Moving a process takes milliseconds, so it is isolated only after this much bulk work. */
  static final long MIN_CPU_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(BulkIsolation.class);
  private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /** The gate stops when no bulk process has run for this time. */
  private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(2);

  private static final class BulkProcess {
    private long lastCpuMillis = -1;
    private long usedMillis;

    boolean isIsolated() {
      return usedMillis >= MIN_CPU_MILLIS;
    }
  }

  private final Map<Integer, ServerProcesses> servers = new ConcurrentHashMap<>();
  private final String clusterId;
  private final Path dataDirectory;
  private final Thread supervisor;
  private volatile boolean closed;
  private volatile @Nullable String problem;
  private volatile @Nullable FlushGate gate;
  private volatile BooleanSupplier suspension = () -> false;

  // Used only by the supervisor.
  private final Map<Integer, BulkProcess> processes = new HashMap<>();
  private final StarvationGuard guard =
      new StarvationGuard(Runtime.getRuntime().availableProcessors());
  private @Nullable CgroupParents parents;
  private @Nullable BulkCgroup cgroup;
  private boolean boosted;
  private long lastSampleNanos = System.nanoTime();
  private long activityEndNanos = lastSampleNanos;

  /** Creates the isolation of the servers in {@code dataDirectory}. */
  public BulkIsolation(String clusterId, Path dataDirectory) {
    this.clusterId = clusterId;
    this.dataDirectory = dataDirectory;
    supervisor = Thread.ofPlatform().daemon().name("bulk isolation").unstarted(this::runSupervisor);
  }

  /** Starts to supervise {@code serversByShardId}. An agent of adopted servers does not call it. */
  public void start(Map<Integer, PostgresServer> serversByShardId) {
    serversByShardId.forEach((id, server) -> servers.put(id, new ServerProcesses(server)));
    supervisor.start();
  }

  /** While {@code condition} holds, this host admits no bulk work and freezes what is running. */
  public void setSuspension(BooleanSupplier condition) {
    suspension = condition;
  }

  public boolean isSuspended() {
    return suspension.getAsBoolean();
  }

  /** Records that the primary of {@code shardId}, on another node, is doing bulk work. */
  public void renewReplayLease(int shardId) {
    ServerProcesses server = servers.get(shardId);
    if (server != null) {
      server.renewReplayLease();
      LockSupport.unpark(supervisor);
    }
  }

  /** Returns the isolation of the local server of {@code shardId}. */
  public BackendIsolation getBackendIsolation(int shardId) {
    return new BackendIsolation() {
      @Override
      public void addBackend(int pid) {
        Optional.ofNullable(servers.get(shardId)).ifPresent(server -> server.addBackend(pid));
        LockSupport.unpark(supervisor);
      }

      @Override
      public boolean isDiskCongested() {
        FlushGate current = gate;
        return current != null && current.isCongested();
      }

      @Override
      public Optional<String> findProblem() {
        return Optional.ofNullable(problem);
      }
    };
  }

  private void runSupervisor() {
    try {
      parents = CgroupParents.locateParents();
      BulkCgroup.removeOrphans(parents);
    } catch (IOException failure) {
      disableCgroups(failure);
    }
    while (!closed) {
      try {
        sampleProcesses();
      } catch (IOException | RuntimeException failure) {
        disableCgroups(failure);
      }
      LockSupport.parkNanos((isActive() ? ACTIVE_INTERVAL : IDLE_INTERVAL).toNanos());
    }
    releaseProcesses();
  }

  private boolean isActive() {
    return System.nanoTime() - activityEndNanos < 0;
  }

  private void sampleProcesses() throws IOException {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastSampleNanos);
    lastSampleNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    Set<Integer> pids = new HashSet<>();
    servers.values().forEach(server -> pids.addAll(server.listBulkPids()));
    for (int pid : Set.copyOf(processes.keySet())) {
      if (!pids.contains(pid) && requireNonNull(processes.remove(pid)).isIsolated()) {
        moveProcess(pid, false);
      }
    }
    int runnableCount = 0;
    long usedMillis = 0;
    for (int pid : pids) {
      ProcessSample sample = ProcessSample.readSample(pid).orElse(null);
      if (sample != null) {
        BulkProcess process = processes.computeIfAbsent(pid, _ -> new BulkProcess());
        boolean wasIsolated = process.isIsolated();
        usedMillis += recordSample(pid, process, sample);
        runnableCount += wasIsolated && sample.runnable() ? 1 : 0;
      }
    }
    boolean hasIsolated = processes.values().stream().anyMatch(BulkProcess::isIsolated);
    if (!isActive() || (cgroup != null && !cgroup.hasWatchdog())) {
      releaseProcesses();
    } else if (hasIsolated) {
      if (gate == null) {
        gate = new FlushGate(createProbe(), cgroup, this::isSuspended);
      }
      adjustPriority(
          guard.pollStarved(elapsedMillis, runnableCount, usedMillis) && !isSuspended(),
          runnableCount);
    }
  }

  private FlushProbe createProbe() throws IOException {
    Object device = Files.getAttribute(dataDirectory, "unix:dev");
    return new FlushProbe(
        dataDirectory.resolve("flush-probe"),
        MachineMemory.openCounters(
            clusterId, "flush-probe-" + device + ".v1", FlushProbe.COUNTER_COUNT));
  }

  /** Isolates the process if that is due, and returns its CPU time since the previous sample. */
  private long recordSample(int pid, BulkProcess process, ProcessSample sample) throws IOException {
    boolean isNew = process.lastCpuMillis < 0;
    long usedMillis = isNew ? 0 : sample.cpuMillis() - process.lastCpuMillis;
    process.lastCpuMillis = sample.cpuMillis();
    if (isNew || usedMillis > 0 || sample.runnable()) {
      activityEndNanos = System.nanoTime() + ACTIVITY_TIMEOUT.toNanos();
    }
    boolean wasIsolated = process.isIsolated();
    process.usedMillis += usedMillis;
    if (process.isIsolated() && !wasIsolated) {
      if (cgroup == null && parents != null) {
        cgroup = new BulkCgroup(parents);
      }
      moveProcess(pid, true);
    }
    return usedMillis;
  }

  private void moveProcess(int pid, boolean isolates) throws IOException {
    try {
      if (cgroup != null && isolates) {
        cgroup.addProcess(pid);
      } else if (cgroup != null) {
        cgroup.removeProcess(pid);
      }
    } catch (IOException failure) {
      if (ProcessSample.readSample(pid).isPresent()) {
        throw failure;
      }
    }
  }

  private void adjustPriority(boolean starved, int runnableCount) throws IOException {
    if (cgroup != null && starved != boosted) {
      if (starved) {
        cgroup.setNormalPriority(runnableCount);
      } else {
        cgroup.setIdlePriority();
      }
      boosted = starved;
    }
  }

  private void disableCgroups(Exception failure) {
    if (problem == null) {
      problem = failure.getMessage();
      LOG.warn("bulk work is paced, because it cannot be isolated: {}", failure.toString());
    }
    parents = null;
    releaseProcesses();
  }

  private void releaseProcesses() {
    Optional.ofNullable(gate).ifPresent(FlushGate::close);
    gate = null;
    try {
      if (cgroup != null) {
        cgroup.close();
      }
    } catch (IOException failure) {
      LOG.warn("cannot remove the cgroup of bulk work: {}", failure.toString());
    }
    cgroup = null;
    boosted = false;
    processes.values().forEach(process -> process.usedMillis = 0);
  }

  /** Returns every process to the agent's cgroup. */
  @Override
  public void close() throws InterruptedException {
    closed = true;
    LockSupport.unpark(supervisor);
    supervisor.join();
  }
}
