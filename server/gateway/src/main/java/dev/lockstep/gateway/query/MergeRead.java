package dev.lockstep.gateway.query;

import dev.lockstep.gateway.query.CrossShardRead.ShardAssignment;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.merge.ReadPlan;
import dev.lockstep.sql.merge.RowLimit.Window;
import dev.lockstep.sql.route.Route;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One execution of a {@link ReadPlan.Merge}, with one snapshot on each shard. If the final query
 * can read unpartitioned tables, it contains the merge shard's part of each fragment, and its
 * snapshot must agree with those of the other shards. The merge shard keeps its barrier until then.
 * If that has failed, the next attempt takes the snapshot first: in a scratch transaction, or
 * through an {@link EarlyFinalQuery} if the query needs the client's session.
 */
final class MergeRead {
  /** Bounds the parse time of the VALUES list; more values go to a temporary table. */
  private static final int MAX_INLINE_VALUE_COUNT = 5_000;

  /** The text of a final query depends on its row count, so a large one rarely recurs. */
  private static final int MAX_PREPARED_VALUE_COUNT = 500;

  private final CrossShardRead read;
  private final ReadPlan.Merge merge;
  private final Route.CrossShard route;
  private final QueryContext context;
  private final ScratchTransactions scratch;
  private final int mergeShardId;
  private final List<String> shardQueries;
  private final Volatility volatility;
  private final boolean readsMergeShard;
  private final boolean requiresClientSession;
  private final FragmentCollector collector;

  MergeRead(CrossShardRead read, ReadPlan.Merge merge, ScratchTransactions scratch) {
    this.read = read;
    this.scratch = scratch;
    route = read.route();
    context = read.context();
    mergeShardId = route.getMergeShardId();
    this.merge = context.hasTruncated() ? TableFreeFragments.convertPlan(merge, read) : merge;
    shardQueries =
        merge.fragments().stream()
            .map(ReadPlan.Fragment::shardQuery)
            .map(
                query -> query.rowLimit().evaluateWindow(route.evaluator()).limitQuery(query.sql()))
            .toList();
    volatility = read.queryVolatility();
    readsMergeShard = route.query().hasUnmanagedRelations() || volatility != Volatility.IMMUTABLE;
    // A scratch transaction would use the committed definitions of the types and routines.
    requiresClientSession =
        context.hasPrivateSnapshot(mergeShardId)
            && (readsMergeShard
                || (context.hasSharedDdl()
                    && read.prepared()
                        .routineCalls()
                        .mayUseUserObject(route.query().syntax().tokens(), context, mergeShardId)));
    collector =
        new FragmentCollector(
            read.createBinder(),
            requiresClientSession ? ParameterMapper.MAX_PARAMETER_COUNT : MAX_INLINE_VALUE_COUNT,
            /* inlinesUserTypes= */ requiresClientSession,
            this::openMergeTables);
  }

  RowCursor openCursor() {
    List<Integer> fragmentShardIds =
        route.getShardIds().stream()
            .filter(shardId -> !readsMergeShard || shardId != mergeShardId)
            .toList();
    ShardAssignment assignment =
        read.assignShards(readsMergeShard ? addMergeShard(fragmentShardIds) : fragmentShardIds);
    boolean mergesInScratch = assignment.scratchShardIds().contains(mergeShardId);
    if (readsMergeShard && context.hasLostSnapshot() && !mergesInScratch) {
      return openEarlyFinalQuery(fragmentShardIds, assignment);
    }
    scratch.synchronizeSnapshots(assignment.clientShardIds(), assignment.scratchShardIds());
    if (readsMergeShard && mergesInScratch) {
      collector.openTables();
    }
    return openFinalQuery(collectSources(fragmentShardIds));
  }

  private List<Integer> addMergeShard(List<Integer> shardIds) {
    List<Integer> allIds = new ArrayList<>(shardIds);
    allIds.addFirst(mergeShardId);
    return allIds;
  }

  private RowCursor openEarlyFinalQuery(
      List<Integer> fragmentShardIds, ShardAssignment assignment) {
    EarlyFinalQuery query = new EarlyFinalQuery(merge.fragments(), context, mergeShardId);
    BoundStatement statement = bindFinalQuery(query.buildSources(), /* reusable= */ true);
    // Fragments that turn out to need tables use the scratch transaction instead of the portal.
    List<Integer> scratchShardIds = assignment.scratchShardIds();
    scratch.synchronizeSnapshots(
        assignment.clientShardIds(),
        requiresClientSession ? scratchShardIds : addMergeShard(scratchShardIds));
    ShardPortal portal = ShardPortal.bindPortal(context.getSession(mergeShardId, true), statement);
    List<String> sources = collectSources(fragmentShardIds);
    if (collector.getTables() != null) {
      portal.closePortal();
      return openFinalQuery(sources);
    }
    portal.awaitPin();
    query.storeRows(sources, collector.getFinalBinder());
    portal.setBatchSize(read.fetchSize());
    portal.requestNextBatch();
    return createCursor(portal);
  }

