package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.query.RelativeTimeBinder;
import dev.lockstep.gateway.query.RowCursor;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.routing.StatementTraits;
import dev.lockstep.gateway.schema.SchemaExecutor;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.BoundCodec;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.sql.route.Route;
import dev.lockstep.sql.route.Router;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes and runs the SELECT, INSERT, UPDATE and DELETE statements of one session. */
final class QueryExecutor {
  private static final int MAX_BATCHED_WRITE_BYTES = 32 << 10;

  /** A client that has not waited for a batch for this long is not limited by their latency. */
  private static final long DEFERRABLE_IDLE_NANOS = 6_000_000;

  /** Shards execute the start of a pipeline while the gateway routes its remainder. */
  private static final int PIPELINE_FLUSH_BYTES = 8 << 10;

  /** Captures the relation's name, without its schema, in a message of PostgreSQL. */
  private static final Pattern QUOTED_NAME = Pattern.compile("([^\".]+)\" does not exist");

  private static final String FIND_SEQUENCE =
      "SELECT oid FROM pg_catalog.pg_class WHERE relkind = 'S' AND relname = $1"
          + " AND relnamespace::pg_catalog.regnamespace::pg_catalog.text !~ '^lockstep_'";

  private final Session session;
  private final RoutineStateGuard routineGuard;
  private int deferredBytes;
  private int lastDeferredShardId;
  private long lastBatchEndNanos = System.nanoTime();

  /** Whether a shard has refused a write of the current statement as an autocommit read. */
  private boolean writeDetected;

  /** Whether the routines of the current statement can change the state of their session. */
  private boolean followsRoutines;

  QueryExecutor(Session session) {
    this.session = session;
    this.routineGuard = new RoutineStateGuard(session);
  }

  RoutineStateGuard getRoutineGuard() {
    return routineGuard;
  }

  /** Starts a query; returns null if its completion was deferred. */
  @Nullable Result executeQuery(Execution execution) {
    writeDetected = false;
    return session
        .runWithRetry(
            router ->
                Optional.ofNullable(attemptQuery(selectRouter(router, execution), execution, true)))
        .orElse(null);
  }

  /** A query that needs a partition of the newest catalog fails its first attempt with STALE. */
  private Router selectRouter(Router newest, Execution execution) {
    return session.getRetryCount() > 0
        ? newest
        : session.getServices().statements().selectRouter(execution.statement(), newest);
  }

  Response describeQuery(AnalyzedStatement statement, List<Integer> parameterTypes) {
    return session.runWithRetry(
        router -> {
          PlannedQuery query = resolveAgainst(router, () -> statement.planQuery(router));
          ShardStatement target =
              query.plan().getDescribeStatement(new StatementContext(session, query.versions()));
          Versions versions =
              query.plan().readsOnlyCatalog()
                  ? PlannedQuery.getVersions(router.getCatalog(), List.of())
                  : query.versions();
          StatementTemplate template =
              new StatementTemplate(target.sql(), parameterTypes, versions, Access.READ, false);
          return describeOnShard(target.shardId(), template, !query.plan().readsOnlyCatalog());
        });
  }

  Response describeOnShard(int shardId, StatementTemplate template) {
    return describeOnShard(shardId, template, true);
  }

  private Response describeOnShard(int shardId, StatementTemplate template, boolean usesRows) {
    Participants participants = session.getTransaction().getParticipants();
    if (participants.hasBegun(shardId)) {
      // Another session would miss the transaction's DDL, and queue behind DDL that waits for it.
      Response response = describeTemplate(participants.getSession(shardId, true), template);
      session.getTransaction().pinVersions(template.versions(), usesRows);
      return response;
    }
    try (ShardSession shardSession = session.openDescribeSession(shardId)) {
      return describeTemplate(shardSession, template);
    }
  }

  private static Response describeTemplate(ShardSession shardSession, StatementTemplate template) {
    Response response = shardSession.describeStatement(template);
    response.awaitCompletion();
    return response;
  }

