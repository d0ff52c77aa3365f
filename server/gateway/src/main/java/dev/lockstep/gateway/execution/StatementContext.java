package dev.lockstep.gateway.execution;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.query.QueryContext;
import dev.lockstep.gateway.query.Rejections;
import dev.lockstep.gateway.routing.StatementCache;
import dev.lockstep.gateway.schema.ChangesView;
import dev.lockstep.gateway.schema.PartitionsView;
import dev.lockstep.gateway.session.DirectPartitions;
import dev.lockstep.gateway.session.EvaluationQuery;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.Versions;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The view of a session that routing and cross-shard reads have during one attempt. */
record StatementContext(Session session, Versions versions) implements QueryContext {
  @Override
  public void reserveMemory(long byteCount) {
    session.reserveMemory(byteCount);
  }

  @Override
  public Versions getVersions() {
    return versions;
  }

  @Override
  public List<ShardSession> getSessions(List<Integer> shardIds, boolean needsTransaction) {
    Transaction transaction = session.getTransaction();
    return shardIds.stream()
        .map(
            shardId ->
                transaction
                    .getParticipants()
                    .getSession(shardId, needsTransaction || !transaction.isSingleStatement()))
        .toList();
  }

  @Override
  public void synchronizeSnapshots(List<Integer> shardIds, List<ShardSession> scratchSessions) {
    session
        .getTransaction()
        .getParticipants()
        .getSnapshot()
        .synchronizeStatements(shardIds, scratchSessions);
  }

  @Override
  public boolean hasLostSnapshot() {
    return session.hasLostSnapshot();
  }

  @Override
  public ShardSession openScratchSession(int shardId) {
    return session.openShardSession(shardId);
  }

  @Override
  public int getStatementNumber() {
    return session.getTransaction().getParticipants().getAttemptNumber() - session.getRetryCount();
  }

  @Override
  public boolean hasPrivateSnapshot(int shardId) {
    Transaction transaction = session.getTransaction();
    return transaction.getParticipants().isWriter(shardId)
        || !transaction.getIsolationLevel().startsWith("read ");
  }

  @Override
  public boolean hasSharedDdl() {
    return session.getTransaction().hasSharedDdl();
  }

  @Override
  public Instant getTransactionTime() {
    return session.getTransaction().getStartTime();
  }

  @Override
  public boolean isSingleStatement() {
    return session.getTransaction().isSingleStatement();
  }

  @Override
  public String getStatusQuery(String viewName) {
    return session
        .getCancellation()
        .awaitResult(
            () ->
                viewName.equals("partitions")
                    ? PartitionsView.buildQuery(session.getServices())
                    : ChangesView.buildQuery(session.getServices()));
  }

  @Override
  public boolean confirmCatalog() {
    boolean refreshed = session.refreshCatalog();
    checkNewestCatalog();
    return refreshed;
  }

  /** Throws STALE if the gateway has a newer catalog than the statement's. */
  void checkNewestCatalog() {
    if (session.getServices().statements().getRouter().getCatalog().version()
        != versions.catalogVersion()) {
      throw new LinkException(
          LinkException.Kind.STALE,
          "catalog version " + versions.catalogVersion() + " is outdated");
    }
  }

  @Override
  public boolean confirmPartitions(Table table) {
    boolean followed =
        !table.isAdopted()
            || session
                .getCancellation()
                .awaitResult(() -> DirectPartitions.followPartitions(session.getServices(), table));
    return confirmCatalog() && followed;
  }

  @Override
  public boolean mayHavePendingDrop(Table table) {
    return session.getServices().statements().getRouter().getCatalog().hasPendingDrop(table);
  }

  @Override
  public List<Partition> listDroppedPartitions(Table table) {
    StatementCache statements = session.getServices().statements();
    return statements.getPendingDrops().listPartitions(statements.getRouter().getCatalog(), table);
  }

  @Override
  public List<Partition> listLostPartitions(Table table) {
    return session.getTransaction().getParticipants().getLostPartitions().listPartitions(table);
  }

  @Override
  public void checkLostPartition(Table table, Partition partition) {
    session.getTransaction().getParticipants().getLostPartitions().checkStatement(table, partition);
  }

  @Override
  public void awaitDrop(Table table, Partition partition) {
    StatementCache statements = session.getServices().statements();
    Catalog catalog = statements.getRouter().getCatalog();
    session
        .getCancellation()
        .awaitResult(
            Executors.callable(
                () -> statements.getPendingDrops().confirmDrop(catalog, table, partition)));
  }

  @Override
  public boolean hasBegun(int shardId) {
    return session.getTransaction().getParticipants().hasBegun(shardId);
  }

  @Override
  public boolean hasTruncated() {
    return session.getTransaction().hasTruncated();
  }

  @Override
  public boolean confirmPendingDrop(Table table) {
    return session.getServices().metadata().query(new Query.GetCatalog()).hasPendingDrop(table);
  }

  @Override
  public List<Parameter> analyzeInsert(String sql, List<Parameter> parameters) {
    return session
        .getServices()
        .crossShard()
        .analyzeInsert(
            sql,
            parameters,
            versions,
            true,
            template -> {
              session.completeDeferredWrites();
              return new QueryExecutor(session).describeOnShard(Session.HOME_SHARD_ID, template);
            });
  }

  @Override
  public List<@Nullable String> evaluateOnShard(
      int shardId, String sql, List<Parameter> parameters) {
    BoundStatement query = BoundStatement.ofSql(sql, parameters, Formats.TEXT);
    if (hasSharedDdl() && hasBegun(shardId)) {
      session.completeDeferredWrites();
      return new EvaluationQuery(getSession(shardId, true), query).readValues();
    }
    try (ShardSession shard = session.openShardSession(shardId)) {
      return new EvaluationQuery(shard, query).readValues();
    }
  }

  @Override
  public int getAnyShardId() {
    return session.getServices().shards().selectAnyShardId(session.getRetryCount());
  }

  @Override
  public List<Integer> listShardIds() {
    return session.getServices().shards().listShardIds();
  }

  @Override
  public int getSequenceStride() {
    return session.getServices().shards().getSequenceStride();
  }

  @Override
  public String getTimeZone() {
    return session.getTimeZone();
  }

  @Override
  public List<@Nullable String> evaluateQuery(
      String sql, List<Parameter> parameters, boolean requiresShardZero) {
    return translateRejection(() -> session.evaluateQuery(sql, parameters, requiresShardZero));
  }

  @Override
  public List<@Nullable String> evaluateVolatileQuery(String sql, List<Parameter> parameters) {
    return translateRejection(() -> session.evaluateVolatileQuery(sql, parameters));
  }

  private static <T> T translateRejection(Supplier<T> query) {
    try {
      return query.get();
    } catch (PostgresException error) {
      throw Rejections.isRejection(error) ? Rejections.toSqlException(error) : error;
    }
  }
}
