package dev.lockstep.cli.change;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.core.model.Notification;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Strategy;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A command that submits a change and waits for it. */
abstract class SubmitCommand extends ChangeClientCommand {
  /** Submits the change, and runs {@code beforeSubmit} once it is validated. */
  @FunctionalInterface
  interface Submission {
    Change submitChange(Runnable beforeSubmit) throws InterruptedException;
  }

  /** Parses the value of {@code --window}. */
  public static final class WindowConverter implements ITypeConverter<ChangeWindow> {
    @Override
    public ChangeWindow convert(String text) {
      try {
        return ChangeWindow.parseWindow(text);
      } catch (IllegalArgumentException failure) {
        throw new TypeConversionException(failure.getMessage());
      }
    }
  }

  /** Parses the value of {@code --notify}. */
  public static final class NotificationConverter implements ITypeConverter<Notification> {
    private static final int MAX_URL_LENGTH = 2_048;

    @Override
    public Notification convert(String text) throws URISyntaxException {
      URI url = new URI(text);
      if (!text.matches("https?://.*")
          || url.getHost() == null
          || url.getUserInfo() != null
          || text.length() > MAX_URL_LENGTH) {
        throw new TypeConversionException(
            "expected an http:// or https:// URL with a host, no user name and at most "
                + MAX_URL_LENGTH
                + " characters");
      }
      return new Notification(text, 0);
    }
  }

  @Mixin WaitOptions waitOptions = new WaitOptions();

  @Option(
      names = "--id",
      paramLabel = "KEY",
      showDefaultValue = Visibility.NEVER,
      description = "The idempotency key: repeating a request attaches to its change.")
  String changeId = ChangeRequest.generateId();

  @Option(
      names = "--max-rows-per-second",
      paramLabel = "N",
      description = "The copy rate limit per shard; 0 selects the adaptive throttle.")
  long maxRowsPerSecond;

  @Option(
      names = "--max-write-p99",
      paramLabel = "D",
      converter = DurationConverter.class,
      description = "The limit of write p99 on the shards; twice its value before by default.")
  @Nullable Duration maxWriteP99;

  @Option(
      names = "--recovery",
      paramLabel = "resume|abort",
      defaultValue = "resume",
      description = "What a new coordinator does with the undecided change.")
  RecoveryPolicy recovery = RecoveryPolicy.RESUME;

  @Option(
      names = "--shard-timeout",
      paramLabel = "D",
      defaultValue = "45s",
      converter = DurationConverter.class,
      description = "Aborts if a shard has no primary for this long.")
  Duration shardTimeout = Duration.ofMillis(ChangeOptions.DEFAULT.shardTimeoutMillis());

  @Option(
      names = "--postpone",
      description = "Copies and stays caught up until `lockstep cutover`.")
  boolean postpone;

  @Option(
      names = "--window",
      paramLabel = "HH:MM-HH:MM",
      converter = WindowConverter.class,
      description = "Confines the bulk work and the vote to these hours of each day, in UTC.")
  @Nullable ChangeWindow window;

  @Option(
      names = "--notify",
      paramLabel = "URL",
      converter = NotificationConverter.class,
      description = "The coordinator posts each transition to this URL as JSON.")
  @Nullable Notification notification;

  @Option(names = "--detach", description = "Returns once the change is submitted.")
  boolean detach;

  private boolean idPrinted;

  @Override
  Duration getQuorumTimeout() {
    return waitOptions.getCallTimeout();
  }

  @Override
  String getChangeId() {
    return changeId;
  }

  ChangeOptions createOptions(Strategy strategy) {
    if (maxRowsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--max-rows-per-second must not be negative, but is " + maxRowsPerSecond);
    }
    ChangeControls controls =
        new ChangeControls(
            false,
            maxRowsPerSecond,
            postpone,
            maxWriteP99 == null
                ? null
                : new LatencyBudget(TimeUnit.MICROSECONDS.convert(maxWriteP99), true, 0),
            window == null ? null : window.advanceTo(System.currentTimeMillis(), 0));
    return new ChangeOptions(strategy, recovery, shardTimeout.toMillis(), controls, notification);
  }

  /** Returns the exit code. */
  int runSubmission(ChangeClient client, Submission submission)
      throws IOException, InterruptedException {
    Change change;
    try {
      change = submission.submitChange(this::printId);
    } catch (MetadataUnavailableException failure) {
      printId();
      throw failure;
    }
    if (!detach) {
      return reportOutcome(waitOptions.awaitOutcome(client, changeId));
    }
    boolean onlyPrintsId = change.state() == ChangeState.RUNNING && !output.isEnabled();
    return onlyPrintsId ? 0 : reportOutcome(client.describeChange(change));
  }

  /** With {@code --json}, standard output is reserved for one JSON document. */
  private void printId() {
    if (!idPrinted) {
      (output.isEnabled() ? System.err : System.out).println(changeId);
      idPrinted = true;
    }
  }
}
