package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.history.Operation;
import dev.lockstep.testkit.history.Operation.Kind;
import dev.lockstep.testkit.history.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** One application client. It reconnects after a failure. Not thread-safe. */
final class SqlClient {
  private static final int MAX_THINK_MILLIS = 100;
  private static final long RECONNECT_DELAY_MILLIS = 200;
  static final Map<String, String> DRIVER_PROPERTIES = Map.of("socketTimeout", "120");
  private static final AtomicInteger CONNECTION_COUNT = new AtomicInteger();

  private static final List<List<Kind>> OPERATION_MIXES =
      List.of(
          List.of(Kind.READ, Kind.READ, Kind.READ, Kind.SCAN),
          List.of(Kind.UPDATE, Kind.UPSERT, Kind.READ),
          List.of(Kind.INSERT, Kind.INSERT, Kind.DELETE),
          List.of(Kind.TRANSACTION),
          List.of(Kind.MULTI_ROW_INSERT));

  private record Profile(
      List<Kind> kinds, List<SqlEndpoint> gateways, ToLongFunction<Random> sharedKeys) {}

  private final ChaosTable table;
  private final List<Kind> kinds;
  private final ToLongFunction<Random> sharedKeys;
  private final List<SqlEndpoint> gateways;
  private final HistoryRecorder recorder;
  private final Random random;
  private final Deque<Long> deletableKeys = new ArrayDeque<>();

  private SqlClient(ChaosTable table, Profile profile, HistoryRecorder recorder, Random random) {
    this.table = table;
    this.kinds = profile.kinds();
    this.gateways = profile.gateways();
    this.sharedKeys = profile.sharedKeys();
    this.recorder = recorder;
    this.random = random;
  }

  /**
   * Creates all clients. One that uses many shards soon waits for a failed one, so others use one
   * key through one gateway, and keep observing both sides of a network partition.
   */
  static List<SqlClient> createClients(
      ChaosTable table, List<SqlEndpoint> gateways, HistoryRecorder recorder, Random seeds) {
    List<Profile> profiles = new ArrayList<>();
    for (SqlEndpoint gateway : gateways) {
      OPERATION_MIXES.forEach(
          mix -> profiles.add(new Profile(mix, gateways, table::selectSharedKey)));
      for (long key : table.listPinnedKeys()) {
        profiles.add(new Profile(List.of(Kind.READ), List.of(gateway), _ -> key));
        // The next update hides a lost update, but nothing hides a lost insert.
        profiles.add(
            new Profile(List.of(Kind.UPDATE, Kind.LATE_INSERT), List.of(gateway), _ -> key));
      }
    }
    List<SqlClient> clients = new ArrayList<>();
    long seed = 0;
    for (Profile profile : profiles) {
      seed = seeds.nextLong();
      clients.add(new SqlClient(table, profile, recorder, new Random(seed)));
    }
    // These clients take no value from seeds, which also selects the faults.
    for (SqlEndpoint gateway : gateways) {
      for (Kind kind : List.of(Kind.CROSS_SHARD_UPSERT, Kind.SNAPSHOT_READ)) {
        clients.add(
            new SqlClient(
                table,
                new Profile(List.of(kind), List.of(gateway), table::selectSharedKey),
                recorder,
                new Random(++seed)));
      }
    }
    clients.add(
        new SqlClient(
            table,
            new Profile(List.of(Kind.JOIN), gateways, table::selectSharedKey),
            recorder,
            new Random(++seed)));
    return clients;
  }

  void runOperations(BooleanSupplier stopped) throws InterruptedException {
    while (!stopped.getAsBoolean()) {
      SqlEndpoint gateway = gateways.get(random.nextInt(gateways.size()));
      try (Connection connection = gateway.openConnection(DRIVER_PROPERTIES)) {
        int connectionId = CONNECTION_COUNT.incrementAndGet();
        while (!stopped.getAsBoolean()) {
          runOperation(connection, connectionId, kinds.get(random.nextInt(kinds.size())));
          Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
        }
      } catch (SQLException _) {
        Thread.sleep(RECONNECT_DELAY_MILLIS);
      }
    }
  }

  private void runOperation(Connection connection, int connectionId, Kind kind)
      throws SQLException, InterruptedException {
    if (kind == Kind.DELETE && deletableKeys.isEmpty()) {
      return;
    }
    Operation operation =
        new OperationRunner(connection)
            .runOperation(connectionId, kind, runner -> runStatements(runner, kind));
    recorder.operations().add(operation);
    if (operation.outcome() != Operation.Outcome.OK) {
      Jdbc.execute(connection, "ROLLBACK");
    } else if (kind == Kind.INSERT) {
      deletableKeys.add(operation.writes().getFirst().key());
    }
  }

  private void runStatements(OperationRunner runner, Kind kind)
      throws SQLException, InterruptedException {
    switch (kind) {
      case INSERT ->
          runner.insertRows(List.of(createRow(random.nextInt(10) == 0 ? random.nextInt(30) : 0)));
      case MULTI_ROW_INSERT -> runner.insertRows(List.of(createRow(0), createRow(1), createRow(2)));
      case LATE_INSERT -> {
        int day = ChaosTable.getDay(sharedKeys.applyAsLong(random));
        runner.insertRows(List.of(table.createWrite(table.allocateKey(day))));
      }
      case UPDATE -> runner.updateRow(table.createWrite(sharedKeys.applyAsLong(random)));
      case UPSERT -> runner.upsertRows(List.of(table.createWrite(sharedKeys.applyAsLong(random))));
      case CROSS_SHARD_UPSERT ->
          runner.upsertRows(table.selectKeyGroup(random).stream().map(table::createWrite).toList());
      case SNAPSHOT_READ -> readSnapshot(runner, table.selectKeyGroup(random));
      case DELETE -> runner.deleteRow(deletableKeys.remove());
      case READ -> runner.readRow(sharedKeys.applyAsLong(random));
      case JOIN -> runner.joinTables(sharedKeys.applyAsLong(random));
      case SCAN -> runner.scanPartitions(random.nextBoolean());
      case TRANSACTION -> runTransaction(runner);
    }
  }

  private void readSnapshot(OperationRunner runner, List<Long> keys)
      throws SQLException, InterruptedException {
    if (random.nextInt(4) > 0) {
      runner.readRows(keys);
      return;
    }
    runner.beginTransaction("REPEATABLE READ");
    for (long key : keys) {
      runner.readRow(key);
      Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
    }
    runner.commitTransaction();
  }

  /** Adjacent days are on different shards. The delays let a swap fall between the statements. */
  private void runTransaction(OperationRunner runner) throws SQLException, InterruptedException {
    runner.beginTransaction(random.nextBoolean() ? "READ COMMITTED" : "REPEATABLE READ");
    runner.readRow(sharedKeys.applyAsLong(random));
    int firstAge = random.nextInt(3);
    for (int age = firstAge; age < firstAge + 2; age++) {
      Thread.sleep(random.nextInt(MAX_THINK_MILLIS));
      runner.insertRows(List.of(createRow(age)));
    }
    runner.updateRow(table.createWrite(sharedKeys.applyAsLong(random)));
    runner.commitTransaction();
  }

  private Row createRow(int age) {
    return table.createWrite(table.allocateKey(table.getRecentDay(age)));
  }
}
