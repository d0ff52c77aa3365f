package dev.lockstep.gateway.session;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.key.EvaluationContext;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.RowTranslator;
import dev.lockstep.wire.link.SessionOwner;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state of one client connection. It always has a current transaction, which uses no shard
 * until a statement needs one. Confined to the connection's thread, except for its {@link
 * Cancellation}.
 */
public final class Session implements SessionOwner, EvaluationContext, AutoCloseable {
  /** The shard that stores unpartitioned tables, user-defined functions and advisory locks. */
  public static final int HOME_SHARD_ID = 0;

  private final GatewayServices services;
  private final long clientId = UUID.randomUUID().getLeastSignificantBits();
  private final ClientChannel channel;
  private final ClientLogin login;
  private final RequestMetrics.Timer requestTimer;
  private final Cancellation cancellation = new Cancellation();
  private final SnapshotShards snapshotShards = new SnapshotShards();

  private final KnownRevisions knownRevisions;
  private SessionSettings settings;
  private @Nullable Transaction transaction;
  private @Nullable ShardSession pinnedSession;
  private int retryCount;
  private boolean snapshotLost;

  public Session(GatewayServices services, ClientChannel channel, ClientLogin login) {
    this.services = services;
    this.channel = channel;
    this.login = login;
    this.settings = new SessionSettings(Map.of(ClientLogin.SETTING_NAME, login.getName()));
    this.requestTimer = services.metrics().createTimer();
    this.knownRevisions =
        new KnownRevisions(
            login == ClientLogin.OPERATOR
                ? services.statements().getRouter().getCatalog()
                : Catalog.EMPTY);
  }

  public KnownRevisions getKnownRevisions() {
    return knownRevisions;
  }

  public RequestMetrics.Timer getRequestTimer() {
    return requestTimer;
  }

  public GatewayServices getServices() {
    return services;
  }

  public ClientChannel getChannel() {
    return channel;
  }

  public ClientLogin getLogin() {
    return login;
  }

  public Cancellation getCancellation() {
    return cancellation;
  }

  /** Starts statement_timeout for the waits in the gateway. Each shard applies it by itself. */
  public void startStatementTimeout() {
    cancellation.startTimeout(settings.getTimeout("statement_timeout"));
  }

  /**
   * Calls a shard's primary, through a failover.
   *
   * @throws PostgresException 57014 after a cancel request or the statement timeout
   */
  public <Q, R> R callShard(int shardId, RpcMethod<Q, R> method, Q request) {
    return cancellation.awaitInterruptibleResult(
        () -> services.shardClient().call(shardId, method, request, Backoff.RETRY_TIMEOUT));
  }

  public SessionSettings getSessionSettings() {
    return settings;
  }

  public void setSessionSettings(SessionSettings settings) {
    this.settings = settings;
  }

  /** Validates and applies SET, or RESET if {@code value} is null. */
  public void assignSetting(String name, @Nullable String value, boolean local) {
    if (name.equals(ClientLogin.SETTING_NAME) || name.equals("role")) {
      if (value != null && !value.equals(login.getName())) {
        throw new PostgresException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set session authorization");
      }
      return;
    }
    settings =
        settings.withValue(
            name,
            value == null ? null : services.settingValidator().normalizeValue(this, name, value),
            local);
  }

  @Override
  public Map<String, String> getSettings() {
    return settings.getValues();
  }

  @Override
  public String getTimeZone() {
    return getSettings().getOrDefault("timezone", "UTC");
  }

  @Override
  public void reserveMemory(long byteCount) {
    channel.getMemory().reserveBytes(byteCount);
  }

  @Override
  public long getClientId() {
    return clientId;
  }

  @Override
  public int countOpenSessions() {
    return cancellation.countOpenSessions();
  }

  SnapshotShards getSnapshotShards() {
    return snapshotShards;
  }

  @Override
  public void handleNotice(Message notice) {
    if (!settings.isNoticeSuppressed(
        PostgresException.decode(notice).getField(PostgresException.SEVERITY_FIELD))) {
      channel.sendMessage(notice);
    }
  }

  /** Sends a notice that originates in the gateway. */
  public void sendNotice(String severity, String sqlState, String text) {
    handleNotice(
        new PostgresException(sqlState, text)
            .withSeverity(severity)
            .toMessage(BackendType.NOTICE_RESPONSE));
  }

