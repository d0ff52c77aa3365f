package dev.lockstep.shard.host;

import com.sun.management.OperatingSystemMXBean;
import dev.lockstep.common.ProcessorTimes;
import dev.lockstep.core.failover.HostLoad;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.shard.isolation.ProcessSample;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Measures how long the agent's threads wait for a processor, from Linux's scheduler statistics.
 * The servers' processes would mislead, because bulk work has idle priority. Not thread-safe.
 */
final class ProcessorSampler {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private record Times(long runningNanos, long waitingNanos) {}

  private final Collection<PostgresServer> servers;
  private final RecentValues idleCores = new RecentValues();
  private Map<Integer, Times> threadTimes = readThreadTimes();

  /** Empty if the agent has not been queueing, because a server has hundreds of processes. */
  private Map<Integer, Times> serverTimes;

  private long idleNanos = readIdleNanos();
  private long sampleNanos = System.nanoTime();

  ProcessorSampler(Collection<PostgresServer> servers) {
    this.servers = servers;
    serverTimes = readServerTimes();
    // Each call reports the load since the previous one, within the limits of a container.
    var _ = SYSTEM.getCpuLoad();
  }

  /** Returns the means since the previous call. */
  HostLoad.Processors takeSample() {
    Map<Integer, Times> currentThreads = readThreadTimes();
    long nowNanos = System.nanoTime();
    double elapsedNanos = (double) (nowNanos - sampleNanos);
    Times agent = sumIncrease(threadTimes, currentThreads);
    double waitingThreads = agent.waitingNanos() / elapsedNanos;
    double runningThreads = agent.runningNanos() / elapsedNanos;
    Map<Integer, Times> currentServers =
        waitingThreads > runningThreads ? readServerTimes() : Map.of();
    int processorCount = Runtime.getRuntime().availableProcessors();
    double usedCores =
        serverTimes.isEmpty() || currentServers.isEmpty()
            ? processorCount
            : runningThreads
                + sumIncrease(serverTimes, currentServers).runningNanos() / elapsedNanos;
    double cpuLoad = SYSTEM.getCpuLoad();
    long currentIdleNanos = readIdleNanos();
    // A container's unused quota is no offer while others saturate its machine.
    idleCores.addValue(
        Math.min(
            cpuLoad >= 0 ? processorCount * (1 - cpuLoad) : 0,
            (currentIdleNanos - idleNanos) / elapsedNanos));
    idleNanos = currentIdleNanos;
    threadTimes = currentThreads;
    serverTimes = currentServers;
    sampleNanos = nowNanos;
    return new HostLoad.Processors(
        processorCount, waitingThreads, runningThreads, usedCores, idleCores.summarize().getMin());
  }

  private static long readIdleNanos() {
    return (long) (1e9 * ProcessorTimes.readTimes().getIdleSeconds());
  }

  private static Times sumIncrease(Map<Integer, Times> previous, Map<Integer, Times> current) {
    long runningNanos = 0;
    long waitingNanos = 0;
    for (var entry : current.entrySet()) {
      Times start = previous.getOrDefault(entry.getKey(), new Times(0, 0));
      runningNanos += entry.getValue().runningNanos() - start.runningNanos();
      waitingNanos += entry.getValue().waitingNanos() - start.waitingNanos();
    }
    return new Times(runningNanos, waitingNanos);
  }

  private static Map<Integer, Times> readThreadTimes() {
    return readTimes(
        Stream.ofNullable(new File("/proc/self/task").list())
            .flatMap(Stream::of)
            .map(Integer::valueOf));
  }

  private Map<Integer, Times> readServerTimes() {
    return readTimes(
        servers.stream()
            .flatMap(server -> server.findPostmasterPid().stream())
            .flatMap(pid -> ProcessSample.listChildPids(pid).stream()));
  }

  private static Map<Integer, Times> readTimes(Stream<Integer> taskIds) {
    Map<Integer, Times> times = new HashMap<>();
    taskIds.forEach(
        id -> {
          String[] fields = ProcessSample.readProcessFile(id, "schedstat").split(" ", -1);
          if (fields.length > 2) {
            times.put(id, new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
          }
        });
    return times;
  }
}
