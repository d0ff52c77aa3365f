package dev.lockstep.gateway.session;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.sql.ObjectModification;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Versions;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A client transaction: an explicit block, or the statements up to the next Sync or the end of a
 * Query message. Not thread-safe.
 */
public final class Transaction {
  private static final int MAX_CONTROL_STATEMENTS = 1000;
  private static final int MAX_SCHEMA_STATEMENTS = 20_000;

  private record Savepoint(
      String name,
      int controlIndex,
      int schemaStatementCount,
      SessionSettings settings,
      boolean readOnly) {}

  private record FailedSavepoint(String name, RuntimeException failure) {}

  /**
   * DDL on shared objects that only queued DDL and catalog reads have followed, and the shards that
   * joined for it.
   */
  public record DeferrableDdl(List<Statement.Utility> statements, List<Integer> joinedShardIds) {}

  /** DDL that has not been applied yet, and the settings under which the client sent it. */
  public record QueuedStatement(Statement statement, SessionSettings settings) {}

  private final Session session;
  private final Participants participants;
  private final SessionSettings initialSettings;
  private final Map<Long, Long> pinnedVersions = new HashMap<>();
  private final Set<Long> usedTableIds = new HashSet<>();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<QueuedStatement> schemaStatements = new ArrayList<>();
  private final Set<ObjectModification> modifications = new HashSet<>();
  private final List<Runnable> endListeners = new ArrayList<>();
  private final List<Runnable> rollbackActions = new ArrayList<>();
  private @Nullable ReplayableDdl replayableDdl;
  private @Nullable Instant startTime;
  private @Nullable String isolationLevel;
  private @Nullable Boolean readOnly;
  private @Nullable DeferrableDdl deferrableDdl;

  /** The error of the last ROLLBACK TO, unless a later one has succeeded. */
  private @Nullable RuntimeException rollbackFailure;

  /** A SAVEPOINT that has failed the transaction, and so hides the earlier ones of its name. */
  private @Nullable FailedSavepoint failedSavepoint;

  private boolean retainsSharedDdl;
  private boolean hasUnshardedDdl;
  private boolean truncated;
  private boolean explicit;
  private boolean multiStatement;
  private boolean failed;
  private boolean ended;
  private boolean ddlApplied;

  Transaction(Session session) {
    this.session = session;
    this.participants = new Participants(session);
    this.initialSettings = session.getSessionSettings();
  }

  public Participants getParticipants() {
    return participants;
  }

  public boolean isExplicit() {
    return explicit;
  }

  /** Returns whether the current statement is the whole transaction. */
  public boolean isSingleStatement() {
    return !multiStatement;
  }

  public boolean isFailed() {
    return failed;
  }

  public boolean hasEnded() {
    return ended;
  }

  public void markMultiStatement() {
    multiStatement = true;
  }

  public void beginBlock() {
    explicit = true;
    multiStatement = true;
    startTime = getStartTime();
  }

  public Instant getStartTime() {
    startTime = startTime == null ? Instant.now() : startTime;
    return startTime;
  }

  public String getIsolationLevel() {
    return isolationLevel != null ? isolationLevel : initialSettings.getDefaultIsolationLevel();
  }

  boolean isRepeatableRead() {
    return getIsolationLevel().equals("repeatable read");
  }

  public boolean isReadOnly() {
    return readOnly != null ? readOnly : initialSettings.isReadOnlyByDefault();
  }

  /**
   * Returns a statement that restores the initial modes, if the session's defaults have changed.
   */
  Optional<String> findInitialModes() {
    SessionSettings current = session.getSessionSettings();
    String level = initialSettings.getDefaultIsolationLevel();
    boolean wasReadOnly = initialSettings.isReadOnlyByDefault();
    return level.equals(current.getDefaultIsolationLevel())
            && wasReadOnly == current.isReadOnlyByDefault()
        ? Optional.empty()
        : Optional.of(formatModes(level, wasReadOnly));
  }