  /** Returns the current transaction; a new one starts after each commit or rollback. */
  public Transaction getTransaction() {
    if (transaction == null || transaction.hasEnded()) {
      transaction = new Transaction(this);
    }
    return transaction;
  }

  public boolean hasTransaction() {
    return transaction != null && !transaction.hasEnded();
  }

  /** Waits for the pipelined writes and sends their results to the client. */
  public void completeDeferredWrites() {
    if (transaction != null) {
      transaction.getParticipants().completeDeferredWrites();
    }
  }

  /** Returns the status indicator of ReadyForQuery. */
  public char getTransactionStatus() {
    if (transaction == null || transaction.hasEnded() || !transaction.isExplicit()) {
      return 'I';
    }
    return transaction.isFailed() ? 'E' : 'T';
  }

  /** Opens a session outside the client's transaction. The caller closes it. */
  public ShardSession openShardSession(int shardId) {
    ShardSession shardSession = services.shards().getLink(shardId).openSession(this);
    cancellation.registerSession(shardSession);
    return shardSession;
  }

  /** Like {@link #openShardSession}, for one describe request. */
  public ShardSession openDescribeSession(int shardId) {
    ShardSession shardSession = services.shards().getLink(shardId).openDescribeSession(this);
    cancellation.registerSession(shardSession);
    return shardSession;
  }

  @Override
  public int translateTypeOid(int oid, int sourceShardId, int targetShardId) {
    return services.typeOids().translateOid(this, oid, sourceShardId, targetShardId);
  }

  @Override
  public Field translateOrigin(Field field, int shardId) {
    return services.columnOrigins().translateField(field, shardId);
  }

  @Override
  public RowTranslator.Layout findTypeLayout(int oid, int shardId) {
    return services.typeOids().findLayout(this, oid, shardId);
  }

  /** Keeps {@code shardSession}, and so its advisory locks, for all later transactions. */
  public void pinShardSession(ShardSession shardSession) {
    if (pinnedSession == null) {
      shardSession.pinConnection();
      pinnedSession = shardSession;
    }
  }

  @Nullable ShardSession getPinnedSession() {
    return pinnedSession;
  }

  public void closePinnedSession() {
    if (pinnedSession != null) {
      pinnedSession.close();
      pinnedSession = null;
    }
  }

  @Override
  public List<@Nullable String> evaluateQuery(
      String sql, List<Parameter> parameters, boolean requiresShardZero) {
    return evaluateOutsideTransaction(sql, parameters, requiresShardZero).orElseThrow();
  }

  /** Shard 0 joins the client's transaction only if the result or the effects depend on that. */
  @Override
  public List<@Nullable String> evaluateVolatileQuery(String sql, List<Parameter> parameters) {
    Participants participants = getTransaction().getParticipants();
    if (!participants.hasJoined(HOME_SHARD_ID) && !getTransaction().isRepeatableRead()) {
      Optional<List<@Nullable String>> values = evaluateOutsideTransaction(sql, parameters, true);
      if (values.isPresent()) {
        return values.get();
      }
    }
    participants.completeDeferredWrites();
    participants.markSequenceUse(shardId -> shardId == HOME_SHARD_ID);
    ShardSession shardSession = participants.getWriteSession(HOME_SHARD_ID);
    List<@Nullable String> values =
        new EvaluationQuery(shardSession, bindQuery(sql, parameters, true)).readValues();
    participants.markAttemptApplied();
    return values;
  }

  BoundStatement bindQuery(String sql, List<Parameter> parameters, boolean dependsOnCatalog) {
    Versions versions =
        dependsOnCatalog
            ? PlannedQuery.getVersions(services.statements().getRouter().getCatalog(), List.of())
            : Versions.NONE;
    return new BoundStatement(
        new StatementTemplate(
            sql, BoundStatement.getTypes(parameters), versions, Access.READ, !parameters.isEmpty()),
        BoundStatement.encodeBindings(parameters, Formats.TEXT));
  }