  /** Reports a routing error only if it does not stem from an outdated catalog. */
  private <T> T resolveAgainst(Router router, Supplier<T> resolver) {
    try {
      return resolver.get();
    } catch (SqlException error) {
      new StatementContext(session, PlannedQuery.getVersions(router.getCatalog(), List.of()))
          .confirmCatalog();
      throw error;
    }
  }

  private @Nullable Result attemptQuery(
      Router router, Execution execution, boolean bindsRelativeTimes) {
    PlannedQuery query =
        resolveAgainst(
            router, () -> execution.statement().planExecution(router, execution.parameters()));
    session.getRequestTimer().markQuery(query.plan().isWrite());
    if (query.plan().readsOnlyCatalog()) {
      new SchemaExecutor(session)
          .checkCatalogQuery(execution.statement().getStatement().sql(), execution.parameters());
    } else if (!session.getTransaction().isSingleStatement()) {
      session
          .getTransaction()
          .getParticipants()
          .getSnapshot()
          .checkNotCopied(query.plan().getTables());
      if (!query.plan().getTables().isEmpty()) {
        routineGuard.checkSettingsKnown();
      }
    }
    StatementContext context = new StatementContext(session, query.versions());
    Route route =
        resolveAgainst(router, () -> query.plan().resolveRoute(execution.parameters(), context));
    checkSessionFunctions(execution.getTraits(), query);
    Execution bound =
        bindsRelativeTimes ? bindRelativeTimes(router, execution, route, context) : null;
    if (bound != null) {
      return attemptQuery(router, bound, false);
    }
    loadColumnOrigins(query, route);
    awaitMigrationWrites(execution, query, route);
    Transaction transaction = session.getTransaction();
    if (!(route instanceof Route.SingleShard)) {
      transaction.getParticipants().completeDeferredWrites();
    }
    if (query.access() == Access.READ
        || route instanceof Route.CrossShard
        || route instanceof Route.InsertSelect) {
      transaction
          .getParticipants()
          .markSequenceUse(
              shardId ->
                  writeDetected || mayUseSequence(execution.getTraits(), query.plan(), shardId));
    }
    if (route instanceof Route.CrossShard read) {
      transaction.getParticipants().joinForQuery(getReadShardIds(read));
    } else if (route instanceof Route.InsertSelect insert) {
      // A later batch that needs a new partition could not be repeated.
      context.checkNewestCatalog();
      transaction.getParticipants().joinForQuery(getReadShardIds(insert.source()));
    } else if (query.access() == Access.APPEND
        && query.batchKey() != null
        && !query.requiresTriggerCheck()) {
      transaction.getParticipants().markAppendOnly();
    }
    followsRoutines = routineGuard.checkQuery(execution, query, getFirstShardId(route), route);
    Result result;
    try {
      result =
          switch (route) {
            case Route.SingleShard single -> executeOnShard(execution, query, single.statement());
            case Route.CrossShard read -> openCursor(execution, read, context);
            case Route.MultiShardWrite write -> executeOnShards(execution, query, write, context);
            case Route.InsertSelect _ ->
                new MultiShardWriter(session, execution, query).executeRoute(route, context);
          };
    } catch (PostgresException error) {
      if (error.getSqlState().equals(SqlState.READ_ONLY_SQL_TRANSACTION)
          && transaction.isSingleStatement()
          && !writeDetected) {
        writeDetected = true;
        throw new LinkException(LinkException.Kind.ABORTED, "the query requires a transaction");
      } else if (route instanceof Route.MultiShardWrite write
          && ("ExecFindPartition".equals(error.getField(PostgresException.ROUTINE_FIELD))
              || BoundCodec.LEAF_CONSTRAINT.equals(
                  error.getField(PostgresException.CONSTRAINT_FIELD)))) {
        write.checkKeyAssignment(context);
      } else if (error.getSqlState().equals("42P01") && !query.plan().getTables().isEmpty()) {
        checkUnshardedSequences(execution, error);
      }
      throw isVerbatim(route, execution)
          ? error
          : error.withField(PostgresException.POSITION_FIELD, null);
    }
    if (!transaction.isSingleStatement()) {
      transaction.pinVersions(query.versions(), !query.plan().readsOnlyCatalog());
    } else if (result != null
        && result.getRowDescription() == null
        && !(followsRoutines && query.plan().getTables().isEmpty())
        && execution.getTraits().setConfigCalls().isEmpty()) {
      // A commit inside the attempt is retried if a swap or a failover has rolled the write back.
      transaction.getParticipants().commitShards();
    }
    return result;
  }

