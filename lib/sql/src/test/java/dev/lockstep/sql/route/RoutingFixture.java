package dev.lockstep.sql.route;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.model.TableSchema.Column;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.ParsedQuery;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Table {@code t} with partition {@code p<n>} for day {@code n + 1} of January 2000 on shard n. */
final class RoutingFixture implements RoutingContext {
  static final int SHARD_COUNT = 5;
  static final Router ROUTER = new Router(new Catalog(1, List.of(createTable())));

  boolean metadataAvailable = true;
  int confirmationCount;
  final Set<Integer> queriedShardIds = new HashSet<>();

  private static Table createTable() {
    List<Column> columns =
        List.of(
            new Column("id", "bigint", true, null, false),
            new Column("day", "date", true, "CURRENT_DATE", false),
            new Column("at", "timestamp with time zone", false, "now()", false));
    return new Table(
        7,
        new TableDefinition("t", "", Map.of(), "day", KeyType.DATE),
        1,
        new TableSchema(columns, List.of()),
        List.of(),
        IntStream.range(0, 4)
            .mapToObj(day -> new Partition(day, "p" + day, day, day + 1L, day))
            .toList());
  }

  Route resolveRoute(String sql, Parameter... parameters) {
    return ROUTER.planQuery(ParsedQuery.parseQuery(sql)).resolveRoute(List.of(parameters), this);
  }

  @Override
  public Instant getTransactionTime() {
    return Instant.parse("2000-01-03T23:59:59.999999Z");
  }

  @Override
  public List<Parameter> analyzeInsert(String sql, List<Parameter> parameters) {
    return parameters;
  }

  @Override
  public boolean isSingleStatement() {
    return true;
  }

  @Override
  public String getStatusQuery(String viewName) {
    return "SELECT 'c' AS id";
  }

  @Override
  public boolean confirmCatalog() {
    confirmationCount++;
    return metadataAvailable;
  }

  @Override
  public List<Integer> listShardIds() {
    return IntStream.range(0, getSequenceStride()).boxed().toList();
  }

  @Override
  public int getSequenceStride() {
    return SHARD_COUNT;
  }

  @Override
  public String getTimeZone() {
    return "UTC";
  }

  @Override
  public List<String> evaluateQuery(
      String sql, List<Parameter> parameters, boolean requiresShardZero) {
    throw new SqlException("22000", "the fixture has no PostgreSQL", null);
  }

  @Override
  public List<String> queryShards(Map<Integer, String> sqlByShardId) {
    queriedShardIds.addAll(sqlByShardId.keySet());
    return List.of("{}");
  }

  @Override
  public List<@Nullable String> evaluateOnShard(
      int shardId, String sql, List<Parameter> parameters) {
    queriedShardIds.add(shardId);
    return List.of();
  }
}
