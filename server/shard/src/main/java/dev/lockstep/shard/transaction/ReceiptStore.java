package dev.lockstep.shard.transaction;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.failover.WriteOutcome;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Receipt;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * The receipts of one shard's recent commits; see {@link WriteOutcome}. A batch has one receipt for
 * all its writes, and its fence is a row for a whole write link. The fence of a session's commit
 * occupies the primary key of its receipt, which also holds under an old snapshot. Thread-safe.
 */
public final class ReceiptStore implements AutoCloseable {
  /** Four times the period for which a gateway holds a request. */
  public static final Duration RETENTION = Duration.ofMinutes(2);

  /** Exceeds the life of any connection on which a request can still be in flight. */
  private static final Duration FENCE_RETENTION = Duration.ofDays(7);

  private static final Duration DELETION_INTERVAL = Duration.ofSeconds(20);
  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(5);
  private static final int FETCH_SIZE = 16;
  private static final byte[] NO_REPLY = {};

  /**
   * A batch checks the fences after its INSERT has locked the table, with a new snapshot. A
   * transaction without an id has written nothing, so its commit need not be distinguished from a
   * rollback.
   */
  static final String CREATE_OBJECTS =
      """
      CREATE TABLE lockstep_transaction.receipt_v1 (
        sent_at bigint, id bigint, is_fence boolean NOT NULL DEFAULT false, link_ids bigint[], replies bytea,
        PRIMARY KEY (sent_at, id)) WITH (toast_tuple_target = 8160, vacuum_truncate = false);
      CREATE TABLE lockstep_transaction.link_fence_v1 (link_id bigint PRIMARY KEY, created_at bigint NOT NULL);
      CREATE TABLE lockstep_transaction.receipt_horizon_v1 (sent_at bigint PRIMARY KEY);
      INSERT INTO lockstep_transaction.receipt_horizon_v1 VALUES (0);
      CREATE FUNCTION lockstep_transaction.record_receipt_v1(bigint, bigint, bigint[], bytea) RETURNS void
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
          INSERT INTO lockstep_transaction.receipt_v1 VALUES ($1, $2, false, $3, $4);
          IF $3 IS NOT NULL THEN
            IF EXISTS (SELECT FROM lockstep_transaction.link_fence_v1 WHERE link_id = ANY ($3)) THEN
              RAISE serialization_failure USING MESSAGE = 'a gateway has abandoned a write of this batch';
            END IF;
          END IF;
        END IF;
      END $$
      """;

  private static final StatementTemplate RECORD_RECEIPT =
      new StatementTemplate(
          "SELECT lockstep_transaction.record_receipt_v1($1, $2, $3, $4)",
          List.of(),
          Versions.NONE,
          Access.READ,
          true);

  private static final String QUERY_WRITERS =
      """
      SELECT virtualtransaction FROM pg_catalog.pg_locks
      WHERE relation = 'lockstep_transaction.receipt_v1'::regclass AND mode = 'RowExclusiveLock'
        AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
      """;

  private static final String DELETE_RECEIPTS =
      """
      WITH deleted AS (
        DELETE FROM lockstep_transaction.receipt_v1 WHERE sent_at < ? AND (NOT is_fence OR sent_at < ?)
        RETURNING sent_at),
      fences AS (DELETE FROM lockstep_transaction.link_fence_v1 WHERE created_at < ?)
      UPDATE lockstep_transaction.receipt_horizon_v1 AS horizon SET sent_at = newest.sent_at
      FROM (SELECT max(sent_at) AS sent_at FROM deleted) AS newest WHERE newest.sent_at > horizon.sent_at
      """;

  private record Request(long senderId, long requestId) {}

  private record CommitRecord(boolean isFence, boolean isWaiver) {}

  private final DecisionStore decisions;
  private final PeriodicTask deletion;
  private final AtomicBoolean mayHaveReceipts = new AtomicBoolean(true);

  public ReceiptStore(int shardId, DecisionStore decisions) {
    this.decisions = decisions;
    deletion =
        new PeriodicTask(
            "shard=" + shardId + " receipt deletion", DELETION_INTERVAL, this::deleteIfWritten);
  }