  /** Returns empty, and leaves no effect on any table, if the query writes. */
  private Optional<List<@Nullable String>> evaluateOutsideTransaction(
      String sql, List<Parameter> parameters, boolean requiresShardZero) {
    long startNanos = System.nanoTime();
    Backoff backoff = null;
    for (int attempt = 0; ; attempt++) {
      try (ShardSession shardSession =
          openShardSession(
              requiresShardZero ? HOME_SHARD_ID : services.shards().selectAnyShardId(attempt))) {
        EvaluationQuery query =
            new EvaluationQuery(shardSession, bindQuery(sql, parameters, requiresShardZero));
        return requiresShardZero
            ? query.readValuesWithoutWrites()
            : Optional.of(query.readValues());
      } catch (LinkException failure) {
        backoff = backoff == null ? new Backoff(startNanos, failure) : backoff;
        awaitRetry(backoff, failure, services.statements().getRouter().getCatalog().version());
      }
    }
  }

  /**
   * Runs {@code attempt} against the current catalog, and again after each shard failure that has
   * left no effect and lost no earlier work of the transaction. An attempt must not send results to
   * the client.
   */
  public <T> T runWithRetry(Function<Router, T> attempt) {
    Transaction current = getTransaction();
    long startNanos = System.nanoTime();
    Backoff backoff = null;
    snapshotLost = false;
    for (retryCount = 0; ; retryCount++) {
      Router router = services.statements().getRouter();
      current.checkPinnedVersions(router.getCatalog());
      current.getParticipants().getLostPartitions().observeCatalog(router.getCatalog());
      if (current.isRepeatableRead()) {
        current.getParticipants().getSnapshot().observeCatalog(router.getCatalog());
      }
      current.getParticipants().beginAttempt();
      try {
        return attempt.apply(router);
      } catch (LinkException failure) {
        snapshotLost |= failure.getKind() == LinkException.Kind.SNAPSHOT_LOST;
        if (!current.getParticipants().undoAttempt(failure)) {
          throw failure;
        }
        if (failure.hasYieldedToChange()) {
          checkLockWaitAllowed(startNanos);
        } else {
          backoff = backoff == null ? new Backoff(startNanos, failure) : backoff;
          awaitRetry(backoff, failure, router.getCatalog().version());
        }
      } catch (PostgresException error) {
        if (!LinkException.isYieldToChange(error)
            || !current.getParticipants().undoAttempt(LinkException.createYieldToChange())) {
          throw error;
        }
        checkLockWaitAllowed(startNanos);
      }
    }
  }

  /** Each repetition of a lock wait restarts the timeouts on its shard. */
  private void checkLockWaitAllowed(long startNanos) {
    cancellation.checkWaitAllowed();
    Duration timeout = getSessionSettings().getTimeout("lock_timeout");
    if (!timeout.isZero() && System.nanoTime() - startNanos > timeout.toNanos()) {
      throw new PostgresException(
          SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    }
  }

  /** Returns whether an attempt of the current statement has failed with SNAPSHOT_LOST. */
  public boolean hasLostSnapshot() {
    return snapshotLost;
  }

  /** Returns the number of failed attempts of the current statement. */
  public int getRetryCount() {
    return retryCount;
  }

  private void awaitRetry(Backoff backoff, LinkException failure, long catalogVersion) {
    cancellation.checkWaitAllowed();
    if (failure.getKind() == LinkException.Kind.OVERLOADED) {
      throw ClientErrors.translateFailure(failure);
    } else if (!backoff.awaitRetry()) {
      throw new PostgresException(
          SqlState.SERIALIZATION_FAILURE,
          "the statement was not executed within %d s: %s"
              .formatted(Backoff.RETRY_TIMEOUT.toSeconds(), failure.getMessage()));
    } else if (failure.getKind() == LinkException.Kind.STALE) {
      cancellation.awaitResult(
          Executors.callable(() -> services.statements().refreshStaleCatalog(catalogVersion)));
    }
  }

  /** Reads the newest catalog; returns false if the metadata has no quorum. */
  public boolean refreshCatalog() {
    try {
      cancellation.awaitResult(services.statements()::refreshRouter);
      return true;
    } catch (MetadataUnavailableException unavailable) {
      return false;
    }
  }

  /** Closes every shard session, which rolls back an open transaction. */
  @Override
  public void close() {
    cancellation.closeSessions();
  }
}
