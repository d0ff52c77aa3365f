package dev.lockstep.cli.adoption;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.ShardScript;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.cluster.adoption.Adoption;
import dev.lockstep.cluster.adoption.Convergence;
import dev.lockstep.cluster.adoption.FleetCheck;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code adopt} command. */
@Command(
    name = "adopt",
    description = {
      "Takes a table on existing PostgreSQL servers under management, without moving data.",
      "Creates and starts a local cluster if the cluster file does not exist."
    })
public final class AdoptCommand implements Callable<Integer> {
  record Report(
      String table,
      boolean adopted,
      int shardCount,
      int partitionCount,
      List<String> problems,
      List<String> warnings,
      List<ShardScript> scripts,
      @Nullable ChangeStatus change) {}

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(index = "0", paramLabel = "FILE", description = "One PostgreSQL URL per shard.")
  Path shardFile = Path.of("");

  @Parameters(index = "1", paramLabel = "TABLE", description = "The table, in SQL syntax.")
  String tableName = "";

  @Option(names = "--dry-run", description = "Only checks the servers; requires no cluster.")
  boolean dryRun;

  @Option(
      names = "--converge-to",
      paramLabel = "SHARD",
      description = "First gives every server the schema of this shard, in one change.")
  @Nullable Integer targetShardId;

  @Option(names = "--allow-data-loss", description = "Lets --converge-to drop and narrow columns.")
  boolean allowsDataLoss;

  static QualifiedName parseTableName(String text) {
    try {
      TokenCursor cursor = new TokenCursor(TokenRange.tokenize(text));
      QualifiedName name = cursor.readName();
      cursor.expectEnd();
      return name;
    } catch (SqlException invalid) {
      throw new IllegalArgumentException("invalid table name: " + invalid.getMessage(), invalid);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fleet fleet = Fleet.parseFile(shardFile);
    checkOptions(fleet.servers().size());
    boolean clusterExists =
        (!dryRun || cluster.isPresent())
            && Files.isRegularFile(ClusterConfig.resolveFile(cluster.getPath()));
    QualifiedName name = parseTableName(tableName);
    TableDdl table = new TableDdl(Objects.requireNonNullElse(name.schema(), "public"), name.name());
    FleetCheck check =
        FleetCheck.checkFleet(
            fleet, clusterExists ? readClusterId(fleet) : "", table, targetShardId != null);
    Convergence convergence =
        targetShardId == null
            ? Convergence.NONE
            : Convergence.planConvergence(check, table, targetShardId, allowsDataLoss);
    List<String> problems = new ArrayList<>(check.problems());
    problems.addAll(convergence.problems());
    if (clusterExists) {
      try (ClusterConnection connection = cluster.openConnection()) {
        problems.addAll(new Adoption(connection).findReplacedDatabases(fleet, check));
      }
    }
    boolean adopts = problems.isEmpty() && !dryRun;
    ChangeStatus change = adopts ? adoptTable(fleet, check, convergence, clusterExists) : null;
    int exitCode = change == null ? 0 : ExitCodes.getExitCode(change.state());
    output.printReport(
        new Report(
            tableName,
            adopts && exitCode == 0,
            fleet.servers().size(),
            check.getPartitions().size(),
            problems,
            check.warnings(),
            convergence.scripts(),
            change),
        AdoptCommand::printText);
    return problems.isEmpty() ? exitCode : ExitCodes.REFUSED;
  }

  private void checkOptions(int shardCount) {
    if (targetShardId == null && allowsDataLoss) {
      throw new IllegalArgumentException("--allow-data-loss requires --converge-to");
    } else if (targetShardId != null && (targetShardId < 0 || targetShardId >= shardCount)) {
      throw new IllegalArgumentException(
          "--converge-to must be a shard from 0 to %d, but is %d"
              .formatted(shardCount - 1, targetShardId));
    }
  }

  private String readClusterId(Fleet fleet) throws IOException {
    ClusterConfig config = ClusterConfig.readFile(cluster.getPath());
    if (!config.externalShards()) {
      throw new IllegalArgumentException(
          "the cluster runs its own PostgreSQL servers; pass a new directory as --cluster");
    } else if (config.shardCount() != fleet.servers().size()) {
      throw new IllegalArgumentException(
          "%s lists %d shards, but the cluster has %d"
              .formatted(shardFile, fleet.servers().size(), config.shardCount()));
    }
    return config.clusterId();
  }

  /** Returns the outcome of the convergence, or null if none is needed. */
  private @Nullable ChangeStatus adoptTable(
      Fleet fleet, FleetCheck check, Convergence convergence, boolean clusterExists)
      throws IOException, InterruptedException {
    if (!clusterExists) {
      ClusterLayout layout = ClusterLayout.ofLocalNodes(fleet.servers().size(), 1, 5, 3, 2);
      int basePort = PortReservation.findPersistentBasePort(layout.getPortCount());
      ClusterInitializer.initializeCluster(
          cluster.getDirectory(), layout.withBasePort(basePort), fleet);
    }
    try (ClusterConnection connection = cluster.openConnection()) {
      TableSchema schema =
          convergence.scripts().isEmpty() ? check.surveys().getFirst().schema() : TableSchema.EMPTY;
      if (clusterExists && mayHaveCatalog(connection)) {
        // A stopped agent must not start with the logins that are about to be replaced.
        startLocalNodes(connection, node -> node.shardIds().isEmpty());
        new Adoption(connection).checkDefinition(check, schema);
      }
      fleet.writeStored(connection.credentials().getDirectory());
      startLocalNodes(connection, _ -> true);
      if (!convergence.scripts().isEmpty()) {
        return convergence.adoptTable(
            connection, check, (output.isEnabled() ? System.err : System.out)::println);
      }
      new Adoption(connection).adoptTable(check, schema);
      return null;
    }
  }

  /** The metadata of a new cluster is empty, and does not answer before the agents run. */
  private static boolean mayHaveCatalog(ClusterConnection connection) {
    return connection.config().getNodes(NodeRole.METADATA).stream()
        .anyMatch(
            node ->
                !node.host().equals(ClusterLayout.LOOPBACK)
                    || Files.exists(connection.getLocalNode(node.name()).getDataDirectory()));
  }

  private static void startLocalNodes(ClusterConnection connection, Predicate<NodeConfig> filter)
      throws IOException, InterruptedException {
    if (connection.config().nodes().stream()
        .allMatch(node -> node.host().equals(ClusterLayout.LOOPBACK))) {
      LocalCluster local = new LocalCluster(connection);
      local.startNodes(
          local.getNodes().stream().filter(node -> filter.test(node.config())).toList());
    }
  }

  private static void printText(Report report) {
    String verdict =
        report.adopted()
            ? "is adopted"
            : report.problems().isEmpty() ? "can be adopted" : "cannot be adopted";
    ChangeStatus change = report.change();
    if (change != null && !report.adopted()) {
      System.out.println(change.state() + ": " + change.reason());
      verdict = change.state() == ChangeState.ABORTED ? "is not adopted" : "awaits its change";
    }
    System.out.printf(
        "%s %s: %d partitions on %d shards%n",
        report.table(), verdict, report.partitionCount(), report.shardCount());
    report.scripts().stream()
        .flatMap(script -> script.formatStatements().stream())
        .forEach(statement -> System.out.println("  " + statement + ";"));
    report.problems().forEach(problem -> System.out.println("  problem: " + problem));
    report.warnings().forEach(warning -> System.out.println("  warning: " + warning));
  }
}