  public void start() {
    deletion.start();
  }

  /** Returns the statement that must directly precede the COMMIT of a session. */
  public BoundStatement bindReceipt(ReceiptKey key) {
    Parameter none = new Parameter(0, false, null);
    return bindReceipt(key.timestamp(), key.senderId(), none, none);
  }

  /** Returns the statement that must directly precede the COMMIT of a batch, in READ COMMITTED. */
  public BoundStatement bindReceipt(BatchReceipt batch) {
    return bindReceipt(
        batch.getTimestamp(),
        ThreadLocalRandom.current().nextLong(),
        Parameter.ofText(
            batch.getLinkIds().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", "{", "}"))),
        new Parameter(0, true, batch.encodeReplies()));
  }

  private BoundStatement bindReceipt(
      long timestamp, long id, Parameter linkIds, Parameter replies) {
    mayHaveReceipts.set(true);
    return new BoundStatement(
        RECORD_RECEIPT,
        BoundStatement.encodeBindings(
            List.of(
                Parameter.ofText(Long.toString(timestamp)),
                Parameter.ofText(Long.toString(id)),
                linkIds,
                replies),
            Formats.TEXT));
  }

  /**
   * Records that the session's commit {@code key} will store no receipt, so that its outcome is
   * unknown. Throws if it is fenced. The record precedes that commit in the WAL, so no failover
   * keeps the commit alone.
   */
  public void waiveReceipt(ReceiptKey key) throws SQLException {
    mayHaveReceipts.set(true);
    decisions.callWithConnection(
        connection ->
            Jdbc.update(
                connection,
                "INSERT INTO lockstep_transaction.receipt_v1 VALUES (?, ?, false, NULL, '')",
                key.timestamp(),
                key.senderId()));
  }

  /** Fences the requests {@code keys}, and returns their receipts in the same order. */
  public List<Receipt> resolveRequests(List<ReceiptKey> keys) throws SQLException {
    List<Receipt> receipts =
        decisions.callWithConnection(
            connection -> {
              Map<Request, byte[]> replies = new HashMap<>();
              Set<ReceiptKey> waivedKeys = new HashSet<>();
              List<ReceiptKey> commitKeys = keys.stream().filter(key -> !key.isBatched()).toList();
              Jdbc.runInTransaction(
                  connection,
                  transaction -> resolveCommits(transaction, commitKeys, replies, waivedKeys));
              resolveBatches(
                  connection, keys.stream().filter(ReceiptKey::isBatched).toList(), replies);
              long horizon =
                  Jdbc.queryOne(
                      connection,
                      "SELECT sent_at FROM lockstep_transaction.receipt_horizon_v1",
                      row -> row.getLong(1));
              return keys.stream()
                  .map(
                      key ->
                          waivedKeys.contains(key)
                              ? new Receipt(WriteOutcome.UNKNOWN, NO_REPLY)
                              : createReceipt(key, replies, horizon))
                  .toList();
            });
    decisions.confirmReplication();
    return receipts;
  }

  private static Receipt createReceipt(ReceiptKey key, Map<Request, byte[]> replies, long horizon) {
    Request request = new Request(key.senderId(), key.requestId());
    return new Receipt(
        WriteOutcome.fromReceipt(replies.containsKey(request), key.timestamp(), horizon),
        replies.getOrDefault(request, NO_REPLY));
  }

  /** The conflict waits for a transaction that has stored the receipt and has not ended. */
  private static void resolveCommits(
      Connection connection,
      List<ReceiptKey> keys,
      Map<Request, byte[]> replies,
      Set<ReceiptKey> waivedKeys)
      throws SQLException {
    for (ReceiptKey key : keys) {
      CommitRecord stored =
          Jdbc.queryOne(
              connection,
              """
              INSERT INTO lockstep_transaction.receipt_v1 AS receipt VALUES (?, ?, true)
              ON CONFLICT (sent_at, id) DO UPDATE SET is_fence = receipt.is_fence
              RETURNING is_fence, replies IS NOT NULL
              """,
              row -> new CommitRecord(row.getBoolean(1), row.getBoolean(2)),
              key.timestamp(),
              key.senderId());
      if (stored.isWaiver()) {
        waivedKeys.add(key);
      } else if (!stored.isFence()) {
        replies.put(new Request(key.senderId(), 0), NO_REPLY);
      }
    }
  }

  private static void resolveBatches(
      Connection connection, List<ReceiptKey> keys, Map<Request, byte[]> replies)
      throws SQLException {
    Map<Long, Long> timestampsByLinkId =
        keys.stream()
            .collect(Collectors.toMap(ReceiptKey::senderId, ReceiptKey::timestamp, Math::min));
    Set<Request> requests = new HashSet<>();
    keys.forEach(key -> requests.add(new Request(key.senderId(), key.requestId())));
    for (var link : timestampsByLinkId.entrySet()) {
      long linkId = link.getKey();
      Jdbc.update(
          connection,
          "INSERT INTO lockstep_transaction.link_fence_v1 VALUES (?, ?) ON CONFLICT DO NOTHING",
          linkId,
          Instant.now().getEpochSecond());
      awaitWriters(connection);
      // A cursor keeps the replies of other requests out of the agent's heap.
      Jdbc.runInTransaction(
          connection,
          transaction -> readReplies(transaction, linkId, link.getValue(), requests, replies));
    }
  }

  private static void readReplies(
      Connection connection,
      long linkId,
      long minTimestamp,
      Set<Request> requests,
      Map<Request, byte[]> replies)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT replies FROM lockstep_transaction.receipt_v1 WHERE sent_at >= ? AND ? = ANY"
                + " (link_ids)")) {
      query.setFetchSize(FETCH_SIZE);
      query.setLong(1, minTimestamp);
      query.setLong(2, linkId);
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          BatchReceipt.decodeReplies(
              rows.getBytes(1),
              linkId,
              (reply, requestId) -> {
                if (requests.contains(new Request(linkId, requestId))) {
                  replies.put(new Request(linkId, requestId), reply);
                }
              });
        }
      }
    }
  }

  /** Waits for the transactions that may have passed the check of a fence before it existed. */
  private static void awaitWriters(Connection connection) throws SQLException {
    long deadlineNanos = System.nanoTime() + WRITER_TIMEOUT.toNanos();
    Set<String> writerIds = readWriterIds(connection);
    while (!writerIds.isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SQLException(
            "a commit has not ended within " + WRITER_TIMEOUT.toSeconds() + " s");
      }
      LockSupport.parkNanos(WRITER_POLL_INTERVAL.toNanos());
      writerIds.retainAll(readWriterIds(connection));
    }
  }

  private static Set<String> readWriterIds(Connection connection) throws SQLException {
    return new HashSet<>(Jdbc.queryList(connection, QUERY_WRITERS, row -> row.getString(1)));
  }

  private void deleteIfWritten() throws SQLException {
    if (mayHaveReceipts.getAndSet(false)) {
      boolean hasReceipts = true;
      try {
        hasReceipts = deleteReceipts(Instant.now());
      } finally {
        mayHaveReceipts.compareAndSet(false, hasReceipts);
      }
    }
  }

  /** Deletes what has expired at {@code now}; returns whether a receipt remains. */
  public boolean deleteReceipts(Instant now) throws SQLException {
    long fenceCutoff = now.minus(FENCE_RETENTION).getEpochSecond();
    return decisions.callWithConnection(
        connection -> {
          Jdbc.update(
              connection,
              DELETE_RECEIPTS,
              now.minus(RETENTION).getEpochSecond(),
              fenceCutoff,
              fenceCutoff);
          return Jdbc.queryOne(
              connection,
              "SELECT EXISTS (SELECT FROM lockstep_transaction.receipt_v1 WHERE NOT is_fence)",
              row -> row.getBoolean(1));
        });
  }

  @Override
  public void close() {
    deletion.close();
  }
}
