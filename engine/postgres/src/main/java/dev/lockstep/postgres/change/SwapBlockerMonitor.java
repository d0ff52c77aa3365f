package dev.lockstep.postgres.change;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Samples the transactions that would block a swap, so that a shard neither reports READY nor votes
 * yes while there is one that it cannot, or should not, remove. Thread-safe.
 */
public final class SwapBlockerMonitor {
  /** A client that ran one long query is likely to run another. */
  private static final Duration COOLDOWN = Duration.ofSeconds(2);

  private static final int AWAITED_GENERATION_COUNT = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** Limits the wait for recurring transactions to a fraction of the vote. */
  private static final Duration MAX_RECURRING_WAIT = Duration.ofSeconds(5);

  /** The time from a vote to its swap, with slack. */
  private static final Duration VOTE_HORIZON =
      Duration.ofMillis(2 * ProtocolTimeouts.VOTE_TIMEOUT_MILLIS);

  /**
   * Without autovacuum, only the server's limit starts a worker. The margin is at most a tenth of
   * the limit, so that a partition with a low limit is not always due.
   */
  private static final String QUERY_DUE_PARTITION =
      """
      SELECT c.oid::regclass::text
      FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid,
        LATERAL (VALUES ('autovacuum_freeze_max_age', age(relfrozenxid), ?),
          ('autovacuum_multixact_freeze_max_age', mxid_age(relminmxid), 0)) ages(setting, age, margin),
        LATERAL (SELECT least(current_setting(setting)::numeric, min(option_value::numeric))
          FROM pg_options_to_table(reloptions)
          WHERE option_name = setting AND current_setting('autovacuum')::boolean) limits(max_age)
      WHERE inhparent = (SELECT to_regclass(?)) AND relkind = 'r'
        AND age + least(margin, max_age / 10) > max_age
      LIMIT 1
      """;

  private static final String QUERY_OWNED_SEQUENCES =
      """
      SELECT objid::regclass::text FROM pg_depend JOIN pg_sequence ON seqrelid = objid
      WHERE classid = 'pg_class'::regclass AND refclassid = classid AND refobjid = to_regclass(?)
      """;

  private record TransactionCounter(long nextId, long timeNanos) {}

  private final List<String> tables;
  private final boolean cancelsWraparoundVacuum;
  private final Map<String, Long> firstSeenNanos = new HashMap<>();
  private final RecurringTransactions recurring =
      new RecurringTransactions(AWAITED_GENERATION_COUNT);
  private @Nullable Long firstSampleNanos;
  private @Nullable TransactionCounter firstCounter;
  private long cooldownEndNanos = System.nanoTime();
  private List<LockHolder> reportedHolders = List.of();

  /**
   * Creates a monitor.
   *
   * @param tables the quoted, qualified tables that the swap locks
   * @param cancelsWraparoundVacuum whether an {@link AutovacuumCanceller} runs on the server
   */
  public SwapBlockerMonitor(List<String> tables, boolean cancelsWraparoundVacuum) {
    this.tables = tables;
    this.cancelsWraparoundVacuum = cancelsWraparoundVacuum;
  }

  /**
   * Takes a sample, and describes what the vote must wait for.
   *
   * @param mode the lock mode of the swap
   * @param waitsForClients whether a long transaction counts although the swap could terminate it
   */
  public synchronized Optional<String> findWait(
      Connection connection, String mode, boolean waitsForClients) throws SQLException {
    return findWait(connection, mode, waitsForClients, false);
  }

  /** Like {@link #findWait}, but the only clients that count are those of the table's sequences. */
  public synchronized Optional<String> findWaitWithSequences(Connection connection, String mode)
      throws SQLException {
    return findWait(connection, mode, false, true);
  }

  private Optional<String> findWait(
      Connection connection, String mode, boolean waitsForClients, boolean includesSequences)
      throws SQLException {
    List<LockHolder> holders = readBlockers(connection, mode);
    List<LockHolder> sequenceUsers =
        includesSequences ? readSequenceUsers(connection, mode, holders) : List.of();
    holders.removeIf(
        holder ->
            switch (holder.kind()) {
              case OWN, AUTOVACUUM -> true;
              case CLIENT, COMMITTING -> !waitsForClients;
              case WRAPAROUND_VACUUM -> cancelsWraparoundVacuum;
              case MAINTENANCE, SUPERUSER, PREPARED -> false;
            });
    holders.addAll(sequenceUsers);
    List<LockHolder> clients =
        holders.stream()
            .filter(
                holder ->
                    holder.kind() == LockHolder.Kind.CLIENT
                        || holder.kind() == LockHolder.Kind.COMMITTING)
            .toList();
    recurring.recordSample(clients, System.nanoTime());
    holders.removeAll(clients.stream().filter(recurring::includesHolder).toList());
    updateReportedHolders(holders);
    if (!reportedHolders.isEmpty()) {
      return Optional.of(describeWait(reportedHolders));
    }
    return cancelsWraparoundVacuum ? Optional.empty() : findDueVacuum(connection);
  }

  /** Returns whether the vote ignores long transactions, which the swap must then terminate. */
  public synchronized boolean hasRecurringTransactions() {
    return recurring.isDetected();
  }

