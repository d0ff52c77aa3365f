package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.cluster.TemporaryCluster;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.testkit.history.ChangeReply;
import dev.lockstep.testkit.history.History;
import dev.lockstep.testkit.history.Interval;
import dev.lockstep.testkit.history.Operation;
import dev.lockstep.testkit.history.Operation.Kind;
import dev.lockstep.testkit.history.Row;
import dev.lockstep.testkit.history.ShardContents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** One run of clients, changes and faults on a temporary cluster. Used once. */
public final class ChaosRun {
  private static final int REPLICA_COUNT = 3;
  private static final int SHARDS_PER_FAULT_SCHEDULE = 60;
  private static final int LOADER_COUNT = 8;
  private static final int REWRITE_SECONDS = 2;
  private static final Duration PARTITION_INTERVAL = Duration.ofSeconds(10);

  private final ChaosSettings settings;
  private final FaultInjector injector;
  private final ClusterConnection cluster;
  private final Consumer<String> log;
  private final ChaosTable table;
  private final Random seeds;
  private final ChangeOperator operator;
  private final HistoryRecorder recorder = new HistoryRecorder();
  private final CountDownLatch faultStopSignal = new CountDownLatch(1);
  private volatile boolean clientsStopped;

  private ChaosRun(ChaosSettings settings, FaultInjector injector, Consumer<String> log) {
    this.settings = settings;
    this.injector = injector;
    this.log = log;
    cluster = injector.cluster().connection();
    table = new ChaosTable(settings.partitionCount());
    seeds = new Random(settings.seed());
    operator =
        new ChangeOperator(
            cluster,
            recorder,
            createRandom(),
            () -> Math.ceilDiv(table.estimateRowCount(), settings.shardCount() * REWRITE_SECONDS),
            log);
  }

  /** Performs a run and returns its history. The nodes log to {@code logDirectory}. */
  public static History recordHistory(
      ChaosSettings settings, Path logDirectory, Consumer<String> log)
      throws IOException, InterruptedException, SQLException {
    String host = ProxyNetwork.HOST;
    var layout =
        new ClusterLayout(
            settings.shardCount(),
            REPLICA_COUNT,
            List.of(host),
            Collections.nCopies(5, host),
            Collections.nCopies(3, host),
            Collections.nCopies(2, host),
            ClusterLayout.DEFAULT_BASE_PORT);
    try (TemporaryCluster temporary = new TemporaryCluster(layout);
        ProxyNetwork network = new ProxyNetwork(temporary.getCluster().connection());
        ResourceFaults resources = new ResourceFaults(temporary.getCluster())) {
      LocalCluster cluster = temporary.getCluster();
      Path directory = cluster.connection().directory();
      Files.createSymbolicLink(
          directory.resolve("logs"), Files.createDirectories(logDirectory.toAbsolutePath()));
      log.accept("starting " + settings.shardCount() + " shards in " + directory);
      FaultInjector injector = new FaultInjector(cluster, network, resources);
      if (settings.limitsResources()) {
        resources.enableFaults(injector.listNodes(NodeRole.SHARD).subList(0, REPLICA_COUNT), log);
      }
      cluster.start();
      History history = new ChaosRun(settings, injector, log).runPhases();
      copyPostgresLogs(cluster, logDirectory);
      return history;
    }
  }

