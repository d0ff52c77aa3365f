package dev.lockstep.cli.change;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command on schema changes. It maps a refusal to exit code 2 and a lost quorum to 3. */
abstract class ChangeClientCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  private @Nullable RpcClient rpcClient;

  /** Returns the exit code. */
  abstract int runCommand(ChangeClient client) throws IOException, InterruptedException;

  /** Returns the id that the command concerns, or null for the newest change or for all. */
  abstract @Nullable String getChangeId();

  /** Returns how long each call waits for a metadata quorum. */
  Duration getQuorumTimeout() {
    return MetadataClient.DEFAULT_TIMEOUT;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      rpcClient = connection.rpcClient();
      MetadataClient metadata =
          new MetadataClient(connection.config(), connection.rpcClient(), getQuorumTimeout());
      return runCommand(
          new ChangeClient(
              metadata, connection.rpcClient(), CatalogCache.createForCommand(metadata)));
    } catch (SqlException refusal) {
      System.err.printf(
          "lockstep: %s (SQLSTATE %s)%n", refusal.getMessage(), refusal.getSqlState());
      if (refusal.getHint() != null) {
        System.err.println("hint: " + refusal.getHint());
      }
      return ExitCodes.REFUSED;
    } catch (MetadataUnavailableException failure) {
      return reportOutcome(ChangeStatus.ofUnknown(getChangeId(), failure));
    }
  }

  /** Only {@link #runCommand} may call this. */
  final RpcClient getRpcClient() {
    return Objects.requireNonNull(rpcClient);
  }

  final String resolveChangeId(ChangeClient client) throws InterruptedException {
    String changeId = getChangeId();
    if (changeId != null) {
      return changeId;
    }
    List<ChangeStatus> newest = client.listChanges(1);
    if (newest.isEmpty()) {
      throw new IllegalStateException("no change has been submitted to this cluster");
    }
    return Objects.requireNonNull(newest.getFirst().id());
  }

  /** Prints the outcome and returns its exit code. */
  final int reportOutcome(ChangeStatus status) throws IOException {
    output.printReport(status, StatusText::printOutcome);
    return ExitCodes.getExitCode(status.state());
  }
}
