package dev.lockstep.sql.route;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.PartitionFilter;
import dev.lockstep.sql.key.PartitionFilter.Selection;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** Determines the shards that each managed relation of a query has to be read on. Immutable. */
final class SourceFilters {
  private final ResolvedQuery query;
  private final List<Source> sources;
  private final List<BiFunction<KeyEvaluator, RoutingContext, Selection>> filters =
      new ArrayList<>();

  SourceFilters(ResolvedQuery query, List<Source> sources) {
    this.query = query;
    this.sources = sources;
    Set<Integer> repeatedParameters = sources.isEmpty() ? Set.of() : findRepeatedParameters(query);
    sources.forEach(source -> filters.add(createFilter(source, repeatedParameters)));
  }

  /** Returns filters for all sources except the target of {@code insert}. */
  static SourceFilters createForInsert(ResolvedQuery query, InsertStatement insert) {
    return new SourceFilters(
        query,
        query.sources().stream()
            .filter(source -> !insert.getTarget().containsToken(source.reference().tokens().get(0)))
            .toList());
  }

  static Set<Integer> findRepeatedParameters(ResolvedQuery query) {
    Set<Integer> numbers = new HashSet<>();
    Set<Integer> repeated = new HashSet<>();
    for (Token token : query.syntax().tokens().asList()) {
      if (token.kind() == Token.Kind.PARAMETER
          && !numbers.add(ParameterMapper.parseNumber(token))) {
        repeated.add(ParameterMapper.parseNumber(token));
      }
    }
    return repeated;
  }

  private BiFunction<KeyEvaluator, RoutingContext, Selection> createFilter(
      Source source, Set<Integer> repeatedParameters) {
    Partition partition = source.relation().partition();
    if (partition != null) {
      BitSet shardIds = new BitSet();
      shardIds.set(partition.shardId());
      return (_, _) -> new Selection(shardIds, false, null);
    }
    PartitionFilter filter = analyzeCondition(query, source, repeatedParameters);
    KeyAssignment assignment = KeyAssignment.findAssignment(source);
    return (evaluator, context) -> {
      Selection selection = filter.selectShards(evaluator);
      if (assignment != null && !selection.shardIds().isEmpty()) {
        assignment.checkDestinationExists(filter, evaluator, context);
      }
      if (assignment != null && !assignment.isCheckedByShards(selection.shardIds())) {
        assignment.checkDestination(selection.shardIds(), filter, evaluator);
      }
      return selection;
    };
  }

  static PartitionFilter analyzeCondition(
      ResolvedQuery query, Source source, Set<Integer> repeatedParameters) {
    return analyzeCondition(query, source, source.relation().table(), repeatedParameters);
  }

  private static PartitionFilter analyzeCondition(
      ResolvedQuery query, Source source, Table table, Set<Integer> repeatedParameters) {
    return new PartitionFilter(
        table,
        source.reference().getExposedName(),
        source.reference().getConjuncts(),
        repeatedParameters,
        column -> query.mayWidenColumn(source, column));
  }

  /** Returns the shard ids of each source. The caller must not modify them. */
  List<BitSet> findShards(KeyEvaluator evaluator, RoutingContext context) {
    List<BitSet> shardIdsBySource = new ArrayList<>(filters.size());
    for (int index = 0; index < filters.size(); index++) {
      Selection selection = filters.get(index).apply(evaluator, context);
      if (selection.overlapped() != null) {
        checkNoOverlap(sources.get(index).relation().table(), selection.overlapped(), context);
      }
      if (selection.includesGap()
          && selection.shardIds().cardinality() < context.listShardIds().size()
          && !context.confirmPartitions(sources.get(index).relation().table())) {
        context.listShardIds().forEach(selection.shardIds()::set);
      }
      shardIdsBySource.add(selection.shardIds());
    }
    for (Source source : sources) {
      checkLostPartitions(source, evaluator, context);
      awaitDrops(source, shardIdsBySource, evaluator, context);
    }
    return shardIdsBySource;
  }

  private void checkLostPartitions(Source source, KeyEvaluator evaluator, RoutingContext context) {
    Table table = source.relation().table();
    Partition named = source.relation().partition();
    for (Partition lost : context.listLostPartitions(table)) {
      if (named == null
          ? !createFilter(source, lost).selectShards(evaluator).shardIds().isEmpty()
          : named.name().equals(lost.name())) {
        context.checkLostPartition(table, lost);
      }
    }
  }

  /** Returns the filter of {@code source} for a table that has only {@code partition}. */
  private PartitionFilter createFilter(Source source, Partition partition) {
    return analyzeCondition(
        query,
        source,
        source
            .relation()
            .table()
            .withPartitions(List.of(partition))
            .withRejectedPartitions(List.of()),
        findRepeatedParameters(query));
  }

  /** A dropped partition stays attached to its parent until its shard has applied the drop. */
  private void awaitDrops(
      Source source,
      List<BitSet> shardIdsBySource,
      KeyEvaluator evaluator,
      RoutingContext context) {
    if (source.relation().partition() != null) {
      return;
    }
    Table table = source.relation().table();
    for (Partition dropped : context.listDroppedPartitions(table)) {
      BitSet shardIds = combineShards(shardIdsBySource);
      boolean readsShard =
          shardIds.isEmpty() ? dropped.shardId() == 0 : shardIds.get(dropped.shardId());
      if (!readsShard) {
        continue;
      }
      PartitionFilter filter = createFilter(source, dropped);
      KeyAssignment assignment = KeyAssignment.findAssignment(source);
      if (!filter.selectShards(evaluator).shardIds().isEmpty()
          || (assignment != null
              && !filter.selectDestinations(assignment.values(), evaluator).isEmpty())) {
        context.awaitDrop(table, dropped);
      }
    }
  }

  /** Throws 0A000 if another server can have rows with the keys of {@code partition}. */
  static void checkNoOverlap(Table table, Partition partition, RoutingContext context) {
    Partition other = table.findOverlap(partition).orElse(null);
    if (other != null) {
      // The statement is planned again if the overlap has ended.
      context.confirmPartitions(table);
      throw SqlException.createUnsupported(
          "partition \"%s\" on shard %d overlaps partition \"%s\" on shard %d"
              .formatted(other.name(), other.shardId(), partition.name(), partition.shardId()),
          "Detach or drop one of them on its server.");
    }
  }

  /** Returns the union, with shard 0 if the query references an unmanaged relation. */
  BitSet combineShards(List<BitSet> shardIdsBySource) {
    BitSet shardIds = new BitSet();
    shardIds.set(0, query.hasUnmanagedRelations());
    shardIdsBySource.forEach(shardIds::or);
    return shardIds;
  }

  /** Converts shard sets to lists. A source without matching partitions is read on one shard. */
  List<List<Integer>> toShardLists(List<BitSet> shardIdsBySource) {
    List<Integer> fallback = List.of(Math.max(0, combineShards(shardIdsBySource).nextSetBit(0)));
    return shardIdsBySource.stream()
        .map(shardIds -> shardIds.isEmpty() ? fallback : shardIds.stream().boxed().toList())
        .toList();
  }
}