  /** Returns the queries of one shard by fragment index. */
  private SortedMap<Integer, String> getShardQueries(int shardId) {
    SortedMap<Integer, String> queries = new TreeMap<>();
    for (int index = 0; index < shardQueries.size(); index++) {
      if (route.shardIdsBySource().get(index).contains(shardId)) {
        queries.put(index, shardQueries.get(index));
      }
    }
    return queries;
  }

  private List<String> collectSources(List<Integer> shardIds) {
    Map<String, BoundStatement> statements = new HashMap<>();
    List<ShardFragments> shards = new ArrayList<>();
    for (int shardId : shardIds) {
      shards.add(
          new ShardFragments(
              getShardQueries(shardId),
              sql ->
                  read.openPortal(
                      shardId,
                      statements.computeIfAbsent(
                          sql, _ -> read.bindShardQuery(sql, Formats.BINARY)),
                      0,
                      scratch)));
    }
    List<String> sources = new ArrayList<>();
    for (ReadPlan.Fragment fragment : merge.fragments()) {
      sources.add(
          collector.collectFragment(
              fragment, ShardFragments.concatenateRows(shards, sources.size())));
    }
    return sources;
  }

  private BoundStatement bindFinalQuery(List<String> collectedSources, boolean reusable) {
    List<String> sources = new ArrayList<>(collectedSources);
    if (readsMergeShard) {
      getShardQueries(mergeShardId)
          .forEach((index, sql) -> sources.set(index, addLocalRows(sql, sources.get(index))));
    }
    StatementBinder binder = collector.getFinalBinder();
    return binder.bindTemplate(
        binder.createTemplate(merge.finalQuery().apply(sources), Access.READ, reusable),
        read.getFormats(0));
  }

  /** Like a collected fragment, a materialized one is evaluated once. */
  private static String addLocalRows(String localQuery, String source) {
    return "((WITH lockstep_local AS MATERIALIZED (%s) TABLE lockstep_local) UNION ALL SELECT * FROM %s AS f)"
        .formatted(localQuery, source);
  }

  private RowCursor openFinalQuery(List<String> sources) {
    MergeTables tables = collector.getTables();
    boolean reusable =
        read.prepared().repeated()
            && tables == null
            && collector.getFinalBinder().parameters().size() <= MAX_PREPARED_VALUE_COUNT;
    BoundStatement statement = bindFinalQuery(sources, reusable);
    if (tables == null) {
      ShardSession session = context.getSession(mergeShardId, read.fetchSize() > 0);
      return createCursor(new ShardPortal(session, statement, read.fetchSize()));
    }
    boolean callsNextval =
        route.query().syntax().tokens().asList().stream()
            .anyMatch(token -> token.isWord("nextval"));
    tables.preventWrites(volatility, callsNextval);
    if (callsNextval) {
      // The merge session rolls back. The client's later commit record replicates its WAL too.
      context
          .getSession(mergeShardId, true)
          .executeSql(WriteLocks.ASSIGN_TRANSACTION_ID)
          .awaitCompletion();
    }
    RowCursor cursor =
        createCursor(scratch.openPortal(tables.getSession(), statement, read.fetchSize()));
    if (readsMergeShard && !context.hasLostSnapshot()) {
      // This replaces the final query as the statement of the client session's barrier.
      scratch.sendEmptyQuery(context.getSession(mergeShardId, false)).awaitCompletion();
    }
    return cursor;
  }

  private RowCursor createCursor(ShardPortal portal) {
    return new RowCursor(
        read.getFields(),
        List.of(portal),
        List.of(),
        new Window(0, Long.MAX_VALUE),
        scratch,
        collector.getTables());
  }

  private MergeTables openMergeTables() {
    if (requiresClientSession && !readsMergeShard) {
      throw SqlException.createUnsupported(
          "too many rows of other shards for a query with a user-defined routine or type, in a"
              + " transaction with DDL on such objects",
          "Commit the DDL first, or add conditions to the query's WHERE clause.");
    } else if (requiresClientSession) {
      throw SqlException.createUnsupported(
          "too many rows of other shards to combine with an unpartitioned table, or with a routine"
              + " that is not IMMUTABLE, in this transaction",
          "Run the query before the transaction's first write and in READ COMMITTED, or add"
              + " conditions to its WHERE clause.");
    }
    ShardSession session = readsMergeShard ? scratch.findSnapshotSession(mergeShardId) : null;
    return new MergeTables(session == null ? scratch.beginReadCommitted(mergeShardId) : session);
  }
}
