package dev.lockstep.cli.adoption;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.adoption.Adoption;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code release} command. */
@Command(name = "release", description = "Stops managing an adopted table. Its data stays.")
public final class ReleaseCommand implements Callable<Integer> {
  record Report(String table, boolean released) {}

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(paramLabel = "TABLE", description = "The table, in SQL syntax.")
  String tableName = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      new Adoption(connection).releaseTable(AdoptCommand.parseTableName(tableName));
    }
    output.printReport(
        new Report(tableName, true), _ -> System.out.println(tableName + " is released"));
    return 0;
  }
}
