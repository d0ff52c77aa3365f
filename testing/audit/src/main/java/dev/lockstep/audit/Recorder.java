package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.audit.History.Completion;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Runs the clients, changes and faults concurrently, and then reads the final state. */
final class Recorder {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  @FunctionalInterface
  private interface Task {
    void run() throws IOException, InterruptedException, SQLException;
  }

  private final Cluster cluster;
  private final Tables tables;
  private final Optional<ExternalFleet> fleet;
  private final List<Thread> drivers = new CopyOnWriteArrayList<>();
  private final List<Thread> observers = new CopyOnWriteArrayList<>();
  private volatile boolean driversRunning = true;
  private volatile boolean observersRunning = true;

  Recorder(Cluster cluster, Tables tables, Optional<ExternalFleet> fleet) {
    this.fleet = fleet;
    this.cluster = cluster;
    this.tables = tables;
  }

  /** Starts changes and faults for {@code duration}, and waits for those that still run. */
  void recordHistory(
      Duration duration, int clientCount, boolean injectFaults, boolean changeMembership)
      throws IOException, InterruptedException, SQLException {
    JsonNode status = cluster.readStatus();
    List<String> operatorUrls =
        status.path("gateways").valueStream().map(JsonNode::asText).toList();
    List<String> clientUrls =
        status.path("application_gateways").valueStream().map(JsonNode::asText).toList();
    Set<Integer> shardIds =
        status
            .path("shards")
            .valueStream()
            .map(shard -> shard.path("id").asInt())
            .collect(Collectors.toSet());
    try (Connection gateway = Sql.openConnection(operatorUrls.getFirst(), 600)) {
      if (fleet.isEmpty()) {
        tables.createTables(gateway, shardIds.size());
      }
      tables.preloadRows(gateway);
    }
    System.err.printf("audit: recording %s for %d s%n", tables.listNames(), duration.toSeconds());

    for (int index = 0; index < clientCount; index++) {
      Client client = new Client(cluster.history(), tables, index);
      startObserver(() -> client.runSession(clientUrls, () -> observersRunning));
    }
    StatusMonitor monitor = new StatusMonitor(cluster, tables, operatorUrls);
    startObserver(monitor::pollChanges);
    startObserver(monitor::sampleQuorum);
    startDriver(() -> createPartition(operatorUrls.getFirst()));
    ReadWriteLock changeLock = new ReentrantReadWriteLock(true);
    List<ChangeDriver> changeDrivers =
        tables.listNames().stream()
            .map(table -> new ChangeDriver(cluster, table, fleet.isPresent()))
            .toList();
    changeDrivers.forEach(driver -> startDriver(() -> runChange(driver, changeLock.readLock())));
    if (fleet.isPresent()) {
      startDriver(fleet.get()::crashServer);
    } else if (changeMembership) {
      MembershipDriver membership = new MembershipDriver(cluster, changeLock.writeLock());
      startDriver(membership::drainNode);
      startDriver(() -> membership.changeMembership(() -> driversRunning));
    }
    if (injectFaults) {
      for (String role : List.of("coordinator", "metadata", "shard", "gateway")) {
        startDriver(new FaultInjector(cluster, role)::injectFault);
      }
    }

    Thread.sleep(duration);
    driversRunning = false;
    joinThreads(drivers);
    observersRunning = false;
    joinThreads(observers);

    cluster.completeCommand("cluster wait --timeout 3m", Duration.ZERO);
    for (String table : tables.listNames()) {
      cluster.completeCommand("verify " + table, RECOVERY_TIMEOUT);
    }
    FinalStateReader reader = new FinalStateReader(cluster, tables);
    reader.readTables(operatorUrls.getFirst());
    reader.readShards(shardIds);
    reader.readChanges();
    for (ChangeDriver driver : changeDrivers) {
      driver.runLastChange();
    }
  }

  /** Returns once no task can start another node. */
  void interruptTasks() throws InterruptedException {
    driversRunning = false;
    observersRunning = false;
    observers.forEach(Thread::interrupt);
    drivers.forEach(Thread::interrupt);
    joinThreads(drivers);
  }

  private void runChange(ChangeDriver driver, Lock lock) throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      if (driversRunning) {
        driver.runNextChange();
      }
    } finally {
      lock.unlock();
    }
  }

  private void createPartition(String gatewayUrl) throws InterruptedException, SQLException {
    Thread.sleep(20_000);
    try (Connection gateway = Sql.openConnection(gatewayUrl, 100)) {
      Sql.executeScript(gateway, tables.formatRangePartitionDdl(tables.newestBucket().get() + 1));
      tables.newestBucket().incrementAndGet();
    } catch (SQLException failure) {
      if (!RowChecker.isTransientError(Sql.formatError(failure))) {
        throw failure;
      }
    }
  }

  private void startDriver(Task task) {
    drivers.add(startLoop(task, () -> driversRunning));
  }

  private void startObserver(Task task) {
    observers.add(startLoop(task, () -> observersRunning));
  }

  /** An exception of {@code task} ends its loop and fails the audit. */
  private Thread startLoop(Task task, BooleanSupplier isRunning) {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                while (isRunning.getAsBoolean()) {
                  task.run();
                }
              } catch (IOException
                  | InterruptedException
                  | SQLException
                  | RuntimeException failure) {
                cluster
                    .history()
                    .completions()
                    .add(
                        new Completion(
                            failure.toString(), false, Arrays.toString(failure.getStackTrace())));
              }
            });
  }

  private static void joinThreads(List<Thread> threads) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
