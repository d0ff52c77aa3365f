package dev.lockstep.gateway.query;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.ReadPlan;
import dev.lockstep.sql.merge.RowLimit.Window;
import dev.lockstep.sql.route.Route;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One execution of a {@link ReadPlan}. All shards of a source run concurrently. */
final class CrossShardRead {
  /** Bounds the parse time of the VALUES list; more values go to a temporary table. */
  private static final int MAX_INLINE_VALUE_COUNT = 5_000;

  /** The text of a final query depends on its row count, so a large one rarely recurs. */
  private static final int MAX_PREPARED_VALUE_COUNT = 500;

  private final Route.CrossShard route;
  private final QueryContext context;
  private final ReadPlan plan;
  private final StatementBinder binder;
  private final List<Field> fields = new ArrayList<>();
  private final int fetchSize;
  private final boolean repeated;

  CrossShardRead(
      Route.CrossShard route,
      QueryContext context,
      PreparedRead prepared,
      Formats formats,
      int fetchSize) {
    this.route = route;
    this.context = context;
    this.plan = prepared.plan();
    this.binder =
        new StatementBinder(context.getVersions(), route.parameters())
            .withParameterTypes(prepared.parameterTypes());
    this.fetchSize = fetchSize;
    this.repeated = prepared.repeated();
    if (!formats.isValidFor(prepared.fields().size())) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d result formats but query has %d columns"
              .formatted(formats.binaryFlags().size(), prepared.fields().size()),
          null);
    }
    for (Field field : prepared.fields()) {
      fields.add(field.withBinary(formats.isBinary(fields.size())));
    }
  }

  RowCursor openCursor() {
    return switch (plan) {
      case ReadPlan.Stream stream -> openStream(stream);
      case ReadPlan.Merge merge -> openMerge(merge);
    };
  }

  private RowCursor openStream(ReadPlan.Stream stream) {
    Window window = stream.shardQuery().rowLimit().evaluateWindow(route.evaluator());
    String sql = window.limitQuery(stream.shardQuery().sql());
    context.synchronizeSnapshots(route.getShardIds(), null);
    List<ShardPortal> portals =
        openPortals(route.getShardIds(), sql, getFormats(stream.sortKeys().size()), fetchSize);
    return new RowCursor(fields, portals, stream.sortKeys(), window, null);
  }

  private Formats getFormats(int sortKeyCount) {
    List<Boolean> binaryFlags = new ArrayList<>(fields.stream().map(Field::binary).toList());
    binaryFlags.addAll(Collections.nCopies(sortKeyCount, true));
    return new Formats(binaryFlags);
  }

  private List<ShardPortal> openPortals(
      List<Integer> shardIds, String sql, Formats formats, int maxBatchSize) {
    BoundStatement statement = bindShardQuery(sql, formats);
    int batchSize = ShardPortal.getBatchSize(maxBatchSize, shardIds.size());
    return context.getSessions(shardIds, batchSize > 0).stream()
        .map(session -> new ShardPortal(session, statement, batchSize))
        .toList();
  }

  private BoundStatement bindShardQuery(String sql, Formats formats) {
    Access access = route.query().syntax().locksRows() ? Access.WRITE : Access.READ;
    return binder.bindTemplate(binder.createTemplate(sql, access, repeated), formats);
  }

  private RowCursor openMerge(ReadPlan.Merge merge) {
    FragmentCollector collector =
        new FragmentCollector(
            binder,
            requiresClientSession() ? ParameterMapper.MAX_PARAMETER_COUNT : MAX_INLINE_VALUE_COUNT,
            this::openMergeTables);
    try {
      return openFinalQuery(merge.finalQuery().apply(collectSources(merge, collector)), collector);
    } catch (RuntimeException failure) {
      MergeTables tables = collector.getTables();
      if (tables != null) {
        tables.close();
      }
      throw failure;
    }
  }

  private List<String> collectSources(ReadPlan.Merge merge, FragmentCollector collector) {
    List<String> queries =
        merge.fragments().stream()
            .map(ReadPlan.Fragment::shardQuery)
            .map(
                query -> query.rowLimit().evaluateWindow(route.evaluator()).limitQuery(query.sql()))
            .toList();
    synchronizeFragments(collector);
    List<List<ShardPortal>> portals = new ArrayList<>();
    for (String sql : queries) {
      List<Integer> shardIds = route.shardIdsBySource().get(portals.size());
      portals.add(
          queries.size() == 1
              ? openPortals(shardIds, sql, Formats.BINARY, 0)
              : bindPortals(shardIds, sql));
    }
    List<String> sources = new ArrayList<>();
    for (ReadPlan.Fragment fragment : merge.fragments()) {
      sources.add(
          collector.collectFragment(
              fragment, new RowMerger(portals.get(sources.size()), List.of())));
    }
    if (queries.size() > 1) {
      portals.stream()
          .flatMap(List::stream)
          .map(ShardPortal::dropPortal)
          .toList()
          .forEach(Response::awaitCompletion);
    }
    return sources;
  }

  private List<ShardPortal> bindPortals(List<Integer> shardIds, String sql) {
    BoundStatement statement = bindShardQuery(sql, Formats.BINARY);
    return context.getSessions(shardIds, true).stream()
        .map(session -> ShardPortal.bindPortal(session, statement))
        .toList();
  }

  /**
   * A final query that reads unpartitioned tables needs the fragments' snapshot too. The merge
   * shard keeps its barrier until then; if that has failed, the merge tables' session takes the
   * snapshot early.
   */
  private void synchronizeFragments(FragmentCollector collector) {
    List<Integer> shardIds = new ArrayList<>();
    route.shardIdsBySource().forEach(shardIds::addAll);
    ShardSession scratch = null;
    if (route.query().hasUnmanagedRelations()) {
      if (context.hasLostSnapshot() && !requiresClientSession()) {
        scratch = collector.openTables().beginRepeatableRead();
      } else {
        shardIds.add(route.getMergeShardId());
      }
    }
    context.synchronizeSnapshots(shardIds, scratch);
  }

  private RowCursor openFinalQuery(String sql, FragmentCollector collector) {
    MergeTables tables = collector.getTables();
    ShardSession session =
        tables == null
            ? context.getSessions(List.of(route.getMergeShardId()), fetchSize > 0).getFirst()
            : tables.getSession();
    StatementBinder finalBinder = collector.getFinalBinder();
    boolean reusable =
        repeated && tables == null && finalBinder.parameters().size() <= MAX_PREPARED_VALUE_COUNT;
    BoundStatement statement =
        finalBinder.bindTemplate(
            finalBinder.createTemplate(sql, Access.READ, reusable), getFormats(0));
    if (tables != null) {
      boolean callsNextval =
          route.query().syntax().tokens().asList().stream()
              .anyMatch(token -> token.isWord("nextval"));
      tables.preventWrites(route.query().syntax(), callsNextval);
      if (callsNextval) {
        // The merge session rolls back. The client's later commit record replicates its WAL too.
        context
            .getSessions(List.of(route.getMergeShardId()), true)
            .getFirst()
            .executeSql(WriteLocks.ASSIGN_TRANSACTION_ID)
            .awaitCompletion();
      }
    }
    List<ShardPortal> portals = List.of(new ShardPortal(session, statement, fetchSize));
    RowCursor cursor =
        new RowCursor(fields, portals, List.of(), new Window(0, Long.MAX_VALUE), tables);
    if (tables != null && route.query().hasUnmanagedRelations() && !context.hasLostSnapshot()) {
      // This replaces the final query as the last statement of the client session's barrier.
      context
          .getSessions(List.of(route.getMergeShardId()), false)
          .getFirst()
          .executeStatement(binder.bindStatement("SELECT WHERE false", Formats.TEXT))
          .awaitCompletion();
    }
    return cursor;
  }

  private boolean requiresClientSession() {
    return route.query().hasUnmanagedRelations() && context.hasPrivateSnapshot();
  }

  private MergeTables openMergeTables() {
    if (requiresClientSession()) {
      throw SqlException.createUnsupported(
          "too many rows of other shards to combine with an unpartitioned table in this"
              + " transaction",
          "Run the query before the transaction's first write and in READ COMMITTED, or add"
              + " conditions to its WHERE clause.");
    }
    return new MergeTables(context.openScratchSession(route.getMergeShardId()));
  }
}
