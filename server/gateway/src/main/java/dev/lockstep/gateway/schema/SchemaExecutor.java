package dev.lockstep.gateway.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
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
import dev.lockstep.wire.link.ShardSession;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Queues DDL on managed tables in the client's transaction and applies it before that commits, so a
 * ROLLBACK discards it. {@link MigrationPlanner} decides which statements take effect together.
 */
public record SchemaExecutor(Session session) {
  /** PostgreSQL truncates the partition's name within a generated index name at this length. */
  private static final int MIN_TRUNCATED_NAME_BYTES = 57;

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
      } else if (statement instanceof Statement.AlterIndex alter) {
        checkNoPartitionIndex(alter.index());
      } else if (statement instanceof Statement.DropIndex drop) {
        drop.indexes().forEach(this::checkNoPartitionIndex);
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

  /** Throws 0A000 for the index of a partition outside shard 0, which shard 0 reports as absent. */
  private void checkNoPartitionIndex(QualifiedName index) {
    String name = index.name();
    boolean mayBeTruncated = name.getBytes(UTF_8).length >= MIN_TRUNCATED_NAME_BYTES;
    for (Table table : getRouter().getCatalog().tables()) {
      List<Integer> shardIds =
          table.partitions().stream()
              .filter(
                  leaf -> table.isAdopted() || mayBeTruncated || name.startsWith(leaf.name() + "_"))
              .map(Partition::shardId)
              .filter(shardId -> shardId != Session.HOME_SHARD_ID && index.isInSchemaOf(table))
              .distinct()
              .toList();
      if (shardIds.isEmpty()
          || !new CatalogEditor(session).findUnshardedNames(List.of(name)).isEmpty()) {
        continue;
      }
      String query =
          """
          SELECT FROM pg_catalog.pg_index JOIN pg_catalog.pg_class c ON c.oid = indexrelid
            JOIN pg_catalog.pg_inherits ON inhrelid = indrelid
          WHERE relname = %s AND inhparent = pg_catalog.to_regclass(%s)
          """
              .formatted(
                  Sql.quoteLiteral(name),
                  Sql.quoteLiteral(Sql.qualifyName(table.getNamespace(), table.name())));
      for (int shardId : shardIds) {
        try (ShardSession shard = session.openShardSession(shardId)) {
          if (CommandTags.parseRowCount(shard.executeSql(query).awaitCompletion()) > 0) {
            throw SqlException.createUnsupported(
                "index \"%s\" belongs to a partition on shard %d".formatted(name, shardId),
                "Name the index of table \"%s\".".formatted(table.name()));
          }
        }
      }
    }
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
      removeQueuedStatements(transaction::hasPinnedTable).applySteps();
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
    if (!transaction.getSchemaStatements().isEmpty()) {
      removeQueuedStatements(transaction::hasUsedTable).commitSteps();
    }
  }

  private MigrationExecutor removeQueuedStatements(LongPredicate isInUse) {
    Transaction transaction = session.getTransaction();
    Set<String> names = getQueuedRelationNames();
    for (Table table : getRouter().getCatalog().tables()) {
      if (isInUse.test(table.tableId()) && names.contains(table.name())) {
        throw createMixedUseError(table.name());
      }
    }
    new QueuedNames(session).checkIndexNamesUnmodified();
    return new MigrationExecutor(session, transaction.removeSchemaStatements());
  }
}
