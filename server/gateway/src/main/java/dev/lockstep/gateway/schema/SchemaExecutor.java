package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.catalog.CatalogRead;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.PostgresException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Queues DDL on managed tables in the client's transaction and applies it before that commits, so a
 * ROLLBACK discards it. Consecutive partitions of a table become one catalog command, and
 * consecutive ALTER TABLE and index statements one change.
 */
public record SchemaExecutor(Session session) {
  /**
   * Statements that take effect atomically, under {@code settings}.
   *
   * @param drop null unless the statement is a DROP TABLE
   */
  private record Group(
      List<QueuedStatement> statements, SessionSettings settings, @Nullable DropExecutor drop) {
    boolean isChange() {
      return SchemaExecutor.isChange(statements.getFirst().statement());
    }

    List<Statement> listStatements() {
      return statements.stream().map(QueuedStatement::statement).toList();
    }
  }

  /** Returns the command tag, or empty if the statement concerns no managed relation. */
  public Optional<String> enqueueIfManaged(Statement statement) {
    Transaction transaction = session.getTransaction();
    if (transaction.getSchemaStatements().isEmpty()) {
      // An outdated catalog would decide which names exist, and which of them are sharded.
      new CatalogEditor(session).refreshCatalog();
    }
    boolean managed =
        switch (statement) {
          case Statement.AlterTable alter -> isManagedRelation(alter.table());
          case Statement.CreateIndex create -> isManagedRelation(create.table());
          case Statement.Comment comment ->
              comment.onIndex()
                  ? isManagedIndex(comment.relation())
                  : isManagedRelation(comment.relation());
          case Statement.TriggerDdl trigger ->
              !session.getServices().shards().hasExternalShards()
                  && isManagedRelation(trigger.table());
          case Statement.AlterIndex alter -> isManagedIndex(alter.index());
          case Statement.DropIndex drop ->
              areAllManaged(drop.indexes(), this::isManagedIndex, drop.ifExists());
          case Statement.DropTable drop ->
              areAllManaged(
                  drop.tables(),
                  name -> getRouter().findRange(name) != null || isManagedRelation(name),
                  drop.ifExists());
          default -> true;
        };
    if (!managed) {
      if (statement instanceof Statement.AlterTable alter && isManagedIndex(alter.table())) {
        throw SqlException.createUnsupported(
            "ALTER TABLE cannot alter \"%s\", an index of a sharded table".formatted(alter.table()),
            "Use ALTER INDEX.");
      }
      return Optional.empty();
    }
    String commandTag = getCommandTag(statement);
    if (transaction.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + commandTag + " in a read-only transaction",
          null);
    }
    switch (statement) {
      case Statement.CreatePartitionedTable create ->
          new QueuedNames(session).checkNameUnmodified(create.table().name());
      case Statement.CreatePartition create ->
          new QueuedNames(session).checkNameUnmodified(create.partition().name());
      default -> {}
    }
    new SharedObjectExecutor(session).deferDependencies(statement);
    transaction.addSchemaStatement(statement);
    return Optional.of(commandTag);
  }

  private static String getCommandTag(Statement statement) {
    return switch (statement) {
      case Statement.AlterTable _ -> "ALTER TABLE";
      case Statement.CreateIndex _ -> "CREATE INDEX";
      case Statement.AlterIndex _ -> "ALTER INDEX";
      case Statement.DropIndex _ -> "DROP INDEX";
      case Statement.Comment _ -> "COMMENT";
      case Statement.TriggerDdl trigger -> trigger.drops() ? "DROP TRIGGER" : "CREATE TRIGGER";
      case Statement.DropTable _ -> "DROP TABLE";
      case Statement.Utility utility ->
          utility.tokens().get(0).isWord("drop") ? "DROP SEQUENCE" : "ALTER SEQUENCE";
      default -> "CREATE TABLE";
    };
  }

  private boolean areAllManaged(
      List<QualifiedName> names, Predicate<QualifiedName> isManaged, boolean ifExists) {
    List<QualifiedName> others = names.stream().filter(isManaged.negate()).toList();
    if (others.size() == names.size()) {
      return false;
    }
    for (QualifiedName name : others) {
      if (!name.isInPublicSchema()
          || !new CatalogEditor(session).findUnshardedNames(List.of(name.name())).isEmpty()) {
        throw SqlException.createUnsupported(
            "one statement cannot drop both sharded and unsharded relations",
            "Drop \"" + name + "\" separately.");
      } else if (!ifExists) {
        throw CatalogEditor.createUndefinedRelation(name);
      }
    }
    return true;
  }

  private boolean isManagedRelation(QualifiedName name) {
    return getRouter().findRelation(name) != null
        || (name.isInPublicSchema() && getQueuedRelationNames().contains(name.name()));
  }

  private boolean isManagedIndex(QualifiedName name) {
    return getRouter()
            .getCatalog()
            .findTableByIndex(name.name())
            .filter(name::isInSchemaOf)
            .isPresent()
        || (name.isInPublicSchema() && new QueuedNames(session).mayDefineIndex(name.name()));
  }

  private Set<String> getQueuedRelationNames() {
    return session.getTransaction().getSchemaStatements().stream()
        .flatMap(this::getRelationNames)
        .collect(Collectors.toSet());
  }

  private Stream<String> getRelationNames(Statement statement) {
    return switch (statement) {
      case Statement.CreatePartitionedTable create -> Stream.of(create.table().name());
      case Statement.CreatePartition create ->
          Stream.of(
              create.parent().name(), findTableName(create.parent()), create.partition().name());
      case Statement.AlterTable alter -> Stream.of(alter.table().name());
      case Statement.Comment comment ->
          comment.onIndex()
              ? findIndexedTableName(comment.relation())
              : Stream.of(comment.relation().name());
      case Statement.CreateIndex create -> Stream.of(create.table().name());
      case Statement.TriggerDdl trigger -> Stream.of(trigger.table().name());
      case Statement.AlterIndex alter -> findIndexedTableName(alter.index());
      case Statement.DropIndex drop -> drop.indexes().stream().flatMap(this::findIndexedTableName);
      case Statement.DropTable drop ->
          drop.tables().stream().flatMap(name -> Stream.of(name.name(), findTableName(name)));
      default -> Stream.empty();
    };
  }

  /** Returns the name of the table that {@code name} is a partition of, or else that name. */
  private String findTableName(QualifiedName name) {
    NameResolver.RangeRelation range = getRouter().findRange(name);
    if (range != null) {
      return range.table().name();
    }
    ManagedRelation relation = getRouter().findRelation(name);
    return relation == null ? name.name() : relation.table().name();
  }

  private Stream<String> findIndexedTableName(QualifiedName index) {
    return getRouter().getCatalog().findTableByIndex(index.name()).map(Table::name).stream();
  }

  private Router getRouter() {
    return session.getServices().statements().getRouter();
  }

  /**
   * Ensures that {@code statement} does not miss queued DDL. Outside a transaction block the DDL is
   * applied now, unless the statement only writes unpartitioned tables; inside, a reference to one
   * of its relations is refused.
   */
  public void prepareForDataAccess(Statement statement) {
    Transaction transaction = session.getTransaction();
    if (transaction.getSchemaStatements().isEmpty()) {
      return;
    } else if (!transaction.isExplicit() && !isUnshardedWrite(statement)) {
      List<Group> groups = removeQueuedGroups(transaction::hasPinnedTable);
      applyGroups(groups, groups.stream().map(SchemaExecutor::generateId).toList());
      return;
    }
    Set<String> names = getQueuedRelationNames();
    for (Token token : Lexer.tokenize(statement.sql())) {
      if (token.isIdentifier()
          && names.contains(findTableName(new QualifiedName(null, token.value(), 0, 0)))) {
        throw createMixedUseError(token.value());
      }
    }
    if (!SharedObjectExecutor.isShared(statement)) {
      new DdlOrder(session).checkImmediateStatement(statement);
      new EarlyTypeCommit(session).commitQueuedTypes(statement);
    }
  }

  /**
   * Throws 0A000 if the catalog query {@code sql} names a table whose queued DDL can affect its
   * result. A migration tool would act on the outdated definition.
   */
  public void checkCatalogQuery(String sql, List<Parameter> parameters) {
    List<Statement> queued = session.getTransaction().getSchemaStatements();
    if (queued.isEmpty()) {
      return;
    }
    CatalogRead read = new CatalogRead(ParsedQuery.parseQuery(sql), parameters);
    Set<String> names = new HashSet<>();
    for (String name : read.findNames()) {
      names.add(findTableName(new QualifiedName(null, name, 0, 0)));
    }
    for (Statement statement : queued) {
      for (String name : getRelationNames(statement).filter(names::contains).toList()) {
        if (getRouter()
            .getCatalog()
            .findTable(name)
            .filter(table -> read.isIndependentOf(statement, table))
            .isEmpty()) {
          throw SqlException.createUnsupported(
              "the catalog does not show this transaction's DDL on sharded relation \""
                  + name
                  + "\"",
              "DDL on sharded tables takes effect at COMMIT. Use separate transactions.");
        }
      }
    }
  }

  private boolean isUnshardedWrite(Statement statement) {
    List<Token> tokens = Lexer.tokenize(statement.sql());
    Set<String> queuedNames = getQueuedRelationNames();
    return !session.getTransaction().hasUsedAnyTable()
        && tokens.getFirst().isAnyWord(Set.of("insert", "update", "delete"))
        && tokens.stream()
            .filter(Token::isIdentifier)
            .noneMatch(
                token ->
                    token.isWord("select")
                        || queuedNames.contains(token.value())
                        || getRouter().findRelation(new QualifiedName(null, token.value(), 0, 0))
                            != null);
  }

  private static SqlException createMixedUseError(String relationName) {
    return SqlException.createUnsupported(
        "a transaction cannot both run DDL on sharded relation \""
            + relationName
            + "\" and access its rows",
        "DDL on sharded tables takes effect at COMMIT. Use separate transactions.");
  }

  /** Applies the queued statements, and commits the transaction's writes with the last of them. */
  public void commitQueuedStatements() {
    Transaction transaction = session.getTransaction();
    if (transaction.getSchemaStatements().isEmpty()) {
      return;
    }
    List<Group> groups = removeQueuedGroups(transaction::hasUsedTable);
    boolean hasWrites = !transaction.getParticipants().getWrittenSessions().isEmpty();
    if (groups.stream().anyMatch(Group::isChange) && transaction.hasUsedAnyTable() && hasWrites) {
      // No swap of that table could remove the locks of a prepared transaction.
      throw SqlException.createUnsupported(
          "a transaction that alters a sharded table and writes rows cannot use another sharded"
              + " table",
          "It would lock that table until the change ends. Use separate transactions.");
    }
    MigrationReceipts receipts = new MigrationReceipts(session);
    List<String> commandIds = new ArrayList<>();
    for (Group group : groups) {
      commandIds.add(
          hasWrites && group.isChange()
              ? receipts.generateChangeId(ChangeRunner.listTexts(group.listStatements()))
              : generateId(group));
    }
    boolean dropsOnly = groups.stream().allMatch(group -> group.drop() != null);
    new DdlCommit(
            session,
            new DdlTransactionId(groups.getLast().isChange(), commandIds.getLast()),
            dropsOnly)
        .commitWithWrites(
            () -> {
              if (hasWrites || groups.size() > 1) {
                awaitDropApprovals(groups);
              }
            },
            lastId -> {
              commandIds.set(commandIds.size() - 1, lastId);
              applyGroups(groups, commandIds);
            });
    receipts.recordCompletion();
  }

  /**
   * Lets the drops wait while the transaction has had no effect. Cross-shard reads would wait for
   * its prepared writes.
   */
  private void awaitDropApprovals(List<Group> groups) {
    SessionSettings currentSettings = session.getSessionSettings();
    try {
      for (int index = groups.size() - 1; index >= 0; index--) {
        DropExecutor drop = groups.get(index).drop();
        if (drop != null) {
          activateSettings(groups.get(index));
          drop.awaitApproval(index == 0);
        }
      }
    } finally {
      session.setSessionSettings(currentSettings);
      session.startStatementTimeout();
    }
  }

  private static String generateId(Group group) {
    return group.isChange() ? ChangeRequest.generateId() : UUID.randomUUID().toString();
  }

  private List<Group> removeQueuedGroups(LongPredicate isInUse) {
    Transaction transaction = session.getTransaction();
    Set<String> names = getQueuedRelationNames();
    for (Table table : getRouter().getCatalog().tables()) {
      if (isInUse.test(table.tableId()) && names.contains(table.name())) {
        throw createMixedUseError(table.name());
      }
    }
    new QueuedNames(session).checkIndexNamesUnmodified();
    return groupStatements(transaction.removeSchemaStatements());
  }

  /** Each group is atomic; the sequence of groups is not. */
  private void applyGroups(List<Group> groups, List<String> commandIds) {
    SessionSettings currentSettings = session.getSessionSettings();
    int appliedCount = 0;
    for (int index = 0; index < groups.size(); index++) {
      Group group = groups.get(index);
      boolean isRejected = false;
      try {
        activateSettings(group);
        applyGroup(group, commandIds.get(index));
      } catch (SqlException
          | PostgresException
          | MetadataUnavailableException
          | RpcException failure) {
        // Catalog DDL can fail after the metadata has recorded it.
        isRejected =
            group.isChange()
                && (failure instanceof SqlException || failure instanceof PostgresException)
                && !ClientErrors.isUnknownOutcome(failure);
        throw appliedCount == 0
            ? failure
            : ClientErrors.translateFailure(failure)
                .withField(
                    PostgresException.HINT_FIELD,
                    "The first %d DDL statements on sharded tables have taken effect."
                        .formatted(appliedCount));
      } finally {
        session.setSessionSettings(currentSettings);
        session.startStatementTimeout();
        if (!isRejected) {
          // A change can outlive a failure of this session, and needs its types.
          session.getTransaction().discardRollbackActions();
        }
      }
      appliedCount += group.statements().size();
      session.getTransaction().markDdlApplied();
    }
  }

  /** As in PostgreSQL, each statement of {@code group} has its own statement_timeout. */
  private void activateSettings(Group group) {
    session.setSessionSettings(group.settings());
    session
        .getCancellation()
        .startTimeout(
            group
                .settings()
                .getTimeout("statement_timeout")
                .multipliedBy(group.statements().size()));
  }

  private List<Group> groupStatements(List<QueuedStatement> statements) {
    List<List<QueuedStatement>> lists = new ArrayList<>();
    List<QueuedStatement> sharedStatements = new ArrayList<>();
    for (QueuedStatement queued : statements) {
      if (SharedObjectExecutor.isShared(queued.statement())) {
        sharedStatements.add(queued);
        continue;
      }
      if (lists.isEmpty() || !canShareGroup(lists.getLast().getLast(), queued)) {
        lists.add(new ArrayList<>());
      }
      lists.getLast().add(queued);
    }
    List<Group> groups = new ArrayList<>();
    if (!sharedStatements.isEmpty()) {
      groups.add(new Group(sharedStatements, sharedStatements.getFirst().settings(), null));
    }
    for (List<QueuedStatement> list : lists) {
      groups.add(
          new Group(
              list,
              new DdlSettings(session).selectSettings(list),
              list.getFirst().statement() instanceof Statement.DropTable drop
                  ? new DropExecutor(session, drop)
                  : null));
    }
    return groups;
  }

  private static boolean canShareGroup(QueuedStatement first, QueuedStatement second) {
    if (first.statement() instanceof Statement.CreatePartition one
        && second.statement() instanceof Statement.CreatePartition other) {
      return one.parent().toString().equals(other.parent().toString())
          && one.key() == null
          && other.key() == null
          && first.settings().hasSameDdlValues(second.settings());
    }
    return isChange(first.statement()) && isChange(second.statement());
  }

  private static boolean isChange(Statement statement) {
    return !(statement instanceof Statement.CreatePartitionedTable
        || statement instanceof Statement.CreatePartition
        || statement instanceof Statement.DropTable);
  }

  private void applyGroup(Group queued, String commandId) {
    List<Statement> group = queued.listStatements();
    CatalogEditor editor = new CatalogEditor(session, commandId);
    switch (group.getFirst()) {
      case Statement.CreatePartitionedTable create -> editor.createTable(create);
      case Statement.CreatePartition _ ->
          editor.createPartitions(
              group.stream().map(Statement.CreatePartition.class::cast).toList());
      case Statement.DropTable _ -> requireNonNull(queued.drop()).dropRelations(commandId);
      case Statement.Utility utility when SharedObjectExecutor.isShared(utility) ->
          new SharedObjectExecutor(session).commitStatements(queued.statements());
      default -> new ChangeRunner(session).runChange(commandId, group);
    }
  }
}
