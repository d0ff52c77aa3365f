package dev.lockstep.cli.adoption;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.cluster.adoption.Adoption;
import dev.lockstep.cluster.adoption.FleetCheck;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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
      List<String> warnings) {}

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(index = "0", paramLabel = "FILE", description = "One PostgreSQL URL per shard.")
  Path shardFile = Path.of("");

  @Parameters(index = "1", paramLabel = "TABLE", description = "The table, in SQL syntax.")
  String tableName = "";

  @Option(names = "--dry-run", description = "Only checks the servers; requires no cluster.")
  boolean dryRun;

  static TableDdl parseTableName(String text) {
    try {
      TokenCursor cursor = new TokenCursor(TokenRange.tokenize(text));
      QualifiedName name = cursor.readName();
      cursor.expectEnd();
      return new TableDdl(Objects.requireNonNullElse(name.schema(), "public"), name.name());
    } catch (SqlException invalid) {
      throw new IllegalArgumentException("invalid table name: " + invalid.getMessage(), invalid);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Fleet fleet = Fleet.parseFile(shardFile);
    boolean clusterExists =
        (!dryRun || cluster.isPresent())
            && Files.isRegularFile(ClusterConfig.resolveFile(cluster.getPath()));
    FleetCheck check =
        FleetCheck.checkFleet(
            fleet, clusterExists ? readClusterId(fleet) : "", parseTableName(tableName));
    boolean adopts = check.problems().isEmpty() && !dryRun;
    if (adopts) {
      adoptTable(fleet, check, clusterExists);
    }
    output.printReport(
        new Report(
            tableName,
            adopts,
            fleet.servers().size(),
            check.getPartitions().size(),
            check.problems(),
            check.warnings()),
        AdoptCommand::printText);
    return check.problems().isEmpty() ? 0 : ExitCodes.REFUSED;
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

  private void adoptTable(Fleet fleet, FleetCheck check, boolean clusterExists)
      throws IOException, InterruptedException {
    if (!clusterExists) {
      ClusterLayout layout = ClusterLayout.ofLocalNodes(fleet.servers().size(), 1, 5, 3, 2);
      int basePort = PortReservation.findPersistentBasePort(layout.getPortCount());
      ClusterInitializer.initializeCluster(
          cluster.getDirectory(), layout.withBasePort(basePort), fleet);
    }
    try (ClusterConnection connection = cluster.openConnection()) {
      fleet.writeStored(connection.credentials().getDirectory());
      if (connection.config().nodes().stream()
          .allMatch(node -> node.host().equals(ClusterLayout.LOOPBACK))) {
        LocalCluster local = new LocalCluster(connection);
        local.startNodes(local.getNodes());
      }
      new Adoption(connection).adoptTable(check);
    }
  }

  private static void printText(Report report) {
    String verdict =
        report.adopted()
            ? "is adopted"
            : report.problems().isEmpty() ? "can be adopted" : "cannot be adopted";
    System.out.printf(
        "%s %s: %d partitions on %d shards%n",
        report.table(), verdict, report.partitionCount(), report.shardCount());
    report.problems().forEach(problem -> System.out.println("  problem: " + problem));
    report.warnings().forEach(warning -> System.out.println("  warning: " + warning));
  }
}
