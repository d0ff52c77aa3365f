package dev.lockstep.cluster.adoption;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardScript;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.external.SchemaDifference;
import dev.lockstep.postgres.external.TableSurvey;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The DDL that gives every server the schema of one shard.
 *
 * @param scripts one for each group of servers that need the same statements
 */
public record Convergence(List<ShardScript> scripts, List<String> problems) {
  public static final Convergence NONE = new Convergence(List.of(), List.of());

  /** Returns {@link #NONE} if {@code check} could not read the shard {@code targetShardId}. */
  public static Convergence planConvergence(
      FleetCheck check, TableDdl table, int targetShardId, boolean allowsDataLoss) {
    TableSurvey target =
        check.surveys().stream()
            .filter(survey -> survey.shardId() == targetShardId)
            .findFirst()
            .orElse(null);
    if (target == null) {
      return NONE;
    }
    Map<List<String>, List<Integer>> shardIdsByStatements = new LinkedHashMap<>();
    List<Map.Entry<Integer, String>> problems = new ArrayList<>();
    for (TableSurvey survey : check.surveys()) {
      SchemaDifference.Result difference =
          SchemaDifference.compareTables(
              table, survey.relations().getFirst(), target.relations().getFirst(), allowsDataLoss);
      difference.problems().forEach(problem -> problems.add(Map.entry(survey.shardId(), problem)));
      if (!difference.statements().isEmpty()) {
        shardIdsByStatements
            .computeIfAbsent(difference.statements(), _ -> new ArrayList<>())
            .add(survey.shardId());
      }
    }
    return new Convergence(
        shardIdsByStatements.entrySet().stream()
            .map(group -> new ShardScript(group.getValue(), group.getKey()))
            .toList(),
        FleetCheck.groupByText(problems.stream()));
  }

  /**
   * Adopts the table without a schema, so that gateways refuse it, and runs the change that commits
   * its first one. Releases the table again if the change is refused or aborts.
   */
  public ChangeStatus adoptTable(
      ClusterConnection cluster, FleetCheck check, Consumer<String> idObserver)
      throws IOException, InterruptedException {
    String tableName = check.surveys().getFirst().definition().name();
    Adoption adoption = new Adoption(cluster);
    adoption.adoptTable(check, TableSchema.EMPTY);
    ChangeClient client =
        new ChangeClient(
            cluster.metadata(),
            cluster.rpcClient(),
            CatalogCache.createForCommand(cluster.metadata()));
    String changeId = ChangeRequest.generateId();
    try {
      client.submitConvergence(changeId, tableName, scripts, () -> idObserver.accept(changeId));
    } catch (SqlException refusal) {
      if (!refusal.getSqlState().equals(RejectionCode.CHANGE_IN_PROGRESS.getSqlState())) {
        adoption.releaseUnconverged(tableName);
      }
      throw new IllegalStateException(refusal.getMessage(), refusal);
    } catch (MetadataUnavailableException failure) {
      return ChangeStatus.ofUnknown(changeId, failure);
    }
    ChangeStatus outcome =
        client.awaitOutcome(changeId, ChangeClient.DEFAULT_QUORUM_TIMEOUT, _ -> {});
    if (outcome.state() == ChangeState.ABORTED) {
      adoption.releaseUnconverged(tableName);
    }
    return outcome;
  }
}
