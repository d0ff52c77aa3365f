package dev.lockstep.shard.session;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The PostgreSQL side of one session link: its connection lease and the tables that its transaction
 * holds in the gate. Only {@link #findActivity}, the cancel methods and those that say so are
 * thread-safe.
 */
public final class GatedSession implements AutoCloseable {
  private static final long NO_SNAPSHOT = Long.MAX_VALUE;
  private static final long NO_REQUEST = Long.MIN_VALUE;

  /** The state of a session that holds a PostgreSQL connection. */
  public record Activity(
      GatedSession session, int backendPid, long clientId, long requestStartNanos) {
    public boolean hasRunFor(Duration duration) {
      return requestStartNanos != NO_REQUEST
          && System.nanoTime() - requestStartNanos > duration.toNanos();
    }
  }

  /** The reason for which the agent cancels a request that waits for a lock. */
  public enum LockWait {
    DEADLOCK,
    /** The cycle includes a change and its prepared writes. */
    MIGRATION_DEADLOCK,
    /** The holder is a prepared transaction whose deciding shard does not answer. */
    IN_DOUBT;

    /** Returns the error that replaces the 57014 of the cancelled request. */
    PostgresException createError() {
      return this == IN_DOUBT
          ? new PostgresException(
              SqlState.SERIALIZATION_FAILURE,
              "the statement waited for a lock of a cross-shard transaction whose deciding shard is"
                  + " unavailable")
          : new PostgresException("40P01", "deadlock detected across shards");
    }
  }

  private record CancelledWait(long requestStartNanos, LockWait reason) {}

  private final ShardResources resources;
  private final RoutineIsolation routines;
  private final SessionEffects effects;
  private final Set<Long> writtenTableIds = new HashSet<>();
  private final Set<Long> bindingTableIds = new HashSet<>();
  private final Set<Long> restartableTableIds = new HashSet<>();
  private final Set<PartitionCacheRefresh> deferredRefreshes = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean partitionAttached = new AtomicBoolean();
  private final AtomicLong silenceNanos = new AtomicLong();
  private boolean rowsReturned;
  private boolean walWritten;
  private volatile @Nullable ConnectionLease lease;

  /** The session's own lease, while one request uses the routine login. */
  private @Nullable ConnectionLease suspendedLease;

  private long swapCountAtSnapshot = NO_SNAPSHOT;
  private int heldSessionCount;
  private ClientLogin login = ClientLogin.OPERATOR;
  private boolean pinned;
  private volatile long clientId;
  private volatile boolean truncating;
  private volatile boolean selfCommitting;
  private volatile long requestStartNanos = NO_REQUEST;
  private volatile @Nullable CancelledWait cancelledWait;

  public GatedSession(ShardResources resources) {
    this.resources = resources;
    this.effects = new SessionEffects(resources);
    this.routines = new RoutineIsolation(resources, effects);
  }

  void setClient(long clientId, int heldSessionCount) {
    this.heldSessionCount = heldSessionCount;
    this.clientId = clientId;
  }

  /** Records the start of a request that can be cancelled; {@link #exitAfterResponse} ends it. */
  void beginRequest() {
    requestStartNanos = System.nanoTime();
  }

  public Optional<Activity> findActivity() {
    return Optional.ofNullable(lease)
        .map(
            holder ->
                new Activity(
                    this, holder.getConnection().getBackendPid(), clientId, requestStartNanos));
  }

  /** Returns whether the current request may be a TRUNCATE. Thread-safe. */
  public boolean isTruncating() {
    return truncating && requestStartNanos != NO_REQUEST;
  }

  /** Records that the current request is a DO or CALL that commits outside the commit barrier. */
  void markSelfCommitting() {
    selfCommitting = true;
  }

  /** Thread-safe. */
  public boolean isSelfCommitting() {
    return selfCommitting;
  }

  /** Cancels the current request if it is the one that started at {@code startNanos}. */
  public void cancelLockWait(long startNanos, LockWait reason) {
    cancelledWait = new CancelledWait(startNanos, reason);
    if (requestStartNanos == startNanos) {
      cancelStatement();
    }
  }

  /** Returns null unless {@link #cancelLockWait} has selected the current request. */
  @Nullable LockWait findCancelledWait() {
    CancelledWait wait = cancelledWait;
    return wait != null && wait.requestStartNanos() == requestStartNanos ? wait.reason() : null;
  }

  /** Records that the gateway is running. Thread-safe. */
  void recordHeartbeat() {
    silenceNanos.set(0);
  }

  /**
   * Adds {@code interval} to the gateway's silence and returns the total. Beyond {@code timeout},
   * the transaction is rolled back and its connection released. Thread-safe.
   */
  Duration addSilence(Duration interval, Duration timeout) {
    // Read first: a request records its heartbeat before it acquires a lease.
    ConnectionLease holder = lease;
    Duration silence = Duration.ofNanos(silenceNanos.addAndGet(interval.toNanos()));
    if (holder != null && silence.compareTo(timeout) > 0) {
      holder.expireLease();
    }
    return silence;
  }

  /** Selects the role of later requests. A gateway of release 0.1.0 names no login. */
  void selectLogin(Map<String, String> settings) {
    ClientLogin previousLogin = login;
    login = ClientLogin.fromSettings(settings, ClientLogin.OPERATOR);
    if (login != previousLogin) {
      close();
    }
  }

  void pinConnection() {
    pinned = true;
  }

  boolean isPinned() {
    return pinned;
  }

  void unpinConnection() {
    pinned = false;
  }

  ConnectionLease acquireLease() throws IOException, InterruptedException {
    return acquireLease(resources.getSessionPool(), ConnectionPool.ACQUIRE_TIMEOUT);
  }

  /** Like {@link #acquireLease}, but does not wait for the end of another client's transaction. */
  ConnectionLease acquireDescribeLease() throws IOException, InterruptedException {
    return tryAcquireLease()
        ? acquireLease()
        : acquireLease(resources.getDescribePool(), ConnectionPool.ACQUIRE_TIMEOUT);
  }

  /** Returns false if the session has no connection and the pool has none for it now. */
  boolean tryAcquireLease() throws IOException, InterruptedException {
    try {
      acquireLease(resources.getSessionPool(), Duration.ZERO);
      return true;
    } catch (LinkException overloaded) {
      return false;
    }
  }

  private ConnectionLease acquireLease(ConnectionPool pool, Duration timeout)
      throws IOException, InterruptedException {
    ConnectionLease current = lease;
    if (current == null) {
      current =
          new ConnectionLease(
              pool,
              resources.getClientLogin(login),
              resources.getAdmission(),
              heldSessionCount,
              timeout);
      lease = current;
    }
    return current;
  }

  /**
   * Admits a statement and applies {@code settings}.
   *
   * @param ddlExecuted whether the open transaction has run DDL
   */
  void admitStatement(StatementTemplate template, Map<String, String> settings, boolean ddlExecuted)
      throws IOException, InterruptedException {
    Admission admission = resources.getAdmission();
    Versions versions = template.versions();
    admission.checkNotLagging(versions);
    ConnectionLease holder = acquireLease();
    boolean hasNoSnapshot = swapCountAtSnapshot == NO_SNAPSHOT;
    if (versions.dependsOnCatalog()) {
      admission.checkServing();
      admission.checkTableNames(template);
      List<Long> tableIds = versions.tables().stream().map(Versions.TableVersion::tableId).toList();
      do {
        exitAfterBind();
        admission.awaitVersions(versions);
        resources.getGate().enterTables(holder, tableIds);
        bindingTableIds.addAll(tableIds);
      } while (admission.checkVersions(versions) != ServingAuthority.Verdict.CURRENT);
      checkSnapshot(holder.getConnection(), tableIds);
      holder.getConnection().restoreLexicalSettings();
      refreshPartitionLists(holder.getConnection(), hasNoSnapshot);
      if (template.access() != Access.READ) {
        writtenTableIds.addAll(tableIds);
        truncating = template.sql().startsWith("TRUNCATE ");
      } else if (!rowsReturned) {
        resources.getGate().addRestartableReader(holder, tableIds);
        restartableTableIds.addAll(tableIds);
      }
    }
    effects.addStatement(template);
    resources
        .getUndeclaredTableCheck()
        .checkStatement(template, settings, ddlExecuted ? holder.getConnection() : null);
    routines.prepareConnection(holder.getConnection(), template, settings, ddlExecuted);
  }

  /** Returns a connection of the routine role, which is the session's until the request ends. */
  BackendConnection switchToRoutineLogin(Map<String, String> settings)
      throws IOException, InterruptedException {
    ConnectionLease routineLease =
        new ConnectionLease(resources.getRoutinePool(), resources.getAdmission());
    suspendedLease = lease;
    lease = routineLease;
    routineLease.getConnection().applySettings(settings, List.of());
    return routineLease.getConnection();
  }

  private void closeRoutineLogin() {
    ConnectionLease routineLease = lease;
    if (suspendedLease != null && routineLease != null) {
      lease = suspendedLease;
      suspendedLease = null;
      routineLease.abortTransaction();
      routineLease.close();
    }
  }

  RoutineIsolation getRoutines() {
    return routines;
  }

  /**
   * Repeats {@code refresh} before the next statement if the current request started before {@code
   * attachedNanos}. Thread-safe.
   */
  public void deferCacheRefresh(PartitionCacheRefresh refresh, long attachedNanos) {
    long startNanos = requestStartNanos;
    if (startNanos != NO_REQUEST && startNanos - attachedNanos < 0) {
      deferredRefreshes.add(refresh);
    }
  }

  /**
   * Makes an open transaction process cache invalidations before its next statement. Thread-safe.
   */
  public void markPartitionAttached() {
    partitionAttached.set(true);
  }

  private void refreshPartitionLists(BackendConnection connection, boolean isFirstStatement)
      throws IOException {
    for (PartitionCacheRefresh refresh : List.copyOf(deferredRefreshes)) {
      deferredRefreshes.remove(refresh);
      try {
        refresh.sendInvalidation();
      } catch (SQLException failure) {
        throw new IOException(
            "its partition list cannot be refreshed: " + failure.getMessage(), failure);
      }
    }
    if (!connection.isTransactionFailed()
        && partitionAttached.getAndSet(false)
        && !isFirstStatement) {
      connection.acceptInvalidations();
    }
  }

  /** A snapshot that predates a swap does not contain the rows copied to the new table. */
  private void checkSnapshot(BackendConnection connection, List<Long> tableIds) throws IOException {
    if (resources.getGate().hasSwappedSince(tableIds, swapCountAtSnapshot)
        && hasTransactionSnapshot(connection)) {
      throw new LinkException(
          LinkException.Kind.ABORTED,
          "the snapshot of the transaction is older than a schema change");
    }
    swapCountAtSnapshot = Math.min(swapCountAtSnapshot, resources.getGate().getSwapCount());
  }

  private static boolean hasTransactionSnapshot(BackendConnection connection) throws IOException {
    return !connection.queryValues("SHOW transaction_isolation").contains("read committed");
  }

  /** Releases the tables that the current statement only reads: its portal now pins them. */
  void exitAfterBind() {
    ConnectionLease holder = lease;
    bindingTableIds.removeAll(writtenTableIds);
    if (holder != null && !bindingTableIds.isEmpty()) {
      resources.getGate().exitTables(holder, bindingTableIds);
      bindingTableIds.clear();
    }
  }

  /** Releases the tables that the session no longer needs after a complete response. */
  void exitAfterResponse() {
    requestStartNanos = NO_REQUEST;
    selfCommitting = false;
    closeRoutineLogin();
    if (!isInTransaction()) {
      endTransactionScope();
    }
    exitAfterBind();
  }

  /** Records that the transaction has returned a row, after which it cannot be repeated unseen. */
  void recordReturnedRow() {
    rowsReturned = true;
    removeRestartableReader();
  }

  private void removeRestartableReader() {
    ConnectionLease holder = lease;
    if (holder != null && !restartableTableIds.isEmpty()) {
      resources.getGate().removeRestartableReader(holder, restartableTableIds);
      restartableTableIds.clear();
    }
  }

  private void endTransactionScope() {
    removeRestartableReader();
    rowsReturned = false;
    walWritten = false;
    bindingTableIds.addAll(writtenTableIds);
    writtenTableIds.clear();
    truncating = false;
    routines.endTransaction();
    swapCountAtSnapshot = NO_SNAPSHOT;
  }

  /** Returns the status of the link's ReadyForQuery. */
  byte getTransactionStatus() {
    if (!isInTransaction()) {
      return 'I';
    }
    return routines.hasTransactionId() ? LinkProtocol.STATUS_TRANSACTION_ID_ASSIGNED : (byte) 'T';
  }

  void markWalWritten() {
    walWritten = true;
  }

  /** Returns whether the transaction may have used a sequence without writing WAL. */
  boolean mayLackWal() {
    return effects.confirmLevel() != SessionEffects.Level.NONE && !walWritten;
  }

  SessionEffects getEffects() {
    return effects;
  }

  Set<Long> getWrittenTableIds() {
    return Set.copyOf(writtenTableIds);
  }

  boolean hasWrittenTables() {
    return !writtenTableIds.isEmpty();
  }

  boolean isInTransaction() {
    ConnectionLease holder = lease;
    return holder != null && holder.getConnection().isInTransaction();
  }

  /** Thread-safe. */
  public boolean holdsConnection() {
    return lease != null;
  }

  /** Classifies a failure of the PostgreSQL connection outside a commit. */
  LinkException translateFailure(IOException failure) {
    ConnectionLease holder = lease;
    boolean expired = holder != null && holder.isExpired();
    if (holder != null && holder.isAborted() && !expired) {
      return new LinkException(
          LinkException.Kind.ABORTED, "the transaction blocked a schema change");
    }
    return new LinkException(
        holder == null || isInTransaction()
            ? LinkException.Kind.ABORTED
            : LinkException.Kind.OUTCOME_UNKNOWN,
        "a PostgreSQL session of shard "
            + resources.getShardId()
            + " ended: "
            + (expired ? "the heartbeat of its gateway timed out" : failure.getMessage()));
  }

  /** Returns the connection to the pool unless a transaction is open or the session is pinned. */
  void releaseIdleConnection() {
    ConnectionLease holder = lease;
    if (holder != null && !pinned && !isInTransaction()) {
      try {
        if (effects.confirmLevel() != SessionEffects.Level.NONE) {
          holder.getConnection().resetSession();
        }
      } catch (IOException | PostgresException failure) {
        holder.getConnection().close();
      }
      effects.clear();
      lease = null;
      holder.close();
    }
  }

  public void cancelStatement() {
    ConnectionLease holder = lease;
    if (holder != null) {
      holder.cancelStatement();
    }
  }

  /** Discards the connection, which rolls back its transaction. */
  @Override
  public void close() {
    closeRoutineLogin();
    ConnectionLease holder = lease;
    if (holder != null) {
      holder.abortTransaction();
      holder.getConnection().close();
      endTransactionScope();
      exitAfterBind();
      effects.clear();
      lease = null;
      holder.close();
    }
  }
}
