package dev.lockstep.cli.change;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangePreview;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.StatementSplitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code alter} command. */
@Command(
    name = "alter",
    description = {
      "Runs DDL statements on one table as one atomic change.",
      "Prints the id first. Exit code: 0 COMMITTED, 1 ABORTED, 2 refused or invalid, 3 UNKNOWN."
    })
public final class AlterCommand extends ChangeClientCommand {
  private static final int MAX_FILE_BYTES = 1 << 20;

  static final class Script {
    @Option(
        names = {"-c", "--command"},
        paramLabel = "SQL",
        showDefaultValue = Visibility.NEVER,
        description = "The statements.")
    String sql = "";

    @Option(
        names = {"-f", "--file"},
        paramLabel = "FILE",
        description = "A file with the statements; - for standard input.")
    @Nullable Path file;
  }

  /** Parses the value of {@code --strategy}. */
  public static final class StrategyConverter implements ITypeConverter<Strategy> {
    @Override
    public Strategy convert(String text) {
      return Stream.of(Strategy.values())
          .filter(strategy -> StatusText.formatStrategy(strategy).equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(
              () -> new TypeConversionException("'" + text + "' is not auto, copy or in-place"));
    }
  }

  @ArgGroup(multiplicity = "1")
  Script script = new Script();

  @Mixin WaitOptions waitOptions = new WaitOptions();

  @Option(
      names = "--id",
      paramLabel = "KEY",
      showDefaultValue = Visibility.NEVER,
      description = "The idempotency key: repeating a request attaches to its change.")
  String changeId = ChangeRequest.generateId();

  @Option(
      names = "--strategy",
      paramLabel = "auto|copy|in-place",
      defaultValue = "auto",
      converter = StrategyConverter.class,
      description = "How shards build the new schema.")
  Strategy strategy = Strategy.AUTO;

  @Option(
      names = "--relocate",
      paramLabel = "auto|always|never",
      defaultValue = "auto",
      description = "Builds the partitions of busy shards on other shards, which then own them.")
  Relocation relocation = Relocation.AUTO;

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

  @Option(names = "--dry-run", description = "Validates and estimates the change; runs nothing.")
  boolean dryRun;

  @Option(names = "--detach", description = "Returns once the change is submitted.")
  boolean detach;

  private boolean idPrinted;

  @Override
  String getChangeId() {
    return changeId;
  }

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    ChangeRequest request = createRequest();
    if (dryRun) {
      ChangePreview preview = client.previewChange(request);
      output.printReport(DryRunReport.of(preview, maxRowsPerSecond), DryRunReport::printText);
      return preview.nodes().stream().allMatch(ChangePreview.NodeDisk::isSufficient)
          ? 0
          : ExitCodes.REFUSED;
    }
    Change change;
    try {
      change = client.submitChange(request, this::printId);
    } catch (MetadataUnavailableException failure) {
      printId();
      throw failure;
    }
    if (!detach) {
      return reportOutcome(waitOptions.awaitOutcome(client, changeId));
    }
    boolean onlyPrintsId = change.state() == ChangeState.RUNNING && !output.isEnabled();
    return onlyPrintsId ? 0 : reportOutcome(ChangeStatus.of(change, null));
  }

  /** With {@code --json}, standard output is reserved for one JSON document. */
  private void printId() {
    if (!idPrinted) {
      (output.isEnabled() ? System.err : System.out).println(changeId);
      idPrinted = true;
    }
  }

  private ChangeRequest createRequest() throws IOException {
    if (maxRowsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--max-rows-per-second must not be negative, but is " + maxRowsPerSecond);
    }
    List<String> statements =
        StatementSplitter.splitStatements(
            script.file == null ? script.sql : readScript(script.file));
    if (statements.size() >= 2
        && Analyzer.analyzeStatement(statements.getFirst()) instanceof Statement.Begin
        && Analyzer.analyzeStatement(statements.getLast()) instanceof Statement.Commit) {
      statements = statements.subList(1, statements.size() - 1);
    }
    ChangeControls controls =
        new ChangeControls(
            false,
            maxRowsPerSecond,
            postpone,
            maxWriteP99 == null
                ? null
                : new LatencyBudget(TimeUnit.MICROSECONDS.convert(maxWriteP99), true, 0));
    return new ChangeRequest(
        changeId,
        statements,
        Map.of(),
        new ChangeOptions(strategy, recovery, shardTimeout.toMillis(), controls),
        relocation);
  }

  /** Reads UTF-8, or UTF-16 with a byte order mark, and converts CRLF to LF. */
  private static String readScript(Path file) throws IOException {
    byte[] bytes;
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw new IOException(file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
    }
    Charset charset = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xFE ? UTF_16 : UTF_8;
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replace("\r\n", "\n");
    } catch (CharacterCodingException failure) {
      throw new IOException(file + " is not valid " + charset, failure);
    }
  }
}
