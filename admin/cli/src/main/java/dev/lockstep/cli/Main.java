package dev.lockstep.cli;

import static java.util.Objects.requireNonNull;

import dev.lockstep.cli.adoption.AdoptCommand;
import dev.lockstep.cli.adoption.ReleaseCommand;
import dev.lockstep.cli.backup.BackupCommand;
import dev.lockstep.cli.backup.RepositoryCommands;
import dev.lockstep.cli.backup.RestoreCommand;
import dev.lockstep.cli.bench.BenchCommand;
import dev.lockstep.cli.bench.ChaosCommand;
import dev.lockstep.cli.bench.DemoCommand;
import dev.lockstep.cli.change.AlterCommand;
import dev.lockstep.cli.change.ControlCommand;
import dev.lockstep.cli.change.HistoryCommand;
import dev.lockstep.cli.change.MoveCommand;
import dev.lockstep.cli.change.RebalanceCommand;
import dev.lockstep.cli.change.RepackCommand;
import dev.lockstep.cli.change.RevertCommand;
import dev.lockstep.cli.change.StatusCommand;
import dev.lockstep.cli.change.WaitCommand;
import dev.lockstep.cli.cluster.ClusterCommand;
import dev.lockstep.cli.cluster.MetadataCommand;
import dev.lockstep.cli.cluster.NodeCommand;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.cli.policy.PartitionsCommand;
import dev.lockstep.common.Release;
import dev.lockstep.rpc.RpcException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the command line and of every node. */
@Command(
    name = "lockstep",
    description = "Atomic online schema changes across the shards of a PostgreSQL table.",
    version = "lockstep " + Release.VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          BenchCommand.class,
          ChaosCommand.class,
          AlterCommand.class,
          RevertCommand.class,
          MoveCommand.class,
          RebalanceCommand.class,
          PartitionsCommand.class,
          RepackCommand.class,
          StatusCommand.class,
          WaitCommand.class,
          HistoryCommand.class,
          ControlCommand.Pause.class,
          ControlCommand.Resume.class,
          ControlCommand.Cancel.class,
          ControlCommand.Cutover.class,
          ControlCommand.Throttle.class,
          ClusterCommand.class,
          NodeCommand.class,
          MetadataCommand.class,
          VerifyCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          RepositoryCommands.class,
          AdoptCommand.class,
          ReleaseCommand.class);

  private static final Duration LOG_WRITE_TIMEOUT = Duration.ofMillis(500);

  private Main() {}

  public static void main(String[] arguments) {
    System.setOut(new EscapingPrintStream(System.out));
    String commandName = arguments.length == 0 ? "" : arguments[0];
    PrintStream errorOutput = System.err;
    if (commandName.equals("node")) {
      var log = new NonBlockingOutputStream(System.err, LOG_WRITE_TIMEOUT);
      errorOutput = new PrintStream(log, true, System.err.charset());
    }
    System.setErr(new EscapingPrintStream(errorOutput));
    System.exit(
        createCommandLine(commandName)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
            .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command))
            .execute(arguments));
  }

  /** Registers only {@code commandName} if it exists: modelling all commands slows every start. */
  private static CommandLine createCommandLine(String commandName) {
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    requireNonNull(type.getAnnotation(Command.class)).name().equals(commandName))
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    (selected.isEmpty() ? SUBCOMMANDS : selected).forEach(commandLine::addSubcommand);
    return commandLine;
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    String message =
        switch (failure) {
          case NoSuchFileException missing -> missing.getFile() + " does not exist";
          case AccessDeniedException denied -> "permission denied: " + denied.getFile();
          case IOException _,
              UncheckedIOException _,
              SQLException _,
              RpcException _,
              IllegalArgumentException _,
              IllegalStateException _ ->
              Objects.toString(failure.getMessage(), failure.toString());
          default -> {
            failure.printStackTrace(command.getErr());
            yield failure.toString();
          }
        };
    command.getErr().println("lockstep: " + message);
    return ExitCodes.REFUSED;
  }
}
