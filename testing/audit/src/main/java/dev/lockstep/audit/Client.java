package dev.lockstep.audit;

import dev.lockstep.audit.History.Operation;
import dev.lockstep.audit.History.OperationKind;
import dev.lockstep.audit.History.Outcome;
import dev.lockstep.audit.History.RowKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A closed-loop client that records random operations with skewed keys. */
final class Client {
  private static final int SOCKET_TIMEOUT_SECONDS = 100;
  private static final int THINK_TIME_MILLIS = 10;
  private static final AtomicLong LAST_ID = new AtomicLong();

  private record Request(OperationKind kind, List<RowKey> keys) {}

  private final History history;
  private final Tables tables;
  private final int clientIndex;
  private final Random random = new Random();

  /** The rows of this client's last acknowledged insert. No other client uses them. */
  private List<RowKey> insertedKeys = List.of();

  Client(History history, Tables tables, int clientIndex) {
    this.history = history;
    this.tables = tables;
    this.clientIndex = clientIndex;
  }

  /** Uses one connection to a random gateway, until it fails or {@code isRunning} is false. */
  void runSession(List<String> gatewayUrls, BooleanSupplier isRunning) throws InterruptedException {
    long connectionId = LAST_ID.incrementAndGet();
    try (Connection connection =
        Sql.openConnection(
            gatewayUrls.get(random.nextInt(gatewayUrls.size())), SOCKET_TIMEOUT_SECONDS)) {
      // Sessions are bounded so that a restarted gateway receives clients again.
      for (int count = 0; count < 1000 && isRunning.getAsBoolean(); count++) {
        long token = LAST_ID.incrementAndGet();
        Request request = chooseRequest(token);
        Operation operation =
            new OperationRunner(connection, token)
                .runOperation(connectionId, request.kind(), request.keys());
        history.operations().add(operation);
        if (operation.kind() == OperationKind.DELETE) {
          insertedKeys = List.of();
        } else if (operation.kind() == OperationKind.INSERT
            && operation.outcome() == Outcome.ACKNOWLEDGED) {
          insertedKeys = operation.keys();
        }
        if (operation.error().startsWith("08")) {
          return;
        } else if (!connection.getAutoCommit()) {
          connection.rollback();
          connection.setAutoCommit(true);
        }
        Thread.sleep(THINK_TIME_MILLIS);
      }
    } catch (SQLException _) {
      Thread.sleep(100); // The gateway is down; no operation was in progress.
    }
  }

  private Request chooseRequest(long token) {
    String table = tables.listNames().get(random.nextInt(2));
    String name = "p" + chooseSkewedIndex(tables.getPreloadedNameCount());
    // Every second client uses one bucket, so it keeps its load while other shards are unavailable.
    boolean pinned = clientIndex % 2 == 1;
    int bucket =
        pinned ? clientIndex / 2 % tables.bucketCount() : chooseSkewedIndex(tables.bucketCount());
    List<RowKey> row = List.of(new RowKey(table, bucket, name));
    List<RowKey> ownRows = insertedKeys.isEmpty() ? row : insertedKeys;
    String newName = "n" + token;
    return switch (random.nextInt(pinned ? 9 : 22)) {
      case 0, 1 -> new Request(OperationKind.INSERT, List.of(new RowKey(table, bucket, newName)));
      case 2, 3 -> new Request(OperationKind.UPDATE, row);
      case 4 -> new Request(OperationKind.UPSERT, row);
      case 5 -> new Request(OperationKind.SELECT, row);
      case 6 -> new Request(OperationKind.UPDATE, ownRows);
      case 7 -> new Request(OperationKind.SELECT, ownRows);
      case 8 ->
          new Request(
              insertedKeys.isEmpty() ? OperationKind.SELECT : OperationKind.DELETE, ownRows);
      case 9 -> new Request(OperationKind.INSERT, chooseKeys(List.of(table), newName, 4));
      case 10 ->
          new Request(
              OperationKind.INSERT,
              List.of(
                  new RowKey(tables.listNames().getFirst(), tables.newestBucket().get(), newName)));
      case 11 -> new Request(OperationKind.BATCH, chooseKeys(List.of(table), newName, 4));
      case 12 ->
          new Request(
              OperationKind.COPY,
              IntStream.range(0, 20)
                  .mapToObj(
                      index -> new RowKey(table, index == 0 ? bucket : 0, newName + "-" + index))
                  .toList());
      case 13 -> new Request(OperationKind.UPDATE, chooseKeys(List.of(table), name, 3));
      case 14 -> new Request(OperationKind.TRANSACTION, chooseKeys(List.of(table), name, 3));
      case 15 ->
          new Request(
              random.nextInt(5) == 0 ? OperationKind.ROLLBACK : OperationKind.TRANSACTION,
              chooseKeys(tables.listNames(), name, 2));
      case 16 ->
          new Request(OperationKind.REPEATABLE_READ, chooseKeys(tables.listNames(), name, 3));
      case 17 ->
          new Request(
              random.nextInt(10) > 0
                  ? OperationKind.SELECT
                  : random.nextBoolean() ? OperationKind.SCAN : OperationKind.AGGREGATE,
              row);
      default -> new Request(OperationKind.SELECT, chooseKeys(List.of(table), name, 12));
    };
  }

  /** Returns up to {@code count} keys of each table, in one global lock order. */
  private List<RowKey> chooseKeys(List<String> tableNames, String name, int count) {
    return tableNames.stream()
        .flatMap(
            table ->
                IntStream.generate(() -> chooseSkewedIndex(tables.bucketCount()))
                    .limit(count)
                    .distinct()
                    .sorted()
                    .mapToObj(bucket -> new RowKey(table, bucket, name)))
        .toList();
  }

  private int chooseSkewedIndex(int bound) {
    return (int) (bound * Math.pow(random.nextDouble(), 3));
  }
}