  private static void copyPostgresLogs(LocalCluster cluster, Path logDirectory) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      for (int shardId : node.config().shardIds()) {
        Path file = node.getDataDirectory().resolve("shard-" + shardId, "postgres.log");
        if (Files.exists(file)) {
          String name = node.config().name() + ".postgres-" + shardId + ".log";
          Files.copy(file, logDirectory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  private History runPhases() throws IOException, InterruptedException, SQLException {
    long startNanos = System.nanoTime();
    loadTable();
    List<ChaosTask> tasks = new ArrayList<>(List.of(this::runChangesUnderFaults));
    for (SqlClient client :
        SqlClient.createClients(table, cluster.getApplicationEndpoints(), recorder, seeds)) {
      tasks.add(() -> client.runOperations(() -> clientsStopped));
    }
    List<ShardContents> shards = List.of();
    try {
      Parallel.forEach(tasks, ChaosTask::run);
      log.accept("reading every replica of every shard");
      shards =
          Parallel.map(
              listIndexes(settings.shardCount()),
              new ShardInspector(cluster, operator.getMovedOwners())::readSettledContents);
    } catch (IOException failure) {
      recorder.livenessFailures().add("the run did not complete: " + failure.getCause());
    }
    return recorder.createHistory(
        Interval.ofElapsed(startNanos), settings.partitionCount(), shards);
  }

  private void loadTable() throws SQLException, IOException, InterruptedException {
    SqlEndpoint gateway = cluster.getOperatorEndpoints().getFirst();
    try (Connection connection = gateway.openConnection()) {
      table.createTable(connection);
    }
    Parallel.forEach(
        listIndexes(LOADER_COUNT),
        firstDay -> {
          try (Connection connection = gateway.openConnection()) {
            for (int day = firstDay; day < settings.partitionCount(); day += LOADER_COUNT) {
              List<Row> rows = ChaosTable.listInitialRows(day);
              Operation load =
                  new OperationRunner(connection)
                      .runOperation(0, Kind.MULTI_ROW_INSERT, runner -> runner.insertRows(rows));
              if (load.outcome() != Operation.Outcome.OK) {
                throw new SQLException("cannot load day " + day + ": " + load.error());
              }
              recorder.operations().add(load);
            }
          }
        });
  }

  private void runChangesUnderFaults() throws IOException, InterruptedException {
    requireCommit("before the first fault");
    List<ChaosTask> tasks = new ArrayList<>(List.of(this::addPartitions));
    tasks.add(createFaultTask(NodeRole.COORDINATOR, Duration.ofSeconds(20)));
    tasks.add(createFaultTask(NodeRole.METADATA, Duration.ofSeconds(25)));
    tasks.add(createFaultTask(NodeRole.GATEWAY, Duration.ofSeconds(40)));
    List<FaultSchedule> shardSchedules =
        groupShardNodes().stream().map(this::createSchedule).toList();
    tasks.add(() -> runChanges(shardSchedules));
    shardSchedules.forEach(
        schedule ->
            tasks.add(() -> schedule.injectFaults(Duration.ofSeconds(15), faultStopSignal)));
    Parallel.forEach(tasks, ChaosTask::run);
    requireCommit("after the last fault");
    operator.rereadOutcomes();
    clientsStopped = true;
  }

  private void requireCommit(String period) throws InterruptedException {
    if (recorder.livenessFailures().isEmpty()
        && operator.runChange(ChangeReply.Scenario.REWRITE) != ChangeReply.State.COMMITTED) {
      recorder.livenessFailures().add("a valid change did not commit " + period);
    }
  }

  private void runChanges(List<FaultSchedule> shardSchedules)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long lastOutageNanos = startNanos;
    while (recorder.livenessFailures().isEmpty()
        && (System.nanoTime() - startNanos < settings.duration().toNanos()
            || operator.getAcceptedCount() <= settings.minChangeCount())) {
      if (System.nanoTime() - lastOutageNanos < settings.outageInterval().toNanos()) {
        operator.runRandomChange();
      } else {
        FaultSchedule schedule = shardSchedules.get(seeds.nextInt(shardSchedules.size()));
        schedule.runExclusively(() -> operator.runChangeWithOutage(schedule));
        lastOutageNanos = System.nanoTime();
      }
    }
    faultStopSignal.countDown();
  }

  private void addPartitions() throws InterruptedException {
    while (!faultStopSignal.await(PARTITION_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      try (Connection connection =
          cluster.getOperatorEndpoints().getFirst().openConnection(SqlClient.DRIVER_PROPERTIES)) {
        table.addPartition(connection);
      } catch (SQLException failure) {
        log.accept(
            "a partition was not added: " + failure.getSQLState() + " " + failure.getMessage());
      }
    }
  }

  private ChaosTask createFaultTask(NodeRole role, Duration maxGap) {
    FaultSchedule schedule = createSchedule(List.of(injector.listNodes(role)));
    return () -> schedule.injectFaults(maxGap, faultStopSignal);
  }

  private FaultSchedule createSchedule(List<List<LocalNode>> groups) {
    return new FaultSchedule(
        groups, injector, recorder, createRandom(), log, new ReentrantLock(true));
  }

  /** Returns the groups of each schedule. Nodes that share a shard are in the same group. */
  private List<List<List<LocalNode>>> groupShardNodes() {
    List<List<LocalNode>> groups = new ArrayList<>();
    Set<Integer> seenShardIds = new HashSet<>();
    for (LocalNode node : injector.listNodes(NodeRole.SHARD)) {
      if (Collections.disjoint(seenShardIds, node.config().shardIds())) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(node);
      seenShardIds.addAll(node.config().shardIds());
    }
    return groups.stream()
        .gather(Gatherers.windowFixed(SHARDS_PER_FAULT_SCHEDULE / REPLICA_COUNT))
        .toList();
  }

  private static List<Integer> listIndexes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private Random createRandom() {
    return new Random(seeds.nextLong());
  }
}