  private void awaitMigrationWrites(Execution execution, PlannedQuery query, Route route) {
    QueryPlan plan = query.plan();
    boolean readsUnsharded = plan.hasUserRelation() || execution.getTraits().callsUserRoutine();
    if (plan.readsOnlyCatalog() || plan.getTables().isEmpty() || !readsUnsharded) {
      return;
    }
    List<Integer> shardIds =
        switch (route) {
          case Route.CrossShard read -> getReadShardIds(read);
          case Route.InsertSelect insert -> getReadShardIds(insert.source());
          default -> Route.getWriteStatements(route).stream().map(ShardStatement::shardId).toList();
        };
    if (shardIds.contains(Session.HOME_SHARD_ID)) {
      session
          .getServices()
          .migrationWrites()
          .awaitWrites(session, query.versions().catalogVersion());
    }
  }

  /** Writes do not wait for this, so their results can lack a table. */
  private void loadColumnOrigins(PlannedQuery query, Route route) {
    if (!query.plan().isWrite() && !query.plan().readsOnlyCatalog()) {
      for (Table table : query.plan().getTables()) {
        session
            .getServices()
            .columnOrigins()
            .loadOrigins(
                table,
                getFirstShardId(route),
                query.versions().catalogVersion(),
                session.getLogin());
      }
    }
  }

  /** Throws 0A000 if a shard has reported {@code error} for a sequence that only shard 0 has. */
  private void checkUnshardedSequences(Execution execution, PostgresException error) {
    Matcher name = QUOTED_NAME.matcher(String.valueOf(error.getMessage()));
    if (execution.getTraits().callsNextval()
        && name.find()
        && !session
            .evaluateQuery(FIND_SEQUENCE, List.of(Parameter.ofText(name.group(1))), true)
            .isEmpty()) {
      throw SqlException.createUnsupported(
          "sequence \"%s\" exists on shard 0 only, but the statement runs on another shard"
              .formatted(name.group(1)),
          "Call nextval in a separate statement, or use a serial or identity column.");
    }
  }

  private static boolean isVerbatim(Route route, Execution execution) {
    return route instanceof Route.SingleShard single
        && single.statement().sql().equals(execution.statement().getStatement().sql());
  }

  /** Returns null unless the statement has an input such as {@code 'now'} and several clocks. */
  private @Nullable Execution bindRelativeTimes(
      Router router, Execution execution, Route route, StatementContext context) {
    String sql = execution.statement().getStatement().sql();
    if (context.versions().tables().isEmpty()
        || (context.isSingleStatement() && isVerbatim(route, execution))
        || !RelativeTimeBinder.containsKeyword(sql, execution.parameters())) {
      return null;
    }
    session.completeDeferredWrites();
    int shardId = getFirstShardId(route);
    try {
      return new RelativeTimeBinder(
              new ShardStatement(shardId, sql, execution.parameters()), context)
          .bindKeywords(
              session.getTransaction().getParticipants().hasBegun(shardId),
              probe ->
                  analyzeQuery(probe).planQuery(router).plan().getDescribeStatement(context).sql())
          .map(bound -> execution.withStatement(analyzeQuery(bound.sql()), bound.parameters()))
          .orElse(null);
    } catch (PostgresException error) {
      throw error.withField(PostgresException.POSITION_FIELD, null);
    }
  }