  public static String formatModes(String isolationLevel, boolean readOnly) {
    return "SET TRANSACTION ISOLATION LEVEL "
        + isolationLevel
        + (readOnly ? " READ ONLY" : " READ WRITE");
  }

  /** Applies SET TRANSACTION or SET CONSTRAINTS. */
  public void applyModes(String sql) {
    TokenRange tokens = TokenRange.tokenize(sql);
    if (tokens.matchesWords(0, "set", "constraints")) {
      addControlStatement(
          NamedConstraints.PREFIX
              + tokens
                  .slice(2, tokens.findTopLevel(index -> tokens.get(index).isSymbol(";")))
                  .getText());
      return;
    }
    String level = getIsolationLevel();
    if (tokens.containsKeywords("isolation", "level")) {
      level =
          tokens.containsKeywords("serializable")
              ? "serializable"
              : tokens.containsKeywords("repeatable") ? "repeatable read" : "read committed";
    }
    if (!savepoints.isEmpty() && participants.isEmpty() && !level.equals(getIsolationLevel())) {
      throw new PostgresException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
    }
    if (tokens.containsKeywords("read", "only")) {
      participants.saveAccessMode();
    }
    addControlStatement(sql);
    isolationLevel = level;
    if (tokens.containsKeywords("read", "only") || tokens.containsKeywords("read", "write")) {
      readOnly = tokens.containsKeywords("read", "only");
    }
  }

  private void addControlStatement(String sql) {
    checkLimit(
        participants.getControlStatements().size(),
        MAX_CONTROL_STATEMENTS,
        "open savepoints and mode changes");
    reserveMemory(sql.length());
    participants.addControlStatement(sql);
  }

  /**
   * Requires the tables of {@code versions} to keep their schema for the rest of the transaction.
   */
  public void pinVersions(Versions versions) {
    pinVersions(versions, true);
  }

  /** {@code usesRows} is false for a catalog query, which does not keep the tables locked. */
  public void pinVersions(Versions versions, boolean usesRows) {
    for (Versions.TableVersion table : versions.tables()) {
      pinnedVersions.put(table.tableId(), table.schemaVersion());
      if (usesRows) {
        usedTableIds.add(table.tableId());
      }
    }
  }

  public boolean hasPinnedTable(long tableId) {
    return pinnedVersions.containsKey(tableId);
  }

  public boolean hasUsedAnyTable() {
    return !usedTableIds.isEmpty();
  }

  public boolean hasUsedTable(long tableId) {
    return usedTableIds.contains(tableId);
  }

