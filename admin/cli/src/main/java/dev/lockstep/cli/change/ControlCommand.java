package dev.lockstep.cli.change;

import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.ChangeState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that control a running change. Each is one durable metadata record. */
public abstract class ControlCommand extends ChangeClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description = "The change.")
  String changeId = "";

  abstract ChangeCommand createCommand(long timestampMillis);

  @Override
  String getChangeId() {
    return changeId;
  }

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    return reportOutcome(client.applyControl(createCommand(System.currentTimeMillis())));
  }

  /** The {@code pause} command. */
  @Command(name = "pause", description = "Stops the copy of a change until it is resumed.")
  public static final class Pause extends ControlCommand {
    @Override
    ChangeCommand createCommand(long timestampMillis) {
      return new ChangeCommand.SetPaused(changeId, true, timestampMillis);
    }
  }

  /** The {@code resume} command. */
  @Command(name = "resume", description = "Continues a paused change.")
  public static final class Resume extends ControlCommand {
    @Override
    ChangeCommand createCommand(long timestampMillis) {
      return new ChangeCommand.SetPaused(changeId, false, timestampMillis);
    }
  }

  /** The {@code cutover} command. */
  @Command(name = "cutover", description = "Lets a postponed change commit once it is ready.")
  public static final class Cutover extends ControlCommand {
    @Override
    ChangeCommand createCommand(long timestampMillis) {
      return new ChangeCommand.Cutover(changeId, timestampMillis);
    }
  }

  /** The {@code throttle} command. */
  @Command(name = "throttle", description = "Sets the copy rate of a running change.")
  public static final class Throttle extends ControlCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "N",
        description = "Rows per second per shard; 0 selects the adaptive throttle.")
    @Nullable Long positionalRate;

    @Option(names = "--max-rows-per-second", paramLabel = "N", description = "The same as N.")
    @Nullable Long optionRate;

    @Override
    ChangeCommand createCommand(long timestampMillis) {
      Long rate = positionalRate == null ? optionRate : positionalRate;
      if (rate == null || (positionalRate != null && optionRate != null)) {
        throw new IllegalArgumentException("pass either N or --max-rows-per-second N");
      }
      return new ChangeCommand.SetThrottle(changeId, rate, timestampMillis);
    }
  }

  /** The {@code cancel} command. */
  @Command(
      name = "cancel",
      description = {
        "Aborts a change that is not decided yet.",
        "Exit code: 0 ABORTED, 2 if it has committed, 3 UNKNOWN."
      })
  public static final class Cancel extends ControlCommand {
    @Override
    ChangeCommand createCommand(long timestampMillis) {
      return new ChangeCommand.Cancel(changeId, "cancelled by the operator", timestampMillis);
    }

    @Override
    int runCommand(ChangeClient client) throws IOException, InterruptedException {
      client.applyControl(createCommand(System.currentTimeMillis()));
      ChangeStatus status = client.getStatus(changeId);
      output.printReport(status, StatusText::printOutcome);
      if (status.state() == ChangeState.COMMITTED) {
        System.err.println("lockstep: change " + changeId + " committed before the cancel request");
        return ExitCodes.REFUSED;
      }
      return status.state() == ChangeState.UNKNOWN ? ExitCodes.UNKNOWN : 0;
    }
  }
}