  private static int getFirstShardId(Route route) {
    return switch (route) {
      case Route.CrossShard read -> read.getMergeShardId();
      case Route.InsertSelect insert -> insert.source().getMergeShardId();
      default -> Route.getWriteStatements(route).getFirst().shardId();
    };
  }

  private static AnalyzedStatement analyzeQuery(String sql) {
    return new AnalyzedStatement(Analyzer.analyzeStatement(sql));
  }

  private static List<Integer> getReadShardIds(Route.CrossShard read) {
    return Stream.concat(read.getShardIds().stream(), Stream.of(read.getMergeShardId())).toList();
  }

  /** Views and routines, which can call nextval, exist on shard 0 and on adopted servers. */
  private static boolean mayUseSequence(StatementTraits traits, QueryPlan plan, int shardId) {
    boolean mayCallRoutine = traits.callsUnknownFunction() || traits.castsToUnknownType();
    return traits.callsNextval()
        || (shardId == Session.HOME_SHARD_ID
            ? mayCallRoutine || plan.hasUserRelation()
            : mayCallRoutine && plan.getTables().stream().anyMatch(Table::isAdopted));
  }

  private void checkSessionFunctions(StatementTraits traits, PlannedQuery query) {
    if (traits.readsSequenceState()
        && (session.getTransaction().hasUsedAnyTable() || !query.versions().tables().isEmpty())) {
      throw SqlException.createUnsupported(
          "lastval and currval are not supported together with sharded tables",
          "Use INSERT ... RETURNING.");
    }
    if ((traits.takesAdvisoryLock() || !traits.setConfigCalls().isEmpty())
        && !query.versions().tables().isEmpty()) {
      throw SqlException.createUnsupported(
          "a query on a sharded table cannot call set_config or take an advisory lock",
          "Call the function in a separate statement.");
    }
  }

  private Result executeOnShards(
      Execution execution,
      PlannedQuery query,
      Route.MultiShardWrite write,
      StatementContext context) {
    Map<String, String> batchSettings = findBatchSettings(execution, query, Session.HOME_SHARD_ID);
    Result result =
        batchSettings == null || query.requiresTriggerCheck()
            ? null
            : new BatchedInsert(session, execution, query, batchSettings).tryExecuteWrite(write);
    return result != null
        ? result
        : new MultiShardWriter(session, execution, query).executeRoute(write, context);
  }

  private @Nullable Result executeOnShard(
      Execution execution, PlannedQuery query, ShardStatement target) {
    BoundStatement statement = execution.bindStatement(query, target);
    int shardId = target.shardId();
    Participants participants = session.getTransaction().getParticipants();
    StatementTraits traits = execution.getTraits();
    Map<String, String> batchSettings = findBatchSettings(execution, query, shardId);
    if (batchSettings != null && query.requiresTriggerCheck()) {
      batchSettings =
          session.getServices().unbatchableTriggers().wasRefused(statement.template())
              ? null
              : session.getSessionSettings().getTriggerBatchValues();
    }
    if (batchSettings != null
        && query.batchKey() != null
        && statement.getByteCount() <= MAX_BATCHED_WRITE_BYTES) {
      RowHint row = query.batchKey().describeRow(execution.parameters());
      boolean deferrable = System.nanoTime() - lastBatchEndNanos > DEFERRABLE_IDLE_NANOS;
      try {
        return new BatchedStatement(session, statement, shardId, row, deferrable, batchSettings)
            .execute(() -> executeInSession(execution, query, shardId, statement));
      } finally {
        lastBatchEndNanos = System.nanoTime();
      }
    } else if (execution.pipelined()
        && !traits.returnsRows()
        && !traits.callsUnknownFunction()
        && participants.hasWritten(shardId)) {
      // The first write on each shard is not deferred, so that it can be retried.
      deferWrite(shardId, statement);
      return null;
    }
    return executeInSession(execution, query, shardId, statement);
  }

