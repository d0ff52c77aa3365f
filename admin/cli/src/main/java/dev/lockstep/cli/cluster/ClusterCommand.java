package dev.lockstep.cli.cluster;

import dev.lockstep.cli.change.RebalanceCommand;
import dev.lockstep.cli.change.RemoveShardsCommand;
import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.CredentialRotation;
import dev.lockstep.cluster.DrainControl;
import dev.lockstep.cluster.HostExport;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.ClientLogin;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands that signal local nodes. */
@Command(
    name = "cluster",
    description = "Creates, controls and shows a cluster.",
    subcommands = {
      InitCommand.class,
      UpCommand.class,
      ClusterWaitCommand.class,
      ClusterStatusCommand.class,
      AcceptDataLossCommand.class,
      ReplaceHostCommand.class,
      SetZonesCommand.class,
      AddShardsCommand.class,
      RemoveShardsCommand.class,
      RebalanceCommand.class
    })
public final class ClusterCommand {
  /** The nodes that a command concerns. */
  static final class NodeSelection {
    @Mixin ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "NODE", arity = "1..*")
    List<String> names = List.of();

    void applyAction(Parallel.Action<LocalNode> action) throws IOException, InterruptedException {
      try (ClusterConnection connection = cluster.openConnection()) {
        Parallel.forEach(getNodes(connection), action);
      }
    }

    List<LocalNode> getNodes(ClusterConnection connection) {
      return names.stream().distinct().map(connection::getLocalNode).toList();
    }
  }

  @Command(name = "down", description = "Stops a local cluster. Its data stays.")
  void stopCluster(@Mixin ClusterOption cluster) throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      new LocalCluster(connection).stop();
    }
  }

  @Command(name = "kill", description = "Sends SIGKILL to local nodes and their PostgreSQL.")
  void killNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    selection.applyAction(LocalNode::kill);
  }

  @Command(name = "pause", description = "Sends SIGSTOP to local nodes and their PostgreSQL.")
  void pauseNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    selection.applyAction(LocalNode::pause);
  }

  @Command(name = "resume", description = "Sends SIGCONT to local nodes and their PostgreSQL.")
  void resumeNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    selection.applyAction(LocalNode::resume);
  }

  @Command(name = "start", description = "Starts local nodes that are not running.")
  void startNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    try (ClusterConnection connection = selection.cluster.openConnection()) {
      new LocalCluster(connection).startNodes(selection.getNodes(connection));
    }
  }

  @Command(
      name = "drain",
      description = {
        "Hands a shard node's primaries to its peers, and keeps them there until undrain.",
        "Exits with 0 once the node can stop, and with 1 after the timeout."
      })
  int drainNode(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NODE") String name,
      @Option(
              names = "--timeout",
              paramLabel = "D",
              defaultValue = "120s",
              converter = DurationConverter.class,
              description = "How long to wait for the peers.")
          Duration timeout)
      throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      DrainControl control = new DrainControl(connection);
      control.setDrained(name, true);
      boolean drained = control.waitUntilDrained(name, timeout);
      System.out.println(
          name
              + (drained
                  ? " is drained"
                  : " is still needed: each of its shards requires a coordinator and two other"
                      + " replicas that have caught up, one of them not drained"));
      return drained ? 0 : 1;
    }
  }

  @Command(name = "undrain", description = "Lets a drained node be a primary again.")
  void undrainNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "NODE") String name)
      throws IOException {
    try (ClusterConnection connection = cluster.openConnection()) {
      new DrainControl(connection).setDrained(name, false);
    }
  }

  @Command(
      name = "export-host",
      description = "Writes the cluster file and only the secrets of HOST to a new directory.")
  void exportHost(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "HOST") String host,
      @Parameters(paramLabel = "DIRECTORY") Path outputDirectory)
      throws IOException {
    try (ClusterConnection connection = cluster.openConnection()) {
      new HostExport(connection).exportHost(host, outputDirectory);
    }
  }

  @Command(
      name = "rotate-certificate",
      description = {
        "Revokes and reissues the certificates of stopped nodes, or the operator's (client).",
        "Exits with 1 if a node was not informed; run it without NAME once that node is up."
      })
  int rotateCertificates(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", arity = "0..*") @Nullable List<String> identities)
      throws IOException, GeneralSecurityException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      return reportFailures(
          new CredentialRotation(connection)
              .rotateCertificates(identities == null ? List.of() : identities));
    }
  }

  @Command(
      name = "rotate-password",
      description = {
        "Gives LOGIN a new password, which cluster status --show-credentials prints.",
        "Exits with 1 if a node was not informed; run it with --resend once that is up."
      })
  int rotatePassword(
      @Mixin ClusterOption cluster,
      @Parameters(
              paramLabel = "LOGIN",
              description =
                  "operator, application, reader, or postgres for all roles of the shards' servers")
          String loginName,
      @Option(names = "--resend", description = "Sends the current password instead of a new one.")
          boolean resend)
      throws IOException, InterruptedException {
    if (loginName.equals("postgres")) {
      try (ClusterConnection connection = cluster.openConnection()) {
        CredentialRotation rotation = new CredentialRotation(connection);
        return reportFailures(
            resend ? rotation.sendPostgresPasswords() : rotation.rotatePostgresPasswords());
      }
    }
    ClientLogin login =
        ClientLogin.findByName(loginName)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "unknown login "
                            + loginName
                            + "; expected operator, application, reader or postgres"));
    try (ClusterConnection connection = cluster.openConnection()) {
      CredentialRotation rotation = new CredentialRotation(connection);
      if (!resend && rotation.alsoRotatesReader(login)) {
        System.out.println(
            "reader also gets a new password, because its old one derives from that of operator");
      }
      return reportFailures(resend ? rotation.sendPassword(login) : rotation.rotatePassword(login));
    }
  }

  /** Prints the nodes that were not informed, and returns the exit code. */
  private static int reportFailures(Map<String, String> failures) {
    failures.forEach((name, reason) -> System.out.println(name + " was not informed: " + reason));
    return failures.isEmpty() ? 0 : 1;
  }
}
