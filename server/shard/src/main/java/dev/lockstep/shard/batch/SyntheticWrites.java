package dev.lockstep.shard.batch;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Makes the JVM compile the batching code, with writes to a temporary table. They use a connection
 * and a queue of their own, and do not count as client writes.
 */
public final class SyntheticWrites {
  private static final int ROUND_COUNT = 250;

  /** Large enough to be a backlog. */
  private static final int WRITES_PER_ROUND = 200;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int UPDATE_INTERVAL = 7;
  private static final int UPDATED_ROW_COUNT = 20;
  private static final StatementTemplate INSERT =
      createTemplate("INSERT INTO pg_temp.lockstep_warm_up (id) VALUES ($1)", Access.APPEND);
  private static final StatementTemplate UPDATE =
      createTemplate("UPDATE pg_temp.lockstep_warm_up SET id = id WHERE id = $1", Access.WRITE);

  private SyntheticWrites() {}

  /** Runs for about three seconds, and returns the number of rows that it has inserted. */
  public static int runWrites(ShardResources resources) throws IOException, InterruptedException {
    try (ConnectionPool pool =
        new ConnectionPool(
            resources.getShardId(),
            resources.getClientLogin(ClientLogin.APPLICATION),
            resources.getGate(),
            1)) {
      pool.callWithConnection(
          connection ->
              connection.queryValues(
                  "CREATE TEMPORARY TABLE lockstep_warm_up (id int PRIMARY KEY)"));
      RequestBatcher batcher = new RequestBatcher(resources, pool, new WriteLatencyMonitor());
      SharedWriter replies = new SharedWriter(OutputStream.nullOutputStream(), () -> {});
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (int index = 0; index < WRITES_PER_ROUND; index++) {
          batcher.enqueueRequest(createRequest(round * WRITES_PER_ROUND + index, batcher, replies));
        }
        batcher.startBatches();
        do {
          Thread.sleep(POLL_INTERVAL);
        } while (!batcher.isIdle());
      }
      return Integer.parseInt(
          pool.callWithConnection(
                  connection ->
                      connection.queryValues(
                          "SELECT pg_catalog.count(*) FROM pg_temp.lockstep_warm_up"))
              .getFirst());
    }
  }

  private static BatchRequest createRequest(
      int requestId, RequestBatcher batcher, SharedWriter replies) {
    boolean isUpdate = requestId % UPDATE_INTERVAL == 0;
    StatementTemplate template = isUpdate ? UPDATE : INSERT;
    int rowId = isUpdate ? requestId % UPDATED_ROW_COUNT : requestId;
    List<Parameter> parameters = List.of(Parameter.ofText(Integer.toString(rowId)));
    return new BatchRequest(
        new ReceiptKey(0, 0, requestId),
        new BoundStatement(template, BoundStatement.encodeBindings(parameters, Formats.TEXT)),
        new RowHint(rowId, 0, RowHint.Kind.RETURNS_NOTHING),
        requestId % 2 == 0,
        batcher.findMerger(template),
        Map.of(),
        replies,
        System.nanoTime());
  }

  private static StatementTemplate createTemplate(String sql, Access access) {
    return new StatementTemplate(sql, List.of(0), Versions.NONE, access, true);
  }
}