  private Result executeInSession(
      Execution execution, PlannedQuery query, int shardId, BoundStatement statement) {
    Transaction transaction = session.getTransaction();
    Participants participants = transaction.getParticipants();
    StatementTraits traits = execution.getTraits();
    participants.completeDeferredWrites();
    participants.joinForQuery(List.of(shardId));
    boolean mayWrite =
        query.access() != Access.READ
            || (traits.callsUnknownFunction() && shardId == Session.HOME_SHARD_ID);
    ShardSession shardSession =
        mayWrite
            ? participants.getWriteSession(shardId)
            : participants.getSession(
                shardId, !transaction.isSingleStatement() || traits.readsAccessMode());
    if (mayWrite) {
      participants.markWritten(shardId);
    }
    if (traits.takesSessionLock()) {
      session.pinShardSession(shardSession);
    }
    // Dynamic SQL can call any routine.
    boolean followsState =
        followsRoutines || (traits.callsUserRoutine() && shardId == Session.HOME_SHARD_ID);
    return new ShardResult(
        shardSession,
        statement,
        execution.rowLimit(),
        () -> {
          new SettingExecutor(session).adoptSetConfigCalls(execution, shardSession);
          if (followsState) {
            new RoutineStateFollower(session, shardSession).adoptState("");
          }
        });
  }

  /** Returns null if the statement, which may write {@code shardId}, needs its own transaction. */
  private @Nullable Map<String, String> findBatchSettings(
      Execution execution, PlannedQuery query, int shardId) {
    // A batched write commits before its result columns can be compared with the client's.
    boolean hasKnownColumns =
        query.access() == Access.READ
            || execution.describedCatalogVersion() == Execution.NOT_DESCRIBED
            || execution.describedCatalogVersion() == query.versions().catalogVersion();
    boolean batchable =
        session.getTransaction().isSingleStatement()
            && session.getTransaction().getParticipants().isEmpty()
            // A batch would commit after the loss of the session's advisory locks.
            && !session.getTransaction().getParticipants().isPinned(shardId)
            && query.batchKey() != null
            && query.batchKey().acceptsParameters(execution.parameters())
            && hasKnownColumns
            && !execution.getTraits().callsUnknownFunction()
            && !execution.getTraits().castsToUnknownType();
    return batchable ? session.getSessionSettings().getBatchValues() : null;
  }

  private void deferWrite(int shardId, BoundStatement statement) {
    Participants participants = session.getTransaction().getParticipants();
    // Row locks are taken in the client's order, on which its deadlock avoidance may depend.
    boolean reordersLocks =
        shardId != lastDeferredShardId && statement.template().access() == Access.WRITE;
    if (reordersLocks
        || deferredBytes + statement.getByteCount() > ShardSession.MAX_PIPELINED_BYTES) {
      participants.completeDeferredWrites();
    }
    deferredBytes =
        statement.getByteCount()
            + (session.getChannel().getDeferredCount() == 0 ? 0 : deferredBytes);
    lastDeferredShardId = shardId;
    session
        .getChannel()
        .deferCompletion(participants.getWriteSession(shardId).executeStatement(statement));
    if (deferredBytes % PIPELINE_FLUSH_BYTES < statement.getByteCount()) {
      participants.flushSessions();
    }
  }

  private Result openCursor(Execution execution, Route.CrossShard route, StatementContext context) {
    RowCursor cursor =
        session
            .getServices()
            .crossShard()
            .openCursor(route, context, execution.resultFormats(), execution.rowLimit());
    if (execution.getTraits().locksExistingRows()
        && !session.getTransaction().isSingleStatement()) {
      // The transaction must not commit if a shard has lost its row locks.
      route.getShardIds().forEach(session.getTransaction().getParticipants()::markWritten);
    }
    return new CursorResult(cursor);
  }
}