  void checkPinnedVersions(Catalog catalog) {
    pinnedVersions.forEach(
        (tableId, schemaVersion) -> {
          if (catalog
              .findTable(tableId)
              .filter(table -> table.schemaVersion() == schemaVersion)
              .isEmpty()) {
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent schema change",
                "Retry the transaction.");
          }
        });
  }

  /** Returns a view of the DDL on managed tables that has not been applied yet. */
  public List<Statement> getSchemaStatements() {
    return new AbstractList<>() {
      @Override
      public Statement get(int index) {
        return schemaStatements.get(index).statement();
      }

      @Override
      public int size() {
        return schemaStatements.size();
      }
    };
  }

  public List<QueuedStatement> removeSchemaStatements() {
    List<QueuedStatement> statements = List.copyOf(schemaStatements);
    schemaStatements.clear();
    return statements;
  }

  /** Removes only {@code statements} from the queue. */
  public List<QueuedStatement> removeSchemaStatements(List<Statement> statements) {
    List<QueuedStatement> removed =
        schemaStatements.stream()
            .filter(queued -> statements.contains(queued.statement()))
            .limit(statements.size())
            .toList();
    removed.forEach(schemaStatements::remove);
    return removed;
  }

  /**
   * Counts {@code statement}, which is kept until the transaction ends, against the memory limit.
   */
  public void reserveStatementMemory(Statement statement) {
    reserveMemory((long) statement.sql().length() * MemoryBudget.SQL_EXPANSION_FACTOR);
  }

  public void addSchemaStatement(Statement statement) {
    checkLimit(schemaStatements.size(), MAX_SCHEMA_STATEMENTS, "DDL statements");
    reserveStatementMemory(statement);
    schemaStatements.add(new QueuedStatement(statement, session.getSessionSettings()));
  }

  /** Keeps the settings of the statement at {@code index}. ROLLBACK TO does not undo this. */
  public void replaceSchemaStatement(int index, Statement statement) {
    schemaStatements.set(
        index, new QueuedStatement(statement, schemaStatements.get(index).settings()));
  }

  public @Nullable ReplayableDdl getReplayableDdl() {
    return replayableDdl;
  }

  public void setReplayableDdl(@Nullable ReplayableDdl ddl) {
    replayableDdl = ddl;
  }

  /** Records that all executed DDL on shared objects has been rolled back. */
  public void clearSharedDdl() {
    replayableDdl = null;
    deferrableDdl = null;
    retainsSharedDdl = false;
    modifications.clear();
  }

  /** Adds an action that undoes committed DDL after the shards have rolled back. */
  public void addRollbackAction(Runnable action) {
    rollbackActions.add(action);
  }

  public boolean hasRollbackActions() {
    return !rollbackActions.isEmpty();
  }

  /** Makes the DDL that the rollback actions would undo permanent. */
  public void discardRollbackActions() {
    ddlApplied |= hasRollbackActions();
    rollbackActions.clear();
  }

  public boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  public void setDeferrableDdl(DeferrableDdl ddl) {
    deferrableDdl = ddl;
  }

  public boolean hasDeferrableDdl() {
    return deferrableDdl != null;
  }

  /** Records that DDL on shared objects has run which can no longer be undone and queued. */
  public void retainDeferrableDdl() {
    retainsSharedDdl |= removeDeferrableDdl() != null;
  }

  /** Returns whether DDL on shared objects has run, which no other session sees. */
  public boolean hasSharedDdl() {
    return retainsSharedDdl || deferrableDdl != null || !modifications.isEmpty();
  }

  public boolean retainsSharedDdl() {
    return retainsSharedDdl;
  }

  /**
   * Returns the mutable set of the effects of executed DDL on shared objects, which no agent sees.
   */
  public Set<ObjectModification> getModifications() {
    return modifications;
  }

  /** Records a statement that may have run DDL on an unpartitioned relation. */
  public void markUnshardedDdl() {
    hasUnshardedDdl = true;
  }

  public boolean hasUnshardedDdl() {
    return hasUnshardedDdl;
  }

  /** Records a TRUNCATE, for whose locks any other session of this client would wait. */
  public void markTruncated() {
    truncated = true;
  }

  public boolean hasTruncated() {
    return truncated;
  }

  public @Nullable DeferrableDdl removeDeferrableDdl() {
    DeferrableDdl ddl = deferrableDdl;
    deferrableDdl = null;
    return ddl;
  }

  private void reserveMemory(long byteCount) {
    session.getChannel().getMemory().reserveBytes(byteCount);
    addEndListener(() -> session.getChannel().getMemory().releaseBytes(byteCount));
  }

  private static void checkLimit(int count, int limit, String description) {
    if (count >= limit) {
      throw new PostgresException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction is limited to " + limit + " " + description);
    }
  }

  public void addEndListener(Runnable listener) {
    endListeners.add(listener);
  }

  public void createSavepoint(String name) {
    int controlIndex = participants.getControlStatements().size();
    try {
      checkLimit(controlIndex, MAX_CONTROL_STATEMENTS, "open savepoints");
      participants.addControlStatement("SAVEPOINT " + Sql.quoteIdentifier(name));
    } catch (RuntimeException failure) {
      failedSavepoint = new FailedSavepoint(name, failure);
      throw failure;
    }
    savepoints.add(
        new Savepoint(
            name,
            controlIndex,
            schemaStatements.size(),
            session.getSessionSettings(),
            isReadOnly()));
  }

  public void releaseSavepoint(String name) {
    int index = findSavepoint(name);
    participants.broadcastSql("RELEASE " + Sql.quoteIdentifier(name));
    // The end of a subtransaction restores the access mode.
    getTail(participants.getControlStatements(), savepoints.get(index).controlIndex())
        .removeIf(sql -> !sql.startsWith(NamedConstraints.PREFIX));
    readOnly = savepoints.get(index).readOnly();
    getTail(savepoints, index).clear();
  }

  public void rollBackToSavepoint(String name) {
    if (failedSavepoint != null && failedSavepoint.name().equals(name)) {
      rollbackFailure = failedSavepoint.failure();
      throw rollbackFailure;
    }
    int index = findSavepoint(name);
    Savepoint savepoint = savepoints.get(index);
    try {
      participants.broadcastSql("ROLLBACK TO " + Sql.quoteIdentifier(name));
    } catch (RuntimeException failure) {
      rollbackFailure = failure;
      throw failure;
    }
    rollbackFailure = null;
    failedSavepoint = null;
    getTail(participants.getControlStatements(), savepoint.controlIndex() + 1).clear();
    getTail(schemaStatements, savepoint.schemaStatementCount()).clear();
    getTail(savepoints, index + 1).clear();
    session.setSessionSettings(savepoint.settings());
    readOnly = savepoint.readOnly();
    failed = false;
  }

  /**
   * Must precede the reply to COMMIT. In PostgreSQL, ROLLBACK TO does not fail, so drivers that
   * recover by it assume that the transaction continues, and ignore the command tag ROLLBACK.
   */
  public void checkRecovered() {
    RuntimeException failure = rollbackFailure;
    if (failure != null) {
      rollBack();
      throw translateFailure(failure);
    }
  }

  private int findSavepoint(String name) {
    int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw new PostgresException("3B001", "savepoint \"" + name + "\" does not exist");
    }
    return index;
  }

  private static <T> List<T> getTail(List<T> list, int start) {
    return list.subList(start, list.size());
  }

  /** Records that DDL has taken effect, which no rollback undoes. */
  public void markDdlApplied() {
    ddlApplied = true;
  }

  /** Returns the client's error, which claims a rollback only if nothing has taken effect. */
  public PostgresException translateFailure(RuntimeException failure) {
    PostgresException error = ClientErrors.translateFailure(failure);
    return ddlApplied
            && (error.getSqlState().startsWith("40")
                || error.getSqlState().equals(SqlState.TOO_MANY_CONNECTIONS))
            && !ClientErrors.isUnknownOutcome(error)
        ? new PostgresException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "DDL on a sharded table has taken effect, but the rest of its transaction failed: "
                    + failure.getMessage())
            .withField(
                PostgresException.HINT_FIELD, "Check the schema before repeating any statement.")
        : error;
  }

  /** Reacts to an error: an implicit transaction rolls back, and a block becomes failed. */
  public void handleError() {
    if (!explicit) {
      rollBack();
      return;
    }
    failed = true;
    participants.releaseBarriers();
    if (savepoints.isEmpty()) {
      participants.rollBackShards();
    }
  }

  /** Runs {@code preCommit} and commits. The transaction ends even if this throws. */
  public void commit(Runnable preCommit) {
    try {
      preCommit.run();
      participants.commitShards();
    } catch (RuntimeException failure) {
      rollBack();
      throw ddlApplied ? translateFailure(failure) : failure;
    }
    endTransaction(session.getSessionSettings().withoutLocalValues());
  }

  public void rollBack() {
    endTransaction(initialSettings);
    participants.rollBackShards();
    while (hasRollbackActions()) {
      rollbackActions.removeLast().run();
    }
  }

  private void endTransaction(SessionSettings settings) {
    ended = true;
    session.setSessionSettings(settings);
    endListeners.forEach(Runnable::run);
  }
}
