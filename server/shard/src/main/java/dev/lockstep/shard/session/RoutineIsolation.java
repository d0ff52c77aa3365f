package dev.lockstep.shard.session;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.table.RoutineRole;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ParserMemory;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.routine.DependencyGuard;
import dev.lockstep.shard.routine.IndirectAccessGuard;
import dev.lockstep.shard.routine.RoutineInvocation;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SharedObjectStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the routines of one session from seeing only this shard's partitions, and detects their
 * writes. Functions switch to the {@link RoutineRole} by themselves; this class selects it for DO,
 * CALL and pass-through DDL, which therefore cannot depend on a sharded table either. Code could
 * reset that role, so DO and CALL also run either as SECURITY DEFINER or under {@link
 * RoutineRole#COMMITTING_LOGIN}. Not thread-safe.
 */
final class RoutineIsolation {
  private static final String ROLE = "role";
  private static final StatementTemplate WRITE_PROBE =
      new StatementTemplate(
          "SELECT pg_catalog.pg_current_xact_id_if_assigned()",
          List.of(),
          Versions.NONE,
          Access.READ,
          true);
  private static final Set<String> DDL_COMMANDS = Set.of("create", "alter", "drop");
  private static final byte[] NO_BINDINGS = BoundStatement.encodeBindings(List.of(), Formats.TEXT);

  private final ShardResources resources;
  private final SessionEffects effects;
  private @Nullable RoutineInvocation invocation;
  private @Nullable StatementTemplate uncheckedTemplate;
  private @Nullable DependencyGuard dependencyGuard;
  private boolean probeRequired;
  private boolean readOnlyRequired;
  private boolean transactionIdAssigned;

  RoutineIsolation(ShardResources resources, SessionEffects effects) {
    this.effects = effects;
    this.resources = resources;
  }

  /**
   * Applies {@code settings}, the role and the search path for {@code template}.
   *
   * @throws dev.lockstep.sql.SqlException 0A000 from {@link IndirectAccessGuard}
   */
  void prepareConnection(
      BackendConnection connection,
      StatementTemplate template,
      Map<String, String> settings,
      boolean ddlExecuted)
      throws IOException, InterruptedException {
    probeRequired = false;
    readOnlyRequired = false;
    invocation = null;
    uncheckedTemplate = null;
    dependencyGuard = null;
    if (!resources.hostsUserObjects()
        && template.access() == Access.WRITE
        && template.versions().dependsOnCatalog()
        && template.versions().tables().isEmpty()) {
      resources.markUserObjects();
    }
    if (resources.hostsUserObjects()
        && template.versions().dependsOnCatalog()
        && !connection.isTransactionFailed()) {
      Token command = Lexer.readFirstToken(template.sql());
      boolean isQuery = ParsedQuery.startsQuery(command);
      IndirectAccessGuard guard = resources.getAccessGuard();
      boolean isOperator =
          ClientLogin.fromSettings(settings, ClientLogin.OPERATOR) == ClientLogin.OPERATOR;
      // On an adopted server, the application can have the same role as the operator.
      IndirectAccessGuard.Analysis analysis =
          guard == null
              ? null
              : guard.checkStatement(template, connection, ddlExecuted, !isOperator);
      if ((analysis != null && analysis.containsDdl())
          || (command.isAnyWord(DDL_COMMANDS)
              && template.versions().tables().isEmpty()
              && connection.isInTransaction()
              && (guard != null
                  || !SharedObjectStatement.preservesDependents(
                      ParserMemory.parseStatement(template.sql(), TokenRange::tokenize))))) {
        guardDependencies(connection);
      }
      if (analysis != null) {
        // An error must not follow a commit, and the committed catalog lacks the session's own DDL.
        boolean isRefusable =
            !ddlExecuted && (template.access() == Access.READ || connection.isInTransaction());
        if ((template.access() != Access.READ && !template.versions().tables().isEmpty())
            || (isRefusable && !analysis.selfContained())) {
          uncheckedTemplate = template;
        }
      } else if (!isQuery
          && !command.isWord("copy")
          && template.versions().tables().isEmpty()
          && isOperator) {
        Map<String, String> routineSettings = new HashMap<>(settings);
        routineSettings.put(ROLE, RoutineRole.NAME);
        connection.applySettings(routineSettings, List.of());
        if (command.isWord("do") || command.isWord("call")) {
          invocation = RoutineInvocation.parseTemplate(template);
        }
        return;
      }
      // A gateway commits every shard on which it has appended rows.
      probeRequired =
          isQuery && template.access() != Access.APPEND && requiresWriteProbe(connection);
      readOnlyRequired =
          isQuery && template.access() == Access.READ && !connection.isInTransaction();
    }
    connection.applySettings(settings, resources.getAdmission().getLiveNamespaces());
  }

  /**
   * Must directly precede a statement's Bind. A gateway repeats an autocommit read after any
   * failure, so it must not write, as an overload of a built-in operator or function could.
   */
  void restrictAccessMode(BackendConnection connection) {
    if (readOnlyRequired) {
      connection.sendReadOnlyStart();
    }
  }

  private void guardDependencies(BackendConnection connection)
      throws IOException, InterruptedException {
    dependencyGuard =
        DependencyGuard.createGuard(
            resources.getCatalogPool(), resources.getAdmission().getDependentTableNames());
    if (dependencyGuard != null && !connection.isInTransaction()) {
      throw SqlException.createUnsupported(
          "code that contains DDL cannot commit by itself while a sharded table depends on"
              + " user-defined objects",
          "Run the statement between BEGIN and COMMIT.");
    }
  }

  /** Must follow the response of each statement; see {@link DependencyGuard#checkUnmodified}. */
  void checkDependencies(BackendConnection connection) throws IOException, InterruptedException {
    if (dependencyGuard != null
        && connection.isInTransaction()
        && !connection.isTransactionFailed()) {
      dependencyGuard.checkUnmodified(connection);
    }
  }

  /**
   * Returns whether the prepared statement may commit, which SECURITY DEFINER would forbid.
   *
   * @throws SqlException 2D000 if it may, and {@code connection} is in a transaction
   */
  boolean requiresRoutineLogin(BackendConnection connection) throws IOException {
    if (invocation == null) {
      return false;
    } else if (!connection.isInTransaction() || invocation.isBlock()) {
      return invocation.mayCommit(connection);
    }
    if (invocation.mayCommit(connection)) {
      throw new SqlException(
          SqlState.INVALID_TRANSACTION_TERMINATION,
          "procedure \"%s\" can run COMMIT or ROLLBACK, so it cannot be called in a transaction block"
              .formatted(invocation.getProcedureName()),
          "Send the CALL by itself in autocommit mode.");
    }
    return false;
  }

  /** Returns the form of the prepared {@code template} in which it cannot change the role. */
  StatementTemplate restrictTemplate(StatementTemplate template) {
    return invocation == null ? template : invocation.restrictTemplate();
  }

  /**
   * Must follow the response of each statement.
   *
   * @throws SqlException 0A000 from {@link IndirectAccessGuard#recheckStatement}, after failing the
   *     transaction so that it cannot commit
   */
  void recheckStatement(BackendConnection connection) throws IOException, InterruptedException {
    IndirectAccessGuard guard = resources.getAccessGuard();
    StatementTemplate template = uncheckedTemplate;
    uncheckedTemplate = null;
    if (guard != null && template != null) {
      try {
        guard.recheckStatement(template);
      } catch (SqlException refusal) {
        connection.failTransaction();
        throw refusal;
      }
    }
  }

  /** Must precede a fetch from a suspended portal. */
  void prepareFetch(BackendConnection connection, Map<String, String> settings) throws IOException {
    restoreRole(connection, settings);
    probeRequired = resources.hostsUserObjects() && requiresWriteProbe(connection);
  }

  /** Must precede a commit, because the routine role cannot take part in a two-phase commit. */
  void restoreRole(BackendConnection connection, Map<String, String> settings) throws IOException {
    if (connection.hasSetting(ROLE)) {
      connection.applySettings(settings, resources.getAdmission().getLiveNamespaces());
    }
  }

  private boolean requiresWriteProbe(BackendConnection connection) {
    return connection.isInTransaction()
        && !transactionIdAssigned
        && effects.confirmLevel() == SessionEffects.Level.ANY;
  }

  /** Pipelines a test for a transaction id behind the Sync of a request, if that needs one. */
  void sendWriteProbe(BackendConnection connection) {
    if (probeRequired) {
      connection.sendBind(WRITE_PROBE, 0, "", NO_BINDINGS);
      connection.sendExecute("", 0);
      connection.sendClose(FrontendType.TARGET_PORTAL, "");
      connection.sendSync();
    }
  }

  /** Must follow the response of each request for which {@link #sendWriteProbe} was called. */
  void readWriteProbe(BackendConnection connection) throws IOException {
    if (!probeRequired) {
      return;
    }
    probeRequired = false;
    boolean requestFailed = connection.isTransactionFailed();
    try {
      connection.readResponse(row -> transactionIdAssigned = DataRows.decodeText(row, 0) != null);
    } catch (PostgresException error) {
      if (!requestFailed) {
        throw error;
      }
    }
  }

  boolean hasTransactionId() {
    return transactionIdAssigned;
  }

  void endTransaction() {
    transactionIdAssigned = false;
  }
}