  /** Throws 55P03 if {@link #findWait} finds anything. */
  public void checkUnblocked(Connection connection, String mode, boolean waitsForClients)
      throws SQLException {
    Optional<String> wait = findWait(connection, mode, waitsForClients);
    if (wait.isPresent()) {
      throw new SQLException(wait.get(), SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  /**
   * Waits for the client transactions that conflict with {@code mode} now. A sample cannot tell
   * whether a young one will become long. Recurring transactions that outlast the wait are left to
   * the swap.
   *
   * @throws SQLException with state 55P03 if any other transaction becomes long
   */
  public void awaitOpenTransactions(Connection connection, String mode)
      throws SQLException, InterruptedException {
    boolean isRecurring = hasRecurringTransactions();
    Duration timeout = isRecurring ? MAX_RECURRING_WAIT : LockPolicy.LONG_TRANSACTION_AGE;
    long startNanos = System.nanoTime();
    List<LockHolder> remaining = readBlockers(connection, mode);
    remaining.removeIf(holder -> holder.kind() != LockHolder.Kind.CLIENT);
    while (!remaining.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      Set<String> openIds =
          readBlockers(connection, mode).stream()
              .map(LockHolder::transactionId)
              .collect(Collectors.toSet());
      remaining.removeIf(holder -> !openIds.contains(holder.transactionId()));
    }
    if (!remaining.isEmpty() && !isRecurring) {
      throw new SQLException(describeWait(remaining), SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  private List<LockHolder> readBlockers(Connection connection, String mode) throws SQLException {
    List<LockHolder> holders = new ArrayList<>();
    for (String table : tables) {
      holders.addAll(LockHolder.readBlockers(connection, table, mode));
    }
    return holders;
  }

  /**
   * Returns the clients that use a sequence of the table but are not among {@code tableHolders}.
   * The swap of a copy moves that sequence, and would terminate them.
   */
  private List<LockHolder> readSequenceUsers(
      Connection connection, String mode, List<LockHolder> tableHolders) throws SQLException {
    List<LockHolder> users = new ArrayList<>();
    for (String sequence :
        Jdbc.queryList(
            connection, QUERY_OWNED_SEQUENCES, row -> row.getString(1), tables.getFirst())) {
      users.addAll(LockHolder.readBlockers(connection, sequence, mode));
    }
    Set<String> holderIds =
        tableHolders.stream().map(LockHolder::transactionId).collect(Collectors.toSet());
    users.removeIf(
        user -> user.kind() != LockHolder.Kind.CLIENT || holderIds.contains(user.transactionId()));
    return users;
  }

  private String describeWait(List<LockHolder> holders) {
    return "long transactions on %s to end (%s)"
        .formatted(tables.getFirst(), LockHolder.describeHolders(holders));
  }

  private void updateReportedHolders(List<LockHolder> holders) {
    long nowNanos = System.nanoTime();
    firstSampleNanos = Objects.requireNonNullElse(firstSampleNanos, nowNanos);
    firstSeenNanos
        .keySet()
        .retainAll(holders.stream().map(LockHolder::transactionId).collect(Collectors.toSet()));
    List<LockHolder> blockers = new ArrayList<>();
    for (LockHolder holder : holders) {
      long seenNanos = firstSeenNanos.computeIfAbsent(holder.transactionId(), _ -> nowNanos);
      // A prepared transaction has no age.
      boolean isLong =
          Math.max(nowNanos - seenNanos, holder.age().toNanos())
              > LockPolicy.LONG_TRANSACTION_AGE.toNanos();
      boolean isClient = holder.kind() == LockHolder.Kind.CLIENT;
      if (isLong && isClient) {
        cooldownEndNanos = nowNanos + COOLDOWN.toNanos();
      }
      // A short change would otherwise vote before any query of the first sample counts as long.
      if (isLong
          || (isClient && seenNanos == firstSampleNanos)
          || holder.kind() == LockHolder.Kind.WRAPAROUND_VACUUM) {
        blockers.add(holder);
      }
    }
    if (!blockers.isEmpty() || nowNanos - cooldownEndNanos >= 0) {
      reportedHolders = blockers;
    }
  }

  /** Predicts, from the rate of transactions, a vacuum that would start between vote and swap. */
  private Optional<String> findDueVacuum(Connection connection) throws SQLException {
    TransactionCounter counter =
        Jdbc.queryOne(
            connection,
            "SELECT pg_snapshot_xmax(pg_current_snapshot())::text",
            row -> new TransactionCounter(row.getLong(1), System.nanoTime()));
    TransactionCounter first = Objects.requireNonNullElse(firstCounter, counter);
    firstCounter = first;
    double idsPerNano =
        (double) (counter.nextId() - first.nextId())
            / Math.max(counter.timeNanos() - first.timeNanos(), COOLDOWN.toNanos());
    long expectedCount = (long) (idsPerNano * VOTE_HORIZON.toNanos());
    for (String table : tables) {
      Optional<String> partition =
          Jdbc.queryOptional(
              connection, QUERY_DUE_PARTITION, row -> row.getString(1), expectedCount, table);
      if (partition.isPresent()) {
        return Optional.of("an anti-wraparound vacuum that is due on " + partition.get());
      }
    }
    return Optional.empty();
  }
}
